#include "coordinator/scheduler/placement/slots.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kHalfLifeSeconds = 30;
/// Less than this counts as none, so that a past heavy user can't be passed over for ever.
constexpr double kNegligibleUsage = 0.001;
/// So a run that comes alone, a few seconds after any crowd, has its quickest width again.
constexpr double kCompanysHalfLifeSeconds = 1.5, kMostCompany = 3;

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
  slots_->set_claim(run_, {});
}

void Slots::Booking::claim_cores(CoreClaim claim) {
  claim.user = &slots_->accounts_.find(user_)->first;
  for (Worker* worker : workers_) worker->assignments.at(run_).cores = claim;
  slots_->set_claim(run_, claim);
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
  account = {static_cast<uint32_t>(account.held + workers), account.average_at(now), now,
             account.runs + (workers > 0 ? 1 : -1)};
}

uint32_t Slots::held(const std::string& user) const {
  const auto account = accounts_.find(user);
  return account == accounts_.end() ? 0 : account->second.held;
}

uint32_t Slots::runs_of(const std::string& user) const {
  const auto account = accounts_.find(user);
  return account == accounts_.end() ? 0 : account->second.runs;
}

double Slots::usage(const std::string& user) const {
  const auto account = accounts_.find(user);
  return account == accounts_.end() ? 0 : account->second.held + account->second.average_at(now_());
}

void Slots::set_claim(RunId run, const CoreClaim& claim) {
  company_ = usual_company();
  claims_changed_ = now_();
  if (const auto old = claims_.extract(run)) claimed_seconds_ -= old.mapped().seconds;
  if (claim.share > 0) claimed_seconds_ += (claims_[run] = claim).seconds;
}

void Slots::review_claims() {
  std::vector<RunId> over;
  for (const auto& [run, claim] : claims_) {
    if (now_() >= claim.until) over.push_back(run);
  }
  for (const RunId run : over) set_claim(run, {});
}

double Slots::usual_company() const {
  const double others = std::clamp(static_cast<double>(claims_.size()) - 1, 0.0, kMostCompany);
  return std::lerp(others, company_, std::exp2(-to_seconds(now_() - claims_changed_) / kCompanysHalfLifeSeconds));
}

void Slots::forget_idle_users() {
  std::erase_if(accounts_, [now = now_()](const auto& entry) {
    return entry.second.held == 0 && entry.second.average_at(now) == 0;
  });
}

}  // namespace loomsplit::coordinator
