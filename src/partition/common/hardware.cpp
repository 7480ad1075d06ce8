#include "partition/common/hardware.h"

#include <algorithm>
#include <cmath>

#include "partition/common/scales.h"

namespace loomsplit::partition {
namespace {

constexpr double kCoreCacheByte = 0.007;
constexpr double kSharedCacheByte = 0.015;
/// Other programs use the shared cache too.
constexpr double kUsableCache = 0.7;
/// Long loops that also write get these shares of the bandwidth that a short burst of reading showed.
constexpr double kSustainedByACore = 0.7;
constexpr double kSustainedByAMachine = 0.45;
/// A packet takes as much of a port's time as so many more bytes would.
constexpr double kPacketAsBytes = 2000;
/// Cores share hardware threads and power, so each is slower by this much when all of them work.
constexpr double kSlowdownWhenFull = 0.2;
constexpr double kHandlingAPacket = 300;
/// The latency that is measured is the least. The usual one is longer, and a step waits for the slowest of its packets.
constexpr double kUsualLatency = 1.15;
constexpr double kSlowestADoubling = 0.25;
/// A link is measured alone. More machines share a network, and wait for its slowest: journal/uneven-machines.md.
constexpr double kUnhinderedMachines = 8;
/// A worker that shares its core must get it back before it sees a message.
constexpr double kSwitchingWorkers = 1500;
/// On a machine of one core the network's own work holds up the worker, for this share of the latency a packet.
constexpr double kYieldedToTheNetwork = 0.08;
/// Copying and encrypting, at each end of a link between machines.
constexpr double kSocketByte = 0.4;
/// What of a packet neither a ring nor a core's cache holds goes through memory twice at each end, which take turns.
constexpr double kCachedPacketBytes = 2 << 20, kUncachedByte = 0.5;

/// The share of a working set that a cache doesn't hold.
double missed(double working_set, double cache) { return working_set > cache ? 1 - cache / working_set : 0; }

double from_memory(const MachineSpeed& speed, double readers) {
  return std::max(1 / (kSustainedByACore * speed.core_bytes_a_ns),
                  readers / (kSustainedByAMachine * speed.machine_bytes_a_ns));
}

}  // namespace

Hardware::Hardware(const Target& target)
    : target_(target),
      spread_(kUsualLatency + kSlowestADoubling * std::log2(target.machine_count())),
      far_byte_(target.between_machines.byte_ns *
                std::sqrt(std::max(1.0, target.machine_count() / kUnhinderedMachines))) {
  members_.resize(target.machine_count());
  for (size_t rank = 0; rank < target.machines.size(); ++rank) members_[target.machines[rank]] += target.team_of(rank);
  std::vector<uint32_t> seen(members_.size());
  std::vector<size_t> first(seen.size());
  for (size_t rank = 0; rank < target.machines.size(); ++rank) {
    const uint32_t machine = target.machines[rank];
    const MachineSpeed speed = target.speed_of(machine);
    const uint32_t members = members_[machine], cores = std::min(members, speed.cores);
    const uint32_t ranks = target.workers_on(machine);
    if (seen[machine] == 0) first[machine] = rank;
    cores_.push_back(first[machine] + seen[machine]++ * std::min(cores, ranks) / ranks);
    teams_.push_back(std::max(1U, target.team_of(rank) * cores / members));
    crowded_.push_back(members > cores);
    arithmetic_.push_back(speed.arithmetic / (1 + kSlowdownWhenFull * (cores - 1) / speed.cores));
  }
}

std::vector<double> Hardware::byte_times(std::span<const double> working_sets) const {
  std::vector<double> of_core(workers()), past_cores(target_.machine_count()), readers(past_cores.size());
  for (Rank rank = 0; rank < workers(); ++rank) of_core[core_of(rank)] += working_sets[rank] / teams_[rank];
  for (Rank rank = 0; rank < workers(); ++rank) {
    const uint32_t machine = target_.machines[rank];
    const double overflow = missed(of_core[core_of(rank)], target_.speed_of(machine).core_cache_bytes);
    past_cores[machine] += overflow * working_sets[rank];
    if (overflow > 0) readers[machine] += working_sets[rank] / of_core[core_of(rank)];
  }
  std::vector<double> times;
  for (Rank rank = 0; rank < workers(); ++rank) {
    const uint32_t machine = target_.machines[rank];
    const MachineSpeed speed = target_.speed_of(machine);
    const double in_core = kCoreCacheByte / speed.arithmetic, in_shared = kSharedCacheByte / speed.arithmetic;
    const double in_memory = std::max(in_shared, from_memory(speed, readers[machine]));
    const double past_core =
        std::lerp(in_shared, in_memory, missed(past_cores[machine], kUsableCache * speed.shared_cache_bytes));
    times.push_back(std::lerp(in_core, past_core, missed(of_core[core_of(rank)], speed.core_cache_bytes)));
  }
  return times;
}

double Hardware::memory_byte(Rank rank) const {
  const uint32_t machine = target_.machines[rank];
  return from_memory(target_.speed_of(machine), members_[machine]) / target_.team_of(rank);
}

bool Hardware::is_bulk(int64_t bytes) const {
  return members_.size() > 1 && bytes > kSmallBytes &&
         kLeastSaving * far_byte_ * static_cast<double>(bytes) > furthest(0).latency;
}

Hardware::Passage Hardware::passage(Rank from, Rank to, double bytes) const {
  if (from == to) return {};
  const bool remote = target_.machines[from] != target_.machines[to];
  const LinkCost& link = remote ? target_.between_machines : target_.within_machine;
  const bool yields = remote && target_.speed_of(target_.machines[to]).cores == 1;
  const double handling = kHandlingAPacket + (yields ? kYieldedToTheNetwork * 1000 * link.latency_us : 0) +
                          (remote ? 0 : kUncachedByte * std::max(0.0, bytes - kCachedPacketBytes));
  return {.at_each_end = handling + (1000 * link.message_us + bytes * (remote ? 2 * kSocketByte : link.byte_ns)) / 2,
          .at_port = remote ? (bytes + kPacketAsBytes) * far_byte_ : 0,
          .latency = 1000 * link.latency_us * (remote ? spread_ : 1) + (crowded_[to] ? kSwitchingWorkers : 0)};
}

}  // namespace loomsplit::partition
