// Tells a cut from a crowded link, by evidence. See journal/cuts-and-crowds.md.
#pragma once

#include <cstdint>

namespace loomsplit::transport {

constexpr int kTicksPerTimeout = 12;
/// Whatever the excuse, no link or handshake is awaited for more timeouts than this.
constexpr int kMostTimeouts = 10;

/// One spell in which nothing comes from a peer. It has no clock, so that the simulator can run it.
class Silence {
 public:
  /// Lesser signs of life, within one tick. A proxy gives some of them for a peer that is gone, so they are offered
  /// only where packets have lately been lost or held up.
  struct Signs {
    bool is_reached = false;  ///< Something came from the peer's machine.
    bool is_held_up = false;  ///< Queues are full, or TCP is still at work on this connection.
  };
  enum class Verdict : uint8_t { none, cut, dead_connection };

  void count(Signs signs);
  /// The peer itself, on a fresh connection.
  void note_answer();
  void note_move() { moved_at_ = ticks_; }

  int ticks() const { return ticks_; }
  bool has_answered() const { return has_answered_; }
  Verdict verdict() const;
  /// Whether it looks like the start of a cut.
  bool is_ominous() const;
  /// How many bare connections to try in this tick. Each is one small packet each way, and none waits for another.
  int knocks_due() const;
  bool wants_probe() const;
  /// A crowd puts the verdict off, and may hide a dead connection. A fresh one serves either way.
  bool wants_move() const;

 private:
  int cut_at() const;
  int dead_at() const;

  int ticks_ = 0;
  int reached_at_ = 0;
  int held_up_at_ = 0;
  int moved_at_ = 0;
  bool has_answered_ = false;
};

}  // namespace loomsplit::transport
