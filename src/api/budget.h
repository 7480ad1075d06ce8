#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <stdexcept>
#include <string>

#include "base/time.h"

namespace loomsplit::api {

/// The request has changed nothing, and is worth repeating. It is no `Error`, so that nobody takes it for an outage.
struct Busy : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Something that all users' requests share. A user gets more only while a third as much as they then hold stays free,
/// so one has at most three quarters, and several tend to equal parts. Of those who wait, the user who holds least goes
/// first, and each user's oldest request. Thread-safe.
class Budget {
 public:
  static constexpr size_t kMostWaitingPerUser = 512;
  /// Less than clients wait for a coordinator.
  static constexpr Duration kBriefWait = std::chrono::seconds(2);

  /// A request gets up to `exempt` however much the others hold. `what` names it in refusals.
  Budget(std::string what, size_t total, size_t exempt = 0) : what_(std::move(what)), total_(total), exempt_(exempt) {}

  /// What one request holds.
  class Part {
   public:
    /// `has_left` ends a wait.
    Part(Budget& budget, std::string user, std::function<bool()> has_left);
    Part(const Part&) = delete;
    ~Part() { shrink_to(0); }

    /// Call it before using `more`. Throws `Busy` if `patience` wasn't enough. A part that holds some waits briefly at
    /// most, since others may be waiting for that.
    void take(size_t more, Duration patience = Duration::max());
    void shrink_to(size_t amount);
    size_t amount() const { return amount_; }

   private:
    friend Budget;

    Budget& budget_;
    const std::string user_;
    const std::function<bool()> has_left_;
    size_t amount_ = 0;
    size_t counted_ = 0;  ///< Nothing while it is exempt, and never more than one user may have.
    uint64_t number_ = 0;
    std::condition_variable may_go_;
  };

  size_t waiting() const;

 private:
  size_t held_beside(const Part& part) const;
  bool has_room(const Part& part, size_t counted) const;
  bool has_turn(const Part& part) const;
  void wake() const;
  void count(Part& part, size_t counted);

  const std::string what_;
  const size_t total_, exempt_;
  mutable std::mutex mutex_;
  size_t taken_ = 0;
  uint64_t parts_ = 0;
  std::map<std::string, size_t> held_;
  std::map<std::string, std::map<uint64_t, Part*>> waiting_;
};

}  // namespace loomsplit::api
