// Decides which tries come too late. Nothing here is durable, since leases end with the scheduler that issued them.
#pragma once

#include <map>

#include "coordinator/scheduler/records/latest_changes.h"
#include "coordinator/ticket.h"

namespace loomsplit::coordinator {

/// Using a lease voids those that were issued to the same user before its holder was born. A client that gives up on a
/// try is born again, and a new process is born after the last has ended, so either voids the tries that were left
/// behind. A client that is still there renews its lease and carries on. Whoever makes a change, it also voids all
/// earlier leases for undoing it.
class Leases {
 public:
  /// `scheduler` is no other scheduler's. `age` gives the cluster's age in seconds.
  Leases(uint64_t scheduler, std::function<double()> age) : scheduler_(scheduler), age_(std::move(age)) {}

  /// Whether it is this scheduler's, and hasn't expired. It may be void.
  bool is_current(const std::optional<Lease>& lease) const;
  /// Whether this try may take effect. The repeat of one that went unanswered voids that one at once.
  bool use(const std::string& user, const Ticket& ticket);
  /// Whether using it now would again overtake a client that keeps being overtaken, and which gets a moment to come
  /// back.
  bool must_yield(const std::string& user, const std::optional<Lease>& lease, std::span<const Aim> aims) const;
  /// Whether the try would undo a change that another client made after its lease was issued.
  bool is_overtaken(const Lease& lease, std::span<const Aim> aims) const;
  void note_change(const Lease& lease, std::span<const Aim> aims) { changes_.add(aims, lease, next_stamp()); }

  Lease renew(const std::optional<Lease>& lease);
  /// For a try that `use` has refused.
  Lease replace(const std::string& user, const std::optional<Lease>& lease);
  /// For a try that `is_overtaken`. If that keeps happening, others yield what it aims at until `release`.
  Lease reserve(const Lease& lease, std::span<const Aim> aims);
  void release(std::span<const Aim> aims);
  void void_all(const std::string& user);
  /// Does nothing, and says so, while a client that keeps being overtaken gets its moment.
  bool void_everyones();
  /// For when more time has passed than the cluster's age shows.
  void expire_all() { expired_until_ = last_stamp_; }
  void forget_old();

 private:
  struct Awaited {
    uint64_t issued = 0;  ///< Its new lease.
    uint64_t until = 0;
  };
  struct Reserved {
    uint64_t holder = 0;  ///< By its birth.
    uint64_t until = 0;
  };
  struct User {
    uint64_t floor = 0;                   ///< Leases that were issued before this are void.
    std::map<uint64_t, Awaited> awaited;  ///< Overtaken clients, by birth.
  };

  Lease renew_after_refusal(const std::optional<Lease>& lease);
  uint64_t now() const;
  uint64_t next_stamp() { return last_stamp_ = std::max(last_stamp_ + 1, now()); }

  const uint64_t scheduler_;
  const std::function<double()> age_;
  uint64_t last_stamp_ = 0;
  uint64_t expired_until_ = 0;
  uint64_t floor_ = 0;  ///< For all users.
  std::map<std::string, User> users_;
  std::map<RequestId, uint64_t> repeated_;  ///< The floors of single requests.
  LatestChanges changes_;
  std::map<Bytes, Reserved> reserved_;  ///< By subject.
};

inline double seconds_of(uint64_t stamp) {
  return to_seconds(std::chrono::microseconds(1)) * static_cast<double>(stamp);
}

}  // namespace loomsplit::coordinator
