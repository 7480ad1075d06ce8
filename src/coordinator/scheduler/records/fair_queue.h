// The runs that wait for their turn, user by user.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "coordinator/scheduler/records/registry.h"

namespace loomsplit::coordinator {

class FairQueue {
 public:
  explicit FairQueue(const Registry& registry) : registry_(registry) {}

  void add(const RunRecord& run);
  void remove(const RunRecord& run);
  bool contains(const RunRecord& run) const;
  size_t size() const { return size_; }
  size_t size(const std::string& user) const { return waiting(user).size(); }

  std::vector<std::string> waiting_users() const;
  /// The user's highest priority, and within that the oldest.
  std::optional<RunId> head(const std::string& user) const;
  /// Up to `count` of the user's runs, in order.
  std::vector<RunId> first(const std::string& user, size_t count) const;
  /// The next few. Further back, runs of one graph and width fare alike, so it `looks_far` for the first of each such
  /// kind. Since each costs a compile, it takes only the nearest and the last of those.
  std::vector<RunId> behind_head(const std::string& user, bool looks_far);
  /// From 1, among the user's runs.
  uint32_t place(const RunRecord& run) const;

 private:
  using Ticket = std::pair<int64_t, RunId>;

  static Ticket ticket(const RunRecord& run) { return {-int64_t{run.priority}, run.id}; }
  size_t kind_of(RunId run);
  const std::set<Ticket>& waiting(const std::string& user) const;

  const Registry& registry_;
  std::map<std::string, std::set<Ticket>> users_;  ///< None is empty.
  std::unordered_map<RunId, size_t> kinds_;
  size_t size_ = 0;
};

}  // namespace loomsplit::coordinator
