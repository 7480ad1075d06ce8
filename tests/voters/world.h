// Machines whose keepers follow the real rules of launch/member_state.h, over `Raft` and disks that forget. Disks
// may be emptied, and one at a time may go back to an earlier image.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "launch/member_state.h"
#include "voters/raft.h"

namespace loomsplit::voters {

/// What a keeper has on its disk.
struct Standing {
  bool has_log = true, old = false, learner = false;
  bool has_stopped = false;  ///< In good order, at its present mark.
  Position joined_at = 0;
  Set settled_voters = 0;
  std::array<uint16_t, kMostMachines> marks{};
};

/// What a keeper has read of its log.
struct Reading {
  Position end = 0;
  uint16_t term = 0;
  Set voters = 0;
};

/// As `launch::Acquaintance` keeps it.
struct Farewell {
  enum Stage : uint16_t { none, told, inherited };
  Stage stage = none;
  Position end = 0;
  uint16_t term = 0;
};

struct Machine {
  std::array<Farewell, kMostMachines> farewells{};
  Standing standing;
  Reading reading;
  Set reached = 0;  ///< The others' present processes that it called before that reading.
  Set members = 0;  ///< The ids that it has had.
};

struct World {
  Raft raft;
  std::array<Machine, kMostMachines> machines{};
  uint8_t next_member = 0;
  uint8_t unreliable = 0;      ///< The machine whose disk may forget.
  uint8_t earlier_writes = 0;  ///< From before the latest process began. A later one can be its trial write.
  bool has_image = false;
  bool an_old_disk_votes = false;
  Standing image_standing;
  Log image_log;
  Memory image_memory;  ///< Only a snapshot has it.

  /// The first `founders` run. The rest have empty disks.
  World(int size, int founders);
  uint64_t fingerprint() const;
  bool is_safe() const { return !raft.has_lost_a_write && !an_old_disk_votes; }
};

struct Step {
  enum Kind : uint8_t {
    stand,
    send,  ///< To `other`.
    write,
    flush,
    promote,  ///< By the leader `other`.
    finish_joining,
    mark,
    exchange,  ///< With the set `other`.
    start,     ///< After an exchange with the set `other`.
    stop,      ///< With a farewell to the set `other`, which really has at most one member.
    reboot,    ///< Or any other end of its etcd.
    take_image,
    roll_back,
    empty,
    take_snapshot,  ///< An image with etcd's memory.
    revert,         ///< To the snapshot, with no new process.
    kinds
  };
  Kind kind;
  int machine = 0;
  int other = 0;
};

std::string to_string(std::span<const Step> steps);
std::string to_string(const World& world);

/// The real design, less some part of it.
struct Design {
  std::function<void(launch::MemberState&)> distort = [](launch::MemberState&) {};  ///< What the rules get to see.
  bool peers_hear_of_starts = true;
  bool farewell_outlasts_its_heir = false;
  bool farewell_outlasts_its_trustee = false;
  /// Whether it resumes unless a witness objects.
  std::function<bool(const Standing&)> vouches_for_itself = [](const Standing&) { return false; };
};

class Keepers {
 public:
  /// Unless `readings_lag`, each keeper always knows its log as it is, which makes far fewer states.
  Keepers(Design design, bool readings_lag) : design_(std::move(design)), readings_lag_(readings_lag) {}

  /// If it returns false, nothing has changed.
  bool take(World& world, const Step& step);

 private:
  struct View;
  struct Verdict {
    launch::StartDecision::Action action;
    uint8_t term;
  };

  void begin_process(World& world, int machine) const;
  void exchange(World& world, int machine, Set answering) const;
  bool start(World& world, int machine, Set answering);
  static void rejoin(World& world, int machine, Set answering);
  Verdict decide(const View& view);

  const Design design_;
  const bool readings_lag_;
  absl::flat_hash_map<std::string, Verdict> verdicts_;
};

}  // namespace loomsplit::voters
