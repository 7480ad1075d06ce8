// The runs that wait for their turn, user by user.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "coordinator/scheduler/stored.h"

namespace loomsplit::coordinator {

class FairQueue {
 public:
  void add(const RunRecord& run);
  void remove(const RunRecord& run);
  bool contains(const RunRecord& run) const;
  size_t size() const { return size_; }
  size_t size(const std::string& user) const { return waiting(user).size(); }

  std::vector<std::string> waiting_users() const;
  /// The user's highest priority, and within that the oldest, of the runs that aren't passed over.
  std::optional<RunId> head(const std::string& user) const;
  /// Up to `count` of the user's runs, in order.
  std::vector<RunId> first(const std::string& user, size_t count) const;
  /// The same, from after the head.
  std::vector<RunId> behind_head(const std::string& user, size_t count) const;
  /// It is equal for waiting runs of one graph that ask for as many workers, unless their submissions are in the store.
  size_t kind_of(const RunRecord& run);
  /// From 1, among the user's runs.
  uint32_t place(const RunRecord& run) const;

  /// The run keeps its place, but doesn't head the queue until `recall_all`.
  void pass_over(RunId run) { passed_over_.insert(run); }
  bool is_passed_over(RunId run) const { return passed_over_.contains(run); }
  void recall_all() { passed_over_.clear(); }

 private:
  using Ticket = std::pair<int64_t, RunId>;

  static Ticket ticket(const RunRecord& run) { return {-int64_t{run.priority}, run.id}; }
  const std::set<Ticket>& waiting(const std::string& user) const;

  std::map<std::string, std::set<Ticket>> users_;  ///< None is empty.
  std::set<RunId> passed_over_;
  std::unordered_map<RunId, size_t> kinds_;
  size_t size_ = 0;
};

}  // namespace loomsplit::coordinator
