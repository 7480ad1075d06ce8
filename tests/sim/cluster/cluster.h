#pragma once

#include "sim/cluster/client.h"
#include "sim/cluster/node.h"
#include "sim/cluster/scribe.h"

namespace loomsplit::sim::cluster {

/// Owns the processes, collects the store, and does harm on request.
class Cluster {
 public:
  Cluster(Stage& stage, int workers);

  void submit(Job job, Duration delay);
  void add_scribe(uint64_t writes);
  bool done() const;
  /// For a cluster that has been left in peace since it was done.
  void check_at_rest();

  /// `fault` is one of the features that name a fault. `other` is the far end of a cut between two workers.
  void inflict(Feature fault, Party victim, Party other, Duration lasting);

 private:
  void start_worker(Party party);
  /// Unless another term has begun by then.
  void elect_after(Duration delay);
  void collect();
  void cut(Party from, Party to, Duration lasting);
  void cut_from_all(Party victim, bool inwards, bool outwards, Duration lasting);
  void harm_scheduler(Feature fault, Duration lasting);

  Stage& stage_;
  coordinator::Policy policy_;
  const int workers_per_machine_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Term>> terms_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::unique_ptr<Scribe>> scribes_;
};

}  // namespace loomsplit::sim::cluster
