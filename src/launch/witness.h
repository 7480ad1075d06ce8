// Keeps a coordinator's `MemberState` on its disk, and exchanges it with the other coordinators.
#pragma once

#include <mutex>

#include "coordinator/coordinators_health.h"
#include "launch/acquaintance.h"
#include "launch/config.h"
#include "launch/member_state.h"
#include "net/rpc.h"

namespace loomsplit::launch {

inline constexpr char kIsStarting[] = "this coordinator is starting";

/// Answers the others from threads of its own, which no slow disk holds up. Its methods are for one thread.
class Witness {
 public:
  /// Throws if the directory belongs to another coordinator or a newer version.
  explicit Witness(const Config& config);

  MemberState state() const;
  /// Whether another disk, or none, has taken the place of the one that the state belongs to.
  bool is_swapped() const;
  /// Forgets all that a new process wouldn't know, and goes by the disk that is there now.
  void reload();
  /// No etcd holds the log, which may so have gone back. What was read or told of it no longer counts.
  void doubt_log();
  /// Tells a peer that runs, if any, how etcd has left its log. See acquaintance.h.
  void entrust(const LogSummary& log);
  /// The others hear of a change only once it is durable. Throws if the disk `is_swapped`.
  void update(const std::function<void(MemberState&)>& change);
  /// Makes durable what has been heard.
  void remember() {
    update([](MemberState&) {});
  }
  /// The keeper calls it between any two steps. See `MemberState::is_stuck`.
  void note_step(Instant now = Clock::now());
  void set_running(bool running);
  /// Until it stops running.
  void note_acceptance();
  void set_failing(bool failing);
  void set_leaving(bool leaving);
  void set_shielded(bool shielded);
  void set_expects_voter(bool expects);
  /// Sets `worked_at` and what goes with it, which the next update saves.
  void note_work();
  void set_trouble(std::string trouble);

  /// Tells all others, and returns the state of those that answer promptly. From those it learns of an extra voter.
  std::vector<MemberState> exchange();
  /// Also those that only call. A call may be stale, so it can be a reason to hold back, but never to go ahead.
  std::vector<MemberState> recently_heard() const;

 private:
  /// Without `asked_at`, it is a call.
  MemberState hear(ByteView message, std::optional<Instant> asked_at = {});
  MemberState answer() const;
  coordinator::CoordinatorsHealth coordinators_health() const;
  void save(const Bytes& text);
  void call_announced_voters();
  void note_no_answer(const net::Address& address, bool was_refused);
  LogSummary read_log();

  const Config config_;
  const net::Credentials credentials_;
  const Instant started_ = Clock::now();
  std::optional<LogReader> log_;
  mutable std::mutex mutex_;
  bool has_called_ = false;
  bool is_announced_ = false;  ///< See `may_announce_itself`.
  std::optional<Instant> last_step_;
  MemberState state_;
  std::map<std::string, std::pair<MemberState, Instant>> heard_;
  std::map<std::string, MemberState> calls_;  ///< What each caller has last told, since the latest exchange began.
  std::map<std::string, Acquaintance> acquaintances_;
  Bytes saved_, last_tried_;
  std::map<net::Address, net::RpcClient> peers_;
  std::set<net::Address> has_answered_;
  std::optional<net::RpcServer> server_;
};

/// Lets a coordinator's process ask its machine's witness about the coordinators. Thread-safe.
class WitnessAsker {
 public:
  explicit WitnessAsker(const Config& config);

  /// If the witness doesn't answer at once, nothing is known but its last reasons to stay out of the election.
  coordinator::CoordinatorsHealth ask();
  /// Throws if the witness doesn't answer at once.
  MemberState state();
  /// Throws `unavailable` unless the witness's latest word allows changes.
  void check_may_change();
  /// Throws `unavailable` unless most coordinators have this one's `admin_token_hash`.
  void check_admin_token();

 private:
  /// Locks, once the witness's word is recent.
  std::unique_lock<std::mutex> await_news();

  net::RpcClient witness_;
  std::mutex mutex_;
  std::string against_changes_ = kIsStarting;
  Instant allowed_until_;
  coordinator::CoordinatorsHealth last_word_{.may_be_replaced = true};
};

/// As the keeper of that coordinator knows it. Throws `unavailable` if it is silent.
ExtraVoter ask_for_voter(const Config& config);

/// For a coordinator that is stopped: the states of those that answer. They are told nothing.
std::vector<MemberState> ask_other_voters(const Config& config);

/// Whether that voter says that it `has_committed` them. Release 0.4.0 doesn't know the question.
bool confirms_entries(const Config& config, const CoordinatorRef& voter, const LogStretch& stretch);

/// See `MemberState::disk`.
std::string disk_of(const Config& config);

/// For a coordinator that is stopped. The caller holds its directory's lock.
void edit_member_state(const Config& config, const std::function<void(MemberState&)>& change);

}  // namespace loomsplit::launch
