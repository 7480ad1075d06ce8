#include "coordinator/scheduler/checkpoints/partners.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

using Machines = std::vector<std::vector<Worker*>>;

/// Machines that may fail together have the same.
using Domain = std::pair<std::string_view, const Machine*>;

Domain domain_of(const Worker& worker, Apart apart) {
  if (apart == Apart::racks && !worker.hello.rack.empty()) return {worker.hello.rack, nullptr};
  return {{}, worker.machine};
}

size_t place_of(const Worker& worker, const Machines& machines) {
  return std::ranges::find(machines, worker.machine, [](const auto& workers) { return workers.front()->machine; }) -
         machines.begin();
}

/// In the order in which they first come up.
Machines by_machine(const std::vector<Worker*>& workers) {
  Machines machines;
  for (Worker* worker : workers) {
    const size_t place = place_of(*worker, machines);
    if (place == machines.size()) machines.emplace_back();
    if (std::ranges::count(machines[place], worker) == 0) machines[place].push_back(worker);
  }
  return machines;
}

bool is_in_first_half(const Worker* worker, const std::vector<Worker*>& workers) {
  return std::ranges::find(workers, worker) - workers.begin() < std::ssize(workers) / 2;
}

/// Machines in a circle, with those of each domain side by side.
struct Ring {
  struct Arc {
    size_t first = 0;
    size_t size = 0;
  };

  Ring(const Machines& members, Apart apart) {
    std::map<Domain, Machines> domains;
    for (const auto& workers : members) domains[domain_of(*workers.front(), apart)].push_back(workers);
    for (const auto& workers : members) {
      const Domain domain = domain_of(*workers.front(), apart);
      const auto [arc, is_new] = arcs.try_emplace(domain, machines.size(), domains[domain].size());
      if (!is_new) continue;
      std::ranges::move(domains[domain], std::back_inserter(machines));
      if (arc->second.size > widest.size) widest = arc->second;
    }
  }

  /// The place of the machine that the worker sends to. Nothing if all are in its domain.
  std::optional<size_t> target_of(const Worker& sender, Apart apart) const {
    const auto found = arcs.find(domain_of(sender, apart));
    const Arc own = found != arcs.end() ? found->second : Arc{};
    const size_t count = machines.size(), place = place_of(sender, machines), beyond = own.first + own.size;
    if (own.size == count) return std::nullopt;
    const bool goes_back = place < count && is_in_first_half(&sender, machines[place]);
    const size_t target = goes_back ? place + count - widest.size : place + widest.size;
    // This changes nothing unless a domain has over half of the machines. The rest then take turns.
    return (beyond + (target + count - beyond) % count % (count - own.size)) % count;
  }

  Machines machines;
  std::map<Domain, Arc> arcs;
  Arc widest;
};

/// Further machines join those of the workers, until no domain has over half of them.
Ring balanced_ring(const std::vector<Worker*>& workers, const Machines& usable, Apart apart) {
  Machines members = by_machine(workers);
  if (members.empty() || (usable.size() == 1 && workers.size() == 1)) return {usable, apart};
  Ring ring(members, apart);
  if (members.size() >= 2 * ring.widest.size) return ring;
  const Worker& crowded = *ring.machines[ring.widest.first].front();
  const auto is_with_it = [&](const auto& others) {
    return domain_of(*others.front(), apart) == domain_of(crowded, apart);
  };
  // So far on, that narrow runs in one rack don't all choose the same machine.
  const size_t first = place_of(crowded, usable) + std::ranges::count_if(usable, is_with_it);
  for (size_t step = 0; step < usable.size() && members.size() < 2 * ring.widest.size; ++step) {
    const std::vector<Worker*>& others = usable[(first + step) % usable.size()];
    if (!is_with_it(others) && place_of(*others.front(), members) == members.size()) members.push_back(others);
  }
  return {members, apart};
}

}  // namespace

std::optional<std::vector<Worker*>> pair_up(const std::vector<Sender>& senders, const Roster& usable, Apart apart,
                                            RunId run) {
  std::vector<Worker*> involved;
  for (const Sender& sender : senders) {
    if (usable.contains(sender.worker)) involved.push_back(sender.worker);
  }
  const Ring ring = balanced_ring(involved, usable.by_machine, apart);
  std::vector<Worker*> partners;
  std::vector<size_t> turns(ring.machines.size());
  for (const Sender& sender : senders) {
    const std::optional<size_t> machine = usable.by_machine.size() == 1 ? 0 : ring.target_of(*sender.worker, apart);
    if (!machine) return std::nullopt;
    const std::vector<Worker*>& workers = ring.machines[*machine];
    const auto place = std::ranges::find(workers, sender.worker);
    // Runs start their turns at different places, so that narrow ones don't all choose one worker.
    const size_t turn = place != workers.end() ? place - workers.begin() + 1 : run + turns[*machine]++;
    if (partners.emplace_back(workers[turn % workers.size()]) == sender.worker) return std::nullopt;
  }
  return partners;
}

}  // namespace loomsplit::coordinator
