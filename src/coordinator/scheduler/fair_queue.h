// The runs that wait for their first attempt, and whose turn it is.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "coordinator/scheduler/stored.h"

namespace loomsplit::coordinator {

class FairQueue {
 public:
  void add(const RunRecord& run);
  void remove(const RunRecord& run);
  bool contains(const RunRecord& run) const;
  size_t size() const { return size_; }
  size_t size(const std::string& user) const { return user_named(user).waiting.size(); }

  std::vector<std::string> waiting_users() const;
  /// The user's highest priority, and within that the oldest.
  std::optional<RunId> head(const std::string& user) const;
  /// Up to `count` of the user's runs, from the head on.
  std::vector<RunId> first(const std::string& user, size_t count) const;
  /// From 1, among the user's runs.
  uint32_t place(const RunRecord& run) const;

  /// The user takes, or with a negative count gives back, some workers.
  void charge(const std::string& user, int64_t workers, Instant now);
  uint32_t held(const std::string& user) const;
  /// The workers that the user holds, plus a moving average of that. Whoever has least for their share goes next.
  double usage(const std::string& user, Instant now) const;
  void forget_usage(const std::string& user);
  void forget_idle_users(Instant now);

 private:
  using Ticket = std::pair<int64_t, RunId>;
  struct User {
    std::set<Ticket> waiting;
    uint32_t held = 0;
    double average = 0;
    Instant averaged_at;

    double average_at(Instant now) const;
  };

  static Ticket ticket(const RunRecord& run) { return {-int64_t{run.priority}, run.id}; }
  const User& user_named(const std::string& name) const;

  std::map<std::string, User> users_;
  size_t size_ = 0;
};

}  // namespace loomsplit::coordinator
