// The scheduler's copy of what is in etcd. The copy changes first; nothing that depends on a change leaves the
// scheduler except through `when_durable`.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "coordinator/policy.h"
#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/host.h"
#include "coordinator/scheduler/records/ledger.h"

namespace loomsplit::coordinator {

class Registry {
 public:
  Registry(Host& host, Snapshot snapshot);

  const std::map<RunId, RunRecord>& runs() const { return runs_; }
  const RunRecord& at(RunId id) const { return runs_.at(id); }
  const RunRecord* find(RunId id) const;
  const RunRecord* find(const std::string& user, const std::string& key) const;
  RunPage list(const RunQuery& query) const;

  size_t unfinished() const { return runs_.size() - ended_.size(); }
  size_t unfinished(const std::string& user) const;
  /// Whether `max_ended` runs have ended, and the user has an equal share of that or more.
  bool exceeds_share(const std::string& user, size_t max_ended) const;

  /// Gives the record its id.
  const RunRecord& add(RunRecord record);
  /// For all but a change of state.
  RunRecord& edit(RunId id);
  RunRecord& start(RunId id);
  RunRecord& end(RunId id, RunState state);
  RunRecord& reopen(RunId id);
  /// These are written with the run's next other change.
  Seconds& seconds(RunId id) { return runs_.at(id).seconds; }
  Transfers& transfers(RunId id) { return runs_.at(id).transfers; }
  /// The run has ended.
  void erase(RunId id);
  /// Erases the runs that have been kept for long enough, up to the first that is in use.
  void expire(const Policy& policy, const std::function<bool(RunId)>& in_use);

  const ClusterRecord& cluster() const { return cluster_; }
  ClusterRecord& edit_cluster();
  double age() const { return first_age_ + to_seconds(std::min(host_.now(), counts_until_) - began_); }
  /// Call it often: the age stands still in a long gap between two calls. Returns whether it has.
  bool note_uptime();

  /// Each user's bytes in the store. They are kept so that a new scheduler knows them before its first pass.
  const std::map<std::string, uint64_t>& usage() const { return usage_; }
  void set_usage(std::map<std::string, uint64_t> usage);

  Ledger& ledger() { return ledger_; }
  /// Older requests may have been forgotten. This follows the saved age, so no successor can take it to be earlier.
  double requests_kept_since() const { return cluster_.age - to_seconds(kRequestsKeptFor); }

  /// Runs `action` once all changes so far are durable, and this scheduler has since been seen to be the elected one.
  void when_durable(std::function<void()> action) { waiting_.push_back(std::move(action)); }
  /// A commit with no changes only reads, and etcd before 3.4.42 can answer a read with old data after a pause or a
  /// change of its leader. This makes the next commit a write, which a deposed scheduler can't get through.
  void confirm_by_writing() { edit_cluster().age = age(); }
  /// Starts a commit of all that has gathered, unless one is under way.
  void flush();

 private:
  struct User {
    std::set<RunId> runs;
    std::map<std::string, RunId> keys;
    size_t unfinished = 0;
  };

  const RunRecord& insert(RunRecord record);

  Host& host_;
  ClusterRecord cluster_;
  Ledger ledger_;
  std::map<std::string, uint64_t> usage_, changed_usage_;
  static constexpr Duration kLongestCountedPause = std::chrono::seconds(5);
  Instant began_ = host_.now();  ///< Later by all the time that didn't count.
  Instant counts_until_ = began_ + kLongestCountedPause;
  double first_age_ = cluster_.age;
  std::map<RunId, RunRecord> runs_;
  std::map<std::string, User> users_;
  std::set<std::pair<double, RunId>> ended_;  ///< By `ended_age`.
  std::set<RunId> running_;                   ///< Every open web page keeps asking for these.

  std::set<RunId> changed_;
  bool cluster_changed_ = false;
  bool committing_ = false;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace loomsplit::coordinator
