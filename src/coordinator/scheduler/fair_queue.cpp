#include "coordinator/scheduler/fair_queue.h"

#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kHalfLifeSeconds = 30;
/// Less than this counts as none, so that a past heavy user can't be passed over for ever.
constexpr double kNegligibleUsage = 0.001;

}  // namespace

double FairQueue::User::average_at(Instant now) const {
  const double kept = std::exp2(-to_seconds(now - averaged_at) / kHalfLifeSeconds);
  const double result = average * kept + held * (1 - kept);
  return held == 0 && result < kNegligibleUsage ? 0 : result;
}

const FairQueue::User& FairQueue::user_named(const std::string& name) const {
  static const User nobody;
  const auto found = users_.find(name);
  return found == users_.end() ? nobody : found->second;
}

void FairQueue::add(const RunRecord& run) { size_ += users_[run.user].waiting.insert(ticket(run)).second ? 1 : 0; }

void FairQueue::remove(const RunRecord& run) { size_ -= users_[run.user].waiting.erase(ticket(run)); }

bool FairQueue::contains(const RunRecord& run) const { return user_named(run.user).waiting.contains(ticket(run)); }

std::vector<std::string> FairQueue::waiting_users() const {
  std::vector<std::string> names;
  for (const auto& [name, user] : users_) {
    if (!user.waiting.empty()) names.push_back(name);
  }
  return names;
}

std::optional<RunId> FairQueue::head(const std::string& user) const {
  const std::set<Ticket>& waiting = user_named(user).waiting;
  if (waiting.empty()) return std::nullopt;
  return waiting.begin()->second;
}

std::vector<RunId> FairQueue::first(const std::string& user, size_t count) const {
  std::vector<RunId> runs;
  for (const auto& [order, run] : user_named(user).waiting) {
    if (runs.size() == count) break;
    runs.push_back(run);
  }
  return runs;
}

uint32_t FairQueue::place(const RunRecord& run) const {
  const std::set<Ticket>& waiting = user_named(run.user).waiting;
  return std::distance(waiting.begin(), waiting.lower_bound(ticket(run))) + 1;
}

void FairQueue::charge(const std::string& user, int64_t workers, Instant now) {
  User& account = users_[user];
  account.average = account.average_at(now);
  account.averaged_at = now;
  account.held = static_cast<uint32_t>(account.held + workers);
}

uint32_t FairQueue::held(const std::string& user) const { return user_named(user).held; }

double FairQueue::usage(const std::string& user, Instant now) const {
  const User& account = user_named(user);
  return account.held + account.average_at(now);
}

void FairQueue::forget_usage(const std::string& user) { users_[user].average = 0; }

void FairQueue::forget_idle_users(Instant now) {
  std::erase_if(users_, [&](const auto& entry) {
    const User& user = entry.second;
    return user.waiting.empty() && user.held == 0 && user.average_at(now) == 0;
  });
}

}  // namespace loomsplit::coordinator
