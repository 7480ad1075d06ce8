#include "coordinator/scheduler/records/fair_queue.h"

#include <ranges>

#include "base/codec.h"

namespace loomsplit::coordinator {

const std::set<FairQueue::Ticket>& FairQueue::waiting(const std::string& user) const {
  static const std::set<Ticket> none;
  const auto found = users_.find(user);
  return found == users_.end() ? none : found->second;
}

void FairQueue::add(const RunRecord& run) { size_ += users_[run.user].insert(ticket(run)).second ? 1 : 0; }

void FairQueue::remove(const RunRecord& run) {
  size_ -= users_[run.user].erase(ticket(run));
  kinds_.erase(run.id);
  if (waiting(run.user).empty()) users_.erase(run.user);
}

bool FairQueue::contains(const RunRecord& run) const { return waiting(run.user).contains(ticket(run)); }

std::vector<std::string> FairQueue::waiting_users() const {
  const auto names = std::views::keys(users_);
  return {names.begin(), names.end()};
}

std::optional<RunId> FairQueue::head(const std::string& user) const {
  return waiting(user).empty() ? std::nullopt : std::optional(waiting(user).begin()->second);
}

std::vector<RunId> FairQueue::first(const std::string& user, size_t count) const {
  std::vector<RunId> runs;
  for (const auto& [order, run] : waiting(user)) {
    if (runs.size() == count) break;
    runs.push_back(run);
  }
  return runs;
}

std::vector<RunId> FairQueue::behind_head(const std::string& user, bool looks_far) {
  constexpr size_t kFew = 4;
  std::vector<RunId> runs;
  std::set<size_t> kinds;
  for (const auto& [order, run] : waiting(user) | std::views::drop(1)) {
    if (runs.size() == kFew && !looks_far) break;
    if ((looks_far && kinds.insert(kind_of(run)).second) || runs.size() < kFew) runs.push_back(run);
  }
  if (runs.size() > 3 * kFew) runs.erase(runs.begin() + 2 * kFew, runs.end() - kFew);
  return runs;
}

/// Equal for runs of one graph that ask for as many workers, unless their submissions are in the store.
size_t FairQueue::kind_of(RunId run) {
  const auto [kind, is_new] = kinds_.try_emplace(run, run);
  if (is_new && registry_.at(run).detail.is_inline()) {
    const auto submission = from_stored<RunDetail>(registry_.at(run).detail.text).submission;
    kind->second = std::hash<Bytes>()(codec::encode(std::pair(submission->graph, submission->options.workers)));
  }
  return kind->second;
}

uint32_t FairQueue::place(const RunRecord& run) const {
  const std::set<Ticket>& tickets = waiting(run.user);
  return std::distance(tickets.begin(), tickets.lower_bound(ticket(run))) + 1;
}

}  // namespace loomsplit::coordinator
