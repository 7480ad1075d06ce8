// `reorder`. In place, it touches only the rows that change, and their sources.
#include "graph/reorder.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cstring>

#include "base/rounding.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

/// A stretch of each of a group's rows stays in the second-level cache.
constexpr int64_t kSavedBytes = 128 << 10;

class Group {
 public:
  Group(const int64_t* picks, int64_t rows, bool is_in_place) : rows_(rows) {
    for (int64_t row = 0; row < rows; ++row) {
      sources_[row] = static_cast<int64_t>(static_cast<uint64_t>(picks[row]) % rows);
      is_written_[row] = !is_in_place || sources_[row] != row;
    }
    for (int64_t row = 0; row < rows && is_in_place; ++row) is_saved_[sources_[row]] = is_written_[sources_[row]];
  }

  void move(char* out, const char* in, int64_t row_bytes, int64_t length, char* saved) const {
    for (int64_t row = 0; row < rows_; ++row) {
      if (is_saved_[row]) std::memcpy(saved + row * length, in + row * row_bytes, length);
    }
    for (int64_t row = 0; row < rows_; ++row) {
      const int64_t source = sources_[row];
      const char* from = is_saved_[source] ? saved + source * length : in + source * row_bytes;
      if (is_written_[row]) std::memcpy(out + row * row_bytes, from, length);
    }
  }

 private:
  int64_t rows_;
  std::array<int64_t, kMostReorderedRows> sources_;
  std::bitset<kMostReorderedRows> is_written_, is_saved_;
};

}  // namespace

size_t reorder_workspace(const Signature& signature) { return std::min(kSavedBytes, signature.result.bytes()); }

/// A portion is a stretch of every row, since groups differ in how many of their rows move.
KernelPtr make_reorder(const Signature& signature, Portion portion) {
  constexpr int64_t kLineBytes = 64;
  const int64_t rows = signature.result.shape[0], row_bytes = signature.result.bytes() / rows;
  const int64_t size = signature.attrs[0], lines = divide_up(row_bytes, kLineBytes);
  const int64_t begin = portion.first_of(lines) * kLineBytes, stretch = kSavedBytes / size / kLineBytes * kLineBytes;
  const int64_t end = std::min(row_bytes, portion.end_of(lines) * kLineBytes);
  ensure(rows % size == 0, "{} rows are no whole groups of {}", rows, size);
  return kernel_from([=](void* result, Operands in, void* workspace) {
    for (int64_t first = 0; first < rows; first += size) {
      const Group group(static_cast<const int64_t*>(in[1]) + first, size, result == in[0]);
      for (int64_t at = begin; at < end; at += stretch) {
        const int64_t start = first * row_bytes + at;
        group.move(bytes(result) + start, bytes(in[0]) + start, row_bytes, std::min(stretch, end - at),
                   bytes(workspace));
      }
    }
  });
}

}  // namespace loomsplit::kernels
