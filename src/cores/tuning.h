// Every number by which workers share a machine's cores. They change only speed. journal/cores.md has the measurements.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace loomsplit::cores {

// Among the attempts of one worker.

/// How long an attempt computes at a time. Packets that the worker must pass on wait for that long.
constexpr Duration kSlice = std::chrono::microseconds(100);
/// The same if each of the worker's attempts is one team. Each slice costs a resident loop a fork and a join.
constexpr Duration kSliceOfALoneTeam = std::chrono::microseconds(2400);
/// How long a packet may wait to share a system call with other attempts' packets.
constexpr Duration kBatch = std::chrono::microseconds(300);
/// An attempt counts as active for this long after it has computed, and may run this far ahead after it has waited.
constexpr Duration kLately = std::chrono::milliseconds(3);
/// Once this many attempts with this much memory are active, more would push their values out of the core's cache.
constexpr size_t kEnoughAttempts = 3;
constexpr uint64_t kEnoughBytes = 1 << 20;
/// An attempt with this much overflows that cache by itself, and lives in the shared one. It has its turn alone.
constexpr uint64_t kBulkyBytes = 2 << 20;
/// The others then wait for a turn, which is long beside the time that it takes to fill the cache again.
constexpr Duration kTurn = std::chrono::milliseconds(50);

// Waiting for packets.

/// Polling lasts long, since waking up costs many hops through shared memory.
constexpr Duration kLongestPoll = std::chrono::milliseconds(10);
/// Across machines, all but one worker of each poll only through a quick network's round trip. A slow one needs cores.
constexpr Duration kPollForNetwork = std::chrono::microseconds(200);
/// So does that one, while its waits for the network last this long.
constexpr Duration kLongWait = std::chrono::milliseconds(2);
/// The scoreboard knows only workers, so a bound one yields this often for the machine's other threads.
constexpr Duration kLongestSpin = std::chrono::microseconds(20);

// In a team. journal/teams.md has the measurements.

/// A thread that has polled for another in vain looks again this often.
constexpr Duration kNapOfAMember = std::chrono::microseconds(400);
/// A long block outwaits any block that isn't long, rather than run on one thread.
constexpr Duration kWaitForATeam = std::chrono::milliseconds(100);
/// Threads poll through a round trip on a quick network, and leave a slower one their cores.
constexpr Duration kPollBesideANetwork = std::chrono::microseconds(400);
/// A thread whose clock stands for this long has lost its core. A running one's stands too, for time that a host took.
constexpr Duration kStall = std::chrono::microseconds(70);
/// Busy threads offer their cores at each multiple of this on the clock, so that all are delayed at once.
constexpr Duration kOfferEvery = std::chrono::microseconds(200);
/// A thread then keeps its core for as long as it was away, but not so long that the system would take it.
constexpr Duration kLongestHold = std::chrono::milliseconds(2);
/// A thread that is away for this long loses its members to others. Their rows take about as long to follow.
constexpr Duration kAbsence = std::chrono::microseconds(50);
/// After this long a wait, a thread does what another hasn't come to yet, wherever the rows are.
constexpr Duration kWaitToHelp = std::chrono::microseconds(100);
/// Tiles end within about this long of one another, so a longer wait is for a core that is gone, or for serial work.
constexpr Duration kPollForATile = std::chrono::milliseconds(1);
/// A team looks this often at what the machine's other teams want, and its own wish counts for so long.
constexpr Duration kCountTeamsEvery = std::chrono::milliseconds(2), kWishLasts = std::chrono::milliseconds(30);

// In a team beside other busy programs. journal/crowded-teams.md has the measurements.

/// Long enough to see two turns of another program.
constexpr Duration kReviewEvery = std::chrono::milliseconds(12);
/// A shift stays below an even share of the core, and within the turn that its thread asks the system for.
constexpr Duration kShift = std::chrono::microseconds(1600);
constexpr Duration kShiftPeriod = std::chrono::milliseconds(4);
constexpr Duration kTurnOfAShift = std::chrono::microseconds(1900);
/// For how long a thread works in shifts before it tries without. That doubles while the core stays shared.
constexpr Duration kShortestSpell = std::chrono::milliseconds(32);
constexpr Duration kLongestSpell = std::chrono::milliseconds(256);

// Beside other busy programs.

/// A poller that was away for longer has lost its core: a yield to another poller comes back in microseconds.
constexpr Duration kLongGap = std::chrono::milliseconds(1);
/// A bound worker leaves once it has lost this much. Starting a run takes a core for less, and a busy program for more.
constexpr Duration kLossToUnbind = std::chrono::milliseconds(10);
/// A core that is lost within so few yields is lost by yielding, so sleeping is better than polling.
constexpr uint64_t kFewYields = 8;
/// How long a worker backs off. Most intruders are soon gone, so it starts short, and grows while losses go on.
constexpr Duration kShortestBackoff = std::chrono::milliseconds(25);
constexpr Duration kLongestBackoff = std::chrono::seconds(1);
/// How much longer than this worker the machine's others may take to write their parts of a checkpoint.
constexpr Duration kCheckpointSkew = std::chrono::milliseconds(400);

}  // namespace loomsplit::cores
