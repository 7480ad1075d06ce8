#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "worker/host.h"

namespace loomsplit::worker {

/// The copies of checkpoints in this worker's memory, its own and its partners'. Other workers write and read them
/// with passes that only the scheduler can make. The scheduler is told of each, and alone decides when it goes.
/// Thread-safe.
class Shelf {
 public:
  Shelf(Host& host, const store::Digest& secret, const Limits& limits)
      : host_(host), secret_(secret), limits_(limits) {}

  /// Tells a new scheduler what is here.
  void report_to(std::shared_ptr<Channel> scheduler);
  bool reports_to(const std::shared_ptr<Channel>& scheduler);

  void add_taken(const protocol::CopyId& id, std::shared_ptr<CheckpointCopy> copy, uint32_t team = 1);
  void drop(const protocol::CopyId& id);
  /// This also ends the writes that are under way.
  void clear();
  bool is_empty();

  /// Blocks, and doesn't throw.
  protocol::CopySpread spread(const protocol::SpreadCopy& order);
  /// Blocks. Reads the point's `held` pieces from here, or else from the first shelf that answers.
  runtime::Resume resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                         const std::atomic<bool>& abandoned);
  /// Answers another worker's call.
  void serve(net::BulkCall& incoming);

 private:
  struct Entry {
    std::shared_ptr<CheckpointCopy> copy;
    uint64_t missing_bytes = 0;
    uint32_t team = 1;  ///< See `CopyHeld`.
    /// The bytes that a write has taken on, so that no other is counted for them.
    boost::icl::interval_set<uint64_t> begun;
    store::Claim stored_under = store::kNoClaim;  ///< By the latest write to the store.
  };
  struct Call;
  class Reader;

  /// Null unless all of it is here.
  std::shared_ptr<const CheckpointCopy> find(const protocol::CopyId& id);
  /// Its memory may be promised to a run as soon as it is dropped.
  net::StillWanted while_kept(const protocol::CopyId& id, const CheckpointCopy& copy);
  uint32_t streams_for(uint32_t team) const;
  void accept(const Call& call, net::BulkCall& incoming);
  void announce(const protocol::CopyId& id, const Entry& entry, bool just_taken = false);
  store::Blob put(const protocol::CopyId& id, store::Claim claim, ByteView bytes);
  void send(const protocol::ShelfPass& shelf, const protocol::CopyId& id, const CheckpointCopy& copy, Duration burst);

  Host& host_;
  const store::Digest secret_;
  const Limits limits_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Entry> entries_;
  std::shared_ptr<Channel> scheduler_;
};

}  // namespace loomsplit::worker
