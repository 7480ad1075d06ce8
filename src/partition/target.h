#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <vector>

namespace loomsplit::partition {

constexpr uint32_t kMaxWorkers = 8192;
constexpr uint32_t kMaxRanks = 2048;
/// Of all operations together. It bounds the time that compiling takes.
constexpr uint32_t kMostPieces = 600'000;
/// Where the plan may not fit otherwise, or the user has asked for the workers. It allows for 40,000 operations on 64.
constexpr uint32_t kMostPiecesIfNeeded = 3'000'000;
/// Where the compiler has the memory for them too. It allows for 40,000 operations on 512 workers.
constexpr uint32_t kMostAffordablePieces = 24'000'000;

struct LinkCost {
  double latency_us = 0;  ///< One way.
  double message_us = 0;  ///< The processor time that one more message takes from a worker.
  double byte_ns = 1;     ///< The time that one more byte takes.

  /// So many take as long as the latency.
  int64_t bytes_in_flight() const { return static_cast<int64_t>(std::min(1000 * latency_us / byte_ns, 1e15)); }

  bool operator==(const LinkCost&) const = default;
  void serialize(auto& archive) { archive(latency_us, message_us, byte_ns); }
};

constexpr LinkCost kLoopbackTcp{.latency_us = 10, .message_us = 6, .byte_ns = 0.5};
constexpr LinkCost kSharedMemory{.latency_us = 1, .message_us = 0.3, .byte_ns = 0.2};

/// The way of a small sum among machines. Each run of so many gathers at a hub, the hubs exchange what they have in a
/// butterfly, and each answers its own. With one hub that is a tree.
struct Route {
  uint32_t machines_a_hub = 1;
  uint32_t radix = 2;  ///< Of the trees and of the butterfly.

  bool operator==(const Route&) const = default;
  void serialize(auto& archive) { archive(machines_a_hub, radix); }
};

struct MachineSpeed {
  uint32_t cores = kMaxWorkers;
  double arithmetic = 1;  ///< Of one core, as a multiple of the speed that common/cost.h assumes.
  double core_cache_bytes = 1 << 20;
  double shared_cache_bytes = 32 << 20;
  double core_bytes_a_ns = 20;      ///< From memory, with one core reading.
  double machine_bytes_a_ns = 100;  ///< With all of them.
  uint32_t model = 0;               ///< Of its processor.
  double pace = 1;                  ///< A core's share of large arrays goes by this.

  bool operator==(const MachineSpeed&) const = default;
  void serialize(auto& archive) {
    archive(cores, arithmetic, core_cache_bytes, shared_cache_bytes, core_bytes_a_ns, machine_bytes_a_ns, model, pace);
  }
};

/// The workers that a plan is for. Nothing here affects a run's bits.
struct Target {
  /// For each worker, its machine, counting from 0. Those of one machine should be neighbours.
  std::vector<uint32_t> machines{0};
  LinkCost within_machine = kSharedMemory;
  LinkCost between_machines{.latency_us = 100, .message_us = 10};
  /// What a byte takes between the store and a machine. It is 0 if no network is known to lie between them.
  double stored_byte_ns = 0;
  /// Those times are for one pair of machines. A machine reaches so many others at once before its port is the limit.
  uint32_t links_at_once = 1;
  /// For each worker. Windows shrink until the plan fits; `Memory::total` tells if even a window of 1 doesn't.
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  /// What a worker may spend in each loop on running tasks in any order, and on a window that isn't known to gain.
  /// With none, the passes keep no array alive for longer than the program does: see `minimizes_memory`.
  uint64_t spare_bytes = uint64_t{4} << 20;
  /// Up to this size, gathering an output on one worker is quicker than each worker syncing a part to disk.
  uint64_t most_gathered_bytes = uint64_t{16} << 20;
  /// Divide the heaviest work among all the workers even where that seems slower, as the user asked for them.
  bool use_every_worker = true;
  std::vector<MachineSpeed> speeds;                ///< By machine. One that isn't listed is typical.
  uint64_t max_logged_bytes = uint64_t{64} << 20;  ///< Of a run. A larger value is left out, and so needs no copy.
  /// The quickest that was timed, by the number of machines, rounded up to a power of two.
  std::map<uint32_t, Route> routes;
  uint32_t affordable_pieces = kMostPiecesIfNeeded;  ///< By the compiler's memory, for `use_every_worker`.
  bool is_hasty = false;                             ///< A restart waits for the plan, so no halo is deepened.
  /// Among more than so many, exchanges go through relays, and small arrays may be divided among fewer.
  uint32_t few_workers = 64;
  /// Up to so many neighbours of a machine run one rank, as a team. Without it the compiler chooses.
  std::optional<uint32_t> team = 1;
  /// By rank, as `in_teams` leaves it. To the passes, a team is one worker that has all its members' memory.
  std::vector<uint32_t> teams;

  uint32_t team_of(size_t rank) const { return teams.empty() ? 1 : teams[rank]; }
  /// `memory_bytes` is that of the smallest team.
  uint64_t memory_of(size_t rank) const;
  /// Of an attempt's logged values that aren't durable: a worker sends or waits at this, and holds twice as much.
  uint64_t log_backlog_bytes() const { return std::clamp<uint64_t>(memory_bytes / 64, 1 << 20, 16 << 20); }
  /// Arrays are made where and when the program makes them: not once for two uses, before a loop, or ahead of a wait.
  bool minimizes_memory() const { return spare_bytes == 0; }
  MachineSpeed speed_of(uint32_t machine) const { return machine < speeds.size() ? speeds[machine] : MachineSpeed{}; }
  uint32_t workers_on(uint32_t machine) const { return std::ranges::count(machines, machine); }
  uint32_t machine_count() const { return std::ranges::max(machines) + 1; }
  std::optional<Route> timed_route() const {
    const auto found = routes.find(std::bit_ceil(machine_count()));
    return found != routes.end() ? std::optional(found->second) : std::nullopt;
  }

  /// Whether the workers can send a packet to all at once, through shared memory. With more of them than cores,
  /// every such packet would call each to its core.
  bool has_bulletin() const;

  bool operator==(const Target&) const = default;
  void serialize(auto& archive) {
    auto& [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q] = *this;  // So that a new field can't be left out.
    archive(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q);
  }
};

/// With one entry for each rank. Each machine's workers form the fewest teams of up to `most`, as even as can be.
/// Teams are larger if there would be too many, but never larger than the kernels allow.
Target in_teams(const Target& workers, uint32_t most);

/// Whether each machine's pace is the same, beside the first one's.
bool have_like_paces(const Target& one, const Target& other);

}  // namespace loomsplit::partition
