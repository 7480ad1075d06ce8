#include "coordinator/scheduler/fleet/roll_call.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

using protocol::kHeartbeatPeriod;
using protocol::kRollCallTime;

constexpr Duration kLongestCall = kRollCallTime + kHeartbeatPeriod;
/// While machines sit out, so that they come back when they have healed, and no attempt is lost to try that.
constexpr Duration kCallEvery = std::chrono::seconds(3);
constexpr size_t kMostDialled = 96;

/// For each of so many machines, those that it dials and is dialled by. Up to 256, that is all.
std::vector<std::set<uint32_t>> sample_pairs(uint32_t machines) {
  constexpr uint32_t kMostThatDialAll = 256, kSampledDistances = 16;
  const uint32_t farthest = machines / 2, distances = machines <= kMostThatDialAll ? farthest : kSampledDistances;
  std::vector<std::set<uint32_t>> dialled(machines);
  for (uint32_t one = 0; one < machines; ++one) {
    for (uint32_t step = 0; step < distances; ++step) {
      const uint32_t other = (one + 1 + step * farthest / distances) % machines;
      dialled[one].insert(other);
      dialled[other].insert(one);
    }
  }
  return dialled;
}

/// Of those that reach one another, if only by way of others. `links` has each in both directions.
std::set<uint32_t> largest_group(const std::map<uint32_t, std::vector<uint32_t>>& links) {
  std::set<uint32_t> seen, largest;
  for (const auto& [first, its] : links) {
    if (!seen.insert(first).second) continue;
    std::vector<uint32_t> group{first};
    for (size_t next = 0; next < group.size(); ++next)
      std::ranges::copy_if(links.at(group[next]), std::back_inserter(group),
                           [&](uint32_t other) { return seen.insert(other).second; });
    if (group.size() > largest.size()) largest = {group.begin(), group.end()};
  }
  return largest;
}

}  // namespace

bool RollCall::is_fresh(Instant now) const { return latest_ && now - latest_->ended < kLongestCall; }

void RollCall::hasten(Instant now) {
  wanted_ = now;
  if (!under_way_) begin(now);
}

void RollCall::confirm(Instant now) {
  is_confirmed_ = true;
  report_to(pool_.evidence(), now);
  hasten(now);
}

void RollCall::doubt(const Worker& one, const Worker& other, Instant now) {
  doubted_.emplace(one.hello.machine, other.hello.machine);
  hasten(now);
}

bool RollCall::was_only_crowded(const Worker& one, const Worker& other, Instant now) const {
  return now < std::max(one.machine->crowded_until, other.machine->crowded_until) && is_fresh(now) &&
         latest_->linked.contains(std::minmax(one.hello.machine, other.hello.machine));
}

void RollCall::report_to(Evidence& evidence, Instant now) const {
  if (!is_fresh(now)) return;
  evidence.set_outsiders(latest_->outsiders);
  const auto is_swamped = [&](const std::string& machine) {
    const auto found = pool_.machines().find(machine);
    return found != pool_.machines().end() && latest_->began < found->second.swamped_until;
  };
  for (const auto& [first, second] : latest_->parted) {
    if (is_swamped(first) || is_swamped(second)) continue;
    if (first.empty()) {
      evidence.note_storeless(second);
      continue;
    }
    const Worker *one = pool_.find(latest_->members.at(first)), *other = pool_.find(latest_->members.at(second));
    if (one != nullptr && other != nullptr && one->connected() && other->connected())
      evidence.note_cut(one->hello, other->hello, /*may_be_chance=*/false, latest_->began, now);
  }
}

/// The machines of workers, and of their peers who are silent. One that the scheduler doesn't hear either is just lost.
RollCall::Pairs RollCall::unexplained_silences(Instant now) const {
  std::vector<Worker*> heard = pool_.by_id();
  std::erase_if(heard,
                [&](const Worker* one) { return !one->connected() || now - one->heard >= 2 * kHeartbeatPeriod; });
  return named_machines(heard, &Worker::quiet_peers, now);
}

void RollCall::tick(Instant now) {
  if (under_way_ && now - under_way_->began >= kLongestCall) conclude(now);
  if (under_way_) return;
  const Duration since_last = latest_ ? now - latest_->began : Duration::max();
  if (wanted_ || (since_last >= kRollCallTime && !unexplained_silences(now).empty()) ||
      (since_last >= kCallEvery && pool_.evidence().keeps_anyone_out()))
    begin(now);
}

void RollCall::begin(Instant now) {
  std::map<std::string_view, const Worker*> last_heard;
  for (const auto& [id, worker] : pool_.all()) {
    if (!worker.connected() || worker.suspect(now) || worker.stuck) continue;
    const Worker*& member = last_heard[worker.hello.machine];
    if (member == nullptr || worker.heard > member->heard) member = &worker;
  }
  under_way_ = {now};
  ++number_;
  std::vector<const Worker*> members;
  std::map<std::string_view, uint32_t> numbers;
  for (const auto& [machine, worker] : last_heard) {
    numbers[machine] = members.size();
    under_way_->members.emplace_back(machine, members.emplace_back(worker)->hello.id);
  }
  if (members.size() < 2) return conclude(now);
  std::vector<std::set<uint32_t>> dialled = sample_pairs(members.size());
  Pairs doubted = unexplained_silences(now);
  doubted.insert(doubted_.begin(), doubted_.end());
  doubted.merge(pool_.evidence().parted_machines(now));
  for (const auto& [first, second] : doubted) {
    if (first == second || !numbers.contains(first) || !numbers.contains(second)) continue;
    std::set<uint32_t>&one = dialled[numbers[first]], &other = dialled[numbers[second]];
    if (std::max(one.size(), other.size()) >= kMostDialled) continue;
    one.insert(numbers[second]);
    other.insert(numbers[first]);
  }
  for (size_t one = 0; one < members.size(); ++one) {
    protocol::CallRoll order{number_};
    for (const uint32_t other : dialled[one]) order.machines.push_back(members[other]->hello.address);
    under_way_->dialled.emplace_back(dialled[one].begin(), dialled[one].end());
    host_.send(members[one]->channel, std::move(order));
  }
}

void RollCall::hear(const Worker& worker, protocol::RollCalled answer, Instant now) {
  if (!under_way_ || answer.number != number_) return;
  const auto& members = under_way_->members;
  const auto member = std::ranges::find(members, std::pair(worker.hello.machine, worker.hello.id));
  if (member == members.end()) return;
  const std::vector<uint32_t>& dialled = under_way_->dialled[member - members.begin()];
  for (const uint32_t index : std::exchange(answer.unreached, {})) {
    if (index < dialled.size()) answer.unreached.insert(dialled[index]);
  }
  under_way_->answers[member - members.begin()] = std::move(answer);
  if (under_way_->answers.size() == members.size()) conclude(now);
}

void RollCall::conclude(Instant now) {
  const auto [began, members, dialled, answers] = *std::exchange(under_way_, std::nullopt);
  latest_ = {began, now, {members.begin(), members.end()}};
  const bool store_is_up = std::ranges::any_of(answers, [](const auto& entry) { return entry.second.reaches_store; });
  std::map<uint32_t, std::vector<uint32_t>> links;
  for (const auto& [one, answer] : answers) {
    if (store_is_up && !answer.reaches_store) latest_->parted.emplace("", members[one].first);
    std::vector<uint32_t>& linked = links[one];
    // Either can dial the other, and a machine that doesn't answer is the heartbeats' business.
    for (const uint32_t other : dialled[one]) {
      if (!answers.contains(other)) continue;
      const size_t failed = answer.unreached.count(other) + answers.at(other).unreached.count(one);
      if (failed < 2) linked.push_back(other);
      if (failed != 1 && one < other)
        (failed == 0 ? latest_->linked : latest_->parted).emplace(members[one].first, members[other].first);
    }
  }
  // The cuts among a sample could be covered by some machines of each side.
  if (std::ranges::any_of(dialled, [all = members.size()](const auto& some) { return some.size() + 1 < all; })) {
    const std::set<uint32_t> inside = largest_group(links);
    for (const auto& [one, answer] : answers) {
      if (!inside.contains(one)) latest_->outsiders.insert(members[one].first);
    }
  }
  if (is_confirmed_) report_to(pool_.evidence(), now);
  if (began >= wanted_) {
    wanted_.reset();
    if (std::exchange(is_confirmed_, false)) doubted_.clear();
  }
  const auto was_crowded = [&](const auto& entry) { return began < entry.second.crowded_until + kQueuesDrainIn; };
  pool_.evidence().recheck(
      [&](const auto& one, const auto& other) { return latest_->parted.contains(std::minmax(one, other)); },
      std::ranges::any_of(pool_.machines(), was_crowded), now);
}

}  // namespace loomsplit::coordinator
