#include "launch/acquaintance.h"

#include <algorithm>
#include <utility>

namespace loomsplit::launch {
namespace {

/// Enough for a process to restart, and too little for a machine to work on and then be restored.
constexpr std::chrono::seconds kLongestAbsence{5};
/// A recovery needs no peer's answer, so one might be made beyond a cut.
constexpr std::chrono::seconds kLongestCut{10};

}  // namespace

void Acquaintance::hear(const MemberState& self, const MemberState& peer, Instant now) {
  if (is_in_touch(now)) alive_at_ = now;
  has_met_ |= share_history(self, peer);
  // This machine's own clock stands still while it is suspended.
  const std::chrono::milliseconds gap{peer.now - std::exchange(told_date_, peer.now)};
  is_followed_ = share_history(self, peer) && is_followed(now) && gap <= kLongestAbsence;
  heard_at_ = now;
  if (peer.process == farewell_.process) return;
  if (peer.trustee == self.name) {
    farewell_ = {peer.process, peer.log_end, peer.term, /*holds=*/self.running};
    return;
  }
  if (farewell_.heir.empty()) farewell_.heir = peer.process;
  farewell_.holds &= peer.process == farewell_.heir && peer.log_end >= farewell_.log_end && peer.term >= farewell_.term;
}

void Acquaintance::note_answer(const MemberState& self, const MemberState& peer, Instant asked_at) {
  note_sign_of_life(asked_at);
  if (is_followed_) return;
  is_followed_ = peer.running && share_history(self, peer);
  heard_at_ = asked_at;
}

void Acquaintance::note_refusal(Instant now) { note_sign_of_life(now); }

void Acquaintance::note_sign_of_life(Instant when) {
  farewell_.holds &= is_in_touch(when);
  alive_at_ = std::max(alive_at_, when);
}

bool Acquaintance::is_in_touch(Instant now) const { return now - alive_at_ <= kLongestCut; }

bool Acquaintance::is_followed(Instant now) const { return is_followed_ && now - heard_at_ <= kLongestAbsence; }

std::string Acquaintance::vouched_process(Instant now) const {
  return farewell_.holds && is_in_touch(now) ? farewell_.heir : "";
}

}  // namespace loomsplit::launch
