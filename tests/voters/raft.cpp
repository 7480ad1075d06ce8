#include "voters/raft.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <string_view>

namespace loomsplit::voters {
namespace {

bool is_majority(Set some, Set all) { return 2 * std::popcount<Set>(some & all) > std::popcount(all); }

}  // namespace

uint64_t Log::fingerprint() const {
  const size_t bytes = offsetof(Log, entries) + length * sizeof(Entry);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(this), bytes});
}

Set Raft::voters(const Log& log, int applied) const {
  Set set = founders;
  for (int index = 0; index < applied; ++index) {
    const Entry& entry = log.entries[index];
    if (entry.kind == Entry::promote) set |= only(entry.value);
    if (entry.kind == Entry::remove) set &= ~only(entry.value);
  }
  return set;
}

bool Raft::may_change_members(int leader) const {
  const auto* entries = logs[leader].entries.data();
  return leads(leader) &&
         std::ranges::none_of(entries + memory[leader].applied, entries + logs[leader].length, &Entry::is_change);
}

int Raft::last_acknowledged_write() const {
  for (int index = acknowledged.length; index-- > 0;) {
    if (!acknowledged.entries[index].is_change()) return acknowledged.entries[index].value;
  }
  return 0;
}

bool Raft::flush(int machine) {
  if (runs(machine)) logs[machine].applied = memory[machine].applied;
  return runs(machine);
}

void Raft::follow(int machine, int term) {
  memory[machine] = {Memory::follower, memory[machine].applied};
  if (term <= logs[machine].term) return;
  logs[machine].term = term;
  logs[machine].vote = 0;
  flush(machine);
}

bool Raft::stand(int machine) {
  Log& log = logs[machine];
  if (!runs(machine) || !has(voters_for(machine), log.member)) return false;
  follow(machine, log.term + 1);
  memory[machine].role = Memory::candidate;
  ask_for_vote(machine, machine);
  return true;
}

bool Raft::call(int from, int to) {
  if (from == to || memory[from].role < Memory::candidate || !runs(to)) return false;
  if (logs[to].term > logs[from].term) return false;  // A refusal would only end the caller's chances.
  leads(from) ? send_log(from, to) : ask_for_vote(from, to);
  check_leaders();
  return true;
}

void Raft::ask_for_vote(int candidate, int voter) {
  const Log& own = logs[candidate];
  Log& other = logs[voter];
  if (other.term < own.term) follow(voter, own.term);
  if ((other.vote != 0 && other.vote != own.member + 1) || own.end() < other.end()) return;
  other.vote = own.member + 1;
  memory[candidate].votes |= only(other.member);
  if (is_majority(memory[candidate].votes, voters_for(candidate))) {
    memory[candidate] = {Memory::leader, memory[candidate].applied};
  }
}

void Raft::send_log(int leader, int follower) {
  const Log& own = logs[leader];
  Log& other = logs[follower];
  follow(follower, own.term);
  memory[follower].applied = std::max(memory[follower].applied, memory[leader].applied);
  for (int index = 0; index < own.length; ++index) {
    if (index < other.length && other.entries[index].term == own.entries[index].term) {
      has_lost_a_write |= other.entries[index] != own.entries[index];  // It confirms what it doesn't have.
      continue;
    }
    other.entries[index] = own.entries[index];
    other.length = index + 1;
    flush(follower);
  }
  memory[leader].confirmed[other.member] = own.length;
  commit(leader);
}

bool Raft::write(int leader) {
  if (!propose(leader, may_change_members(leader) ? Entry::barrier : Entry::write, writes + 1)) return false;
  ++writes;
  return true;
}

bool Raft::change_members(int leader, Entry::Kind kind, int member) {
  return may_change_members(leader) && has(voters_for(leader), member) == (kind == Entry::remove) &&
         propose(leader, kind, member);
}

bool Raft::propose(int leader, Entry::Kind kind, int value) {
  Log& log = logs[leader];
  if (!leads(leader)) return false;
  log.entries.at(log.length++) = {log.term, kind, static_cast<uint8_t>(value)};
  flush(leader);
  memory[leader].confirmed[log.member] = log.length;
  commit(leader);
  return true;
}

void Raft::commit(int leader) {
  const Log& log = logs[leader];
  for (uint8_t length = 1; length <= log.length; ++length) {
    Set holders = 0;
    for (int member = 0; const uint8_t confirmed : memory[leader].confirmed) {
      if (confirmed >= length) holders |= only(member);
      ++member;
    }
    if (log.entries[length - 1].term != log.term || !is_majority(holders, voters_for(leader))) continue;
    for (uint8_t index = 0; index < length; ++index) {
      const Entry& entry = log.entries[index];
      has_lost_a_write |= index < acknowledged.length && acknowledged.entries[index] != entry;
      acknowledged.entries[index] = entry;
      if (entry.is_change() && index >= memory[leader].applied) memory[leader].applied = index + 1;
    }
    acknowledged.length = std::max(acknowledged.length, length);
  }
}

/// A leader that a majority would follow could answer a read.
void Raft::check_leaders() {
  for (int leader = 0; leader < machines; ++leader) {
    if (!leads(leader)) continue;
    Set followers = 0;
    for (int other = 0; other < machines; ++other) {
      if (runs(other) && logs[other].term <= logs[leader].term) followers |= only(logs[other].member);
    }
    const auto* promised = acknowledged.entries.data();
    const bool has_all = logs[leader].length >= acknowledged.length &&
                         std::equal(promised, promised + acknowledged.length, logs[leader].entries.data());
    has_lost_a_write |= !has_all && is_majority(followers, voters_for(leader));
  }
}

}  // namespace loomsplit::voters
