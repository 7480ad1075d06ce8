#pragma once

#include <filesystem>
#include <memory>

#include "base/file.h"
#include "base/time.h"
#include "store/client.h"

namespace loomsplit::store {

class Site;

struct NodeOptions {
  net::Address address;  ///< Port 0 picks a free one.
  std::filesystem::path directory;
  net::Credentials credentials;
  std::vector<NodeRef> peers;  ///< Those that it may pass copies on to.
  std::shared_ptr<Site> site;  ///< If the cluster has one.
  /// Whether it serves only a store that a coordinator has admitted. See `Admission`.
  bool needs_admission = false;
  /// An operator makes this file to say that the disk which is there is meant, even if it is empty.
  std::filesystem::path accept_file;
  /// Filling the system's cache costs more than sending a chunk. It pays if workers on this machine read the files.
  Caching large_chunks = Caching::use;
  /// For other services that share its port. It sees each message first.
  std::function<std::optional<Bytes>(ByteView)> answer_others = [](ByteView) { return std::nullopt; };

  /// If not 0, writes are refused once the chunks would take more than this.
  uint64_t capacity_bytes = 0;
  uint64_t cache_bytes = uint64_t{128} << 20;       ///< Verified chunks kept in memory, for reads of ranges.
  Duration scrub_pause = std::chrono::minutes(10);  ///< Before each pass of the scrubber.
  Duration brief_grace = std::chrono::minutes(1);
  Duration named_grace = std::chrono::seconds(3);  ///< Longer than the API trusts what it was told.
  Duration lasting_grace = std::chrono::hours(1);
  Duration extended_grace = std::chrono::hours(48);
};

/// Serves one directory of chunks, from construction to destruction. Only a coordinator can make it list or remove
/// chunks.
class StoreNode {
 public:
  /// Throws if the directory is in use, or has a newer format.
  explicit StoreNode(const NodeOptions& options);
  ~StoreNode();

  const net::Address& address() const;

  /// For one that has been told to stop: ask again until it is true. It serves on until the scheduler lets it go, or
  /// has shown no need of it for `patience`.
  bool may_leave(Duration patience);
  /// Whether a coordinator has stopped in order, and the cluster hasn't worked on without it.
  bool has_heard_of_a_stop() const;
  /// How many have bidden farewell in that stop.
  size_t farewells() const;
  /// A coordinator has written since the last farewell.
  bool was_used_again() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::store
