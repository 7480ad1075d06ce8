#include "store/chunk_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "net/spare_buffers.h"
#include "store/digest.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFormat = "loomsplit store 1\n";
constexpr mode_t kPrivateDirectory = 0700;
constexpr mode_t kPrivateFile = 0600;
/// Writes are refused once they would leave less than this free, or a tenth of the disk if that is less. Small
/// chunks may use half of it, so that runs can still be recorded, and small ones run.
constexpr uint64_t kReservedBytes = uint64_t{2} << 30;
constexpr uint64_t kReservedInodes = 4096;

/// Empty if there is no such directory.
fs::directory_iterator entries_of(const fs::path& directory) {
  return fs::exists(directory) ? fs::directory_iterator(directory) : fs::directory_iterator();
}

fs::path shard_in(const fs::path& directory, uint32_t shard) { return directory / fmt::format("chunks/{:02x}", shard); }

}  // namespace

fs::path chunk_path(const fs::path& directory, const Digest& digest) {
  return shard_in(directory, digest[0]) / to_hex(digest);
}

ChunkFiles::ChunkFiles(const NodeOptions& options) : options_(options) {
  require(!options.directory.empty(), "the store has no directory");
  create_directories_durably(options.directory, kPrivateDirectory);
  lock_ = lock_directory(options.directory);
  check_format();
  create_directories_durably(options.directory / "chunks", kPrivateDirectory);
  for (uint32_t shard = 0; shard < kShards; ++shard) recover(shard);
  sync_directory(options.directory / "chunks");
  sync_directory(options.directory);
}

void ChunkFiles::check_format() const {
  const fs::path path = options_.directory / "FORMAT";
  if (!fs::exists(path)) return write_file_durably(path, kFormat);
  const Bytes format = read_file(path);
  if (format == kFormat) return;
  // Later versions skip 3, 5 and 9, which are one bit from 1. Anything else is damage, and chunks vouch for themselves.
  if (!std::regex_match(format, std::regex("loomsplit store ([24678]|[1-9][0-9])\n")))
    return write_file_durably(path, kFormat);
  fail(ErrorKind::invalid, "{} says '{:.40}', and this program reads only '{}': it may be from a newer Loomsplit",
       path.string(), format.substr(0, format.find('\n')), kFormat.substr(0, kFormat.find('\n')));
}

void ChunkFiles::recover(uint32_t shard) {
  if (!fs::exists(shard_path(shard))) {
    // Saves a writer from making it under the lock. On a full disk this fails, and the store still serves reads.
    ::mkdir(shard_path(shard).c_str(), kPrivateDirectory);
    return;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(shard_path(shard))) {
    if (entry.path().extension() == kUnfinishedSuffix) {
      fs::remove(entry.path());
    } else if (options_.capacity_bytes != 0) {
      stored_bytes_ += entry.file_size();
    }
  }
  // The last process may have died between naming a file and syncing the name.
  sync_directory(shard_path(shard));
}

void ChunkFiles::write(const Digest& digest, ByteView bytes, uint64_t room_to_leave) {
  const bool is_new = is_absent(digest);
  const uint64_t replaced = is_new ? 0 : size(digest).value_or(0);
  begin_write(digest, bytes.size(), room_to_leave);
  try {
    write_file_durably(path_of(digest), bytes, kPrivateFile, caching_for(bytes.size()));
  } catch (const Error&) {
    if (is_new) ::unlink(path_of(digest).c_str());  // It may have its name without being durable.
    end_write(bytes.size(), bytes.size());
    throw;
  }
  end_write(bytes.size(), replaced);
}

Caching ChunkFiles::caching_for(uint64_t bytes) const {
  return bytes < kLargeBytes ? Caching::use : options_.large_chunks;
}

struct statvfs ChunkFiles::examine_disk() const {
  struct statvfs disk {};
  if (::statvfs(options_.directory.c_str(), &disk) != 0) fail_on_file("examine", options_.directory);
  return disk;
}

static uint64_t reserved_inodes_of(const struct statvfs& disk) {
  return std::min<uint64_t>(kReservedInodes, disk.f_files / 10);
}

uint64_t ChunkFiles::reserve_of(const struct statvfs& disk) const {
  return std::min<uint64_t>(kReservedBytes, disk.f_blocks * disk.f_frsize / 10);
}

bool ChunkFiles::is_short_of_room() const {
  const struct statvfs disk = examine_disk();
  return disk.f_bavail * disk.f_frsize < 2 * reserve_of(disk) + kMaxChunkBytes ||
         disk.f_favail < 2 * reserved_inodes_of(disk);
}

uint64_t ChunkFiles::spare_room() {
  const struct statvfs disk = examine_disk();
  const uint64_t free = disk.f_bavail * disk.f_frsize;
  const uint64_t spare = free - std::min(free, 3 * reserve_of(disk)), capacity = options_.capacity_bytes;
  const std::lock_guard lock(mutex_);
  return capacity == 0 ? spare : std::min(spare, capacity - std::min(capacity, stored_bytes_));
}

bool ChunkFiles::is_full() const {
  const struct statvfs disk = examine_disk();
  return disk.f_bavail * disk.f_frsize < reserve_of(disk) / 2 || disk.f_favail < reserved_inodes_of(disk);
}

void ChunkFiles::begin_write(const Digest& digest, uint64_t bytes, uint64_t room_to_leave) {
  // Under the lock, so that no writer uses a new shard before its name is durable.
  const std::lock_guard lock(mutex_);
  create_directories_durably(shard_path(digest[0]), kPrivateDirectory);

  const struct statvfs disk = examine_disk();
  const uint64_t reserve = reserve_of(disk) / (bytes < kLargeBytes ? 2 : 1);
  const uint64_t free = disk.f_bavail * disk.f_frsize;
  const uint64_t needed = writing_bytes_ + bytes;
  const uint64_t kept = reserve + std::min(room_to_leave, reserve_of(disk));  // No more than `health` warns of.
  if (free < kept + needed) {
    fail(ErrorKind::refused, "the store's disk is full: {} MiB are free, and {} MiB are kept in reserve", free >> 20,
         kept >> 20);
  }
  if (disk.f_favail < reserved_inodes_of(disk)) {
    fail(ErrorKind::refused, "the store's disk is full: it has too many files");
  }
  if (options_.capacity_bytes != 0 && stored_bytes_ + needed + room_to_leave > options_.capacity_bytes) {
    fail(ErrorKind::refused, "the store is full: its capacity is {} bytes", options_.capacity_bytes);
  }
  writing_bytes_ += bytes;
}

void ChunkFiles::end_write(uint64_t bytes, uint64_t freed) {
  const std::lock_guard lock(mutex_);
  writing_bytes_ -= bytes;
  stored_bytes_ += bytes - std::min(stored_bytes_ + bytes, freed);
}

Bytes ChunkFiles::read(const Digest& digest) const {
  const uint64_t bytes = size(digest).value_or(0);
  return read_file(path_of(digest), caching_for(bytes), net::take_buffer(bytes + 1));
}

std::optional<FileVersion> ChunkFiles::version(const Digest& digest) const {
  struct stat status {};
  if (::stat(path_of(digest).c_str(), &status) != 0) return std::nullopt;
  return FileVersion{static_cast<uint64_t>(status.st_size),
                     std::chrono::seconds(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec)};
}

std::optional<uint64_t> ChunkFiles::size(const Digest& digest) const {
  const std::optional<FileVersion> found = version(digest);
  return found ? std::optional(found->bytes) : std::nullopt;
}

bool ChunkFiles::is_absent(const Digest& digest) const {
  std::error_code error;
  return fs::status(path_of(digest), error).type() == fs::file_type::not_found;
}

bool ChunkFiles::remove(const Digest& digest) {
  const std::optional<uint64_t> bytes = size(digest);
  if (!bytes || ::unlink(path_of(digest).c_str()) != 0) return false;
  const std::lock_guard lock(mutex_);
  stored_bytes_ -= std::min(stored_bytes_, *bytes);
  return true;
}

std::vector<Digest> ChunkFiles::list(uint32_t shard) const {
  std::vector<Digest> digests;
  for (const fs::directory_entry& entry : entries_of(shard_path(shard))) {
    const std::string name = entry.path().filename();
    if (is_hex_digest(name)) digests.push_back(digest_from_hex(name));
  }
  std::erase_if(digests, [shard](const Digest& digest) { return digest[0] != shard; });
  std::ranges::sort(digests);
  return digests;
}

void ChunkFiles::uncache(const Digest& digest) const {
  const Descriptor file(::open(path_of(digest).c_str(), O_RDONLY | O_CLOEXEC));
  if (file) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

fs::path ChunkFiles::shard_path(uint32_t shard) const { return shard_in(options_.directory, shard); }

fs::path ChunkFiles::path_of(const Digest& digest) const { return chunk_path(options_.directory, digest); }

}  // namespace loomsplit::store
