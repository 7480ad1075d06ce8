// Zarr 2 and 3, in a folder.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cstring>
#include <ranges>

#include "arrays/npy.h"
#include "files/tiling.h"
#include "formats/format.h"
#include "formats/zarr_metadata.h"

namespace loomsplit::formats {
namespace {

/// A shard's index has one for each chunk.
struct IndexEntry {
  uint64_t offset;
  uint64_t bytes;
};

/// Gives exactly the bytes of `type`, little-endian.
Bytes decode(Bytes bytes, const ZarrEncoding& encoding, const Type& type) {
  // Between two codecs there may be a checksum, or what compressing failed to shrink.
  const size_t size = type.bytes(), most = size + (encoding.decoders.size() > 1 ? size / 64 + 1024 : 0);
  for (auto decoder = encoding.decoders.rbegin(); decoder != encoding.decoders.rend(); ++decoder)
    bytes = (*decoder)(std::move(bytes), most);
  require(bytes.size() == size, "a chunk is damaged or cut short: it has {} bytes, not {}", bytes.size(), size);
  if (encoding.big_endian) arrays::swap_bytes(type.dtype, bytes);
  return bytes;
}

class Zarr final : public Format {
 public:
  Zarr(std::string folder, ZarrMetadata array) : folder_(std::move(folder)), array_(std::move(array)) {}

  /// It holds a chunk before and after one codec.
  files::Layout layout() const override {
    const uint64_t index = array_.sharding ? 2 * unpacked_bytes(DType::uint64, array_.sharding->chunks) : 0;
    const uint64_t copies = array_.encoding.decoders.empty() ? 1 : 2;
    return {array_.type, array_.chunk, index + copies * chunk_bytes_, index + chunk_bytes_};
  }

  void read(const Box& box, std::span<char> out) override {
    const DType dtype = array_.type.dtype;
    files::for_each_cell(box, array_.chunk, [&](const Shape& place, const Box& chunk) {
      std::optional<Bytes> packed = array_.sharding ? from_shard(*array_.sharding, place) : from_own_file(place);
      if (packed) {
        const Bytes elements = decode(*std::move(packed), array_.encoding, {dtype, array_.chunk});
        copy_common(dtype, {chunk, array_.encoding.order}, elements.data(), box, out.data());
      } else {
        // Zarr 2 leaves it open what no fill value means. zarr-python gives zeros, and leaves out chunks of them.
        fill_common(dtype, chunk, array_.fill.value_or(Bytes(size_of(dtype), '\0')).data(), box, out.data());
      }
    });
  }

  void locate(const Box& box) override {
    Shape of_a_file = array_.chunk;
    for (size_t axis = 0; array_.sharding && axis < box.rank(); ++axis)
      of_a_file[axis] *= array_.sharding->chunks[axis];
    files::for_each_cell(box, of_a_file, [&](const Shape& place, const Box& /*cell*/) { File::open(name_at(place)); });
  }

 private:
  std::string name_at(const Shape& place) const {
    std::string key = array_.key_prefix;
    for (const int64_t index : place) key += (key.empty() ? "" : array_.key_separator) + std::to_string(index);
    return folder_ + (key.empty() ? "0" : key);
  }

  Bytes read_packed(File& file, uint64_t offset, uint64_t bytes) const {
    constexpr uint64_t kMostHeaderBytes = 1 << 20;
    expect_to_unpack(chunk_bytes_);
    require(bytes <= chunk_bytes_ + chunk_bytes_ / 4 + kMostHeaderBytes,
            "a chunk is damaged: it takes {} bytes to store {}", bytes, chunk_bytes_);
    return file.read_bytes(offset, bytes);
  }

  std::optional<Bytes> from_own_file(const Shape& place) const {
    std::optional<File> file = File::open(name_at(place), files::kMostFetchedBytes);
    return file ? std::optional(read_packed(*file, 0, file->size())) : std::nullopt;
  }

  void open_shard(const ZarrSharding& sharding, const Shape& place) {
    shard_place_ = place;
    shard_ = File::open(name_at(place));
    if (!shard_) return;
    const Type type{DType::uint64, {Box::whole(sharding.chunks).elements(), 2}};
    const uint64_t bytes = type.bytes() + sizeof(uint32_t) * sharding.index.decoders.size();
    require(bytes <= shard_->size(), "a shard is cut short");
    index_ =
        decode(shard_->read_bytes(sharding.index_is_first ? 0 : shard_->size() - bytes, bytes), sharding.index, type);
  }

  std::optional<Bytes> from_shard(const ZarrSharding& sharding, Shape place) {
    int64_t within = 0;
    for (size_t axis = 0; axis < place.size(); ++axis) {
      within = within * sharding.chunks[axis] + place[axis] % sharding.chunks[axis];
      place[axis] /= sharding.chunks[axis];
    }
    if (shard_place_ != place) open_shard(sharding, place);
    if (!shard_) return std::nullopt;
    IndexEntry entry{};
    std::memcpy(&entry, &index_[within * sizeof entry], sizeof entry);
    if (entry.offset == UINT64_MAX && entry.bytes == UINT64_MAX) return std::nullopt;
    require(entry.bytes <= shard_->size() && entry.offset <= shard_->size() - entry.bytes, "a shard is cut short");
    return shard_->read_bytes(entry.offset, entry.bytes);
  }

  const std::string folder_;
  const ZarrMetadata array_;
  const uint64_t chunk_bytes_ = unpacked_bytes(array_.type.dtype, array_.chunk);
  std::optional<Shape> shard_place_;  ///< These three are of the last shard that was needed.
  std::optional<File> shard_;
  Bytes index_;
};

}  // namespace

std::unique_ptr<Format> open_zarr(const std::string& name) {
  std::string folder;
  for (const auto step : absl::StrSplit(name, '/', absl::SkipEmpty())) folder += std::string(step) + "/";
  const std::optional<Bytes> newer = File::read_whole(folder + "zarr.json");
  if (newer) {
    const nlohmann::json json = parse_python_json(*newer);
    if (json.at("node_type") == "array") return std::make_unique<Zarr>(folder, ZarrMetadata::of_version_3(json));
  } else if (const std::optional<Bytes> older = File::read_whole(folder + ".zarray")) {
    return std::make_unique<Zarr>(folder, ZarrMetadata::of_version_2(parse_python_json(*older)));
  }
  require(!newer && !File::open(folder + ".zgroup"),
          "it is a Zarr group; name one of its arrays, which are the folders in it");
  fail(ErrorKind::invalid, "{}", name.empty() ? "it is a folder, but no Zarr store" : "it has no such array");
}

}  // namespace loomsplit::formats
