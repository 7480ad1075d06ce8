// Runs the etcd member of one of several voters, and lets it vote only with data that is current and sound.
#pragma once

#include <thread>

#include "launch/auditor.h"
#include "launch/etcd_command.h"
#include "launch/log_watch.h"
#include "launch/peer_gate.h"
#include "launch/quota_watch.h"
#include "launch/witness.h"
#include "state/membership.h"

namespace loomsplit::launch {

/// Whether an entry that is sent through one of `members` is committed within a few seconds. A learner takes none.
bool commits(const Config& config, const std::vector<CoordinatorRef>& members);
/// Whether this coordinator's etcd serves clients, with or without a majority.
bool answers(const Config& config);

/// Works on its own thread from construction to destruction. `member_state.h` has the rules; this carries them out.
class EtcdKeeper {
 public:
  EtcdKeeper(EtcdProgram program, const Config& config, std::filesystem::path log);

  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  void try_to_start();
  void take_other_disk();
  void discard_stillborn_log();
  void resume(uint64_t term);
  void found(const StartDecision& decision, std::span<const MemberState> peers);
  void rejoin(std::span<const MemberState> peers);
  void make_way(state::Membership& membership, std::span<const MemberState> peers);
  void set_data_aside(const MemberState& member, std::span<const MemberState> peers);
  void recover();
  /// `judged` is the log that it may start with, if it has one.
  void launch(const InitialCluster& initial, const LogSummary& judged = {}, bool force_new_cluster = false);
  void watch();
  void look_for_damage(std::span<const MemberState> peers);
  bool may_leave(const state::Finding& finding);
  void check_seal();
  void condemn(const std::string& cause);
  /// Leaves out an extra voter that `config_` has yet to count.
  std::vector<MemberState> exchange();
  std::vector<MemberState> tick();
  void finish_joining(const MemberState& self, std::span<const MemberState> peers);
  void tend_quota(const MemberState& self);
  void tend_collection(std::span<const MemberState> peers);
  size_t counted_voters() const;
  bool works_with(std::span<const MemberState> peers) const;
  void entrust_log();
  void stop_etcd();
  void end_etcd(bool to_be_shielded = false);

  /// The `current_members` among `peers`.
  std::vector<CoordinatorRef> others(std::span<const MemberState> peers) const;
  void report(const std::string& message);

  const EtcdProgram program_;
  Config config_;  ///< It takes in `voter_` only while etcd is stopped.
  ExtraVoter voter_;
  const std::filesystem::path log_;
  const Instant started_ = Clock::now();
  Witness witness_;
  std::optional<Process> etcd_;
  std::optional<PeerGate> gate_;
  std::optional<LogWatch> log_watch_;
  bool log_is_doubted_ = true;  ///< Whether the witness has been told so, since etcd last ran.
  Instant ended_at_;
  bool has_opened_log_ = false;
  bool said_it_rejoins_ = false;
  bool disk_is_away_ = false;
  std::optional<Auditor> auditor_;
  std::optional<QuotaWatch> quota_watch_;  ///< It ends with the process that it was made for.
  Duration quota_rest_ = kQuotaLookPeriod;
  bool is_due_to_defragment_ = false;
  Backoff backoff_;
  int crashes_ = 0;
  bool differs_ = false;                    ///< The data is given up, though no checksum has failed.
  bool may_be_contradicted_ = false;        ///< etcd has failed as it does on a log that contradicts the leader's.
  bool has_agreed_ = false;                 ///< An audit has found that a majority has these records.
  std::optional<bool> forbids_collection_;  ///< As last written to this etcd.
  std::pair<std::string, Instant> learner_in_the_way_;  ///< Its URL, which outlasts its ids, and since when.
  std::optional<Instant> unreadable_since_;
  Instant next_tick_;
  Instant next_seal_check_;
  std::string last_report_;
  std::jthread thread_;
};

}  // namespace loomsplit::launch
