#include "coordinator/scheduler/cuts.h"

#include <algorithm>

#include "coordinator/scheduler/blame.h"

namespace loomsplit::coordinator {
namespace {

/// The only way to learn that a cut has healed is to try it. Each try that fails doubles the wait for the next.
constexpr Duration kFirstSpan = std::chrono::seconds(30);
constexpr Duration kLongestSpan = std::chrono::minutes(10);
constexpr Duration kRememberedFor = std::chrono::minutes(2);

}  // namespace

void NetworkCuts::report(const protocol::Hello& reporter, const protocol::Hello& accused, bool closed, Instant now) {
  const bool apart = reporter.machine != accused.machine;
  const auto party = [&](const protocol::Hello& worker) { return Party{apart, apart ? worker.machine : worker.id}; };
  const auto [entry, is_new] = cuts_.try_emplace({party(reporter), party(accused)});
  Cut& cut = entry->second;
  cut.workers.insert({reporter.id, accused.id});
  // One fault is reported by all the workers and runs that it hits, at once.
  const bool is_repeat = !is_new && now > cut.reported + cut.span;
  if (is_repeat || (!closed && cut.span == Duration{})) cut.span = std::clamp(2 * cut.span, kFirstSpan, kLongestSpan);
  cut.reported = now;
}

void NetworkCuts::forget(const protocol::WorkerId& worker) {
  std::erase_if(cuts_, [&](const auto& cut) { return cut.second.workers.contains(worker); });
}

bool NetworkCuts::update(Instant now) {
  std::erase_if(cuts_, [&](const auto& cut) { return now > cut.second.reported + cut.second.span + kRememberedFor; });
  std::vector<Pair> open;
  for (const auto& [pair, cut] : cuts_) {
    if (now < cut.reported + cut.span) open.push_back(pair);
  }
  if (open == open_) return false;
  open_ = open;

  // A greedy vertex cover.
  std::set<Party> shunned;
  while (!open.empty()) {
    const Party worst = most_to_blame(open).first;
    std::erase_if(open, [&](const Pair& pair) { return pair.first == worst || pair.second == worst; });
    shunned.insert(worst);
  }
  return std::exchange(shunned_, shunned) != shunned;
}

bool NetworkCuts::shuns(const protocol::Hello& worker) const {
  return !shunned_.empty() && (shunned_.contains({false, worker.id}) || shunned_.contains({true, worker.machine}));
}

}  // namespace loomsplit::coordinator
