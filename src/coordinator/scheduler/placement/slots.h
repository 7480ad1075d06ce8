// Who holds which workers, and how much of its share each user has had.
#pragma once

#include <functional>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

class Slots {
 public:
  explicit Slots(std::function<Instant()> now) : now_(std::move(now)) {}

  /// One run's assignments. Nothing else changes `Worker::assignments`. Its user is charged for its width while it
  /// lasts.
  class Booking {
   public:
    Booking(Slots& slots, const RunRecord& run, uint32_t width);
    Booking(Booking&& other) noexcept;
    ~Booking();

    /// By seat. One that has yet to be assigned is null.
    const std::vector<Worker*>& workers() const { return workers_; }
    void assign(Worker& worker, const Assignment& assignment);
    /// Once all are assigned.
    void claim_cores(CoreClaim claim);
    /// Once a plan says what memory each rank needs. Returns whether that fits.
    bool form_teams(const std::vector<RankPlan>& ranks, std::vector<Team> teams);
    /// By rank.
    const std::vector<Team>& teams() const { return teams_; }
    void unassign(uint32_t seat);

   private:
    Slots* slots_;
    RunId run_;
    std::string user_;
    std::vector<Worker*> workers_;
    std::vector<Team> teams_;
  };

  uint32_t held(const std::string& user) const;
  /// Those that have workers.
  uint32_t runs_of(const std::string& user) const;
  /// The workers that the user holds, plus a moving average of that. Whoever has least for their share goes next.
  double usage(const std::string& user) const;
  void forget_usage(const std::string& user) { accounts_[user].average = 0; }
  void forget_idle_users();

  // These are about the runs that claim cores.

  /// Forgets the claims that have run out.
  void review_claims();
  size_t claimants() const { return claims_.size(); }
  bool has_claim(RunId run) const { return claims_.contains(run); }
  /// How many others one of them has lately had beside it, or a few if there were many.
  double usual_company() const;
  /// What they should take, on average.
  double claimed_seconds() const {
    return claims_.empty() ? 0 : claimed_seconds_ / static_cast<double>(claims_.size());
  }

 private:
  struct Account {
    uint32_t held = 0;
    double average = 0;
    Instant averaged_at;
    int32_t runs = 0;

    double average_at(Instant now) const;
  };

  void charge(const std::string& user, int64_t workers);
  /// With no share, it drops the run's claim.
  void set_claim(RunId run, const CoreClaim& claim);

  std::function<Instant()> now_;
  std::map<std::string, Account> accounts_;
  std::map<RunId, CoreClaim> claims_;
  double claimed_seconds_ = 0;
  double company_ = 0;
  Instant claims_changed_;
};

}  // namespace loomsplit::coordinator
