#include "coordinator/scheduler/fleet/room.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace loomsplit::coordinator {
namespace {

uint64_t bytes_of_teams_copies(const Machine& machine) {
  uint64_t bytes = 0;
  for (const Worker* worker : machine.workers) {
    for (const auto& [id, copy] : worker->copies) bytes += copy.team > 1 && !copy.planned ? copy.bytes : 0;
  }
  return bytes;
}

}  // namespace

std::vector<Room> Room::around(std::span<Worker* const> workers) {
  std::vector<Room> rooms;
  for (Worker* worker : workers) rooms.emplace_back(*worker);
  std::set<const Machine*> seen;
  for (Worker* worker : workers) {
    if (seen.insert(worker->machine).second && worker->machine->holds_a_teams_copy())
      rooms.emplace_back(*worker).only_ = nullptr;
  }
  return rooms;
}

uint64_t Room::memory_bytes() const {
  uint64_t bytes = 0;
  for (const Worker* worker : workers()) bytes += worker->hello.memory_bytes;
  return bytes;
}

uint64_t Room::used_bytes() const {
  uint64_t bytes = 0;
  for (const Worker* worker : workers()) {
    bytes += worker->planned_bytes();
    for (const auto& [id, copy] : worker->copies) bytes += is_spare(copy) ? copy.bytes : 0;
  }
  return bytes;
}

bool Room::is_being_freed() const {
  return std::ranges::any_of(workers(), [](const Worker* worker) { return !worker->leaving.empty(); });
}

std::vector<uint64_t> shares_of_teams_copies(const Machine& machine) {
  std::vector<uint64_t> shares(machine.workers.size());
  const auto bytes = static_cast<double>(bytes_of_teams_copies(machine));
  if (bytes == 0) return shares;
  double free = 1;
  for (const Worker* worker : machine.workers) free += static_cast<double>(worker->free_bytes());
  std::ranges::transform(machine.workers, shares.begin(), [&](const Worker* worker) {
    return static_cast<uint64_t>(std::ceil(bytes * static_cast<double>(worker->free_bytes()) / free));
  });
  return shares;
}

}  // namespace loomsplit::coordinator
