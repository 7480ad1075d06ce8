// What a client does with chunks in the site's store. `SiteGuard` explains the order of the steps.
#pragma once

#include <atomic>
#include <thread>

#include "store/node_set.h"
#include "store/site/visitor.h"

namespace loomsplit::store {

/// Thread-safe. If the site's store fails, the nodes hear of it, and it is left alone for a while. If it was slow
/// to fail, that lasts until it answers a knock.
class SiteCopies {
 public:
  SiteCopies(NodeSet& nodes, std::string machine);

  /// Returns once the object is durable, and a majority of the chunk's homes point to it. Gives nothing if the nodes
  /// have to store the bytes themselves.
  std::optional<ChunkRef> write(ByteView bytes, Grace grace, Claim claim);

  bool is_shunned() const { return is_silent_ || Clock::now() < shunned_until_.load(); }
  /// Returns whether `out` has the chunk's bytes. If not, the nodes have to be asked for them.
  bool read(const ChunkRef& chunk, const SitePass& pass, std::span<char> out);

 private:
  bool holds(const SitePass& pass, ByteView bytes);
  /// Returns whether it went well.
  bool visit(const ChunkRef& chunk, const SitePass& pass, const std::function<void()>& action);
  /// Once. See `VisitRequest`.
  void report_visit(const ChunkRef& chunk, const SitePass& pass);
  void complain(const ChunkRef& chunk, const Error& error);
  void shun_until_it_answers(const ChunkRef& chunk, const SitePass& pass);

  NodeSet& nodes_;
  const std::string machine_;
  SiteVisitor visitor_;
  std::atomic<bool> is_folder_ = false;  ///< By the last pass. A folder takes no checksum.
  std::atomic<bool> has_reported_ = false;
  std::atomic<Instant> shunned_until_{}, served_at_{};
  /// The latest tenure when a node said that it has no site's store for new data. It is asked again after a restart.
  std::atomic<uint64_t> absent_in_ = UINT64_MAX;
  std::atomic<bool> is_silent_ = false;
  std::mutex knocker_mutex_;
  std::jthread knocker_;
};

}  // namespace loomsplit::store
