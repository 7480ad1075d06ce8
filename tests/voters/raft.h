// A small Raft that changes its members as etcd does. A call and its answer are one step, and any may never happen,
// which covers cuts, pauses and deaths. A step that returns false has changed nothing.
#pragma once

#include <array>
#include <cstdint>

namespace loomsplit::voters {

constexpr int kMostMachines = 6, kLongestLog = 96;

/// Of machines, or of members' ids.
using Set = uint16_t;
constexpr Set only(int one) { return 1 << one; }
constexpr bool has(Set set, int one) { return (set & only(one)) != 0; }

struct Entry {
  /// A barrier is a write that was proposed while no change of members was under way.
  enum Kind : uint8_t { none, write, barrier, promote, remove };
  uint8_t term = 0;
  Kind kind = none;
  uint8_t value = 0;  ///< A write's number, or a member's id.

  bool is_change() const { return kind >= promote; }
  bool operator==(const Entry&) const = default;
};

/// It sorts as Raft compares logs.
using Position = uint16_t;

struct Log {
  uint8_t member = 0, term = 0, vote = 0, length = 0;
  uint8_t applied = 0;  ///< The length up to the last change of members that is known to be committed.
  std::array<Entry, kLongestLog> entries{};

  Position end() const { return length == 0 ? 0 : entries[length - 1].term << 8 | length; }
  uint64_t fingerprint() const;
};

/// What a member forgets when it ends.
struct Memory {
  enum Role : uint8_t { stopped, follower, candidate, leader };
  Role role = stopped;
  uint8_t applied = 0;  ///< The log gets it only along with an entry or a vote.
  Set votes = 0;
  std::array<uint8_t, 16> confirmed{};  ///< Lengths, by id.
};

struct Raft {
  uint8_t machines = 0;
  Set founders = 0;
  uint8_t writes = 0;
  bool has_lost_a_write = false;
  std::array<Memory, kMostMachines> memory{};
  std::array<Log, kMostMachines> logs{};
  Log acknowledged;

  bool runs(int machine) const { return memory[machine].role != Memory::stopped; }
  bool leads(int machine) const { return memory[machine].role == Memory::leader; }
  Set voters(const Log& log, int applied) const;
  Set voters_for(int machine) const { return voters(logs[machine], memory[machine].applied); }
  bool may_change_members(int leader) const;
  int last_acknowledged_write() const;

  void start(int machine) { memory[machine] = {Memory::follower, logs[machine].applied}; }
  bool flush(int machine);
  bool stand(int machine);
  /// A candidate asks for a vote, and a leader sends its log.
  bool call(int from, int to);
  bool write(int leader);
  bool change_members(int leader, Entry::Kind kind, int member);

 private:
  bool propose(int leader, Entry::Kind kind, int value);
  void follow(int machine, int term);
  void ask_for_vote(int candidate, int voter);
  void send_log(int leader, int follower);
  void commit(int leader);
  void check_leaders();
};

}  // namespace loomsplit::voters
