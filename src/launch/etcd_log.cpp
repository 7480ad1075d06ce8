#include "launch/etcd_log.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <deque>
#include <fstream>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/file.h"
#include "launch/etcd_database.h"
#include "state/transaction.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

/// The newest first.
auto files_in(const fs::path& folder, const char* extension = ".wal") {
  std::set<std::string, std::greater<>> names;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder, missing)) {
    if (path.extension() == extension) names.insert(path.filename());
  }
  return names;
}

/// Protobuf's tags.
enum Tag : char {
  first = 0x08,
  first_as_bytes = 0x0a,
  second = 0x10,
  second_as_bytes = 0x12,
  third = 0x18,
  third_as_bytes = 0x1a,
  fourth_as_bytes = 0x22
};
/// A record is {type, crc, data}. An entry's data is {type, term, index, data}, a state's is {term, vote, commit},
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

ByteView take_bytes(ByteView& message, char tag) {
  const uint64_t size = take_field(message, tag);
  const ByteView bytes = message.substr(0, size);
  message.remove_prefix(bytes.size());
  return bytes;
}

Bytes field(Tag tag, uint64_t value) {
  Bytes bytes(1, tag);
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  return bytes + static_cast<char>(value);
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

/// The data of an entry of this type is {id, kind, member}.
constexpr uint64_t kChangeOfMembers = 1;

struct Change {
  enum Kind : uint8_t { add_voter = 0, remove = 1, add_learner = 3 };
  uint64_t kind = 0, member = 0;
  bool founds = false;
};

/// The cluster writes these by itself, and makes them anew. A user's command comes with a record under another key.
constexpr std::string_view kUpkeepKeys[] = {"election/",         "keeper/",          "stores/",   "scheduler/sequence",
                                            "scheduler/cluster", "scheduler/usage/", "api/unused"};

/// Whether `test` holds for one of the message's strings or messages, given its field's number. Up to number 15.
bool any_field(ByteView message, auto test) {
  while (!message.empty() && static_cast<uint8_t>(message.front()) < 0x80) {
    const char tag = message.front();
    if (tag % 8 == 0) {
      take_field(message, tag);
    } else if (test(tag / 8, take_bytes(message, tag))) {
      return true;
    }
  }
  return false;
}

/// Whether an entry's request may write another key than those.
bool is_users_change(ByteView request) {
  enum { key = 1 };                                                   // Of a put or a deletion.
  enum { inner_put = 2, inner_deletion = 3, inner_transaction = 4 };  // Of an operation.
  enum { then = 2, otherwise = 3 };                                   // Of a transaction.
  enum { method = 2, put = 4, deletion = 5, transaction = 6 };        // Of a request.
  const auto is_users_key = [](int number, ByteView bytes) {
    return number == key && std::ranges::none_of(kUpkeepKeys, [&](auto prefix) { return bytes.starts_with(prefix); });
  };
  const auto is_users_write = [&](int number, ByteView write) {
    return number == inner_transaction ||
           ((number == inner_put || number == inner_deletion) && any_field(write, is_users_key));
  };
  const auto is_users_operation = [&](int number, ByteView operation) {
    return (number == then || number == otherwise) && any_field(operation, is_users_write);
  };
  // Members announce themselves in an older form, whose other fields mean something else.
  if (any_field(request, [](int number, ByteView) { return number == method; })) return false;
  return any_field(request, [&](int number, ByteView body) {
    if (number == transaction) return any_field(body, is_users_operation);
    return (number == put || number == deletion) && any_field(body, is_users_key);
  });
}

/// Each entry's checksum, by its index.
using EntrySums = std::map<uint64_t, uint32_t>;

uint32_t sum_of_entry(ByteView entry) { return crc32(0, reinterpret_cast<const Bytef*>(entry.data()), entry.size()); }

/// Follows the records as etcd does when it starts.
struct Replay {
  LogPosition last;
  uint64_t term = 0, vote = 0, commit = 0;
  std::map<uint64_t, Change> changes;  ///< By index.
  std::optional<EntrySums> sums;       ///< If they are wanted.
  /// From the last that is committed. What comes before the entries that were read counts as one.
  std::deque<LogPosition> users_changes;
  TermEnds term_ends;
  ChangeSums change_sums;
  uint32_t crc = 0;
  fs::path file;
  size_t end = 0;  ///< Of the whole records in that file.

  /// Goes on where it ended, if the file is the same. Returns false if etcd would refuse it as damaged.
  bool read(const fs::path& next) {
    if (std::exchange(file, next) != next) end = 0;
    std::ifstream log(file, std::ios::binary);
    const auto fills = [&](char* buffer, size_t bytes) {
      if (!log.is_open() || log.read(buffer, static_cast<std::streamsize>(bytes)).bad()) fail_on_file("read", file);
      return log.good();
    };
    const uint64_t size = fs::file_size(file);
    log.seekg(static_cast<std::streamoff>(end));
    Bytes padded;
    for (uint64_t word = 0; fills(reinterpret_cast<char*>(&word), sizeof word) && word != 0;) {
      padded.resize(std::min(padded_length(word), size));
      if (!fills(padded.data(), padded.size())) return padded_length(word) <= 2 * state::max_transaction_bytes;
      if (!take(ByteView(padded).substr(0, length(word)))) return is_torn(padded, end + sizeof word);
      end += sizeof word + padded.size();
    }
    return true;
  }

  bool take(ByteView data) {
    const uint64_t type = take_field(data, first), sum = take_field(data, second);
    if (type == 0 || take_field(data, third_as_bytes) != data.size()) return false;
    if (type != crc_record && sum != chained(crc, data)) return false;
    crc = sum;
    if (type == entry_record) {
      take_entry(data);
    } else if (type == state_record) {
      term = take_field(data, first);
      vote = take_field(data, second);
      commit = take_field(data, third);
      while (users_changes.size() > 1 && users_changes[1].index <= commit) users_changes.pop_front();
    } else if (type == snapshot_record) {
      // One from a later leader voids the entries that were here.
      const uint64_t index = take_field(data, first);
      const LogPosition position{take_field(data, second), index};
      if (position <= last) return true;
      if (sums) sums->clear();
      last = position;
      users_changes = {last};
      term_ends = {{last.term, last.index}};
      change_sums = {{last.index, 0}};
    }
    return true;
  }

  void take_entry(ByteView entry) {
    const ByteView whole = entry;
    const uint64_t type = take_field(entry, first);
    last = {take_field(entry, second), take_field(entry, third)};
    if (sums) {
      sums->erase(sums->lower_bound(last.index), sums->end());
      sums->emplace(last.index, sum_of_entry(whole));
    }
    changes.erase(changes.lower_bound(last.index), changes.end());
    ByteView change = take_bytes(entry, fourth_as_bytes);
    note_last_entry(whole, type == 0 && is_users_change(change));
    if (type != kChangeOfMembers) return;
    take_field(change, first);
    changes[last.index] = {take_field(change, second), take_field(change, third), /*founds=*/last.term == 1};
  }

  /// It replaces any from its index on.
  void note_last_entry(ByteView entry, bool is_users) {
    constexpr size_t kMostTerms = 32, kMostSums = 32;  // Keepers tell each other both, every second.
    change_sums.erase(change_sums.lower_bound(last.index), change_sums.end());
    if (change_sums.empty()) change_sums[last.index - 1] = 0;
    if (is_users) change_sums[last.index] = sum_of_entry(entry);
    if (change_sums.size() > kMostSums) change_sums.erase(change_sums.begin());
    while (!users_changes.empty() && users_changes.back().index >= last.index) users_changes.pop_back();
    if (is_users || users_changes.empty()) users_changes.push_back(last);
    for (uint64_t& index : term_ends | std::views::values) index = std::min(index, last.index - 1);
    term_ends[last.term] = last.index;
    if (term_ends.size() > kMostTerms) term_ends.erase(term_ends.begin());
  }
};

/// The members after the entry `index`.
struct Members {
  uint64_t index = 0;
  std::set<uint64_t> voters, learners;

  void apply(const Change& change) {
    if (change.kind == Change::add_learner) learners.insert(change.member);
    if (change.kind != Change::add_voter && change.kind != Change::remove) return;
    const bool may_vote = learners.erase(change.member) > 0 || change.founds;
    if (change.kind == Change::remove) voters.erase(change.member);
    if (change.kind == Change::add_voter && may_vote) voters.insert(change.member);
  }
};

/// By the newest sound snapshot up to that index. Its file is {crc, {data, {{voters, learners}, index}}}.
Members members_in_snapshot(const fs::path& log_folder, uint64_t up_to) {
  const fs::path folder = log_folder.parent_path() / "snap";
  for (const std::string& name : files_in(folder, ".snap")) {
    const Bytes file = read_file(folder / name);
    ByteView rest = file;
    const uint64_t sum = take_field(rest, first);
    ByteView snapshot = take_bytes(rest, second_as_bytes);
    if (sum != chained(0, snapshot)) continue;
    take_bytes(snapshot, first_as_bytes);
    ByteView about = take_bytes(snapshot, second_as_bytes), ids = take_bytes(about, first_as_bytes);
    Members members{.index = take_field(about, second)};
    while (ids.starts_with(first)) members.voters.insert(take_field(ids, first));
    while (ids.starts_with(second)) members.learners.insert(take_field(ids, second));
    if (members.index <= up_to) return members;
  }
  return {};
}

/// A database that a leader has sent is named INDEX.snap.db, and takes the other's place once the log has that index.
uint64_t applied_by_database(const fs::path& log_folder, uint64_t log_end) {
  const fs::path folder = log_folder.parent_path() / "snap";
  const uint64_t applied = applied_index(folder / "db");
  for (const std::string& name : files_in(folder, ".db")) {
    const uint64_t index = std::strtoull(name.c_str(), nullptr, 16);
    if (applied < index && index <= log_end) return applied_index(folder / name);
  }
  return applied;
}

/// A file is named SEQUENCE-INDEX.wal.
uint64_t first_index_in(const std::string& name) { return std::strtoull(&name[name.find('-') + 1], nullptr, 16); }

/// Nothing if etcd would refuse it. Only the last file's verdict counts: etcd may not need the others, and each begins
/// with the state and the CRC.
std::optional<Replay> whole_log(const fs::path& folder, size_t newest_files, Replay log = {}) {
  const auto names = files_in(folder);
  require(!names.empty(), "can't list etcd's log in {}", folder.string());
  bool is_whole = false;
  for (const std::string& name : names | std::views::take(std::min(newest_files, names.size())) | std::views::reverse) {
    is_whole = log.read(folder / name);
  }
  return is_whole && log.end != 0 ? std::optional(log) : std::nullopt;
}

/// Nothing if it lacks one of those entries.
std::optional<uint32_t> sum_of(const Replay& log, uint64_t first_index, uint64_t last_index) {
  uint32_t crc = 0;
  for (uint64_t index = first_index; index <= last_index; ++index) {
    const auto sum = log.sums->find(index);
    if (sum == log.sums->end()) return std::nullopt;
    const uint32_t word = htole32(sum->second);
    crc = crc32(crc, reinterpret_cast<const Bytef*>(&word), sizeof word);
  }
  return crc;
}

/// Carries `crc` on.
Bytes framed(RecordType type, ByteView data, uint32_t& crc) {
  crc = chained(crc, data);
  const Bytes record = field(first, type) + field(second, crc) + field(third_as_bytes, data.size()).append(data);
  const uint64_t padding = -record.size() % 8;
  const uint64_t word = htole64(record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56));
  return Bytes(reinterpret_cast<const char*>(&word), sizeof word) + record + Bytes(padding, '\0');
}

/// Writes `records`, and then the state as `log` has it.
void append(Replay& log, Bytes records) {
  records += framed(state_record, field(first, log.term) + field(second, log.vote) + field(third, log.commit), log.crc);
  const Descriptor file = open_file(log.file, O_WRONLY);
  const auto size = static_cast<off_t>(std::max<size_t>(fs::file_size(log.file), log.end + records.size()));
  const auto end = static_cast<off_t>(log.end);
  // What was torn turns into zeros first.
  if (ftruncate(file.get(), end) != 0 || ftruncate(file.get(), size) != 0 || fsync(file.get()) != 0 ||
      pwrite(file.get(), records.data(), records.size(), end) != std::ssize(records) || fsync(file.get()) != 0) {
    fail_on_file("write", log.file);
  }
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

bool lacks(const TermEnds& log, const LogPosition& entry) {
  if (entry.index == 0 || (!log.empty() && entry.term < log.begin()->first)) return false;
  return !log.contains(entry.term) || log.at(entry.term) < entry.index;
}

bool contradicts(const ChangeSums& log, const ChangeSums& changes) {
  return !log.empty() && std::ranges::any_of(changes, [&](const auto& change) {
    const auto& [index, sum] = change;
    return sum != 0 && index > log.begin()->first && (!log.contains(index) || log.at(index) != sum);
  });
}

struct LogReader::Progress : Replay {
  uint64_t first_index = 0;
};

LogReader::LogReader(fs::path folder) : folder_(std::move(folder)), progress_(std::make_unique<Progress>()) {}

LogReader::~LogReader() = default;

LogSummary LogReader::catch_up() {
  Progress& log = *progress_;
  Members members = members_in_snapshot(folder_, UINT64_MAX);
  std::vector<fs::path> unread;
  for (const std::string& name : files_in(folder_)) {
    if (folder_ / name < log.file) break;
    unread.push_back(folder_ / name);
    if (log.file.empty()) log.first_index = first_index_in(name);
    if (log.file.empty() && log.first_index <= members.index) break;
  }
  for (const fs::path& file : std::views::reverse(unread)) log.read(file);

  if (members.index > log.commit) members = members_in_snapshot(folder_, log.commit);
  for (const auto& [index, change] : log.changes) {
    if (index > members.index && index <= log.commit) members.apply(change);
  }
  if (members.index < log.first_index) members.voters.clear();
  const LogPosition last_change = log.users_changes.empty() ? LogPosition() : log.users_changes.back();
  return {log.last, log.term,    members.voters, log.file.filename(), log.end,
          log.crc,  last_change, log.term_ends,  log.change_sums};
}

std::optional<LogStretch> last_entries(const fs::path& folder) {
  // A member that has differed for longer than this has been audited since.
  constexpr uint64_t kMostEntries = 10'000;
  const std::optional<Replay> log = whole_log(folder, /*newest_files=*/2, {.sums = EntrySums()});
  if (!log || log->sums->empty()) return std::nullopt;
  const uint64_t last = log->last.index;
  const uint64_t begin = std::max(log->sums->begin()->first, last - std::min(last, kMostEntries));
  const std::optional<uint32_t> crc = sum_of(*log, begin, last);
  return crc ? std::optional(LogStretch{begin, last, *crc}) : std::nullopt;
}

bool has_committed(const fs::path& folder, const LogStretch& stretch) {
  std::vector<std::string> needed;
  for (const std::string& name : files_in(folder)) {
    needed.push_back(name);
    if (first_index_in(name) <= stretch.first) break;
  }
  Replay log{.sums = EntrySums()};
  for (const std::string& name : std::views::reverse(needed)) log.read(folder / name);
  return stretch.first <= stretch.last && stretch.last <= log.commit &&
         sum_of(log, stretch.first, stretch.last) == stretch.crc;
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

void commit_every_entry(const fs::path& folder) {
  constexpr uint64_t kMostBlankEntries = 10'000'000;  // Far more than a file of the log holds.
  std::optional<Replay> log = whole_log(folder, /*newest_files=*/SIZE_MAX);
  if (!log) return;
  const uint64_t applied = applied_by_database(folder, log->last.index);
  if (std::max(log->last.index, applied) <= log->commit) return;
  log->commit = std::max(log->last.index, log->commit);
  require(applied <= log->commit + kMostBlankEntries, "its database is damaged: it is at entry {}, and the log at {}",
          applied, log->commit);
  if (log->last.term > log->term) std::tie(log->term, log->vote) = std::pair(log->last.term, 0);
  Bytes records;
  while (log->commit < applied) {
    records += framed(entry_record, field(first, 0) + field(second, log->term) + field(third, ++log->commit), log->crc);
  }
  append(*log, records);
}

void abstain_through(const fs::path& folder, uint64_t term) {
  constexpr uint64_t kNobody = 1;  // Members' ids are hashes.
  std::optional<Replay> log = whole_log(folder, /*newest_files=*/1);
  if (!log || term < log->term || (term == log->term && log->vote != 0)) return;
  log->term = term;
  log->vote = kNobody;
  append(*log, "");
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
