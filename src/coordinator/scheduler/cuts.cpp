#include "coordinator/scheduler/cuts.h"

#include <algorithm>
#include <ranges>

#include "coordinator/scheduler/blame.h"

namespace loomsplit::coordinator {

Duration time_to_sit_out(Duration last) {
  return std::clamp<Duration>(2 * last, std::chrono::seconds(30), std::chrono::minutes(10));
}

NetworkCuts::Pair NetworkCuts::pair_of(const protocol::Hello& reporter, const protocol::Hello& accused) {
  const bool apart = reporter.machine != accused.machine;
  const auto party = [&](const protocol::Hello& worker) { return Party{apart, apart ? worker.machine : worker.id}; };
  return {party(reporter), party(accused)};
}

void NetworkCuts::report(const protocol::Hello& reporter, const protocol::Hello& accused, bool closed, Instant began,
                         Instant now) {
  const auto [entry, is_new] = cuts_.try_emplace(pair_of(reporter, accused));
  Cut& cut = entry->second;
  cut.workers.insert({reporter.id, accused.id});
  // One fault is reported by all the workers and runs that it hits, though not in one instant.
  const bool is_repeat = !is_new && began >= cut.until;
  if (is_repeat || (!closed && cut.span == Duration{})) cut.span = time_to_sit_out(cut.span);
  cut.until = now + cut.span;
  next_update_ = {};
}

void NetworkCuts::renew(const protocol::Hello& one, const protocol::Hello& other, Instant until) {
  if (!shuns(one) && !shuns(other)) return;
  for (const Pair& pair : {pair_of(one, other), pair_of(other, one)}) {
    if (const auto cut = cuts_.find(pair); cut != cuts_.end()) cut->second.until = std::max(cut->second.until, until);
  }
}

void NetworkCuts::set_storeless(std::set<std::string> machines) {
  if (machines == storeless_) return;
  storeless_ = std::move(machines);
  storeless_changed_ = true;
  next_update_ = {};
}

void NetworkCuts::set_drained(std::set<std::string> names) {
  drained_ = std::move(names);
  next_update_ = {};
}

void NetworkCuts::forget(const protocol::WorkerId& worker) {
  if (std::erase_if(cuts_, [&](const auto& cut) { return cut.second.workers.contains(worker); })) next_update_ = {};
}

bool NetworkCuts::update(Instant now) {
  if (now < next_update_) return false;
  std::erase_if(cuts_, [&](const auto& cut) { return now >= cut.second.until + kFaultRememberedFor; });
  next_update_ = Instant::max();
  Complaints<Party> open;
  for (const auto& [pair, cut] : cuts_) {
    if (now < cut.until) open.add(pair.first, pair.second);
    next_update_ = std::min(next_update_, now < cut.until ? cut.until : cut.until + kFaultRememberedFor);
  }

  // A greedy vertex cover.
  const auto is_out = [&](const Party& party) {
    return drained_.contains(party.name) || (party.is_machine && storeless_.contains(party.name));
  };
  const auto before = std::exchange(shunned_, {});
  while (!open.empty()) shunned_.insert(open.take_most_to_blame(is_out));
  return std::exchange(storeless_changed_, false) ||
         !std::ranges::equal(std::views::keys(before), std::views::keys(shunned_));
}

bool NetworkCuts::shuns(const protocol::Hello& worker) const {
  return !shunned_.empty() && (shunned_.contains({false, worker.id}) || shunned_.contains({true, worker.machine}));
}

void NetworkCuts::describe(std::vector<std::string>& problems) const {
  for (const std::string& machine : storeless_)
    problems.push_back(fmt::format("machine {} gets no runs, since it can't reach the store", machine));
  for (const auto& [party, others] : shunned_) {
    problems.push_back(fmt::format("{} {} gets no runs for now, since it lost contact with {}{}",
                                   party.is_machine ? "machine" : "worker", party.name, others.begin()->name,
                                   others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : ""));
  }
}

}  // namespace loomsplit::coordinator
