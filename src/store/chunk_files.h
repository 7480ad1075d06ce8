#pragma once

#include <sys/statvfs.h>

#include <mutex>
#include <optional>

#include "base/file.h"
#include "store/blob.h"
#include "store/node.h"

namespace loomsplit::store {

/// Where the node with that directory keeps the chunk.
std::filesystem::path chunk_path(const std::filesystem::path& directory, const Digest& digest);

/// Any write to a file gives it another.
struct FileVersion {
  uint64_t bytes = 0;
  std::chrono::nanoseconds changed{};

  bool operator==(const FileVersion&) const = default;
};

/// A node's directory: `FORMAT`, and a file `chunks/<first two digits>/<digest>` for each chunk. It doesn't verify
/// contents. Thread-safe, except that calls about one chunk must not overlap.
class ChunkFiles {
 public:
  /// Afterwards every chunk in the directory is durable, whatever a crash interrupted.
  explicit ChunkFiles(const NodeOptions& options);

  /// Durably, in place of any file. If it throws, a file that is there may not be durable. Throws `refused` if the disk
  /// is too full, or would have less than `room_to_leave` for other chunks and be short of room.
  void write(const Digest& digest, ByteView bytes, uint64_t room_to_leave = 0);
  /// Whether it refuses large chunks, or soon will.
  bool is_short_of_room() const;
  /// See `RoomRequest`.
  uint64_t spare_room();
  /// Even for the smallest chunk.
  bool is_full() const;
  bool is_read_only() const { return (examine_disk().f_flag & ST_RDONLY) != 0; }
  /// Throws `not_found` if there is no file.
  Bytes read(const Digest& digest) const;
  /// These two give nothing also if the file can't be examined just now.
  std::optional<FileVersion> version(const Digest& digest) const;
  std::optional<uint64_t> size(const Digest& digest) const;
  /// Only if the system says that there is no file.
  bool is_absent(const Digest& digest) const;
  bool remove(const Digest& digest);
  /// Sorted.
  std::vector<Digest> list(uint32_t shard) const;
  /// Makes the next read come from the disk, and not from the system's cache.
  void uncache(const Digest& digest) const;

 private:
  std::filesystem::path shard_path(uint32_t shard) const;
  std::filesystem::path path_of(const Digest& digest) const;
  struct statvfs examine_disk() const;
  uint64_t reserve_of(const struct statvfs& disk) const;
  Caching caching_for(uint64_t bytes) const;
  void check_format() const;
  void recover(uint32_t shard);
  void begin_write(const Digest& digest, uint64_t bytes, uint64_t room_to_leave);
  void end_write(uint64_t bytes, uint64_t freed);

  const NodeOptions options_;
  Descriptor lock_;
  std::mutex mutex_;
  uint64_t writing_bytes_ = 0;
  uint64_t stored_bytes_ = 0;  ///< Counts the files found at start only if there is a capacity to check.
};

}  // namespace loomsplit::store
