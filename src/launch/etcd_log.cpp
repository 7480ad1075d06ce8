#include "launch/etcd_log.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <fstream>
#include <optional>
#include <set>

#include "base/file.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

/// The newest first.
auto files_in(const fs::path& folder) {
  std::set<std::string, std::greater<>> names;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder, missing)) {
    if (path.extension() == ".wal") names.insert(path.filename());
  }
  return names;
}

/// A record follows a word with its length and, in the top byte, its padding. Zeros fill the rest of the file.
uint64_t padded_length(uint64_t word) {
  word = le64toh(word);
  return (word & ((uint64_t{1} << 56) - 1)) + ((word >> 56) & 7);
}

uint64_t frame_bytes(const Descriptor& log, uint64_t offset) {
  uint64_t word = 0;
  if (pread(log.get(), &word, sizeof word, static_cast<off_t>(offset)) != sizeof word || word == 0) return 0;
  return sizeof word + padded_length(word);
}

/// Takes the protobuf field with this tag, if it comes next: its number, or the length of what follows. Otherwise 0.
uint64_t take_field(ByteView& message, char tag) {
  if (!message.starts_with(tag)) return 0;
  uint64_t value = 0;
  size_t used = 1;
  for (int shift = 0; used < message.size() && shift < 64; shift += 7) {
    const auto byte = static_cast<uint8_t>(message[used++]);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  message.remove_prefix(used);
  return value;
}

/// A record is {type, crc, data}, and an entry's data begins with {type, term, index}.
std::optional<LogPosition> position_in(ByteView record) {
  enum : char { first = 0x08, second = 0x10, third = 0x18, third_as_bytes = 0x1a };
  constexpr uint64_t kEntry = 2;
  if (take_field(record, first) != kEntry) return std::nullopt;
  for (const char skipped : {second, third_as_bytes, first}) take_field(record, skipped);
  return LogPosition{take_field(record, second), take_field(record, third)};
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

LogPosition last_entry(const fs::path& folder) {
  for (const std::string& name : files_in(folder)) {
    std::optional<LogPosition> last;
    std::ifstream log(folder / name, std::ios::binary);
    for (uint64_t word = 0; log.read(reinterpret_cast<char*>(&word), sizeof word) && word != 0;) {
      Bytes start(std::min<uint64_t>(padded_length(word), 64), '\0');
      log.read(start.data(), std::ssize(start))
          .ignore(static_cast<std::streamsize>(padded_length(word) - start.size()));
      if (const std::optional<LogPosition> position = position_in(start)) last = position;
    }
    if (last) return *last;
  }
  return {};
}

LogSeal LogSeal::extended(const fs::path& folder) const {
  const auto names = files_in(folder);
  if (names.empty() || *names.begin() < file) return *this;
  const std::string& newest = *names.begin();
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
