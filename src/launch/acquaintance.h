// What a keeper may say for another coordinator's disk, by having stayed in touch with that machine. No I/O.
//
// As its etcd ends, a keeper tells one peer, its *trustee*, where the log ends. Of three, it can't vote again without
// that peer's answer. So the first process that the trustee then hears has forgotten nothing if its log is as long.
#pragma once

#include "base/time.h"
#include "launch/member_state.h"

namespace loomsplit::launch {

class Acquaintance {
 public:
  /// A call or an answer of the peer's. It must be heard before it is answered. It may have lain in a socket for any
  /// time, so it keeps the two in touch, but never brings them back into it.
  void hear(const MemberState& self, const MemberState& peer, Instant now);
  /// What was just heard is an answer, and so no older than the question.
  void note_answer(const MemberState& self, const MemberState& peer, Instant asked_at);
  /// Its machine has replied at once that no keeper runs.
  void note_refusal(Instant now);
  void note_silence() { is_followed_ = false; }
  /// This disk is then in doubt, and must not bring in a peer that lags.
  void note_end_of_own_etcd() { farewell_.holds = false; }

  /// Whether this keeper has ever heard the peer as one of its own history.
  bool has_met() const { return has_met_; }
  /// See `MemberState::followed`.
  bool is_followed(Instant now) const;
  /// The peer's process whose disk is known to be current, or nothing.
  std::string vouched_process(Instant now) const;

 private:
  struct Farewell {
    std::string process;
    LogPosition log_end;
    uint64_t term = 0;
    bool holds = false;
    std::string heir;  ///< The next process.
  };

  void note_sign_of_life(Instant when);
  bool is_in_touch(Instant now) const;

  Farewell farewell_;
  bool has_met_ = false, is_followed_ = false;
  Instant heard_at_, alive_at_;
  int64_t told_date_ = 0;
};

}  // namespace loomsplit::launch
