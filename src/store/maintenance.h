#pragma once

#include <functional>
#include <stop_token>

#include "store/client.h"

namespace loomsplit::store {

/// Every chunk that is referred to at some moment during the call, and stays so. Repeats are fine. It must throw
/// rather than give a stale or partial answer, as a scheduler that may have been deposed would.
using LiveChunks = std::function<std::vector<ChunkRef>()>;
/// Says what needs these lost chunks, which are sorted.
using DescribeLoss = std::function<std::string(const std::vector<ChunkRef>&)>;
/// If room is short: the holders of all attempts that could still record a reference when the live chunks were listed.
using Hurry = std::function<std::optional<std::vector<Claim>>()>;
/// Throws unless the store of this one of the client's nodes belongs to the records that name the live chunks.
using CheckStore = std::function<void(size_t node)>;

class Site;

/// After a recovery, disks that are lost or moved aside may have the only pointers to an object in the site's store.
/// So all objects from before it stay for so long, and one can go back to those disks.
constexpr Duration kSparedAfterRecovery = std::chrono::hours(23);

struct MaintenanceReport {
  uint64_t live_chunks = 0;
  uint64_t live_bytes = 0;
  uint64_t site_bytes = 0;  ///< Of all objects in the site's store.
  uint64_t copies_made = 0;
  uint64_t copies_removed = 0;
  uint64_t short_of_copies = 0;    ///< Live chunks that still lack a copy on one of their homes.
  std::vector<ChunkRef> lost;      ///< Live chunks of which all nodes say that they hold no copy.
  std::vector<ChunkRef> withheld;  ///< Live chunks that the site's store has, and doesn't give.
  std::string loss;                ///< Both in words, or empty.
  std::vector<std::string> unreachable_nodes;
  std::string site_failure;  ///< Why the site's store wasn't checked, or its garbage wasn't deleted.
};

/// Garbage collection and repair. Passes are safe to interrupt, to run late and to run from two processes at once.
class Maintenance {
 public:
  explicit Maintenance(Client& client, CheckStore check = {}, Site* site = nullptr, bool follows_recovery = false)
      : client_(client), check_(std::move(check)), site_(site), follows_recovery_(follows_recovery) {}

  /// One pass: calls `live`, removes the other chunks whose grace is over, and copies live chunks to the homes
  /// that lack them. It blocks, so give it its own thread, and repeat it every 10 to 30 s. Nodes that don't answer
  /// are skipped. If `live` throws, nothing is removed and the exception passes on. A stopped pass reports nothing.
  /// `may_collect` is asked after `live`; if it says no, the pass only repairs. `hurry` is asked after that.
  /// If `awaits_names` says that stored chunks have yet to be named, the pass doesn't count for `loss_after_repair`.
  /// If `has_other_records` says that `live` leaves some out for good, whatever the nodes hold is repaired too.
  MaintenanceReport run(
      const LiveChunks& live, const std::stop_token& stop = {},
      const std::function<bool()>& may_collect = [] { return true; }, const DescribeLoss& describe = {},
      const Hurry& hurry = {}, const std::function<bool()>& awaits_names = {},
      const std::function<bool()>& has_other_records = {});

  // In these three, `node` is an index into the client's nodes. They throw if it doesn't answer.

  /// Has the node hash its copies and remove the damaged ones. Gives the share that it got through by the deadline.
  double scrub(size_t node, Instant deadline);
  /// Has the node ask for a new pass.
  void want_repair(size_t node);
  /// Set once any process has made a pass, wholly after that and after the node started, that left every chunk on all
  /// its homes, except for those that are lost. It is that pass's `MaintenanceReport::loss`.
  std::optional<std::string> loss_after_repair(size_t node);

  /// Throws if the nodes turn out not to share one site's store.
  void compare_sites();

  /// For a backup: spares for `seconds` what is stored now or in the next few minutes. If a node doesn't answer, the
  /// others still do so, and it throws.
  void hold(uint32_t seconds);

 private:
  Client& client_;
  const CheckStore check_;
  Site* const site_;
  const bool follows_recovery_;
};

}  // namespace loomsplit::store
