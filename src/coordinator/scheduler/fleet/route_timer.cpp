#include "coordinator/scheduler/fleet/route_timer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

namespace loomsplit::coordinator {
namespace {

/// Among fewer, all to all is one hop of few packets.
constexpr uint32_t kFewestMachines = 8;
constexpr Duration kRetimeEvery = std::chrono::minutes(10);
/// Another route costs every graph a compile, and a trial is about this far from exact.
constexpr double kLeastGain = 0.1;

/// After a trial has made way for a run.
constexpr Duration kRest = std::chrono::seconds(10);

std::vector<Worker*> one_on_each_idle_machine(const Roster& usable) {
  std::vector<Worker*> firsts;
  for (const std::vector<Worker*>& workers : usable.by_machine) {
    if (workers.front()->machine->assignments == 0 && firsts.size() < partition::kMaxRanks)
      firsts.push_back(workers.front());
  }
  return firsts;
}

}  // namespace

/// A trial takes seconds, slows a run on its machines, and is itself falsified by that.
void RouteTimer::make_way_for_runs(Instant now) {
  const auto has_a_run = [&](ChannelId channel) {
    const Worker* member = pool_.find(channel);
    return member != nullptr && member->machine->assignments > 0;
  };
  if (std::ranges::none_of(members_, has_a_run)) return;
  for (const ChannelId channel : members_) {
    if (pool_.find(channel) != nullptr) host_.send(channel, protocol::TimeRoutes{trial_});
  }
  given_up_at_.reset();
  rests_until_ = now + kRest;
  width_ = std::bit_ceil(width_) + 1;  // So that this width is the next.
}

void RouteTimer::tick(Instant now) {
  if (given_up_at_ && now < *given_up_at_) return make_way_for_runs(now);
  if (std::exchange(given_up_at_, std::nullopt) && !std::exchange(has_failed_, true)) next_round_ = now;
  if (pool_.gathering() || now < rests_until_ || pool_.machines().size() < kFewestMachines) return;
  std::vector<Worker*> members = one_on_each_idle_machine(*pool_.roster(now));
  if (members.size() < kFewestMachines) return;
  if (now >= next_round_ || members.size() > widest_) {
    next_round_ = now + kRetimeEvery;
    widest_ = members.size();
  } else if (width_ > kFewestMachines) {
    members.resize(std::min<size_t>(members.size(), std::bit_floor(width_ - 1)));
  } else {
    return;
  }
  start(members, now);
}

void RouteTimer::start(const std::vector<Worker*>& members, Instant now) {
  ++trial_.number;
  width_ = members.size();
  members_.clear();
  std::ranges::transform(members, std::back_inserter(members_), &Worker::channel);
  given_up_at_ = now + protocol::kLongestRouteTrial;
  std::vector<protocol::TimeRoutes> orders(width_, {trial_});
  for (const partition::Route& route : partition::routes_worth_timing(width_)) {
    for (size_t rank = 0; partition::RouteSteps & steps : partition::steps_of(route, width_))
      orders[rank++].routes.push_back(std::move(steps));
  }
  for (plan::Rank rank = 0; rank < width_; ++rank) {
    std::set<plan::Rank> peers;
    for (const partition::RouteSteps& steps : orders[rank].routes) {
      for (const auto& [to, from] : steps) {
        peers.insert(to.begin(), to.end());
        peers.insert(from.begin(), from.end());
      }
    }
    orders[rank].rank = rank;
    for (const plan::Rank peer : peers) orders[rank].peers.push_back(members[peer]->as_peer(peer));
    host_.send(members[rank]->channel, std::move(orders[rank]));
  }
}

void RouteTimer::hear(const protocol::RoutesTimed& timed) {
  if (timed.trial != trial_ || !given_up_at_) return;
  const std::vector<partition::Route> routes = partition::routes_worth_timing(width_);
  require(timed.seconds.size() == routes.size(), "it timed other routes than it was told to");
  given_up_at_.reset();
  has_failed_ = false;

  const size_t best = std::ranges::min_element(timed.seconds) - timed.seconds.begin();
  const auto [chosen, is_first] = pool_.routes().try_emplace(std::bit_ceil(width_), routes[best]);
  const double kept = timed.seconds[std::ranges::find(routes, chosen->second) - routes.begin()];
  if (!is_first && !(timed.seconds[best] < (1 - kLeastGain) * kept)) return;
  chosen->second = routes[best];

  std::vector<std::string> times;
  for (size_t index = 0; index < routes.size(); ++index) {
    times.push_back(fmt::format("{:.2f} ms with {} a hub and radix {}{}", 1000 * timed.seconds[index],
                                routes[index].machines_a_hub, routes[index].radix, index == best ? " (chosen)" : ""));
  }
  host_.note(fmt::format("a sum among {} machines takes {}", width_, fmt::join(times, ", ")));
}

}  // namespace loomsplit::coordinator
