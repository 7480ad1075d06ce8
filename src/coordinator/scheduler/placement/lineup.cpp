#include "coordinator/scheduler/placement/lineup.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/checkpoints/copies.h"
#include "coordinator/scheduler/plans/pace.h"

namespace loomsplit::coordinator {
namespace {

using Ranks = std::vector<plan::Rank>;

/// Ranks that the plan meant to share memory talk over the network. Only a lap tells what that really costs.
constexpr double kStrainOfParting = 1.1;
constexpr double kMostStrain = 4;
/// A machine with more ranks also has more messages, so a run that mostly waits suffers all the same.
constexpr double kLeastShareStrained = 0.5;
constexpr double kUnbearable = std::numeric_limits<double>::infinity();

/// By rank, among those of the plan's target.
std::vector<uint32_t> planned_machines(const CompiledPlan& plan) {
  std::vector<uint32_t> machines;
  for (size_t seat = 0; const RankPlan& rank : plan.ranks)
    machines.push_back(plan.target.machines.at(std::exchange(seat, seat + rank.team)));
  return machines;
}

Ranks all_ranks(const CompiledPlan& plan) {
  Ranks ranks(plan.ranks.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

/// What one worker has of some ranks.
struct Share {
  double strain = 0;
  uint64_t bytes = 0;
};

std::map<const Worker*, Share> shares_of(const CompiledPlan& plan, const Ranks& ranks, const std::vector<Team>& teams) {
  std::map<const Worker*, Share> shares;
  for (size_t index = 0; const Team& team : teams) {
    const RankPlan& rank = plan.ranks[ranks[index++]];
    for (const Worker* worker : team) {
      shares[worker].strain += rank.team / static_cast<double>(team.size());
      shares[worker].bytes += rank.bytes_each(team.size());
    }
  }
  return shares;
}

uint64_t taken_bytes(const Worker& worker, RunId run, const Placement& placement) {
  return worker.planned_bytes() + placement.held_back_bytes(worker) - worker.bytes_of(run);
}

/// An earlier attempt's memory is about to be free, unless the worker that has it is out of order.
uint64_t coming_room(const Worker& worker, RunId run, const Placement& placement) {
  uint64_t taken = taken_bytes(worker, run, placement);
  for (const auto& [attempt, rest] : worker.leaving)
    taken -= attempt.run == run && placement.offers(rest.user) ? rest.bytes : 0;
  return worker.hello.memory_bytes - std::min(worker.hello.memory_bytes, taken);
}

/// Each rank takes the smallest workers that will do, on the first machine that has enough.
std::vector<Team> seat_in_order(const Needs& needs, std::vector<Team> machines, const HasMemory& has_memory) {
  for (Team& free : machines)
    std::ranges::stable_sort(free, {}, [](const Worker* one) { return one->hello.memory_bytes; });
  std::vector<Team> teams;
  for (const Needs::Rank& rank : needs.ranks) {
    const auto suits = [&](const Worker* worker) { return has_memory(*worker, rank.bytes_each); };
    const auto home = std::ranges::find_if(
        machines, [&](const Team& free) { return std::ranges::count_if(free, suits) >= rank.team; });
    if (home == machines.end()) return {};
    Team& team = teams.emplace_back();
    std::ranges::copy_if(*home, std::back_inserter(team), suits);
    team.resize(rank.team);
    for (Worker* member : team) std::erase(*home, member);
    if (home->empty()) machines.erase(home);
  }
  return teams;
}

class Dealer {
 public:
  Dealer(const Seating& seating, RunId run, const Placement& placement)
      : seating_(seating), plan_(*seating.plan), run_(run), placement_(placement) {}

  std::optional<Lineup> deal() && {
    for (const plan::Rank rank : seat_survivors()) {
      if (!rehouse(rank, kUnbearable)) return std::nullopt;
    }
    for (House& house : houses_) {
      while (house.strain > 1 && rehouse(house.ranks.back(), house.strain)) evict_last(house);
    }
    Lineup lineup{seating_.plan, std::vector<Team>(plan_.ranks.size())};
    for (House& house : houses_) {
      lineup.strain = std::max(lineup.strain, house.strain);
      for (size_t index = 0; Team & team : house.teams) lineup.teams[house.ranks[index++]] = std::move(team);
    }
    lineup.strain = std::max(lineup.strain, strain_of(plan_, lineup.teams));
    return lineup;
  }

 private:
  /// A machine's usable workers, and how they would run some ranks.
  struct House {
    std::span<Worker* const> workers;
    Ranks ranks;  ///< Those that have least to lose by going come last.
    std::vector<Team> teams;
    double strain = 0;
  };

  static Worker* find(const House& house, const protocol::WorkerId& id) {
    const auto found =
        std::ranges::find_if(house.workers, [&](const Worker* worker) { return worker->hello.id == id; });
    return found == house.workers.end() ? nullptr : *found;
  }

  size_t other_runs(const Worker* worker) const { return placement_.staying_beside(run_, *worker); }

  /// Gives the ranks that are left without a house.
  Ranks seat_survivors() {
    std::map<std::string_view, size_t> by_name;
    for (const std::vector<Worker*>& workers : placement_.machines()) {
      const std::string& name = workers.front()->hello.machine;
      // A plan for one machine would crawl over a network.
      if (machines_.back() == 0 && name != seating_.ranks.front().machine) continue;
      by_name[name] = houses_.size();
      houses_.push_back({workers});
    }
    Ranks homeless;
    for (const plan::Rank rank : all_ranks(plan_)) {
      const auto found = by_name.find(seating_.ranks[rank].machine);
      (found == by_name.end() ? homeless : houses_[found->second].ranks).push_back(rank);
    }
    for (House& house : houses_) {
      std::ranges::stable_partition(house.ranks, [&](plan::Rank rank) {
        const Worker* head = find(house, seating_.ranks[rank].team.front());
        if (head != nullptr) usual_runs_ = std::max(usual_runs_, other_runs(head));
        return head != nullptr;
      });
    }
    for (House& house : houses_) {
      for (furnish(house); house.strain == kUnbearable; evict_last(house)) homeless.push_back(house.ranks.back());
    }
    return homeless;
  }

  void evict_last(House& house) const {
    house.ranks.pop_back();
    furnish(house);
  }

  /// Returns whether some house takes it with less strain than that.
  bool rehouse(plan::Rank rank, double strain) {
    std::optional<std::pair<House, House*>> best;
    for (House& house : houses_) {
      if (std::ranges::count(house.ranks, rank) > 0) continue;
      House fuller{house.workers, house.ranks};
      fuller.ranks.push_back(rank);
      furnish(fuller);
      if (fuller.strain < strain && (!best || demerit(fuller) < demerit(best->first)))
        best = {std::move(fuller), &house};
    }
    if (best) *best->second = std::move(best->first);
    return best.has_value();
  }

  /// For its last rank. Spare workers keep neighbours together. Without any, a rank goes where its checkpoint is,
  /// unless that machine lags.
  std::tuple<double, bool, int64_t, double, bool, size_t> demerit(const House& house) const {
    const plan::Rank rank = house.ranks.back();
    int64_t spare = std::ssize(house.workers);
    for (const plan::Rank each : house.ranks) spare -= plan_.ranks[each].team;
    const auto neighbours =
        std::ranges::count(house.ranks, machines_[rank], [&](auto each) { return machines_[each]; });
    const bool has_copy = std::ranges::any_of(house.workers, [&](const Worker* one) { return holds_copy(*one, rank); });
    const bool is_apart = spare < 0 || neighbours == 1;
    const double pace = house.workers.front()->machine->lag.pace();
    return {house.strain, is_apart, -std::max<int64_t>(spare, -1), -pace, !has_copy, house.ranks.size()};
  }

  bool holds_copy(const Worker& worker, plan::Rank rank) const {
    return std::ranges::any_of(worker.copies, [&](const auto& entry) {
      return entry.first.attempt.run == run_ && entry.first.rank == rank && entry.second.whole;
    });
  }

  uint64_t room_on(const Worker& worker) const { return coming_room(worker, run_, placement_); }

  /// As planned, if there are enough workers. With fewer than ranks, all are 1.
  std::vector<size_t> team_sizes(const Ranks& ranks, size_t workers) const {
    std::vector<size_t> sizes(ranks.size(), 1);
    for (size_t dealt = ranks.size(); dealt < workers; ++dealt) {
      const auto strain = [&](const size_t& size) {
        return plan_.ranks[ranks[&size - sizes.data()]].team / static_cast<double>(size);
      };
      size_t& neediest = *std::ranges::max_element(sizes, {}, strain);
      if (strain(neediest) <= 1) break;
      ++neediest;
    }
    return sizes;
  }

  /// Heads keep their ranks first, since they have the inputs and the checkpoints.
  std::vector<Team> form_teams(const House& house, std::vector<Worker*> free) const {
    const std::vector<size_t> sizes = team_sizes(house.ranks, free.size());
    std::vector<Team> teams(sizes.size());
    for (const size_t most : {size_t{1}, SIZE_MAX}) {
      for (size_t index = 0; index < teams.size(); ++index) {
        const std::span ids = seating_.ranks[house.ranks[index]].team;
        for (const protocol::WorkerId& id : ids.first(std::min(most, ids.size()))) {
          Worker* member = find(house, id);
          if (teams[index].size() < sizes[index] && std::erase(free, member) > 0) teams[index].push_back(member);
        }
      }
    }
    std::ranges::stable_sort(free, {}, std::bind_front(&Dealer::other_runs, this));
    auto next = free.begin();
    for (size_t index = 0; index < teams.size(); ++index) {
      while (teams[index].size() < sizes[index] && next != free.end()) teams[index].push_back(*next++);
    }
    return teams;
  }

  /// Sets its teams and its strain.
  void furnish(House& house) const {
    house.teams.clear();
    house.strain = 0;
    if (house.ranks.empty()) return;
    uint64_t least = UINT64_MAX;
    for (const plan::Rank rank : house.ranks) least = std::min(least, plan_.ranks[rank].bytes_a_worker());
    std::vector<Worker*> roomy;
    std::ranges::copy_if(house.workers, std::back_inserter(roomy), [&](Worker* one) { return room_on(*one) >= least; });
    if (roomy.empty() || (roomy.size() < house.ranks.size() && has_bulletin_)) {
      house.strain = kUnbearable;
      return;
    }
    house.teams = form_teams(house, roomy);
    for (size_t index = 0; Team & team : house.teams) {
      const auto burden = [&, rank = house.ranks[index++]](Worker* host) {
        return std::tuple(std::ranges::count(house.teams, Team{host}), !holds_copy(*host, rank), other_runs(host));
      };
      if (team.empty()) team = {std::ranges::min(roomy, {}, burden)};
    }
    for (const auto& [worker, share] : shares_of(plan_, house.ranks, house.teams))
      house.strain = std::max(house.strain, strain_on(*worker, share));
  }

  double strain_on(const Worker& worker, const Share& share) const {
    // More than its plan gave it must not push out the checkpoint that the run needs.
    const uint64_t copies = share.strain > 1 ? bytes_of_copies(worker, run_) : 0;
    if (share.strain > kMostStrain || share.bytes + copies > room_on(worker)) return kUnbearable;
    const double busier = static_cast<double>(1 + other_runs(&worker)) / static_cast<double>(1 + usual_runs_);
    return share.strain * worker.slowdown * std::max(1.0, busier);
  }

  const Seating& seating_;
  const CompiledPlan& plan_;
  const RunId run_;
  const Placement& placement_;
  const std::vector<uint32_t> machines_ = planned_machines(plan_);
  const bool has_bulletin_ = plan_.target.has_bulletin();  ///< That has one place for each process.
  std::vector<House> houses_;
  size_t usual_runs_ = 0;  ///< The most that share a surviving head with this one.
};

}  // namespace

std::vector<Team> teams_as_planned(const CompiledPlan& plan, std::span<Worker* const> workers) {
  std::vector<Team> teams;
  for (auto next = workers.begin(); const RankPlan& rank : plan.ranks) {
    teams.emplace_back(next, next + rank.team);
    next += rank.team;
  }
  return teams;
}

std::vector<Worker*> crew_of(const std::vector<Team>& teams) {
  std::vector<Worker*> crew;
  std::set<const Worker*> heads;
  for (const Team& team : teams) {
    if (heads.insert(team.front()).second) crew.insert(crew.end(), team.begin(), team.end());
  }
  return crew;
}

double strain_of(const CompiledPlan& plan, const std::vector<Team>& teams) {
  double strain = 1;
  for (const auto& [worker, share] : shares_of(plan, all_ranks(plan), teams)) strain = std::max(strain, share.strain);
  const std::vector<uint32_t> machines = planned_machines(plan);
  for (size_t rank = 1; rank < teams.size(); ++rank) {
    if (machines[rank] == machines[rank - 1] && teams[rank].front()->machine != teams[rank - 1].front()->machine)
      return std::max(strain, kStrainOfParting);
  }
  return strain;
}

double slowdown_by(double strain, const CompiledPlan& plan) {
  return 1 + (strain - 1) * std::max(kLeastShareStrained, busy_share(plan.placement.chosen.prediction));
}

bool has_room(const Lineup& lineup, RunId run, const Placement& placement) {
  return std::ranges::all_of(shares_of(*lineup.plan, all_ranks(*lineup.plan), lineup.teams), [&](const auto& entry) {
    return taken_bytes(*entry.first, run, placement) + entry.second.bytes <= entry.first->hello.memory_bytes;
  });
}

bool will_have_room(const Lineup& lineup, RunId run, const Placement& placement) {
  return std::ranges::all_of(shares_of(*lineup.plan, all_ranks(*lineup.plan), lineup.teams), [&](const auto& entry) {
    return entry.second.bytes <= coming_room(*entry.first, run, placement);
  });
}

void hold_room_for(const Lineup& lineup, RunId run, Placement& placement) {
  const auto shares = shares_of(*lineup.plan, all_ranks(*lineup.plan), lineup.teams);
  for (Worker* worker : crew_of(lineup.teams)) {
    const uint64_t needed = shares.at(worker).bytes, own = worker->bytes_of(run);
    if (needed > own) placement.reserve_on({&worker, 1}, needed - own);
  }
}

uint64_t room_for(RunId run, const Worker& worker, const Placement& placement) {
  return worker.hello.memory_bytes - std::min(worker.hello.memory_bytes, taken_bytes(worker, run, placement));
}

Needs Needs::of(const CompiledPlan& plan) {
  Needs needs{plan.target};
  for (const RankPlan& rank : plan.ranks) needs.ranks.push_back({rank.team, rank.bytes_a_worker()});
  return needs;
}

size_t Needs::width() const {
  return std::transform_reduce(ranks.begin(), ranks.end(), size_t{0}, std::plus(), std::mem_fn(&Rank::team));
}

bool have_one_shape(const partition::Target& one, const partition::Target& other) {
  return one.machines == other.machines && one.memory_bytes == other.memory_bytes && one.team == other.team &&
         one.within_machine == other.within_machine;
}

std::vector<Team> seat(const Needs& needs, const Placement& placement, const WorkerPool& pool,
                       const HasMemory& has_memory) {
  std::vector<Team> machines;
  for (Worker* worker : placement.largest_first()) {
    if (machines.empty() || machines.back().front()->machine != worker->machine) machines.emplace_back();
    machines.back().push_back(worker);
  }
  const auto among = [&](std::vector<Team> some) {
    std::vector<Team> teams = seat_in_order(needs, std::move(some), has_memory);
    return !teams.empty() && pool.can_post(needs.target, crew_of(teams)) ? teams : std::vector<Team>();
  };
  if (needs.target.machine_count() > 1) return among(std::move(machines));
  for (const Team& machine : machines) {
    if (std::vector<Team> teams = among({machine}); !teams.empty()) return teams;
  }
  return {};
}

Seating Seating::of(PlanPtr plan, const std::vector<Team>& teams) {
  Seating seating{std::move(plan)};
  for (const Team& team : teams) {
    Bench& bench = seating.ranks.emplace_back(Bench{team.front()->hello.machine});
    for (const Worker* worker : team) bench.team.push_back(worker->hello.id);
  }
  return seating;
}

std::optional<Lineup> redeal(const Seating& seating, RunId run, const Placement& placement) {
  return Dealer(seating, run, placement).deal();
}

}  // namespace loomsplit::coordinator
