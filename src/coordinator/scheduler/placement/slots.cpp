#include "coordinator/scheduler/placement/slots.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kHalfLifeSeconds = 30;
/// Less than this counts as none, so that a past heavy user can't be passed over for ever.
constexpr double kNegligibleUsage = 0.001;

}  // namespace

Slots::Booking::Booking(Slots& slots, const RunRecord& run, uint32_t width)
    : slots_(&slots), run_(run.id), user_(run.user), workers_(width) {
  slots_->charge(user_, width);
}

Slots::Booking::Booking(Booking&& other) noexcept
    : slots_(other.slots_),
      run_(other.run_),
      user_(std::move(other.user_)),
      workers_(std::exchange(other.workers_, {})),
      teams_(std::move(other.teams_)) {}

Slots::Booking::~Booking() {
  if (workers_.empty()) return;
  for (size_t seat = 0; seat < workers_.size(); ++seat) unassign(seat);
  slots_->charge(user_, -std::ssize(workers_));
}

void Slots::Booking::assign(Worker& worker, const Assignment& assignment) {
  workers_[assignment.seat] = &worker;
  worker.assignments[run_] = assignment;
  ++worker.machine->assignments;
  if (assignment.seat == 0) ++worker.machine->first_seats;
}

bool Slots::Booking::form_teams(const std::vector<RankPlan>& ranks, std::vector<Team> teams) {
  teams_ = std::move(teams);
  for (Worker* worker : workers_) worker->assignments.at(run_).bytes = 0;
  for (plan::Rank rank = 0; rank < ranks.size(); ++rank) {
    for (Worker* worker : teams_[rank]) {
      Assignment& assignment = worker->assignments.at(run_);
      assignment.ranks.push_back(rank);
      assignment.bytes += ranks[rank].bytes_each(teams_[rank].size());
    }
  }
  return std::ranges::all_of(workers_, [this](const Worker* worker) {
    return worker->planned_bytes() + worker->assignments.at(run_).held_back_bytes <= worker->hello.memory_bytes;
  });
}

void Slots::Booking::unassign(uint32_t seat) {
  Worker* worker = std::exchange(workers_[seat], nullptr);
  if (worker == nullptr) return;
  worker->assignments.erase(run_);
  --worker->machine->assignments;
  if (seat == 0) --worker->machine->first_seats;
}

double Slots::Account::average_at(Instant now) const {
  const double kept = std::exp2(-to_seconds(now - averaged_at) / kHalfLifeSeconds);
  const double result = average * kept + held * (1 - kept);
  return held == 0 && result < kNegligibleUsage ? 0 : result;
}

void Slots::charge(const std::string& user, int64_t workers) {
  const Instant now = now_();
  Account& account = accounts_[user];
  account = {static_cast<uint32_t>(account.held + workers), account.average_at(now), now};
}

uint32_t Slots::held(const std::string& user) const {
  const auto account = accounts_.find(user);
  return account == accounts_.end() ? 0 : account->second.held;
}

double Slots::usage(const std::string& user) const {
  const auto account = accounts_.find(user);
  return account == accounts_.end() ? 0 : account->second.held + account->second.average_at(now_());
}

void Slots::forget_idle_users() {
  std::erase_if(accounts_, [now = now_()](const auto& entry) {
    return entry.second.held == 0 && entry.second.average_at(now) == 0;
  });
}

}  // namespace loomsplit::coordinator
