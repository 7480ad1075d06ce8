#include "coordinator/scheduler/placement/swaps.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/checkpoints/copies.h"
#include "coordinator/scheduler/placement/balance.h"

namespace loomsplit::coordinator {
namespace {

/// The very best order would move most pieces, for the sake of differences that are noise.
constexpr double kSlack = 1.1;
constexpr size_t kPeersOfAHub = 2;  ///< Times those of the median rank.

class Swapper {
 public:
  Swapper(const WorkerPool& pool, const Lineup& lineup, RunId run, const Placement& placement)
      : lineup_(lineup), plan_(*lineup.plan) {
    for (const Team& workers : placement.machines()) {
      slowness_.push_back(workers.front()->machine->lag.times() / pool.quickness_of(*workers.front()).first);
      Home& home = homes_.emplace_back(Home{workers});
      for (const Worker* worker : workers) {
        uint64_t taken = placement.held_back_bytes(*worker);
        for (const auto& [other, assignment] : worker->assignments) taken += other == run ? 0 : assignment.bytes;
        const auto room = [&](uint64_t bytes) { return std::max(worker->hello.memory_bytes, bytes) - bytes; };
        home.room = std::min(home.room, room(taken));
        home.room_beside_copies = std::min(home.room_beside_copies, room(taken + bytes_of_copies(*worker, run)));
        home.is_hindered |= worker->slowdown > 1 || worker->assignments.size() > worker->assignments.count(run);
      }
    }
    gather_pieces();
  }

  std::optional<Lineup> deal() const {
    double longest = 0;
    for (const Piece& piece : pieces_) longest = std::max(longest, piece.work * slowness_[piece.holder]);
    const MayTake allowed = std::bind_front(&Swapper::may_take, this);
    double limit = kSlack * least_possible();
    while (limit > 0 && limit < longest) {
      if (const auto holders = holders_within(limit, pieces_, slowness_, allowed)) return line_up(*holders);
      limit *= kSlack;
    }
    return std::nullopt;
  }

 private:
  struct Home {
    std::span<Worker* const> workers;
    uint64_t room = UINT64_MAX, room_beside_copies = UINT64_MAX;  ///< On each.
    bool is_hindered = false;                                     ///< By more than its lag tells.
    std::optional<size_t> piece;
  };
  struct Need {
    std::vector<size_t> ranks;
    size_t workers = 0;
    uint64_t bytes_each = 0;
  };

  void gather_pieces() {
    std::map<const Machine*, size_t> by_machine;
    for (size_t index = 0; const Home& home : homes_) by_machine[home.workers.front()->machine] = index++;
    std::vector<size_t> peers;
    for (const RankPlan& rank : plan_.ranks) peers.push_back(rank.peers.size());
    std::ranges::sort(peers);
    for (size_t index = 0; index < plan_.ranks.size(); ++index) {
      const size_t holder = by_machine.at(lineup_.teams[index].front()->machine);
      const size_t own = homes_[holder].piece.value_or(pieces_.size());
      homes_[holder].piece = own;
      if (own == pieces_.size()) {
        pieces_.push_back({.holder = holder});
        needs_.emplace_back();
      }
      const RankPlan& rank = plan_.ranks[index];
      pieces_[own].work = std::max<double>(pieces_[own].work, plan_.placement.chosen.prediction.work_by_rank[index]);
      pieces_[own].is_hub |= rank.peers.size() > kPeersOfAHub * peers[peers.size() / 2];
      needs_[own].ranks.push_back(index);
      needs_[own].workers += rank.team;
      needs_[own].bytes_each = std::max(needs_[own].bytes_each, rank.bytes_a_worker());
    }
  }

  /// With the largest piece on the quickest machine, and so on.
  double least_possible() const {
    std::vector<Piece> pieces = pieces_;
    std::vector<double> slowness = slowness_;
    std::ranges::sort(pieces, std::greater{}, &Piece::work);
    std::ranges::sort(slowness);
    double longest = 0;
    for (size_t index = 0; index < pieces.size(); ++index)
      longest = std::max(longest, pieces[index].work * slowness[index]);
    return longest;
  }

  /// More than it has must not push out the checkpoint that the run needs.
  bool may_take(size_t machine, size_t piece) const {
    const Home& home = homes_[machine];
    if (home.piece == piece) return true;
    const Need& need = needs_[piece];
    const bool is_more_work = !home.piece || pieces_[piece].work > pieces_[*home.piece].work;
    const bool is_larger = !home.piece || need.bytes_each > needs_[*home.piece].bytes_each;
    return need.workers <= home.workers.size() && !(is_more_work && home.is_hindered) &&
           need.bytes_each <= (is_larger ? home.room_beside_copies : home.room);
  }

  Lineup line_up(const std::vector<size_t>& holders) const {
    Lineup lineup = lineup_;
    for (size_t piece = 0; piece < pieces_.size(); ++piece) {
      if (holders[piece] == pieces_[piece].holder) continue;
      std::span<Worker* const> free = homes_[holders[piece]].workers;
      for (const size_t rank : needs_[piece].ranks) {
        const std::span team = free.first(plan_.ranks[rank].team);
        lineup.teams[rank].assign(team.begin(), team.end());
        free = free.subspan(team.size());
      }
    }
    return lineup;
  }

  const Lineup& lineup_;
  const CompiledPlan& plan_;
  std::vector<Home> homes_;
  std::vector<double> slowness_;  ///< By home.
  std::vector<Piece> pieces_;
  std::vector<Need> needs_;  ///< By piece.
};

bool tells_work(const CompiledPlan& plan) {
  const partition::Prediction& predicted = plan.placement.chosen.prediction;
  return predicted.is_work_sure && predicted.work_by_rank.size() == plan.ranks.size() &&
         plan.target.machine_count() > 1;
}

}  // namespace

std::optional<std::vector<size_t>> holders_within(double limit, std::span<const Piece> pieces,
                                                  std::span<const double> slowness, const MayTake& may_take) {
  constexpr size_t kNone = SIZE_MAX;
  std::vector<size_t> holders, held(slowness.size(), kNone);
  std::multimap<double, size_t, std::greater<>> homeless;
  for (size_t index = 0; const Piece& piece : pieces) {
    holders.push_back(piece.holder);
    if (piece.work * slowness[piece.holder] <= limit) {
      held[piece.holder] = index++;
    } else {
      homeless.emplace(piece.work, index++);
    }
  }
  const auto demerit = [&](size_t machine) {
    const bool is_taken = held[machine] != kNone;
    return std::tuple(is_taken, is_taken && pieces[held[machine]].is_hub, is_taken ? pieces[held[machine]].work : 0,
                      slowness[machine]);
  };
  while (!homeless.empty()) {
    const auto [work, piece] = *homeless.begin();
    homeless.erase(homeless.begin());
    size_t best = kNone;
    for (size_t machine = 0; machine < held.size(); ++machine) {
      const bool gives_way = held[machine] == kNone || pieces[held[machine]].work < work;
      if (!gives_way || work * slowness[machine] > limit || !may_take(machine, piece)) continue;
      if (best == kNone || demerit(machine) < demerit(best)) best = machine;
    }
    if (best == kNone) return std::nullopt;
    if (held[best] != kNone) homeless.emplace(pieces[held[best]].work, held[best]);
    held[best] = piece;
    holders[piece] = best;
  }
  return holders;
}

std::optional<Lineup> with_swaps(const WorkerPool& pool, const Lineup& lineup, RunId run, const Placement& placement) {
  const CompiledPlan& plan = *lineup.plan;
  if (!placement.has_lags() || !tells_work(plan) || strain_of(plan, lineup.teams) > 1 ||
      !std::ranges::all_of(crew_of(lineup.teams), std::bind_front(&Placement::offers, &placement)))
    return std::nullopt;
  std::optional<Lineup> swapped = Swapper(pool, lineup, run, placement).deal();
  const bool serves = swapped && iteration_on(pool, *swapped) <= (1 - kLeastGainByCuts) * iteration_on(pool, lineup) &&
                      will_have_room(*swapped, run, placement) && pool.can_post(plan.target, crew_of(swapped->teams));
  return serves ? swapped : std::nullopt;
}

bool needs_other_cuts(const WorkerPool& pool, const Lineup& lineup) {
  constexpr double kNoise = 1.2, kFarSlower = 1.5;
  if (!tells_work(*lineup.plan)) return false;
  const partition::Prediction& predicted = lineup.plan->placement.chosen.prediction;
  const Busiest busiest = Busiest::of(pool, *lineup.plan, lineup.teams);
  double work = 0, slowest = 0;
  for (size_t rank = 0; const Team& team : lineup.teams) {
    work += predicted.work_by_rank[rank++] / pool.quickness_of(*team.front()).first;
    slowest = std::max(slowest, team.front()->machine->lag.times());
  }
  const double if_even = slowest * work / static_cast<double>(lineup.teams.size());
  return busiest.lag() >= kNoise &&
         (busiest.with_lags > kSlack * if_even || iteration_on(pool, lineup) >= kFarSlower * predicted.iteration);
}

}  // namespace loomsplit::coordinator
