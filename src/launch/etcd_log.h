// etcd's write-ahead log, given its folder.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

namespace loomsplit::launch {

/// Of a Raft entry. The log with the greater last one is the more recent.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// The last index of each of a log's latest terms.
using TermEnds = std::map<uint64_t, uint64_t>;

/// Whether that log lacks an entry of another of the same history. One from before its terms is there, or was never
/// committed.
bool lacks(const TermEnds& log, const LogPosition& entry);

/// The checksums of a log's latest entries that may be users' changes, by index. A first one of 0 only says that the
/// list is whole from there on.
using ChangeSums = std::map<uint64_t, uint32_t>;

/// Whether that log has other entries in the place of some of another's `changes`. Equal terms don't rule that out: a
/// disk that went back, or that a recovery has run on, can have used one again.
bool contradicts(const ChangeSums& log, const ChangeSums& changes);

/// What etcd would start with. It ends before a torn or damaged record.
struct LogSummary {
  LogPosition end;
  uint64_t term = 0;
  std::set<uint64_t> voters;  ///< Members' ids, as of the last entry that is known to be committed. Empty if unknown.
  std::string file;           ///< The newest, with the length and the checksum of its records.
  uint64_t bytes = 0;
  uint32_t crc = 0;
  LogPosition last_change;  ///< No later entry can have been confirmed to a user. Those are elections and the like.
  TermEnds term_ends;
  ChangeSums change_sums;
};

/// Reads each record once, also while etcd runs. Another log in that folder needs another reader.
class LogReader {
 public:
  explicit LogReader(std::filesystem::path folder);
  ~LogReader();

  LogSummary catch_up();

 private:
  struct Progress;
  const std::filesystem::path folder_;
  std::unique_ptr<Progress> progress_;
};

/// Entries in a row, with a checksum of their terms and contents.
struct LogStretch {
  uint64_t first = 0, last = 0;
  uint32_t crc = 0;

  void serialize(auto& archive) { archive(first, last, crc); }
};

/// The end of the log, or nothing if it is damaged or has no entries. etcd must be stopped.
std::optional<LogStretch> last_entries(const std::filesystem::path& folder);
/// Whether the log still has those very entries, and knows them to be committed. Terms alone don't tell: disks that
/// were rolled back can have used one twice.
bool has_committed(const std::filesystem::path& folder, const LogStretch& stretch);

/// After a failed sync, the system's cache keeps pages that the disk never got, and etcd would append to those. So
/// before it starts, this writes the newest file's records again, in place and durably.
void rewrite_log(const std::filesystem::path& folder);

/// Readies the log for a forced start, which drops the entries beyond the commit index on disk, though that lags behind
/// what was acknowledged. So this raises it to the last whole entry. A log that ends before its database does is filled
/// up with blank entries, since etcd would otherwise ignore new ones, refuse to start, or spoil the log, by its
/// release. etcd must be stopped. A log that etcd would refuse as damaged is left as it is.
void commit_every_entry(const std::filesystem::path& folder);

/// Keeps the member from following a leader of an earlier term than `term`, and from voting until a later one. etcd
/// must be stopped. A log that it would refuse as damaged is left as it is.
void abstain_through(const std::filesystem::path& folder, uint64_t term);

/// A checksum of the start of the log's newest file. etcd notices damage to the earlier files. But it takes a shortened
/// or zeroed end for a write that a power cut tore, and then votes as if it had never confirmed those entries.
struct LogSeal {
  std::string file;  ///< Empty if nothing is sealed yet.
  uint64_t bytes = 0;
  uint32_t crc = 0;

  /// Also covers the records that were appended since, and makes them durable. etcd must have opened the log since the
  /// machine started, and so have dropped what was really torn.
  LogSeal extended(const std::filesystem::path& folder) const;
  /// Throws if the log can't be read, which proves nothing.
  bool holds(const std::filesystem::path& folder) const;
};

}  // namespace loomsplit::launch
