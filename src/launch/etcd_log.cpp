#include "launch/etcd_log.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>

#include "base/file.h"
#include "state/transaction.h"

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

/// Protobuf's tags.
enum Tag : char { first = 0x08, second = 0x10, third = 0x18, third_as_bytes = 0x1a };
/// A record is {type, crc, data}. An entry's data begins with {type, term, index}, a state's is {term, vote, commit},
/// and a snapshot's begins with {index, term}.
enum RecordType : uint8_t { entry_record = 2, state_record = 3, crc_record = 4, snapshot_record = 5 };

/// A record follows a word with its length and, in the top byte, its padding. Zeros fill the rest of the file.
uint64_t length(uint64_t word) { return le64toh(word) & ((uint64_t{1} << 56) - 1); }
uint64_t padded_length(uint64_t word) { return length(word) + ((le64toh(word) >> 56) & 7); }

size_t read_at(const Descriptor& log, void* buffer, size_t bytes, uint64_t offset) {
  const ssize_t got = pread(log.get(), buffer, bytes, static_cast<off_t>(offset));
  if (got < 0) fail(ErrorKind::unavailable, "can't read etcd's log: {}", std::generic_category().message(errno));
  return got;
}

uint64_t frame_bytes(const Descriptor& log, uint64_t offset) {
  uint64_t word = 0;
  const bool is_whole = read_at(log, &word, sizeof word, offset) == sizeof word;
  return is_whole && word != 0 ? sizeof word + padded_length(word) : 0;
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

Bytes field(Tag tag, uint64_t value) {
  Bytes bytes(1, tag);
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  return bytes + static_cast<char>(value);
}

std::optional<LogPosition> position_in(ByteView record) {
  if (take_field(record, first) != entry_record) return std::nullopt;
  for (const char skipped : {second, third_as_bytes, first}) take_field(record, skipped);
  return LogPosition{take_field(record, second), take_field(record, third)};
}

/// Each record's CRC-32C goes on from the last one's.
uint32_t chained(uint32_t crc, ByteView data) {
  uint32_t remainder = 0;  // Boost takes it in the other order of bits.
  for (int bit = 0; bit < 32; ++bit) remainder = remainder << 1 | (~crc >> bit & 1);
  boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> sum(remainder);
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

/// As etcd judges it: the record's part of some sector is all zeros.
bool is_torn(ByteView record, size_t offset) {
  constexpr size_t kSector = 512;
  for (size_t bytes = kSector - offset % kSector; !record.empty(); bytes = kSector) {
    if (record.substr(0, bytes).find_first_not_of('\0') == ByteView::npos) return true;
    record.remove_prefix(std::min(bytes, record.size()));
  }
  return false;
}

/// Follows the records as etcd does when it starts.
struct Replay {
  LogPosition last;
  uint64_t term = 0, vote = 0, commit = 0;
  uint32_t crc = 0;
  size_t end = 0;  ///< Of the whole records in the latest file.

  /// Returns false if etcd would refuse the file as damaged.
  bool read(ByteView file) {
    uint64_t word = 0;
    for (end = 0; file.copy(reinterpret_cast<char*>(&word), sizeof word, end) == sizeof word && word != 0;) {
      const ByteView padded = file.substr(end + sizeof word, padded_length(word));
      if (padded.size() < padded_length(word)) return padded_length(word) <= 2 * state::max_transaction_bytes;
      if (!take(padded.substr(0, length(word)))) return is_torn(padded, end + sizeof word);
      end += sizeof word + padded.size();
    }
    return true;
  }

  bool take(ByteView record) {
    ByteView data = record;
    const uint64_t type = take_field(data, first), sum = take_field(data, second);
    if (type == 0 || take_field(data, third_as_bytes) != data.size()) return false;
    if (type != crc_record && sum != chained(crc, data)) return false;
    crc = sum;
    last = position_in(record).value_or(last);
    if (type == state_record) {
      term = take_field(data, first);
      vote = take_field(data, second);
      commit = take_field(data, third);
    } else if (type == snapshot_record) {
      // One from a later leader voids the entries that were here.
      take_field(data, first);
      if (take_field(data, second) > last.term) last = {};
    }
    return true;
  }
};

/// Carries `crc` on.
Bytes framed(RecordType type, ByteView data, uint32_t& crc) {
  crc = chained(crc, data);
  const Bytes record = field(first, type) + field(second, crc) + field(third_as_bytes, data.size()).append(data);
  const uint64_t padding = -record.size() % 8;
  const uint64_t word = htole64(record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56));
  return Bytes(reinterpret_cast<const char*>(&word), sizeof word) + record + Bytes(padding, '\0');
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
    const size_t got = read_at(log, buffer, std::min(sizeof buffer, end - begin), begin);
    if (got == 0) return std::nullopt;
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

void rewrite_log(const fs::path& folder) {
  const auto names = files_in(folder);
  if (names.empty()) return;
  const fs::path newest = folder / *names.begin();
  const Descriptor log = open_file(newest, O_RDWR);
  const uint64_t last = end_of_whole_records(log, 0);
  const uint64_t end = std::min<uint64_t>(last + frame_bytes(log, last), fs::file_size(newest));
  char piece[64 << 10];
  for (uint64_t at = 0; at < end;) {
    const ssize_t got = pread(log.get(), piece, std::min(sizeof piece, end - at), static_cast<off_t>(at));
    if (got <= 0 || pwrite(log.get(), piece, got, static_cast<off_t>(at)) != got) fail_on_file("rewrite", newest);
    at += got;
  }
  if (fdatasync(log.get()) != 0) fail_on_file("sync", newest);
}

void commit_every_entry(const fs::path& folder, uint64_t blank_entries) {
  const auto names = files_in(folder);
  require(!names.empty(), "can't list etcd's log in {}", folder.string());
  Replay log;
  bool is_whole = false;
  // Only the last file's verdict counts: etcd may not need the others, and each begins with the state and the CRC.
  for (const std::string& name : std::views::reverse(names)) is_whole = log.read(read_file(folder / name));
  uint64_t index = std::max(log.last.index, log.commit);
  if (!is_whole || log.end == 0 || index + blank_entries == log.commit) return;
  const uint64_t term = std::max(log.term, log.last.term);
  Bytes records;
  for (uint64_t i = 0; i < blank_entries; ++i) {
    records += framed(entry_record, field(first, 0) + field(second, term) + field(third, ++index), log.crc);
  }
  const Bytes state = field(first, term) + field(second, term > log.term ? 0 : log.vote) + field(third, index);
  records += framed(state_record, state, log.crc);
  const fs::path newest = folder / *names.begin();
  const Descriptor file = open_file(newest, O_WRONLY);
  const auto size = static_cast<off_t>(std::max<size_t>(fs::file_size(newest), log.end + records.size()));
  const auto end = static_cast<off_t>(log.end);
  // What was torn turns into zeros first.
  if (ftruncate(file.get(), end) != 0 || ftruncate(file.get(), size) != 0 || fsync(file.get()) != 0 ||
      pwrite(file.get(), records.data(), records.size(), end) != std::ssize(records) || fsync(file.get()) != 0) {
    fail_on_file("write", newest);
  }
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
