#include "coordinator/scheduler/records/leases.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// A try that was really left behind is overtaken only once, and so holds nobody up.
constexpr uint32_t kOvertakenBeforeAwaited = 2;
/// It is awaited for twice as long as its last try took to arrive, within these bounds.
constexpr Duration kLeastAwaited = std::chrono::seconds(2), kMostAwaited = std::chrono::seconds(10);
/// Rivals for one thing queue for their turn to be refused and awaited. None may do so until its client gives it up.
constexpr Duration kLongestQueued = std::chrono::seconds(2);

uint64_t microseconds(Duration duration) { return duration / std::chrono::microseconds(1); }

uint64_t awaited_until(const Lease& refused, const Lease& next) {
  return next.issued +
         std::clamp(2 * (next.issued - refused.issued), microseconds(kLeastAwaited), microseconds(kMostAwaited));
}

}  // namespace

uint64_t Leases::now() const { return microseconds(from_seconds(age_())); }

bool Leases::is_current(const std::optional<Lease>& lease) const {
  return lease && lease->scheduler == scheduler_ && lease->born <= lease->issued && lease->issued <= last_stamp_ &&
         lease->issued > expired_until_ && now() < lease->issued + microseconds(kLeaseLasts);
}

bool Leases::use(const std::string& user, const Ticket& ticket) {
  const std::optional<Lease>& lease = ticket.lease;
  if (ticket.first_lease && !lease) repeated_[ticket.id] = next_stamp();
  if (!is_current(lease)) return false;
  if (const auto own = repeated_.find(ticket.id); own != repeated_.end() && lease->issued < own->second) return false;
  User& holder = users_[user];
  if (lease->issued < std::max(holder.floor, floor_)) return false;
  holder.floor = std::max(holder.floor, lease->born);
  holder.awaited.erase(lease->born);
  return true;
}

bool Leases::must_yield(const std::string& user, const std::optional<Lease>& lease, std::span<const Aim> aims) const {
  if (!is_current(lease)) return false;
  const auto is_anothers = [&](const Aim& aim) {
    const auto found = reserved_.find(aim.subject);
    return found != reserved_.end() && found->second.holder != lease->born;
  };
  const bool may_queue = now() < lease->issued + microseconds(kLongestQueued);
  if (std::ranges::any_of(aims, is_anothers) && (may_queue || !is_overtaken(*lease, aims))) return true;
  const auto holder = users_.find(user);
  return holder != users_.end() && std::ranges::any_of(holder->second.awaited, [&](const auto& other) {
           return other.second.issued < lease->born;
         });
}

bool Leases::is_overtaken(const Lease& lease, std::span<const Aim> aims) const {
  return changes_.undoes_any(aims, lease);
}

Lease Leases::renew(const std::optional<Lease>& lease) {
  const bool is_known = is_current(lease);
  const uint64_t stamp = next_stamp();
  return {.scheduler = scheduler_, .born = is_known ? lease->born : stamp, .issued = stamp};
}

Lease Leases::renew_after_refusal(const std::optional<Lease>& lease) {
  const uint32_t overtaken = is_current(lease) ? lease->overtaken + 1 : 0;
  Lease next = renew(lease);
  next.overtaken = overtaken;
  return next;
}

Lease Leases::replace(const std::string& user, const std::optional<Lease>& lease) {
  const Lease next = renew_after_refusal(lease);
  if (next.overtaken >= kOvertakenBeforeAwaited) {
    users_[user].awaited[next.born] = {next.issued, awaited_until(*lease, next)};
  }
  return next;
}

Lease Leases::reserve(const Lease& lease, std::span<const Aim> aims) {
  const Lease next = renew_after_refusal(lease);
  if (next.overtaken >= kOvertakenBeforeAwaited) {
    for (const Aim& aim : aims) reserved_.try_emplace(aim.subject, Reserved{next.born, awaited_until(lease, next)});
  }
  return next;
}

void Leases::release(std::span<const Aim> aims) {
  for (const Aim& aim : aims) reserved_.erase(aim.subject);
}

void Leases::void_all(const std::string& user) { users_[user].floor = next_stamp(); }

bool Leases::void_everyones() {
  const bool awaits = std::ranges::any_of(users_, [](const auto& user) { return !user.second.awaited.empty(); });
  if (awaits && now() < floor_ + microseconds(kMostAwaited)) return false;
  floor_ = next_stamp();
  return true;
}

void Leases::forget_old() {
  const uint64_t time = now();
  changes_.forget(time - std::min(time, microseconds(kLeaseLasts)));
  for (auto& [name, user] : users_) {
    std::erase_if(user.awaited, [&](const auto& entry) { return entry.second.until <= time; });
  }
  std::erase_if(reserved_, [&](const auto& entry) { return entry.second.until <= time; });
  std::erase_if(repeated_, [&](const auto& entry) { return entry.second + microseconds(kLeaseLasts) <= time; });
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.awaited.empty() && entry.second.floor + microseconds(kLeaseLasts) <= time;
  });
}

}  // namespace loomsplit::coordinator
