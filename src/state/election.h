// Elects the one coordinator that schedules.
//
// The leader rewrites a key twice a second. A candidate that sees it stand still, by its own clock, claims the place
// with a compare-and-swap. Clocks decide only when that happens. Safety comes from the fence: once a successor is
// elected, no transaction of the old leader succeeds.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/time.h"
#include "state/etcd.h"

namespace loomsplit::state {

struct ElectedMember {
  uint64_t epoch = 0;  ///< Greater than that of every earlier leader. Not consecutive.
  std::string name;
  std::string address;  ///< What the leader advertises.
  std::string build;

  bool operator==(const ElectedMember&) const = default;
};

constexpr const char* kLeaderKey = "election/leader";
/// The one that the record under that key names.
ElectedMember leader_in(const Entry& entry);

/// This process's time as the leader.
struct Term {
  uint64_t epoch = 0;
  std::vector<Compare> fence;  ///< Add it to every transaction: it holds until somebody wins a later term.
};

struct ElectionOptions {
  /// Unique among running candidates, and the same after a restart: a candidate succeeds its own name at once.
  std::string name;
  std::string address;  ///< Passed on to the others as it is.
  std::string build;
  /// Is asked while a leader has another build. If so, this candidate takes its place.
  std::function<bool()> most_have_this_build = [] { return false; };
  /// If so, this candidate takes no place, not even a vacant one.
  std::function<bool()> abstains = [] { return false; };
  /// A leader that isn't falls silent, so that another candidate takes its place. With none, it keeps it.
  std::function<bool()> is_working = [] { return true; };
  Duration replace_after = std::chrono::seconds(3);  ///< A leader that is silent for this long is replaced.

  /// These are called one at a time from the election's thread, and must return quickly.
  std::function<void(const Term&)> on_elected;
  std::function<void()> on_deposed;  ///< Ends every term, except one that is ended by the destructor.
};

/// Campaigns from construction to destruction, again after each lost term. Thread-safe.
class Election {
 public:
  Election(Etcd& etcd, ElectionOptions options);
  /// Gives up the place, so that a successor needn't wait.
  ~Election();

  /// Who leads, as last seen; nobody if etcd has been out of reach for some seconds.
  std::optional<ElectedMember> leader() const;
  /// Set while this process leads.
  std::optional<Term> term() const;
  const ElectionOptions& options() const { return options_; }

  /// Ends the term in favour of another candidate, which then succeeds its own name. Returns false if it was over.
  bool hand_over(const Term& term, const std::string& name, const std::string& address);

 private:
  void campaign();
  std::optional<Term> follow();
  std::optional<Term> claim(Revision last_beat, Revision last_epoch);
  void lead(const Term& term);
  void resign(const Term& term);
  void publish(const std::optional<ElectedMember>& leader, const std::optional<Term>& term);
  Duration patience() const;
  /// Returns false once the destructor has been called.
  bool sleep_until(Instant time);

  Etcd& etcd_;
  const ElectionOptions options_;

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  bool stopping_ = false;
  std::optional<ElectedMember> leader_;
  std::optional<Term> term_;
  std::thread thread_;
};

}  // namespace loomsplit::state
