// What all parts of a simulated cluster share. Processes that die stay in memory, so events may point at them.
#pragma once

#include <deque>

#include "coordinator/policy.h"
#include "sim/cluster/job.h"
#include "sim/cluster/store.h"
#include "sim/findings.h"
#include "worker/host.h"

namespace loomsplit::sim::cluster {

class Lookouts;
class Node;
class Term;

/// A worker's number, or the coordinators with their store.
using Party = int;
constexpr Party kCoordinators = -1;
constexpr int kCoordinatorCount = 3;
/// One of them alone. To be cut from `kCoordinators` is for it to be cut from the store.
constexpr Party coordinator_party(int number) { return -2 - number; }

/// One of the API's keys, which a scribe writes.
struct Register {
  std::set<uint64_t> values;  ///< All that it has had.
  uint64_t acknowledged = 0;
};

struct Etcd {
  uint64_t fence = 0;  ///< Only the term with this epoch can write.
  coordinator::ClusterRecord cluster;
  std::map<coordinator::RunId, coordinator::RunRecord> runs;
  std::map<coordinator::RequestId, coordinator::RequestRecord> requests;
  std::map<Bytes, Register> registers;
  Duration latency = 4ms;
};

/// Who was told to run an attempt.
struct Crew {
  Instant began, ended;
  std::set<std::pair<store::Digest, const Node*>> parts;  ///< With the lenders'.
  std::set<uint32_t> team_sizes;
};

struct Stage {
  Stage(uint64_t number, Coverage& seen) : seed(number), world(seed), coverage(seen) {}

  bool reaches(Party from, Party to) const { return !cuts.contains({from, to}); }
  bool flows(Party from, Party to) const { return reaches(from, to) && !jams.contains({from, to}); }
  bool talk(Party one, Party other) const { return reaches(one, other) && reaches(other, one); }
  bool reaches_store(int coordinator) const {
    return store.outages == 0 && talk(coordinator_party(coordinator), kCoordinators);
  }
  /// A submission's key is the number of its job.
  Job& job_of(coordinator::RunId run) { return jobs.at(std::stoul(etcd.runs.at(run).key)); }
  int slowdown(const std::string& machine) const { return machine == slow_machine ? 3 : 1; }
  double seconds() const { return to_seconds(world.now().time_since_epoch()); }
  void write(std::string_view event) { diary += fmt::format("{:8.3f} {}\n", seconds(), event); }

  const uint64_t seed;
  World world;
  Random& random = world.random();
  Coverage& coverage;
  Store store{world};
  Etcd etcd;
  std::optional<coordinator::Policy> policy;                    ///< Not set: one is drawn.
  uint32_t team = 1;                                            ///< The largest.
  std::map<std::string, std::vector<cores::Contact>> contacts;  ///< By machine.
  bool hears_machines = false;                                  ///< Schedulers expect that many workers.
  double round_trip_us = 200;                                   ///< Between machines, as workers report it.
  std::multiset<std::pair<Party, Party>> cuts;
  /// While there are any, the network is crowded, and TCP has paused on these connections.
  std::multiset<std::pair<Party, Party>> jams;
  std::set<Party> cut_from_store;  ///< Workers that still reach the scheduler.
  uint64_t worker_memory_bytes = uint64_t{1} << 32;
  Duration uplink_latency = Wire::kLatency;  ///< From workers to schedulers.
  Duration time_for_a_new_plan{};            ///< One that some scheduler has had is compiled at once.
  std::vector<partition::Target> compiled;
  worker::Limits limits;
  std::optional<uint64_t> log_backlog_bytes;  ///< In place of what schedulers allow.
  std::vector<std::string> racks;             ///< By worker, if they name any.
  std::vector<int> machines;                  ///< By worker, if they differ in size.
  /// What plans take beyond their own needs: the first among all their ranks, and the second in each.
  uint64_t divided_bytes = 0, undivided_bytes = 0;
  bool users_await_rest = false;  ///< Before they resume a run.
  std::set<Instant> upheavals;    ///< When a fault or a drain begins or ends.
  std::map<protocol::AttemptId, Crew> crews;
  std::string slow_machine;
  bool work_divides = false;  ///< A timed job is as many times quicker as it has workers, and is predicted to be.
  bool work_is_even = false;  ///< A long job's ranks with strips are predicted to take equally long.
  std::optional<double> predicted_work;  ///< In place of the compiler's figure, by which all these programs are short.
  uint64_t stops = 0;                    ///< How often a worker was asked for a last checkpoint.
  std::map<coordinator::RunId, runtime::CheckpointName> last_taken;
  bool requests_stray = false;
  uint64_t requests = 0;  ///< Numbers them.
  std::deque<Job> jobs;
  std::vector<Node*> nodes;                        ///< Each worker's latest process.
  std::vector<Term*> terms;                        ///< Oldest first.
  std::map<protocol::AttemptId, uint64_t> epochs;  ///< Of the term that started each attempt.
  /// By attempt and rank: who was told to lend how much.
  std::map<std::pair<protocol::AttemptId, plan::Rank>, std::map<const Node*, uint64_t>> loans;
  Lookouts* lookouts = nullptr;  ///< Only where single coordinators may be cut off.
  /// The durable checkpoints that each attempt's run had before the attempt got its number.
  std::map<protocol::AttemptId, std::vector<coordinator::Checkpoint>> saved_before;
  std::map<coordinator::RunId, std::vector<coordinator::Checkpoint>> saved_when_queued;
  std::optional<Party> spreading;                   ///< The last worker that began to spread a copy.
  std::map<store::Digest, store::Digest> meanings;  ///< By graph.
  std::string diary;
};

}  // namespace loomsplit::sim::cluster
