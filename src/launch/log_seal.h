// Notices when etcd's write-ahead log has lost its end. etcd takes a shortened log, and much damage near its end, for a
// write that a power cut tore. It then drops the rest, and votes as if it had never confirmed those entries.
#pragma once

#include <filesystem>
#include <string>

namespace loomsplit::launch {

/// A checksum of the start of the log's newest file. etcd itself notices damage to the earlier files.
struct LogSeal {
  std::string file;  ///< Empty if nothing is sealed yet.
  uint64_t bytes = 0;
  uint32_t crc = 0;

  /// Also covers the records that were appended since, and makes them durable. etcd must have opened the log since the
  /// machine started, and so have dropped what was really torn.
  LogSeal extended(const std::filesystem::path& folder) const;
  bool holds(const std::filesystem::path& folder) const;
};

}  // namespace loomsplit::launch
