#include "transport/silence.h"

#include <algorithm>

namespace loomsplit::transport {
namespace {

/// The last sign came up to a tick before the count began.
constexpr int kTicksToCut = kTicksPerTimeout - 1;
constexpr int kTicksToDie = kTicksToCut + kTicksPerTimeout / 2;
constexpr int kTicksToWorry = kTicksPerTimeout / 3;
constexpr int kTicksOfProbes = kTicksPerTimeout / 2 - 1;
constexpr int kTicksToMove = kTicksPerTimeout * 2 / 3;

}  // namespace

void Silence::count(Signs signs) {
  ++ticks_;
  if (signs.is_reached) reached_at_ = ticks_;
  if (signs.is_held_up) held_up_at_ = ticks_;
}

void Silence::note_answer() {
  if (ticks_ == 0) return;
  has_answered_ = true;
  reached_at_ = std::max(ticks_, kTicksToDie - kTicksToCut);
}

int Silence::cut_at() const { return reached_at_ + kTicksToCut; }

/// TCP doubles its pauses, so a connection stays silent for up to as long again as it was held up.
int Silence::dead_at() const { return std::min(2 * held_up_at_ + kTicksToDie, kMostTimeouts * kTicksPerTimeout); }

Silence::Verdict Silence::verdict() const {
  if (ticks_ >= dead_at()) return Verdict::dead_connection;
  return ticks_ >= cut_at() ? Verdict::cut : Verdict::none;
}

bool Silence::is_ominous() const { return knocks_due() > 0 && cut_at() < dead_at(); }

/// Few at first, since many links are a little late. All 19 are lost only in a cut.
int Silence::knocks_due() const {
  const int unreached = ticks_ - reached_at_;
  return unreached < kTicksToWorry ? 0 : (unreached - 1) / 2;
}

bool Silence::wants_move() const { return held_up_at_ > 0 && ticks_ >= moved_at_ + kTicksToMove; }

bool Silence::wants_probe() const { return !has_answered_ && ticks_ + kTicksOfProbes >= std::min(cut_at(), dead_at()); }

}  // namespace loomsplit::transport
