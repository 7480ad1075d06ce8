#include "voters/world.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace loomsplit::voters {
namespace {

using launch::MemberState;
using launch::StartDecision;

constexpr uint16_t kRejoinLeap = 1000;
constexpr uint8_t kNobody = 255;

template <class T>
std::string_view bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string name_of(int machine) { return {static_cast<char>('A' + machine)}; }

launch::LogPosition unpacked(Position position) { return {position / 256U, position % 256U}; }

Reading read_log(const World& world, int machine) {
  const Log& log = world.raft.logs[machine];
  return {log.end(), log.term, world.raft.voters(log, log.applied)};
}

std::set<uint64_t> ids_in(Set members) {
  std::set<uint64_t> ids;
  for (; members != 0; members &= members - 1) ids.insert(std::countr_zero(members));
  return ids;
}

MemberState state_of(const Standing& standing, int machine) {
  MemberState state{.name = name_of(machine),
                    .old = standing.old,
                    .learner = standing.learner,
                    .joined_at = unpacked(standing.joined_at),
                    .settled_voters = ids_in(standing.settled_voters),
                    .has_log = standing.has_log,
                    .process = name_of(machine)};
  if (standing.has_log) state.founders = {{"any", "disk"}};
  for (int other = 0; other < kMostMachines; ++other) {
    if (standing.marks[other] > 0) state.marks[name_of(other)] = standing.marks[other];
  }
  return state;
}

void hear(World& world, int machine, int witness) {
  if (Farewell& farewell = world.machines[machine].farewells[witness]; farewell.stage != Farewell::none) {
    const Reading log = read_log(world, witness);
    farewell.stage = Farewell::inherited;
    if (log.end < farewell.end || log.term < farewell.term) farewell = {};
  }
  Standing& own = world.machines[machine].standing;
  const Standing& other = world.machines[witness].standing;
  if (std::ranges::equal(own.marks, other.marks, std::greater_equal())) return;
  MemberState state = state_of(own, machine);
  state.hear(state_of(other, witness));
  for (int each = 0; each < kMostMachines; ++each) own.marks[each] = state.mark_of(name_of(each));
  own.old = state.old;
  if (own.old) world.raft.memory[machine] = {};
}

/// After an exchange with all. Only six voters depend on it, so fewer are spared the states.
void note_agreement(World& world, int index) {
  const Set voters = read_log(world, index).voters;
  Set& settled = world.machines[index].standing.settled_voters;
  if (world.raft.machines < 6 || settled == voters) return;
  MemberState self;
  std::vector<MemberState> peers;
  for (int machine = 0; machine < world.raft.machines; ++machine) {
    MemberState& state = (machine == index ? self : peers.emplace_back()) =
        state_of(world.machines[machine].standing, machine);
    state.voters = ids_in(read_log(world, machine).voters);
  }
  self.note_agreement(peers);
  if (self.settled_voters == self.voters) settled = voters;
}

bool promote(World& world, int learner, int leader) {
  const int member = world.raft.logs[learner].member;
  return world.machines[learner].standing.learner && world.raft.runs(learner) &&
         world.raft.logs[learner].term == world.raft.logs[leader].term &&
         world.raft.change_members(leader, Entry::promote, member);
}

bool finish_joining(World& world, int machine) {
  Standing& standing = world.machines[machine].standing;
  const Log& log = world.raft.logs[machine];
  if (!standing.learner || !world.raft.runs(machine)) return false;
  for (int index = 0; index < std::min(log.length, world.raft.acknowledged.length); ++index) {
    const Entry& entry = log.entries[index];
    if (entry.kind != Entry::barrier || entry != world.raft.acknowledged.entries[index]) continue;
    if (!has(world.raft.voters(log, index), log.member)) continue;
    standing.learner = false;
    standing.joined_at = log.end();
    return true;
  }
  return false;
}

}  // namespace

World::World(int size, int founders) : next_member(founders) {
  raft.machines = size;
  raft.founders = only(founders) - 1;
  for (int machine = founders; machine < size; ++machine) machines[machine].standing.has_log = false;
  for (int machine = 0; machine < founders; ++machine) {
    raft.logs[machine].member = machine;
    raft.start(machine);
    machines[machine].members = only(machine);
    machines[machine].standing.settled_voters = raft.founders;
  }
}

uint64_t World::fingerprint() const {
  const std::hash<std::string_view> hash;
  uint64_t sum = hash(bytes_of(machines));
  const auto add = [&](uint64_t part) { sum = (std::rotl(sum, 23) ^ part) * 0x9E3779B97F4A7C15; };
  add(hash(bytes_of(raft.memory)));
  for (int machine = 0; machine < raft.machines; ++machine) add(raft.logs[machine].fingerprint());
  add(raft.acknowledged.fingerprint() + earlier_writes);
  if (has_image) add(image_log.fingerprint() + hash(bytes_of(image_standing)) + hash(bytes_of(image_memory)));
  return sum;
}

std::string to_string(std::span<const Step> steps) {
  constexpr const char* kNames[Step::kinds] = {
      "stand", "send", "write",  "flush",      "promote",   "finish_joining", "mark",          "exchange",
      "start", "stop", "reboot", "take_image", "roll_back", "empty",          "take_snapshot", "revert"};
  std::string text;
  for (const auto& [kind, machine, other] : steps) {
    const Set others = kind == Step::send || kind == Step::promote ? only(other) : other;
    text += fmt::format(" {}({}{}", kNames[kind], name_of(machine), others == 0 ? "" : ":");
    for (int each = 0; each < kMostMachines; ++each) text += has(others, each) ? name_of(each) : "";
    text += ")";
  }
  return text;
}

std::string to_string(const World& world) {
  std::string text;
  for (int index = 0; index < world.raft.machines; ++index) {
    const auto [end, term, voters] = read_log(world, index);
    const Standing& standing = world.machines[index].standing;
    text += fmt::format("\n{}: term {}, last entry {}/{}, member {} of {:b}{}{}{}", name_of(index), term, end >> 8,
                        end & 255, world.raft.logs[index].member, voters, world.raft.runs(index) ? ", runs" : "",
                        standing.learner ? ", learner" : "", standing.old || !standing.has_log ? ", unusable" : "");
  }
  return text;
}

bool Keepers::take(World& world, const Step& step) {
  const auto [kind, index, other] = step;
  Raft& raft = world.raft;
  Machine& machine = world.machines[index];
  if ((kind == Step::take_image || kind == Step::roll_back) && index != world.unreliable) return false;
  switch (kind) {
    case Step::stand:
      return raft.stand(index);
    case Step::send:
      return raft.call(index, other);
    case Step::write:
      return raft.write(index);
    case Step::flush:
      return raft.flush(index);
    case Step::promote:
      return promote(world, index, other);
    case Step::finish_joining:
      return finish_joining(world, index);
    case Step::mark:
      return raft.runs(index) && ++machine.standing.marks[index] > 0;
    case Step::exchange:
      exchange(world, index, other);
      return true;
    case Step::start:
      return start(world, index, other);
    case Step::revert:
      if (!world.has_image) return false;
      std::tie(machine.standing, raft.logs[index], raft.memory[index]) =
          std::tie(world.image_standing, world.image_log, world.image_memory);
      world.has_image = false;
      return true;
    case Step::take_snapshot:
      world.image_memory = raft.memory[index];
      [[fallthrough]];
    case Step::take_image:
      std::tie(world.image_standing, world.image_log) = std::tie(machine.standing, raft.logs[index]);
      return world.has_image = true;
    case Step::roll_back:
    case Step::empty:
      if (raft.runs(index) || (kind == Step::roll_back && !world.has_image)) return false;
      machine.standing = kind == Step::empty ? Standing{.has_log = false} : world.image_standing;
      raft.logs[index] = kind == Step::empty ? Log() : world.image_log;
      world.has_image = false;
      break;
    default:
      if (kind == Step::stop && raft.runs(index)) {
        ++machine.standing.marks[index];
        machine.standing.has_stopped = true;
        const Reading log = read_log(world, index);
        for (int peer = 0; peer < raft.machines; ++peer) {
          if (has(other, peer) && raft.runs(peer))
            world.machines[peer].farewells[index] = {Farewell::told, log.end, log.term};
        }
      }
      raft.memory[index] = {};
  }
  begin_process(world, index);
  return true;
}

void Keepers::begin_process(World& world, int index) const {
  Machine& machine = world.machines[index];
  world.earlier_writes = world.raft.writes;
  if (readings_lag_) machine.reading = read_log(world, index);
  machine.reached = 0;
  if (!design_.farewell_outlasts_its_trustee) machine.farewells = {};
  for (Machine& other : world.machines) {
    other.reached &= ~only(index);
    if (other.farewells[index].stage == Farewell::inherited && !design_.farewell_outlasts_its_heir)
      other.farewells[index] = {};
  }
}

void Keepers::exchange(World& world, int machine, Set answering) const {
  for (int peer = 0; peer < world.raft.machines; ++peer) {
    if (!has(answering, peer)) continue;
    hear(world, peer, machine);
    hear(world, machine, peer);
  }
  if ((answering | only(machine)) + 1 == only(world.raft.machines)) note_agreement(world, machine);
  if (!readings_lag_) return;
  world.machines[machine].reached = answering;
  world.machines[machine].reading = read_log(world, machine);
}

/// All that a decision depends on, so that it needn't be made twice.
struct Keepers::View {
  struct Told {
    Standing standing;
    Reading reading;
    bool answers = false, runs = false, has_reached_self = false, vouches = false;
  };
  std::array<Told, kMostMachines> machines;
  uint16_t size = 0;
  uint8_t self = 0;
  bool others_commit = false;
};

Keepers::Verdict Keepers::decide(const View& view) {
  const auto [known, is_new] = verdicts_.try_emplace(std::string(bytes_of(view)));
  if (!is_new) return known->second;
  MemberState self;
  std::vector<MemberState> peers;
  for (int machine = 0; machine < view.size; ++machine) {
    const View::Told& told = view.machines[machine];
    if (!told.answers) continue;
    MemberState& state = (machine == view.self ? self : peers.emplace_back()) = state_of(told.standing, machine);
    state.running = state.has_voted = state.expects_voter = told.runs;
    state.log_end = unpacked(told.reading.end);
    state.term = told.reading.term + 1;  // etcd's begin at 1.
    state.voters = ids_in(told.reading.voters);
    if (told.has_reached_self) state.reached[name_of(view.self)] = name_of(view.self);
    if (told.vouches) state.vouched = {name_of(view.self)};
    design_.distort(state);
  }
  const StartDecision decision = launch::decide({.self = self,
                                                 .peers = peers,
                                                 .voters = view.size,
                                                 .is_extra = view.size % 2 == 0 && view.self == view.size - 1,
                                                 .waited = true,
                                                 .others_commit = [&] { return view.others_commit; }});
  return known->second = {decision.action, static_cast<uint8_t>(std::max<uint64_t>(decision.term, 1) - 1)};
}

bool Keepers::start(World& world, int index, Set answering) {
  if (world.raft.runs(index)) return false;
  exchange(world, index, answering);
  Machine& machine = world.machines[index];
  View view{.size = world.raft.machines,
            .self = static_cast<uint8_t>(index),
            .others_commit = world.raft.last_acknowledged_write() > world.earlier_writes};
  bool is_known_to_be_old = false;
  for (int other = 0; other < view.size; ++other) {
    if (other != index && !has(answering, other)) continue;
    const Machine& peer = world.machines[other];
    view.machines[other] = {peer.standing,
                            readings_lag_ ? peer.reading : read_log(world, other),
                            true,
                            world.raft.runs(other),
                            !readings_lag_ || has(peer.reached, index),
                            peer.farewells[index].stage == Farewell::inherited};
    is_known_to_be_old |= peer.standing.marks[index] > machine.standing.marks[index];
  }
  const Standing& own = machine.standing;
  const bool asks_nobody = own.has_log && !own.old && design_.vouches_for_itself(own);
  const auto [action, term] = asks_nobody ? Verdict{StartDecision::resume, 0} : decide(view);
  if (action == StartDecision::rejoin) rejoin(world, index, answering);
  if (action != StartDecision::resume) return true;
  if (Log& log = world.raft.logs[index]; term > log.term || (term == log.term && term > 0 && log.vote == 0)) {
    std::tie(log.term, log.vote) = std::pair(term, kNobody);
  }
  world.an_old_disk_votes |= is_known_to_be_old;
  if (std::exchange(machine.standing.has_stopped, false)) {
    ++machine.standing.marks[index];  // Every real start tells a mark, but only this one has to.
    if (design_.peers_hear_of_starts) exchange(world, index, answering);
  }
  world.raft.start(index);
  return true;
}

/// A first try removes the old member. A later one adds the learner.
void Keepers::rejoin(World& world, int index, Set answering) {
  Raft& raft = world.raft;
  Machine& machine = world.machines[index];
  machine.standing.old = true;
  int leader = 0;
  while (leader < raft.machines && !(has(answering, leader) && raft.may_change_members(leader))) ++leader;
  if (leader == raft.machines) return;
  if (const Set own = raft.voters(raft.acknowledged, raft.acknowledged.length) & machine.members) {
    raft.change_members(leader, Entry::remove, std::countr_zero(own));
    return;
  }
  // The last write stands for the entry that adds the learner.
  const Log& log = raft.logs[leader];
  if (log.end() != raft.acknowledged.end() || log.entries[log.length - 1].kind != Entry::barrier) return;
  machine.standing = {.learner = true};
  machine.standing.marks[index] = kRejoinLeap * world.next_member;
  machine.members |= only(world.next_member);
  raft.logs[index] = {.member = world.next_member++};
  raft.start(index);
}

}  // namespace loomsplit::voters
