#include "launch/log_seal.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <optional>

#include "base/file.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

/// A record follows a word with its length and, in the top byte, its padding. Zeros fill the rest of the file.
uint64_t frame_bytes(const Descriptor& log, uint64_t offset) {
  uint64_t word = 0;
  if (pread(log.get(), &word, sizeof word, static_cast<off_t>(offset)) != sizeof word || word == 0) return 0;
  word = le64toh(word);
  return sizeof word + (word & ((uint64_t{1} << 56) - 1)) + ((word >> 56) & 7);
}

/// The last record is left out, since it may be only partly written.
uint64_t end_of_whole_records(const Descriptor& log, uint64_t offset) {
  for (uint64_t bytes = frame_bytes(log, offset); bytes > 0;) {
    const uint64_t next = frame_bytes(log, offset + bytes);
    if (next > 0) offset += bytes;
    bytes = next;
  }
  return offset;
}

std::optional<uint32_t> crc_of(const Descriptor& log, uint64_t begin, uint64_t end, uint32_t crc) {
  Bytef buffer[64 << 10];
  while (begin < end) {
    const ssize_t got = pread(log.get(), buffer, std::min(sizeof buffer, end - begin), static_cast<off_t>(begin));
    if (got <= 0) return std::nullopt;
    crc = crc32(crc, buffer, got);
    begin += got;
  }
  return crc;
}

}  // namespace

LogSeal LogSeal::extended(const fs::path& folder) const {
  std::string newest = file;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.extension() == ".wal") newest = std::max(newest, path.filename().string());
  }
  if (!fs::exists(folder / newest)) return *this;
  const LogSeal start = newest == file ? *this : LogSeal{newest};
  const Descriptor log = open_file(folder / newest, O_RDONLY);
  const uint64_t end = end_of_whole_records(log, start.bytes);
  if (end == start.bytes) return *this;
  const std::optional<uint32_t> sum = crc_of(log, start.bytes, end, start.crc);
  if (!sum || fdatasync(log.get()) != 0) fail_on_file("seal", folder / newest);
  if (newest != file) sync_directory(folder);
  return {newest, end, *sum};
}

bool LogSeal::holds(const fs::path& folder) const {
  return file.empty() || (fs::exists(folder / file) && crc_of(open_file(folder / file, O_RDONLY), 0, bytes, 0) == crc);
}

}  // namespace loomsplit::launch
