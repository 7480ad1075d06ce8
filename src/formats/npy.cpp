#include "arrays/npy.h"

#include "formats/format.h"
#include "graph/box_runs.h"

namespace loomsplit::formats {
namespace {

/// Of a column-major file. Workers mostly divide rows, so tiles should be short, but reads must not be.
constexpr int64_t kColumnBytes = 16 << 10, kColumnBytesOnS3 = 512 << 10;

Box reversed(const Box& box) { return {{box.start.rbegin(), box.start.rend()}, {box.size.rbegin(), box.size.rend()}}; }

class Dense final : public Format {
 public:
  Dense(File file, uint64_t start, arrays::NpyHeader header)
      : file_(std::move(file)), start_(start), header_(std::move(header)) {}

  files::Layout layout() const override {
    const auto& [dtype, shape] = header_.type;
    Shape grain(shape.size(), 1);
    const int64_t column_bytes = file_.is_object() ? kColumnBytesOnS3 : kColumnBytes;
    int64_t room = header_.fortran_order ? column_bytes / size_of(dtype) : 1;
    for (size_t axis = 0; axis < shape.size(); room /= grain[axis++])
      grain[axis] = std::clamp<int64_t>(shape[axis], 1, room);
    const uint64_t columns = header_.fortran_order ? std::min(file_.size(), files::kMostFetchedBytes) : 0;
    return {header_.type, grain, columns, columns};
  }

  void read(const Box& box, std::span<char> out) override {
    const Box whole = Box::whole(header_.type.shape);
    if (header_.fortran_order) {
      columns_.resize(out.size());
      read_runs(reversed(whole), reversed(box), columns_);
      copy_common(header_.type.dtype, {box, Laid::column_major(box.rank())}, columns_.data(), box, out.data());
    } else {
      read_runs(whole, box, out);
    }
    if (header_.big_endian) arrays::swap_bytes(header_.type.dtype, out);
  }

 private:
  void read_runs(const Box& whole, const Box& box, std::span<char> out) {
    const BoxRuns runs(whole, box, size_of(header_.type.dtype));
    for (uint64_t run = 0; run < runs.count(); ++run)
      file_.read_exactly(start_ + runs.start_of(run), out.subspan(run * runs.run_bytes(), runs.run_bytes()));
  }

  File file_;
  uint64_t start_;
  arrays::NpyHeader header_;
  Bytes columns_;
};

}  // namespace

std::unique_ptr<Format> open_npy(File file) {
  uint64_t start = 0;
  const arrays::NpyHeader header = arrays::read_npy_header([&](std::span<char> buffer) {
    const size_t count = file.read_some(start, buffer);
    start += count;
    return count;
  });
  const uint64_t size = file.size(), needed = start + header.type.bytes();
  require(size >= needed, "it is cut short: it has {} of its {} bytes", size, needed);
  require(size == needed, "it is longer than its array");
  return std::make_unique<Dense>(std::move(file), start, header);
}

std::unique_ptr<Format> open_dense(File file, uint64_t start, const Type& type) {
  return std::make_unique<Dense>(std::move(file), start, arrays::NpyHeader{type});
}

}  // namespace loomsplit::formats
