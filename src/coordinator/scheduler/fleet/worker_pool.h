// The workers, their health, and what is booked on each.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "coordinator/policy.h"
#include "coordinator/scheduler/fleet/evidence.h"
#include "coordinator/scheduler/fleet/lag.h"
#include "coordinator/scheduler/fleet/silent_channel.h"
#include "coordinator/scheduler/fleet/speeds.h"
#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/host.h"
#include "coordinator/scheduler/records/stored.h"
#include "protocol/file_errands.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// A worker that has been silent for this long gets no new work, and is to blame if a peer complains of it.
constexpr Duration kSuspectAfter = std::chrono::seconds(2);
/// Once no worker has come for this long, no more are waited for.
constexpr Duration kGatherQuiet = std::chrono::seconds(2);
/// Until then, a lost worker may come back, with its memory and its copies.
constexpr Duration kForgetLostAfter = std::chrono::minutes(10);

/// Beyond so many workers, the scheduler no longer looks at each for every decision. See journal/large-clusters.md.
constexpr size_t kManyWorkers = 1024;

inline std::string in_mebibytes(uint64_t bytes) {
  return fmt::format("{:.1f} MiB", static_cast<double>(bytes) / (1 << 20));
}

struct Worker;

/// It keeps other runs with claims from a worker for a while. See placement/cores.h.
struct CoreClaim {
  double share = 0;    ///< Of the worker's core.
  double seconds = 0;  ///< That the run should take.
  Instant since;
  Instant until = Instant::min();  ///< A run that is still there by then is taken to stay.
  const std::string* user = nullptr;
  bool is_fleeting = false;  ///< Its graph's last runs were all short, so until then it takes no slot.
};

struct Assignment {
  uint32_t seat = 0;  ///< Among the run's workers.
  uint64_t bytes = 0;
  bool express = false;
  uint64_t held_back_bytes = 0;   ///< Reserved for a run that was ahead of this one.
  double computing = 0;           ///< Its share of the worker's recent time.
  std::vector<plan::Rank> ranks;  ///< By berth, once there is a plan. A team's workers have the same one.
  CoreClaim cores;
};

/// An attempt that has ended, and that its worker has yet to let go of.
struct Leaving {
  uint64_t bytes = 0;
  bool returning = false;        ///< Its run restarts, and does best on the workers that have its inputs.
  const Worker* user = nullptr;  ///< Whose process has the memory: the head of the team.
  bool is_recalled = false;      ///< See silent_heads.h.
};

/// A copy of a checkpoint's pieces in a worker's memory. Runs may book the room of one that isn't planned.
struct HeldCopy {
  uint64_t bytes = 0;
  bool whole = false;
  bool own = false;      ///< The worker is known to have taken it, and so to be no partner.
  bool planned = false;  ///< Its attempt's plan allows for it, until its checkpoint is settled.
  bool spreading = false;
  bool has_turn = false;   ///< It is spreading to the store, in a round that follows no failure.
  bool is_stored = false;  ///< Its run could do without it, as of the last tick.
  uint32_t team = 1;       ///< See `Room`.
};

struct Probing {
  std::optional<Instant> sent;  ///< Of the probe that is under way.
  uint32_t count = 0;
  Duration quickest = Duration::max();
  uint32_t echoes_left = 0;  ///< Empty probes, which go first.
  bool wanted = false;       ///< Afresh, since the link may have changed.
};

/// Of probes that went to several machines at once.
struct Crowded {
  bool is_awaited = false;
  uint32_t count = 0;
  double byte_ns = 0;
};

struct Machine {
  std::vector<Worker*> workers;  ///< In rank order, with those that were lost lately.
  size_t assignments = 0;        ///< Of all its workers.
  size_t first_seats = 0;        ///< Among those: one for each run that begins here.
  Instant had_room;              ///< For all its copies.
  Instant swamped_until;         ///< By what its workers last said. Until then, dials that fail prove nothing.
  Instant crowded_until;         ///< And until then, a silence may be a queue's.
  Instant spared_until;          ///< The other end of a lossy link has lately been blamed, by a guess.
  Lag lag;

  bool holds_a_teams_copy() const;
  /// What that worker's process held of that attempt, or of any, is free. Returns whether there was something.
  bool release(const Worker& user, std::optional<protocol::AttemptId> attempt = {});
};

struct Worker {
  protocol::Hello hello;
  Machine* machine = nullptr;
  ProcessMark mark = 0;
  ChannelId channel = 0;  ///< 0 once it is lost.
  Instant joined;
  Instant heard;
  std::optional<SilentChannel> silence;  ///< The latest.
  bool rests = false;                    ///< Its machine's first worker has spoken for it since its own last heartbeat.
  Instant last_transfer;                 ///< Orders or pulses may have been waiting behind it.
  std::optional<Instant> namesake_heard;  ///< Another process that wants to join under its name.
  std::optional<std::vector<protocol::CopyId>> copies_when_stopped;  ///< When it first asked to leave.
  std::optional<Instant> stopping_since;
  bool stuck = false;
  bool is_deaf = false;
  bool falters = false;  ///< This and the next three are from its last heartbeat.
  std::vector<uint64_t> quiet_peers, lossy_peers;
  float starved = 0;
  bool drained = false;
  Instant last_undrained = Instant::min();  ///< If it is drained: when that was done, unless it was before it joined.
  double slowdown = 1;                      ///< What its machine was seen to do to a run. See `Evidence`.
  double round_trip_us = 0;
  double message_us = 0;
  Probing probing;
  double byte_ns = 0;  ///< From the scheduler, if that has been probed.
  Crowded crowded;
  Duration echo{};  ///< The same for an empty message, there and back.
  std::map<RunId, Assignment> assignments;
  std::map<protocol::AttemptId, Leaving> leaving;
  std::map<protocol::CopyId, HeldCopy> copies;
  Instant had_room;                 ///< For all its copies.
  uint64_t room_left = 0;           ///< By its last `LeaveRoom`.
  Instant was_in_use;               ///< Undrained, or with a run.
  std::deque<store::Digest> plans;  ///< Those that it was sent last.

  bool connected() const { return channel != 0; }
  bool is_leaving() const { return drained || stopping_since; }
  bool suspect(Instant now) const { return is_deaf || now - heard > kSuspectAfter; }
  uint32_t slots_taken(bool express) const;
  /// How many runs a new one would share it with.
  size_t load() const;
  uint64_t planned_bytes() const;
  uint64_t bytes_of(RunId run) const { return assignments.contains(run) ? assignments.at(run).bytes : 0; }
  uint64_t free_bytes() const { return hello.memory_bytes - std::min(hello.memory_bytes, planned_bytes()); }
  std::string_view state() const;
  protocol::Peer as_peer(plan::Rank rank) const {
    return {rank, hello.id, hello.incarnation, hello.machine, hello.address, hello.place};
  }
  /// Returns whether it probably has the plan already.
  bool remember_plan(const store::Digest& key);
};

/// The workers of one rank, all on one machine. The first is its head, who runs it. The others lend it their cores and
/// memory. A worker that is a team by itself may be several ranks'.
using Team = std::vector<Worker*>;
std::vector<Worker*> heads_of(const std::vector<Team>& teams);

/// By machine, then shorter ids first, so that "a/9" comes before "a/10".
bool in_rank_order(const Worker* left, const Worker* right);

/// The machines of those workers that name another in that list of their heartbeats, each with the other's.
std::set<std::pair<std::string, std::string>> named_machines(const std::vector<Worker*>& workers,
                                                             std::vector<uint64_t> Worker::*list, Instant now);

ProcessMark mark_of(const protocol::Hello& hello);
ProcessMark mark_of(const std::vector<Worker*>& crew);

/// Some workers, as of one moment.
struct Roster {
  explicit Roster(std::vector<Worker*> in_rank_order);
  bool contains(const Worker* worker) const { return members.contains(worker); }

  std::vector<Worker*> workers;
  std::vector<std::vector<Worker*>> by_machine;
  absl::flat_hash_set<const Worker*> members;
};
using RosterPtr = std::shared_ptr<const Roster>;

/// A `Worker` keeps its address while it has an assignment.
class WorkerPool {
 public:
  WorkerPool(const Policy& policy, Instant now, uint64_t known_bytes = 0);

  std::map<protocol::WorkerId, Worker>& all() { return workers_; }
  /// The same, and much quicker to walk.
  const std::vector<Worker*>& by_id();
  std::map<std::string, Machine>& machines() { return machines_; }
  std::span<Worker* const> workers_of(const std::string& machine) const {
    return machines_.contains(machine) ? machines_.at(machine).workers : std::span<Worker* const>();
  }
  Worker* find(ChannelId channel);
  Worker* find(const protocol::WorkerId& id);
  using Named = std::map<std::string_view, Worker*>;
  /// All that have copies, or some of that run, and perhaps others.
  const Named& holders() const { return holders_; }
  const Named& holders(RunId run) { return holders_by_run_[run]; }
  /// Gives the one that it has, if so.
  HeldCopy& add_copy(Worker& worker, const protocol::CopyId& id, const HeldCopy& copy, Instant now);
  Evidence& evidence() { return evidence_; }
  /// See `Evidence::update`.
  bool weigh_evidence(Instant now);
  size_t connected() const { return channels_.size(); }
  /// Of all workers, with those that were lost lately.
  uint64_t memory_bytes() const { return memory_bytes_; }
  /// The same, or what the last scheduler's workers had, for as long as those may come back.
  uint64_t known_bytes(Instant now) const {
    return std::max(memory_bytes(), now - began_ < kForgetLostAfter ? known_bytes_ : 0);
  }
  /// No other machine is drained, sits out, or is known to be away.
  bool is_one_machine(Instant now) const { return !has_had_several_machines_ && known_bytes(now) == memory_bytes(); }
  /// Those of drained workers only if there are no others.
  std::vector<protocol::FileDesk> file_desks() const;

  /// No worker of that id is connected.
  Worker& join(ChannelId channel, protocol::Hello hello, Instant now);
  void lose(Worker& worker, Instant now);
  void set_drained(const std::set<std::string>& names);

  std::vector<Worker*> ordered() const;
  /// Whether it may be given work, unless it is drained.
  bool is_fit(const Worker& worker, Instant now) const;
  /// Those that may be given work, in rank order. If it is for one run, they leave out the machines that it avoids.
  std::vector<Worker*> usable(Instant now, std::optional<RunId> run = {});
  /// Of the usable workers. A large cluster keeps the same one for a while, until `revise` is called.
  RosterPtr roster(Instant now);
  /// A worker may have become usable, or ceased to be, by what it has said.
  void revise() { roster_ = nullptr; }
  /// `usable`, without those that are usable only for want of any other, or that have ever failed the run.
  std::vector<Worker*> sound(Instant now, RunId run);
  /// Whether workers that should be here may still be on their way.
  bool gathering() const { return gathering_; }
  /// The same, unless as much memory has joined as the last scheduler's workers had.
  bool misses_known_workers() const;
  /// Whether a worker is silent, or one has just come or gone, or the scheduler is new. More may soon be heard from.
  bool is_unsettled(Instant now) const;
  Instant last_arrival() const { return last_arrival_; }
  /// After a pause of the scheduler, workers may have given up on it. They will be back.
  void expect_rejoining(Instant now);
  /// Returns whether more could start than before.
  bool tick(Instant now);

  /// Takes in the workers' latest measurements. The rest go by those.
  void update_speeds();
  /// Of its machine, for telling which is quicker. It isn't steadied.
  std::pair<double, double> quickness_of(const Worker& worker) const;
  /// Between machines, in microseconds, or 0 if it isn't known.
  double round_trip_us() const { return round_trip_us_.value_or(0); }
  /// The quickest that any link has been, which no busy moment spoils. 0 if it isn't known.
  double least_byte_ns() const { return least_byte_ns_; }
  size_t machine_count() const { return measured_.size(); }
  /// See `Target::routes`.
  std::map<uint32_t, partition::Route>& routes() { return routes_; }
  /// The machines are numbered in the order given.
  partition::Target target_for(const std::vector<Worker*>& workers) const;
  /// Whether they share the memory for the bulletin of a plan for that target, if it has one.
  bool can_post(const partition::Target& target, const std::vector<Worker*>& workers) const {
    return !target.has_bulletin() || target_for(workers).within_machine == partition::kSharedMemory;
  }
  /// The same object as last time for so many workers, if it is equal.
  std::shared_ptr<const partition::Target> shared_target_for(const std::vector<Worker*>& workers);

 private:
  const partition::MachineSpeed& measured_speed(const Worker& worker) const;

  std::map<protocol::WorkerId, Worker> workers_;
  std::map<std::string, Machine> machines_;
  std::vector<Worker*> by_id_;  ///< Empty when it is out of date.
  Named holders_;
  std::map<RunId, Named> holders_by_run_;
  RosterPtr roster_;
  Instant roster_lasts_until_;
  uint64_t memory_bytes_ = 0;
  std::unordered_map<ChannelId, Worker*> channels_;
  Evidence evidence_;

  uint32_t expected_;
  uint64_t known_bytes_;
  uint64_t max_logged_bytes_;
  uint32_t affordable_pieces_;
  std::optional<uint32_t> team_;
  bool gathering_ = true;
  bool has_had_several_machines_ = false;
  Instant last_arrival_;
  Instant began_ = last_arrival_;
  std::map<size_t, std::shared_ptr<const partition::Target>> targets_;
  SteadyMedian round_trip_us_, message_us_, byte_ns_;
  uint32_t links_at_once_ = 1;
  std::map<uint32_t, partition::Route> routes_;
  double least_byte_ns_ = 0;
  MachineSpeeds speeds_;
  std::map<std::string, partition::MachineSpeed> measured_;  ///< By machine.
};

}  // namespace loomsplit::coordinator
