#pragma once

#include "sim/cluster/client.h"
#include "sim/cluster/lookouts.h"
#include "sim/cluster/node.h"
#include "sim/cluster/scribe.h"

namespace loomsplit::sim::cluster {

/// Owns the processes, collects the store, and does harm on request.
class Cluster {
 public:
  /// A tight one has a machine for each worker, and one slot on it.
  Cluster(Stage& stage, int workers, bool tight = false, std::optional<int> workers_per_machine = {});

  /// For some user, unless one is named.
  void submit(Job job, Duration delay, std::string user = {});
  void add_scribe(uint64_t writes);
  bool done() const;
  /// For a cluster that has been left in peace since it was done.
  void check_at_rest();

  /// `fault` is one of the features that name a fault. `other` is the far end of a cut between two workers.
  void inflict(Feature fault, Party victim, Party other, Duration lasting);

  /// Tells a worker to stop. It is away for so long once it has.
  void give_notice(Party victim, Duration lasting);
  void drain(const std::string& machine, bool drained = true);

  /// Lets schedulers hand over. One that does so with no cause breaks a rule.
  void post_lookouts();
  /// Cuts the scheduler's coordinator alone from the store, or from all or most workers. Returns false if those
  /// workers look dead to everyone: they still hear the scheduler, so call no other, and some workers are left.
  bool strand_scheduler(Duration lasting);
  /// Cuts these workers from all others, and perhaps from the store. All still reach the scheduler.
  void part(const std::set<Party>& some, bool from_store_too, Duration lasting);
  void lose_majority(Duration lasting);
  size_t handovers() const { return handovers_; }

 private:
  void start_worker(Party party);
  /// Unless another term has begun by then.
  void elect_after(Duration delay);
  void hand_over(int successor);
  void collect();
  void cut(Party from, Party to, Duration lasting);
  void cut_from_all(Party victim, bool inwards, bool outwards, Duration lasting);
  void harm_scheduler(Feature fault, Duration lasting);

  Stage& stage_;
  coordinator::Policy policy_;
  const int workers_per_machine_;
  std::optional<Lookouts> lookouts_;
  size_t handovers_ = 0;
  std::map<std::string, bool> drained_;  ///< What the operator last wanted.
  std::array<std::optional<Instant>, kCoordinatorCount> stranded_until_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Term>> terms_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::unique_ptr<Scribe>> scribes_;
};

}  // namespace loomsplit::sim::cluster
