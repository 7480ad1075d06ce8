#include "tape/team_order.h"

#include <absl/container/inlined_vector.h>

#include <numeric>
#include <ranges>
#include <set>

#include "tape/maps.h"
#include "tape/stretches.h"

namespace loomsplit::tape {
namespace {

/// The processor finds a longer stretch by itself, and a shorter one costs one wait either way.
constexpr int64_t kLeastFetchedBytes = 128, kMostFetchedBytes = 4 << 10;
/// More would leave the first cache before it is used.
constexpr int64_t kMostFetchedAtOnce = 8 << 10;
/// Each turn of a transpose spans its whole array. Joining so many stretches bounds the work, and can only add waits.
constexpr int kMostStretchesATouch = 32;

struct Access {
  uint32_t member = 0;  ///< One past the last stands for everyone.
  int32_t loop = 0, turns = 0;
  bool writes = false;
};
/// Those to some bytes that later ones may have to wait for.
using Accesses = absl::InlinedVector<Access, 4>;

/// A number of turns for each member, and then for everyone.
struct Needs {
  static constexpr int32_t kNone = INT32_MIN;

  std::vector<int32_t> turns;
  std::vector<uint32_t> members;  ///< That have one.

  void raise(uint32_t member, int32_t least) {
    if (turns[member] == kNone) members.push_back(member);
    turns[member] = std::max(turns[member], least);
  }
  void clear() {
    for (const uint32_t member : members) turns[member] = kNone;
    members.clear();
  }
};

void add_access(Accesses& all, const Access& access, Needs& needed) {
  // A loop's pieces ignore one another, so each member's latest reads and writes are kept for two loops.
  const Access *oldest = nullptr, *stale = nullptr;
  for (const Access& earlier : all) {
    if (earlier.loop != access.loop && (earlier.writes || access.writes)) needed.raise(earlier.member, earlier.turns);
    if (earlier.member != access.member || earlier.writes != access.writes) continue;
    if (stale == nullptr) stale = earlier.loop == access.loop ? &earlier : oldest;
    oldest = &earlier;
  }
  if (stale != nullptr) all.erase(stale);
  all.push_back(access);
}

/// Of several stretches' accesses, those that `add_access` would have kept of one's.
Accesses latest_of(const auto& stretches, uint32_t members) {
  std::vector<std::array<const Access*, 2>> latest(2 * (members + size_t{1}));
  for (const Access& access : stretches | std::views::join) {
    auto& [first, second] = latest[2 * access.member + (access.writes ? 1 : 0)];
    if (first == nullptr || access.turns > first->turns) {
      if (first != nullptr && first->loop != access.loop) second = first;
      first = &access;
    } else if (access.loop != first->loop && (second == nullptr || access.turns > second->turns)) {
      second = &access;
    }
  }
  Accesses kept;
  for (const Access* access : latest | std::views::join) {
    if (access != nullptr) kept.push_back(*access);
  }
  std::ranges::sort(kept, {}, [](const Access& each) { return std::pair(each.turns, each.writes); });
  return kept;
}

/// The other members' accesses that have left these bytes where `access` would miss them.
Accesses takers_before(const Accesses& all, const Access& access) {
  Accesses takers;
  for (const Access& earlier : all | std::views::reverse) {
    if (earlier.member == access.member) {
      if (earlier.writes || !access.writes) break;
    } else if ((access.writes || earlier.writes) && access.loop != earlier.loop) {
      takers.push_back(earlier);
      if (earlier.writes) break;
    }
  }
  return takers;
}

class Router {
 public:
  Router(const TeamTape& cut, const Period& period, uint32_t members)
      : cut_(cut), turns_(period.turns), round_ends_(period.round_ends), members_(members), buffers_(cut.own()) {
    std::iota(buffers_.begin(), buffers_.end(), 0);
    for (const Turn& turn : whole_turns(cut.tape)) {
      loops_.push_back(cut.tape.statements[turn.statement].continues_loop ? loops_.back() : turn.statement);
      footprints_.for_each(turn, [&](const Touch& touch) {
        if (touch.writes && touch.buffer != cut.own()) changing_.try_emplace(touch.buffer);
      });
    }
    for (const auto& [one, other] : cut.swaps) {
      for (const uint32_t buffer : {one, other}) changing_.try_emplace(Location::kFirstBuffer + buffer);
    }
  }

  std::vector<Route> run() && {
    for (int32_t period = -rounds_that_matter(); period <= 0; ++period) {
      for (auto& own : stops_) own.clear();
      const int32_t start = period * static_cast<int32_t>(turns_.size());
      for (int32_t done = 0; const int32_t end : round_ends_) {
        roles_.push_back(buffers_);
        const std::vector<bool> is_midway = find_midway(std::span(turns_).first(end).subspan(done));
        for (const int32_t first = done; done < end; ++done)
          add(turns_[done], start + first + loops_[turns_[done].statement], start + done + 1, is_midway[done - first]);
        for (auto& own : stops_) {
          if (!own.empty()) own.back().ends_round = true;
        }
        cut_.swap_buffers(&buffers_[Location::kFirstBuffer]);
      }
    }
    std::vector<std::set<int32_t>> awaited(members_);
    const auto count = static_cast<int32_t>(turns_.size());
    for (const auto& own : stops_) {
      for (const Stop& stop : own) {
        for (const auto [other, turns] : stop.waits) awaited[other].insert(count - (count - turns) % count);
      }
    }
    std::vector<Route> routes;
    for (uint32_t member = 0; member < members_; ++member) routes.push_back(route_of(member, awaited[member]));
    for (uint32_t count = 0; const auto& [turns, leg] : legs_of_maps_)
      routes[leg.first].legs[leg.second].earlier_maps = count++;
    return routes;
  }

 private:
  struct Stop {
    int32_t turns = 0;
    std::vector<Wait> waits;
    bool ends_round = false;
  };

  /// By one of its waits, a member knows that another has done so many turns.
  struct News {
    int32_t turns = 0;
    size_t stop = 0, round = 0;  ///< In `stops_` and `roles_`.
  };
  struct Miss {
    Fetch fetch;  ///< Its buffer is one of `buffers_`, not yet a role.
    Accesses takers;
  };

  /// Each buffer has had its present role within so many rounds before. An access that is older was since repeated.
  int32_t rounds_that_matter() const {
    if (!cut_.predicate) return 0;
    std::vector<uint32_t> roles = buffers_, away = buffers_;
    int32_t rounds = 0;
    for (; !away.empty(); ++rounds) {
      cut_.swap_buffers(&roles[Location::kFirstBuffer]);
      std::erase_if(away, [&](uint32_t buffer) { return roles[buffer] == buffer; });
    }
    return rounds;
  }

  /// Those that are neither their statement's first turn nor its last.
  std::vector<bool> find_midway(std::span<const Turn> round) const {
    std::vector<bool> is_midway(round.size());
    std::vector<size_t> firsts(loops_.size(), SIZE_MAX), lasts(loops_.size());
    for (size_t at = 0; at < round.size(); ++at)
      firsts[round[at].statement] = std::min(firsts[round[at].statement], lasts[round[at].statement] = at);
    for (size_t at = 0; at < round.size(); ++at)
      is_midway[at] = at != firsts[round[at].statement] && at != lasts[round[at].statement];
    return is_midway;
  }

  bool is_in_every_turn(const Turn& turn, const Touch& touch) const {
    const Rows& rows = cut_.tape.rows[*cut_.tape.statements[turn.statement].rows];
    return rows.strides[touch.argument - turn.first_argument][turn.axis] == 0;
  }

  /// Those that overlap become one. A loop over small blocks has an argument for each element of a block.
  absl::InlinedVector<Touch, 8> touches_of(const Turn& turn, bool is_midway) {
    absl::InlinedVector<Touch, 8> touches;
    footprints_.for_each(turn, [&](const Touch& touch) {
      if (!changing_.contains(touch.buffer)) return;
      // The first turn has waited for those bytes, and others will wait for the last.
      if (is_midway && is_in_every_turn(turn, touch)) return;
      const auto alike = std::ranges::find_if(touches, [&](const Touch& other) {
        return other.buffer == touch.buffer && other.writes == touch.writes && other.begin < touch.end &&
               touch.begin < other.end;
      });
      if (alike == touches.end()) return touches.push_back(touch);
      alike->begin = std::min(alike->begin, touch.begin), alike->end = std::max(alike->end, touch.end);
    });
    return touches;
  }

  void add(const Turn& turn, int32_t loop, int32_t done, bool is_midway) {
    const uint32_t doer = std::min(cut_.members[turn.statement], members_);
    needed_.clear();
    std::vector<Miss> misses;
    for (const Touch& touch : touches_of(turn, is_midway)) {
      const Access access{doer, loop, done, touch.writes};
      int64_t end = touch.begin;
      Stretches<Accesses>& stretches = changing_[buffers_[touch.buffer]];
      stretches.join_if_many(touch, kMostStretchesATouch, [&](const auto& many) { return latest_of(many, members_); });
      stretches.for_each(touch, [&](Accesses& all, int64_t bytes) {
        end += bytes;
        // Earlier periods only lead up to this one, and a tile has no cache of its own.
        if (done > 0 && doer < members_ && !cut_.has_tiles()) {
          if (Accesses takers = takers_before(all, access); !takers.empty())
            note_miss(misses, {{buffers_[touch.buffer], end - bytes, end, touch.writes}, std::move(takers)});
        }
        add_access(all, access, needed_);
      });
    }
    if (const int32_t of_everyone = needed_.turns.back(); of_everyone != Needs::kNone) {
      for (uint32_t other = 0; other < members_; ++other) needed_.raise(other, of_everyone);
    }
    std::ranges::sort(needed_.members);
    for (uint32_t member = doer % members_; member < std::min(doer + 1, members_); ++member) {
      Stop& stop = stops_[member].emplace_back(Stop{done});
      for (const uint32_t other : needed_.members) {
        if (other == member || other == members_) continue;
        const int32_t needed = needed_.turns[other];
        std::vector<News>& news = news_[member][other];
        if (!news.empty() && needed <= news.back().turns) continue;
        stop.waits.push_back({other, needed});
        news.push_back({needed, stops_[member].size() - 1, roles_.size() - 1});
      }
    }
    for (const Miss& miss : misses) plan_fetch(doer, miss);
  }

  static void note_miss(std::vector<Miss>& misses, Miss miss) {
    const Fetch& next = miss.fetch;
    Fetch* last = misses.empty() ? nullptr : &misses.back().fetch;
    if (last == nullptr || last->buffer != next.buffer || last->end != next.begin || last->writes != next.writes)
      return misses.push_back(std::move(miss));
    last->end = next.end;
    std::ranges::copy(miss.takers, std::back_inserter(misses.back().takers));
  }

  /// After the first wait by which the member knows that the others are done with those bytes.
  void plan_fetch(uint32_t member, const Miss& miss) {
    Fetch fetch = miss.fetch;
    const int64_t bytes = fetch.end - fetch.begin;
    if (bytes < kLeastFetchedBytes || bytes > kMostFetchedBytes) return;
    News last;
    for (const Access& taker : miss.takers) {
      if (taker.member == members_) return;
      const std::vector<News>& heard = news_[member][taker.member];
      const auto news = std::ranges::lower_bound(heard, taker.turns, {}, &News::turns);
      if (news == heard.end()) return;
      if (std::pair(news->round, news->stop) >= std::pair(last.round, last.stop)) last = *news;
    }
    const std::vector<uint32_t>& roles = roles_[last.round];
    fetch.buffer = std::ranges::find(roles, fetch.buffer) - roles.begin();
    std::vector<Fetch>& fetches = fetches_[{member, last.stop}];
    int64_t all = bytes;
    for (const Fetch& other : fetches) all += other.end - other.begin;
    if (all <= kMostFetchedAtOnce) fetches.push_back(fetch);
  }

  bool has_map(const Statement& statement) const {
    if (statement.kind == Statement::Kind::call) return cut_.tape.calls[statement.target].signature.op == Op::map;
    return statement.kind == Statement::Kind::strips &&
           length_of(cut_.tape.inner[statement.target]) != Length::estimated;
  }

  Route route_of(uint32_t member, const std::set<int32_t>& awaited) {
    Route route;
    for (bool starts_with_map = false; Stop & stop : stops_[member]) {
      const bool maps = has_map(cut_.tape.statements[turns_[stop.turns - 1].statement]);
      if (route.legs.empty() || !stop.waits.empty() || route.legs.back().progress > 0 || route.legs.back().ends_round ||
          (maps && !starts_with_map)) {
        if (maps) legs_of_maps_[stop.turns] = {member, route.legs.size()};
        starts_with_map = maps;
        route.legs.push_back({std::move(stop.waits)});
      }
      if (const auto fetches = fetches_.extract({member, route.turns.size()}))
        std::ranges::copy(fetches.mapped(), std::back_inserter(route.legs.back().fetches));
      route.turns.push_back(turns_[stop.turns - 1]);
      route.legs.back().end = route.turns.size();
      route.legs.back().ends_round = stop.ends_round;
      if (awaited.contains(stop.turns)) route.legs.back().progress = stop.turns;
    }
    return route;
  }

  const TeamTape& cut_;
  const std::vector<Turn>& turns_;
  const std::vector<int32_t>& round_ends_;
  const uint32_t members_;
  Footprints footprints_{cut_.tape};
  std::vector<uint32_t> buffers_;  ///< For each `Location::base`, the buffer that has this role in the round.
  std::vector<int32_t> loops_;     ///< For each statement.
  std::map<uint32_t, Stretches<Accesses>> changing_;
  Needs needed_{std::vector(members_ + 1, Needs::kNone)};
  std::vector<std::vector<uint32_t>> roles_;  ///< `buffers_` in each round so far.
  /// By the member that waits, and the one that it waits for.
  std::vector<std::vector<std::vector<News>>> news_{members_, std::vector<std::vector<News>>(members_)};
  std::map<std::pair<uint32_t, size_t>, std::vector<Fetch>> fetches_;  ///< By member and stop.
  std::vector<std::vector<Stop>> stops_{members_};
  std::map<int32_t, std::pair<uint32_t, size_t>>
      legs_of_maps_;  ///< By their first turns: the member, and which of its legs.
};

}  // namespace

std::vector<Route> plan_routes(const TeamTape& cut, const Period& period, uint32_t members) {
  return Router(cut, period, members).run();
}

TileOrder order_tiles(const TeamTape& cut, std::span<const Route> routes) {
  using Legs = std::vector<std::pair<uint32_t, uint32_t>>;  // Each by its tile and its place there.
  TileOrder order{cut.tiling.each, cut.tape.runs_backwards, {{}}};
  std::map<Legs, uint32_t> latches{{{}, 0}};
  for (const Route& route : routes) order.tiles.emplace_back().awaiting.resize(route.legs.size());
  for (uint32_t tile = 0; tile < routes.size(); ++tile) {
    for (uint32_t leg = 0; leg < routes[tile].legs.size(); ++leg) {
      Legs awaited;
      if (leg > 0) awaited.emplace_back(tile, leg - 1);
      for (const auto [other, turns] : routes[tile].legs[leg].waits) {
        const std::vector<Leg>& theirs = routes[other].legs;
        awaited.emplace_back(other, std::ranges::find(theirs, turns, &Leg::progress) - theirs.begin());
      }
      std::ranges::sort(awaited);
      const auto [latch, is_new] = latches.try_emplace(awaited, order.latches.size());
      if (is_new) {
        order.latches.push_back({static_cast<uint32_t>(awaited.size())});
        for (const auto& [other, place] : awaited) order.tiles[other].awaiting[place].push_back(latch->second);
      }
      order.latches[latch->second].tiles.push_back(tile);
    }
  }
  return order;
}

}  // namespace loomsplit::tape
