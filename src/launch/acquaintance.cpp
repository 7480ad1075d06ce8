#include "launch/acquaintance.h"

namespace loomsplit::launch {
namespace {

/// Enough for a process to restart, and too little for a machine to work on and then be restored.
constexpr std::chrono::seconds kLongestAbsence{5};
/// A recovery needs no peer's answer, so one might be made beyond a cut.
constexpr std::chrono::seconds kLongestCut{10};

}  // namespace

void Acquaintance::hear(const MemberState& self, const MemberState& peer, Instant now) {
  note_sign_of_life(now);
  is_followed_ = share_history(self, peer) && (peer.running || is_followed(now));
  heard_at_ = now;
  if (peer.process == farewell_.process) return;
  if (peer.trustee == self.name) {
    farewell_ = {peer.process, peer.log_end, peer.term, /*holds=*/self.running};
    return;
  }
  if (farewell_.heir.empty()) farewell_.heir = peer.process;
  farewell_.holds &= peer.process == farewell_.heir && peer.log_end >= farewell_.log_end && peer.term >= farewell_.term;
}

void Acquaintance::note_refusal(Instant now) { note_sign_of_life(now); }

void Acquaintance::note_sign_of_life(Instant now) {
  farewell_.holds &= now - alive_at_ <= kLongestCut;
  alive_at_ = now;
}

bool Acquaintance::is_followed(Instant now) const { return is_followed_ && now - heard_at_ <= kLongestAbsence; }

std::string Acquaintance::vouched_process(Instant now) const {
  return farewell_.holds && now - alive_at_ <= kLongestCut ? farewell_.heir : "";
}

}  // namespace loomsplit::launch
