// Asks each machine which of the others, and whether the store, it can reach. Among hundreds, each dials a sample.
//
// An attempt shows only the cuts between the few pairs that its plan uses, and takes 3 s to show them. A roll call
// begins at the first silence, so that the whole cut is known by the time that the attempt is given up.
#pragma once

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// A full link can look like a cut. So what a call finds puts nobody out unless an attempt fails at about that time.
class RollCall {
 public:
  RollCall(WorkerPool& pool, Host& host) : pool_(pool), host_(host) {}

  /// A worker has given up on a peer. Its attempt now sends little, so a call tells a cut from links that were full.
  void doubt(const Worker& one, const Worker& other, Instant now);
  /// Whether their links were crowded, and their machines have just reached each other.
  bool was_only_crowded(const Worker& one, const Worker& other, Instant now) const;
  /// An attempt has failed for want of a peer or the store.
  void confirm(Instant now);
  /// Whether a call is under way, and no other has just ended. That lasts for a second or two.
  bool is_awaited(Instant now) const { return under_way_ && !is_fresh(now); }
  /// Adds the cuts between machines that have just been found.
  void report_to(Evidence& evidence, Instant now) const;

  void tick(Instant now);
  void hear(const Worker& worker, protocol::RollCalled answer, Instant now);

 private:
  using Pairs = std::set<std::pair<std::string, std::string>>;

  struct Call {
    Instant began;
    std::vector<std::pair<std::string, protocol::WorkerId>> members;  ///< Each machine, and who answers for it.
    std::vector<std::vector<uint32_t>> dialled;                       ///< These two number the members.
    std::map<uint32_t, protocol::RollCalled> answers;
  };
  struct Findings {
    Instant began;
    Instant ended;
    std::map<std::string, protocol::WorkerId> members;  ///< By machine.
    Pairs parted;                                       ///< Machines, in order. An empty name is the store's.
    Pairs linked;
    std::set<std::string> outsiders;  ///< See `Evidence::set_outsiders`.
  };

  bool is_fresh(Instant now) const;
  Pairs unexplained_silences(Instant now) const;
  void hasten(Instant now);
  void begin(Instant now);
  void conclude(Instant now);

  WorkerPool& pool_;
  Host& host_;
  uint32_t number_ = 0;
  std::optional<Call> under_way_;
  std::optional<Findings> latest_;
  Pairs doubted_;
  std::optional<Instant> wanted_;  ///< Until a call that began afterwards has ended.
  bool is_confirmed_ = false;      ///< So is this.
};

}  // namespace loomsplit::coordinator
