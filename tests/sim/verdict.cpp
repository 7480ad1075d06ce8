// The checks of an attempt against the reference.
#include <fmt/format.h>

#include <algorithm>

#include "graph/text.h"
#include "sim/attempt.h"

namespace loomsplit::sim {

void Attempt::check_so_far() const {
  monitor_.check_bounds(coverage_);
  check_memory();
  if (fault_) expect(truth_.fault.has_value(), "fault: the reference succeeds, but the run says: {}", fault_->cause);
}

void Attempt::check_end() const {
  check_so_far();
  if (fault_) return check_fault();
  std::vector<plan::Rank> stuck;
  for (const plan::WorkerPlan& part : plan_.workers) {
    if (!workers_[part.rank]->finished()) stuck.push_back(part.rank);
  }
  expect(stuck.empty(), "hang: workers {} never finish", fmt::join(stuck, ", "));
  if (truth_.fault) expect(false, "fault: the run succeeds, but the reference says: {}", truth_.fault->error);
  check_outputs();
  check_memory();  // Reading the outputs may have copied some.
  check_counts();
  expect(logs_ == truth_.logs.size(), "logs: {} values are logged, not {}", logs_, truth_.logs.size());
  if (watched_) monitor_.check_all_blocks_ran();
}

void Attempt::check_memory() const {
  for (const plan::WorkerPlan& part : plan_.workers) {
    const int64_t used = workers_[part.rank]->peak_heap();
    expect(std::cmp_less_equal(used, part.memory.without_overhead()),
           "memory: worker {} allocates {} bytes, over the planned {}", part.rank, used,
           part.memory.without_overhead());
    // The allowances for tables and packets would hide a buffer too many. A restored value is a checkpoint's.
    const plan::Memory& memory = part.memory;
    const uint64_t held = workers_[part.rank]->executor().peak_memory_bytes();
    const uint64_t planned =
        memory.inputs + memory.slots + memory.scratch + (orders_.resumes.empty() ? 0 : memory.checkpoints);
    expect(held <= planned, "memory: worker {} has buffers of {} bytes, over the planned {}", part.rank, held, planned);
  }
}

void Attempt::check_fault() const {
  const std::string error = describe_failure(plan_.graph, fault_->node, fault_->path, fault_->cause);
  expect(over(), "hang: not all workers get past the failure: {}", error);
  expect(error == truth_.fault->error, "fault: the run says: {}; the reference says: {}", error, truth_.fault->error);
  expect(logs_ == truth_.logs.size(), "logs: {} values are logged before the failure, not {}", logs_,
         truth_.logs.size());
  coverage_.note(Feature::fault);
  coverage_.note(Feature::fault_after_resume, !orders_.resumes.empty());
  coverage_.note(Feature::logged_past_fault, !held_logs_.empty());
}

void Attempt::check_next_log(const Logged& log) {
  expect(logs_ < truth_.logs.size() && log == truth_.logs[logs_],
         "logs: entry {}, of '{}' at '{}', isn't the reference's", logs_, plan_.graph.strings.at(log.name),
         describe(plan_.graph, log.path));
  ++logs_;
}

void Attempt::check_outputs() const {
  for (const plan::WorkerPlan& part : plan_.workers) {
    for (size_t k = 0; k < part.outputs.size(); ++k) {
      const plan::ArrayRange& range = part.outputs[k];
      const std::string& name = plan_.graph.outputs[range.array].name;
      expect(workers_[part.rank]->executor().outputs()[k] ==
                 truth_.outputs.at(name).data.substr(range.offset, range.bytes),
             "output: worker {} has other bits for '{}'", part.rank, name);
    }
  }
}

void Attempt::check_counts() const {
  std::vector<runtime::Stats> stats;
  for (const auto& worker : workers_) stats.push_back(worker->executor().stats());
  std::map<uint64_t, std::vector<int64_t>> trips_by_digest;
  for (LoopId loop = 0; loop < plan_.loops.size(); ++loop) {
    std::vector<int64_t> trips;
    uint64_t iterations = 0;
    for (const Instance& instance : truth_.instances[loop]) {
      trips.push_back(instance.trips);
      iterations += instance.trips - instance.first;
    }
    std::set<uint64_t> digests;
    for (const plan::Rank rank : plan_.loops[loop].participants) {
      const auto seen = std::ranges::find(stats[rank].loops, loop, &runtime::LoopStats::loop);
      expect(seen != stats[rank].loops.end(), "trips: worker {} has no counts for loop {}", rank, loop);
      expect(seen->instances == trips.size() && seen->iterations == iterations,
             "trips: worker {} counts {} instances and {} iterations of loop {}, not {} and {}", rank, seen->instances,
             seen->iterations, loop, trips.size(), iterations);
      expect(seen->max_in_flight <= plan_.loops[loop].window, "window: loop {} reports {} in flight", loop,
             seen->max_in_flight);
      digests.insert(seen->digest);
    }
    expect(digests.size() == 1, "trips: the participants' digests of loop {} differ", loop);
    expect(!orders_.resumes.empty() || trips_by_digest.emplace(*digests.begin(), trips).first->second == trips,
           "trips: loop {} has the digest of a loop with other trip counts", loop);
  }
}

}  // namespace loomsplit::sim
