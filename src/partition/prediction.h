// How long a plan will take. No result depends on it.
#pragma once

#include <string>
#include <vector>

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// The fewest that a cluster of several machines has. More machines than this load no sooner.
constexpr uint32_t kStorageNodes = 3;

/// What takes most of an iteration. The numbers are stored.
enum class Limit : uint8_t {
  arithmetic,
  memory,
  imbalance,  ///< One worker has much more to do than the others.
  messages,   ///< Sending and receiving them occupies a worker.
  bandwidth,  ///< Of the links between machines.
  latency,    ///< Workers wait for each other.
};

std::string_view name_of(Limit limit);

/// Times are in seconds. Those of the whole run rest on guesses at any trip counts that aren't constants.
struct Prediction {
  std::string loop;      ///< The one with the most work. If the graph has none, the whole run is its one iteration.
  double iteration = 0;  ///< Of that loop.
  Limit limit = Limit::arithmetic;
  double set_up = 0;  ///< Starting, and storing outputs.
  double executing = 0;
  double busiest = 0;           ///< How much of `executing` the busiest core is occupied for.
  double work = 0;              ///< Of all cores together, without their messages.
  double hops = 0;              ///< For a plan on one machine: the latencies that it would wait for if it were on two.
  uint32_t workers = 1;         ///< That have any work.
  uint64_t memory_bytes = 0;    ///< On the worker that needs most.
  double loading = 0;           ///< On workers that hold none of the inputs yet. It isn't stored with a run.
  bool divides_arrays = false;  ///< So a wider plan may be larger. Nor are these stored.
  uint32_t ranks = 1;
  double unshared = 0;  ///< How much of `executing` is work that only some of a team's members share.
  double in_tiles = 0;  ///< And how much goes to whichever member is free. Only the compiler knows this.
  /// How much of `loading` and of `set_up` is a wait for the few storage nodes, which users' own files would avoid.
  double queueing_to_load = 0, queueing_to_store = 0;
  /// By rank: its computing for each `iteration`, on cores that are all alike. Only the ratios mean much.
  std::vector<float> work_by_rank;
  bool is_work_sure = false;  ///< Those ratios depend on no data, nor on guesses at trip counts.
  double working_bytes = 0;   ///< What all workers go through in each `iteration`, and would like to keep in caches.

  double total() const { return set_up + loading + executing; }
  void serialize(auto& archive) {
    archive(loop, iteration, limit, set_up, executing, busiest, work, hops, workers, memory_bytes);
  }
  void serialize_unstored(auto& archive) {
    archive(loading, queueing_to_load, queueing_to_store, divides_arrays, ranks, unshared, work_by_rank, is_work_sure);
    archive(working_bytes);
  }
};

/// The target has as many workers as the one that the plan was made for, but its speeds and links may differ.
Prediction predict(const plan::Plan& plan, const Target& workers);

}  // namespace loomsplit::partition
