#include "coordinator/scheduler/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "coordinator/scheduler/fleet/room.h"

namespace loomsplit::coordinator {
namespace {

/// On one machine a run hardly waits, so more at once would gain nothing. Fleeting ones do, and share more commits.
constexpr uint32_t kFewSlots = 3, kManySlots = 16;

/// Of one machine.
struct Packing {
  std::vector<Worker*> taken;
  std::vector<Worker*> spare;
};

/// A machine that is in use already; else the smallest that is enough; else the largest.
Packing& next_machine(std::vector<Packing>& machines, size_t wanted) {
  return *std::ranges::max_element(machines, {}, [&](const Packing& machine) {
    const auto spare = std::ssize(machine.spare);
    const bool enough = machine.spare.size() >= wanted;
    return std::tuple(spare > 0, !machine.taken.empty(), enough, enough ? -spare : spare);
  });
}

uint64_t bytes_of(std::optional<RunId> run, const Worker& worker) { return run ? worker.bytes_of(*run) : 0; }

/// Rank 0 usually gathers a run's sums, at a message for each machine. So runs that share machines start at
/// different ones. `machines` are largest first, and stay so.
void start_at_least_led(std::vector<Packing>& machines, std::optional<RunId> apart_from) {
  const auto largest = std::ranges::equal_range(machines, machines.front().taken.size(), std::greater{},
                                                [](const Packing& machine) { return machine.taken.size(); });
  const auto leads = [&](const auto& entry) { return entry.second.seat == 0 && entry.first != apart_from; };
  std::ranges::rotate(largest, std::ranges::min_element(largest, {}, [&](const Packing& machine) {
                        return std::ranges::count_if(machine.taken.front()->assignments, leads);
                      }));
}

/// How busy workers are. It is quick if they come machine by machine.
class Scale {
 public:
  explicit Scale(std::optional<RunId> apart_from) : apart_from_(apart_from) {}

  size_t load(const Worker* worker) const { return worker->load() - (is_own(worker) ? 1 : 0); }
  /// A machine that is three times slower is like one with two more runs.
  size_t burden(const Worker* worker) const {
    return load(worker) + static_cast<size_t>(std::ceil(worker->slowdown - 1)) + is_slow(worker);
  }
  /// The same of its machine's average worker.
  double mean_burden(const Worker* worker) {
    const Machine& machine = *worker->machine;
    if (apart_from_ && std::exchange(latest_, &machine) != &machine)
      own_in_latest_ = std::ranges::count_if(machine.workers, std::bind_front(&Scale::is_own, this));
    return static_cast<double>(machine.assignments - own_in_latest_) / static_cast<double>(machine.workers.size()) +
           worker->slowdown - 1 + static_cast<double>(is_slow(worker));
  }

 private:
  static size_t is_slow(const Worker* worker) { return worker->machine->lag.sits_out() ? 1 : 0; }
  bool is_own(const Worker* worker) const { return apart_from_ && worker->assignments.contains(*apart_from_); }

  std::optional<RunId> apart_from_;
  const Machine* latest_ = nullptr;
  size_t own_in_latest_ = 0;
};

/// The load of the busiest of the `width` least busy, or the maximum if there are too few.
size_t crowd_among(const std::vector<Worker*>& workers, size_t width, auto load_of) {
  if (workers.size() < width) return SIZE_MAX;
  std::vector<size_t> loads(workers.size());
  std::ranges::transform(workers, loads.begin(), load_of);
  std::ranges::nth_element(loads, loads.begin() + static_cast<ptrdiff_t>(width) - 1);
  return loads[width - 1];
}

/// `candidates` are machine by machine, each in rank order, and at least `width` many.
std::vector<Worker*> pack(const std::vector<Worker*>& candidates, size_t width, std::optional<RunId> apart_from) {
  constexpr double kSteps = 8;
  Scale scale(apart_from);
  // The idle workers of many machines would make uneven teams, and need a plan of their own.
  const auto weigh = [&, by_machine = width > partition::Target().few_workers](const Worker* worker) {
    return by_machine ? static_cast<size_t>(std::ceil(kSteps * scale.mean_burden(worker))) : scale.burden(worker);
  };
  const size_t highest_load = crowd_among(candidates, width, weigh);

  std::vector<Packing> machines;
  size_t wanted = width;
  for (size_t i = 0; i < candidates.size(); ++i) {
    Worker* worker = candidates[i];
    if (i == 0 || worker->machine != candidates[i - 1]->machine) machines.emplace_back();
    if (weigh(worker) == highest_load) machines.back().spare.push_back(worker);
    if (weigh(worker) < highest_load) {
      machines.back().taken.push_back(worker);
      --wanted;
    }
  }
  while (wanted > 0) {
    Packing& machine = next_machine(machines, wanted);
    machine.spare.resize(std::min(wanted, machine.spare.size()));
    wanted -= machine.spare.size();
    std::vector<Worker*> merged;
    std::ranges::merge(machine.taken, machine.spare, std::back_inserter(merged), in_rank_order);
    machine = {.taken = std::move(merged)};
  }

  // Largest first, so that equal shapes give equal targets, and share a plan.
  std::ranges::stable_sort(machines, std::greater{}, [](const Packing& machine) { return machine.taken.size(); });
  start_at_least_led(machines, apart_from);
  std::vector<Worker*> chosen;
  for (const Packing& machine : machines) chosen.insert(chosen.end(), machine.taken.begin(), machine.taken.end());
  return chosen;
}

/// The most that some of a worker's runs hold together, up to `limit`. If there are too many sums, it is `limit`.
uint64_t most_held_within(const Worker& worker, uint64_t limit) {
  constexpr size_t kMostSums = 256;
  std::set<uint64_t> sums{0};
  for (const auto& [run, assignment] : worker.assignments) {
    for (const uint64_t sum : std::vector(sums.begin(), sums.end())) {
      if (sum + assignment.bytes <= limit) sums.insert(sum + assignment.bytes);
    }
    if (sums.size() > kMostSums) return limit;
  }
  return *sums.rbegin();
}

uint32_t slots_for(const Policy& policy, bool several_machines) {
  if (policy.runs_per_worker > 0) return policy.runs_per_worker;
  return several_machines ? kManySlots : kFewSlots;
}

}  // namespace

Placement::Placement(std::shared_ptr<Ground> ground, const Policy& policy)
    : ground_(std::move(ground)), runs_per_worker_(slots_for(policy, ground_->machines.size() > 1)) {
  size_t assignments = 0, runs = 0;
  for (const Workers& workers : ground_->machines) {
    assignments += workers.front()->machine->assignments;
    runs += workers.front()->machine->first_seats;
  }
  if (runs > 0) usual_width_ = static_cast<double>(assignments) / static_cast<double>(runs);
}

bool Placement::is_freeing_memory() const {
  return std::ranges::any_of(ground_->workers, [](const Worker* worker) { return !worker->leaving.empty(); });
}

std::span<const Placement::Workers> Placement::groups(const Demand& demand) const {
  return demand.one_machine ? std::span(ground_->machines) : std::span(&ground_->workers, 1);
}

std::vector<Placement::Workers> Placement::likely_groups(const Demand& demand, std::optional<RunId> apart_from) const {
  constexpr size_t kFewestLookedAt = 256;
  const size_t wanted = std::max(kFewestLookedAt, size_t{2} * demand.width);
  if (usable() <= std::max(kManyWorkers, wanted)) return {};
  Scale scale(apart_from);
  std::vector<std::pair<double, const Workers*>> heap;
  for (const Workers& machine : ground_->machines) {
    if (!demand.one_machine || machine.size() >= demand.width)
      heap.emplace_back(scale.mean_burden(machine.front()), &machine);
  }
  std::ranges::make_heap(heap, std::greater{});
  std::vector<Workers> likely;
  for (size_t found = 0; found < wanted && !heap.empty(); heap.pop_back()) {
    std::ranges::pop_heap(heap, std::greater{});
    const Workers& machine = *heap.back().second;
    if (demand.one_machine || likely.empty()) likely.emplace_back();
    likely.back().insert(likely.back().end(), machine.begin(), machine.end());
    found += machine.size();
  }
  return likely;
}

size_t Placement::large_enough(const Demand& demand) const {
  const auto is_large = [&](const Worker* worker) { return worker->hello.memory_bytes >= demand.bytes; };
  size_t most = 0;
  for (const Workers& group : groups(demand))
    most = std::max<size_t>(
        most, demand.bytes <= ground_->least_bytes ? group.size() : std::ranges::count_if(group, is_large));
  return most;
}

size_t Placement::crowd(const Demand& demand, std::optional<RunId> apart_from) const {
  const bool needs_cores = demand.cores.share > 0;
  const auto [least, is_new] =
      crowds_.try_emplace({demand.width, demand.one_machine, needs_cores, apart_from}, SIZE_MAX);
  if (!is_new) return least->second;
  const auto others = [&, scale = Scale(apart_from)](const Worker* worker) {
    return needs_cores ? claims_.value().staying_on(*worker) : scale.load(worker);
  };
  const auto look_among = [&, &found = least->second](std::span<const Workers> some) {
    for (Workers group : some) {
      if (demand.width <= quick()) std::erase_if(group, [](const Worker* worker) { return worker->slowdown > 1; });
      found = std::min(found, crowd_among(group, demand.width, others));
    }
  };
  look_among(likely_groups(demand));
  if (least->second == SIZE_MAX) look_among(groups(demand));
  return least->second;
}

std::optional<std::set<RunId>> Placement::in_the_way(const Demand& demand, const Ranking& may_go, bool express) const {
  std::optional<std::set<RunId>> fewest;
  for (const Workers& group : groups(demand)) {
    std::vector<std::vector<RunId>> ways;
    for (const Worker* worker : group) {
      if (auto runs = in_the_way(*worker, demand.bytes, may_go, express)) ways.push_back(std::move(*runs));
    }
    if (ways.size() < demand.width) continue;
    std::ranges::stable_sort(ways, {}, &std::vector<RunId>::size);
    std::set<RunId> all;
    for (const std::vector<RunId>& runs : std::span(ways).first(demand.width)) all.insert(runs.begin(), runs.end());
    if (!fewest || all.size() < fewest->size()) fewest = std::move(all);
  }
  return fewest;
}

/// Memory that no assignment holds is about to be free.
std::optional<std::vector<RunId>> Placement::in_the_way(const Worker& worker, uint64_t bytes, const Ranking& may_go,
                                                        bool express) const {
  std::vector<RunId> candidates, going;
  uint32_t slots = worker.slots_taken(express) + 1;
  for (const auto& [run, assignment] : worker.assignments) {
    bytes += assignment.bytes;
    if (may_go.contains(run)) candidates.push_back(run);
  }
  const auto count = [&](RunId run, int sign) {
    const Assignment& assignment = worker.assignments.at(run);
    bytes += sign * assignment.bytes;
    slots += assignment.express == express ? sign : 0;
  };
  const auto fits = [&] { return bytes <= worker.hello.memory_bytes && slots <= (express ? 1 : runs_per_worker_); };
  for (const RunId run : candidates) count(run, -1);
  if (!fits()) return std::nullopt;
  std::ranges::sort(candidates, {}, [&](RunId run) { return std::pair(may_go.at(run), run); });
  for (const RunId run : candidates) {
    count(run, 1);
    if (fits()) continue;
    count(run, -1);
    going.push_back(run);
  }
  return going;
}

bool Placement::are_as_good_as_any(const Workers& workers, uint32_t machines, size_t crowd) const {
  constexpr double kClearlySlower = 1.5;
  std::set<std::string_view> names;
  for (const Worker* worker : workers) {
    if (kClearlySlower * worker->machine->lag.pace() < quickest(workers.size()).back()->machine->lag.pace())
      return false;
    if (worker->slowdown > 1 || worker->load() > crowd || !ground_->roster->contains(worker)) return false;
    names.insert(worker->hello.machine);
  }
  return names.size() <= machines;
}

std::vector<Worker*> Placement::pick(const Demand& demand, SlotClass slot_class, std::optional<RunId> apart_from,
                                     const Workers& preferred) const {
  const auto burden = std::bind_front(&Scale::burden, Scale(apart_from));
  const auto is_roomy = [&](const Worker* worker) { return has_room(*worker, demand.bytes, slot_class, apart_from); };
  const auto with_room_among = [&](const Workers& group) {
    Workers with_room;
    std::ranges::copy_if(group, std::back_inserter(with_room), is_roomy);
    keep_with_cores(with_room, demand.cores);
    return with_room;
  };
  const auto forget_counts = [&] {
    crowds_.clear();
    with_cores_.clear();
  };
  if (!preferred.empty() && with_room_among(preferred) == preferred) {
    forget_counts();
    return preferred;
  }
  const std::tuple kind(slot_class, demand.one_machine, demand.cores);
  const auto refused = apart_from ? refused_.end() : refused_.find(kind);
  if (refused != refused_.end() && demand.width >= refused->second.width && demand.bytes >= refused->second.bytes) {
    return {};
  }
  Workers best;
  size_t most_with_room = 0;
  const auto look_among = [&](const Workers& group) {
    Workers with_room = with_room_among(group);
    most_with_room = std::max(most_with_room, with_room.size());
    if (crowd_among(with_room, demand.width, burden) < crowd_among(best, demand.width, burden)) {
      best = std::move(with_room);
    }
  };
  std::ranges::for_each(likely_groups(demand, apart_from), look_among);
  if (best.empty()) std::ranges::for_each(groups(demand), look_among);
  if (best.empty()) {
    if (!apart_from) refused_[kind] = {static_cast<uint32_t>(most_with_room + 1), demand.bytes};
    return {};
  }
  forget_counts();
  Workers clear;  // Of checkpoints that would have to go.
  std::ranges::copy_if(best, std::back_inserter(clear), [&](Worker* worker) {
    return Room(*worker).used_bytes() - bytes_of(apart_from, *worker) + demand.bytes <= worker->hello.memory_bytes;
  });
  const bool are_as_good = crowd_among(clear, demand.width, burden) == crowd_among(best, demand.width, burden);
  return pack(are_as_good ? clear : best, demand.width, apart_from);
}

void Placement::keep_with_cores(Workers& workers, const CoreNeed& need) const {
  if (need.share == 0) return;
  claims_.value().keep_unclaimed(
      workers, need, [&](const Worker& one) { return reserved_.contains(&one) && reserved_.at(&one).core; });
}

size_t Placement::with_cores(const Demand& demand) const {
  const auto [most, is_new] = with_cores_.try_emplace({demand.one_machine, demand.cores});
  for (Workers group : is_new ? groups(demand) : std::span<const Workers>()) {
    keep_with_cores(group, demand.cores);
    most->second = std::max(most->second, group.size());
  }
  return most->second;
}

void Placement::reserve(const Demand& demand) {
  const auto distance = [&](const Worker* worker) {
    return std::tuple(!has_room(*worker, demand.bytes, SlotClass::normal),
                      demand.cores.share > 0 ? claims_.value().on(*worker, demand.cores) : 0,
                      worker->slots_taken(false));
  };
  Workers best;
  for (Workers nearest : groups(demand)) {
    std::erase_if(nearest, [&](const Worker* worker) { return worker->hello.memory_bytes < demand.bytes; });
    if (nearest.size() < demand.width) continue;
    std::ranges::stable_sort(nearest, {}, distance);
    nearest.resize(demand.width);
    if (best.empty() || distance(nearest.back()) < distance(best.back())) best = std::move(nearest);
  }
  reserve_on(best, demand.bytes);
  for (const Worker* worker : best) reserved_[worker].core |= demand.cores.share > 0;
  with_cores_.clear();
}

void Placement::reserve_on(std::span<Worker* const> workers, uint64_t bytes) {
  for (const Worker* worker : workers) {
    Reserved& reserved = reserved_[worker];
    reserved.bytes += bytes;
    const uint64_t beside = worker->hello.memory_bytes - std::min(worker->hello.memory_bytes, reserved.bytes);
    // Whichever runs end first, newcomers must not be what it then waits for. Those that go free a slot too.
    reserved.slot = worker->planned_bytes() <= beside;
    const uint64_t spare =
        reserved.slot ? beside - worker->planned_bytes() : beside - most_held_within(*worker, beside);
    reserved.held_back_bytes = worker->free_bytes() - std::min(worker->free_bytes(), spare);
  }
}

uint64_t Placement::held_back_bytes(const Worker& worker) const {
  const auto reserved = reserved_.find(&worker);
  return reserved == reserved_.end() ? 0 : reserved->second.held_back_bytes;
}

bool Placement::has_room(const Worker& worker, uint64_t bytes, SlotClass slot_class,
                         std::optional<RunId> apart_from) const {
  const auto reserved = reserved_.find(&worker);
  return fits(worker, bytes, slot_class, reserved == reserved_.end() ? Reserved{} : reserved->second,
              bytes_of(apart_from, worker));
}

bool Placement::fits(const Worker& worker, uint64_t bytes, SlotClass slot_class, const Reserved& reserved,
                     uint64_t freed_bytes) const {
  if (worker.planned_bytes() - freed_bytes + reserved.held_back_bytes + bytes > worker.hello.memory_bytes) return false;
  if (slot_class == SlotClass::express) return worker.slots_taken(true) == 0;
  const uint32_t taken = worker.slots_taken(false) + (reserved.slot ? 1 : 0);
  if (slot_class == SlotClass::restart || taken < runs_per_worker_) return true;
  return claims_ && taken < kManySlots && taken - claims_->fleeting_on(worker) < runs_per_worker_;
}

bool Placement::has_slot_left_for(RunId run, const Worker& worker) const {
  const auto goes_before = [&](const auto& entry) {
    return !entry.second.express && (entry.first < run || !entry.second.cores.is_fleeting);
  };
  return worker.assignments.at(run).express ||
         std::ranges::count_if(worker.assignments, goes_before) < runs_per_worker_;
}

bool Placement::has_room_for(const Demand& demand, SlotClass slot_class) const {
  const auto [known, is_new] = has_room_for_.try_emplace({demand.width, demand.bytes, demand.one_machine, slot_class});
  const auto would_do = [&](const Worker* worker) { return fits(*worker, demand.bytes, slot_class, {}); };
  const auto has_enough = [&](const Workers& group) { return std::ranges::count_if(group, would_do) >= demand.width; };
  if (is_new) known->second = std::ranges::any_of(groups(demand), has_enough);
  return known->second;
}

std::string Placement::shortage(const Demand& demand, SlotClass slot_class) const {
  if (demand.cores.share > 0) return fmt::format("it needs {} free core{}", demand.width, demand.width == 1 ? "" : "s");
  if (has_room_for(demand, slot_class)) return "the room that it needs is reserved for a run that is ahead of it";
  const bool memory = has_room_for(demand, SlotClass::restart);
  const bool slots = has_room_for({demand.width, 0, demand.one_machine}, slot_class);
  const std::string need = memory == slots ? "a free slot and " + in_mebibytes(demand.bytes)
                           : memory        ? "a free slot"
                                           : in_mebibytes(demand.bytes) + " of free memory";
  return fmt::format("it needs {} on {} worker{}{}", need, demand.width, demand.width == 1 ? "" : "s",
                     demand.one_machine && demand.width > 1 ? " of one machine" : "");
}

}  // namespace loomsplit::coordinator
