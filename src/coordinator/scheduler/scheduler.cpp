#include "coordinator/scheduler/scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "coordinator/scheduler/fleet/absentees.h"
#include "coordinator/scheduler/fleet/link_prober.h"
#include "coordinator/scheduler/queue/silent_heads.h"

namespace loomsplit::coordinator {
namespace {

/// Early enough that other coordinators have heard from the worker, and said so, before it counts as silent.
constexpr Duration kMissedAfter = 2 * protocol::kHeartbeatPeriod;

Setback failure_of(const Worker& worker, std::string cause) {
  Setback setback{.worker = worker.hello.id, .cause = std::move(cause), .is_loss = true};
  for (const auto& [run, assignment] : worker.assignments) setback.runs.push_back(run);
  return setback;
}

/// For a machine that has lost its connection or its scheduler: as long as for one that is silent.
constexpr Duration kNamesKeptFor = kSuspectAfter;

/// Longer than a scheduler lasts once most coordinators have gone.
constexpr Duration kStopToldFor = std::chrono::seconds(10);

/// From the failures that runs met under earlier schedulers.
void recall_faults(Context& context) {
  constexpr double kRecentSeconds = 3600;
  const double date = context.host.date();
  std::set<double, std::greater<>> ages;
  for (const auto& [id, record] : context.registry.runs()) {
    for (const Failure& failure : record.failures) {
      const double age = date - failure.date;
      if (!failure.worker.empty() && age >= 0 && age < kRecentSeconds) ages.insert(age);
    }
  }
  for (const double age : ages) context.faults.note(context.now() - from_seconds(age));
}

}  // namespace

Scheduler::Scheduler(Host& host, const Policy& policy, uint64_t epoch, Snapshot snapshot)
    : term_(epoch ^ snapshot.nonce),
      leases_(term_, [this] { return context_.registry.age(); }),
      fatal_runs_(std::move(snapshot.fatal_runs)),
      context_(host, policy, std::move(snapshot)),
      epoch_(epoch),
      admission_(context_, [this](RunId id) -> Run& { return run(id); }) {
  context_.pool.set_drained(context_.registry.cluster().drained);
  context_.find_run = [this](RunId id) { return runs_.contains(id) ? &run(id) : nullptr; };
  recall_faults(context_);
  for (const auto& [id, record] : context_.registry.runs()) {
    if (!has_ended(record.state) && fatal_runs_.erase(id) > 0) {
      run(id).end(
          RunState::failed,
          "several schedulers died while they worked on this run, so it was set apart: that is a bug in Loomsplit",
          /*resumable=*/true);
    }
    if (record.state == RunState::queued) context_.queue.add(record);
    if (Run::may_have_attempt(context_, record) && !fatal_runs_.contains(id)) run(id).inherit();
    if (Run::may_have_left_copies(context_, record) && !fatal_runs_.contains(id)) run(id).hear_of_copy();
  }
}

Run& Scheduler::run(RunId id) {
  std::shared_ptr<Run>& run = runs_[id];
  if (!run) run = std::make_shared<Run>(context_, id);
  return *run;
}

void Scheduler::receive(ChannelId channel, protocol::ToScheduler message) {
  Worker* worker = context_.pool.find(channel);
  if (worker == nullptr) {
    if (auto* hello = std::get_if<protocol::Hello>(&message)) return join(channel, std::move(*hello));
    if (const auto* voter = std::get_if<protocol::MayVoterLeave>(&message))
      return context_.host.send(channel, protocol::LeaveAnswer{holds_up(voter->leaver)});
    return context_.host.disconnect(channel);
  }
  const Instant now = context_.now();
  note_life(*worker, now);
  const std::optional<protocol::AttemptId> attempt = protocol::attempt_of(message);
  if (const size_t bytes = logged_bytes(message)) log_turns_.owe(channel, {*attempt, bytes});
  try {
    std::visit(
        [&]<class Message>(Message& content) {
          if constexpr (std::is_same_v<Message, protocol::Hello>) {
            fail(ErrorKind::invalid, "it said hello twice");
          } else if constexpr (std::is_same_v<Message, protocol::MayVoterLeave>) {
            fail(ErrorKind::invalid, "it spoke for a voter");
          } else if constexpr (std::is_same_v<Message, protocol::WorkerHeartbeat>) {
            hear(*worker, content);
          } else if constexpr (std::is_same_v<Message, protocol::ProbeHeard>) {
            hear_probe(*worker, context_.host);
          } else if constexpr (std::is_same_v<Message, protocol::MayILeave>) {
            if (!worker->stopping_since) worker->stopping_since = now;
            context_.pool.revise();
            context_.host.send(channel, protocol::LeaveAnswer{still_needs(*worker)});
          } else if constexpr (std::is_same_v<Message, protocol::RoutesTimed>) {
            route_timer_.hear(content);
          } else if constexpr (std::is_same_v<Message, protocol::RollCalled>) {
            context_.roll_call.hear(*worker, std::move(content), now);
          } else if constexpr (std::is_same_v<Message, protocol::AttemptGone>) {
            if (worker->machine->release(*worker, content.attempt)) context_.admission_due = true;
          } else if constexpr (std::is_same_v<Message, protocol::StorageTried>) {
            if (runs_.contains(content.run)) run(content.run).receive(*worker, content);
          } else if constexpr (std::is_same_v<Message, protocol::HeadGone>) {
            release_loans(context_, *worker->machine, content);
          } else if constexpr (std::is_same_v<Message, protocol::CopyHeld>) {
            hear(*worker, content);
          } else if constexpr (std::is_same_v<Message, protocol::CopySpread>) {
            if (const RunId id = content.copy.attempt.run; runs_.contains(id))
              run(id).receive(*worker, std::move(content));
          } else {
            deliver(*worker, std::move(content));
          }
        },
        message);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;
    const std::string cause = fmt::format("broke the protocol: {}", error.what());
    // A run's graph may have led to it, so the worker's other runs go on.
    attempt ? deliver(*worker, protocol::AttemptFailed{.attempt = *attempt, .message = cause}) : lose(*worker, cause);
  }
}

void Scheduler::note_transfer(ChannelId channel, bool from_worker) {
  Worker* worker = context_.pool.find(channel);
  if (worker == nullptr) return;
  const Instant now = worker->last_transfer = context_.now();
  if (!from_worker) return;
  note_life(*worker, now);
}

void Scheduler::note_life(Worker& worker, Instant now) {
  if (worker.suspect(now)) note_change_of_roster();
  worker.heard = now;
}

void Scheduler::note_change_of_roster() {
  context_.pool.revise();
  context_.admission_due = true;
}

void Scheduler::closed(ChannelId channel) {
  Worker* worker = context_.pool.find(channel);
  if (worker == nullptr) return;
  // A process that is only silent may still have its lenders' memory.
  const absl::Cleanup release = [worker] { worker->machine->release(*worker); };
  if (!worker->stopping_since) return lose(*worker, "crashed, or closed its connection");
  context_.host.note(fmt::format("worker {} was stopped", worker->hello.id));
  Setback setback = failure_of(*worker, "was stopped");
  setback.strikes = 0;
  for (const auto& [id, copy] : std::exchange(worker->copies, {})) {
    if (runs_.contains(id.attempt.run) && context_.now() - *worker->stopping_since >= protocol::kLeaversPatience)
      run(id.attempt.run).note_drop(id, "its holders were stopped, and the store didn't take it");
  }
  drop(*worker, setback);
}

void Scheduler::join(ChannelId channel, protocol::Hello hello) {
  if (hello.id.empty()) return context_.host.disconnect(channel);
  if (hello.build != protocol::this_build()) {
    if (other_builds_.insert(hello.build).second) {
      context_.host.note(fmt::format("worker {} and any like it can't join: it runs Loomsplit {}, and this is {}",
                                     hello.id, hello.build, protocol::this_build()));
    }
    return context_.host.send(channel, protocol::Welcome{epoch_});
  }
  for (Worker* other : context_.pool.workers_of(hello.machine)) {
    if (other->hello.supervisor == hello.supervisor || !other->connected() || other->suspect(context_.now())) continue;
    other->namesake_heard = context_.now();
    context_.host.send(channel, protocol::NameTaken{});
    return context_.host.disconnect(channel);
  }
  if (hello.waits_for_name && keeps_name_from(hello)) {
    handover_.note_waiting(hello.machine, context_.now());
    return context_.host.disconnect(channel);
  }
  if (Worker* old = context_.pool.find(hello.id); old != nullptr && old->connected()) {
    const bool is_same = old->mark == mark_of(hello);
    // Two that share a name would keep throwing each other out. One that has restarted calls again.
    if (!is_same && !old->suspect(context_.now())) {
      old->namesake_heard = context_.now();
      return context_.host.disconnect(channel);
    }
    lose(*old, is_same ? "lost its connection" : "was restarted");
  }
  context_.lapses.greet(hello, context_.pool, context_.now());
  std::vector<protocol::AttemptClaim> claims = std::exchange(hello.claims, {});
  Worker& worker = context_.pool.join(channel, std::move(hello), context_.now());
  protocol::Welcome welcome{epoch_};
  for (protocol::AttemptClaim& claim : claims) {
    const protocol::AttemptId attempt = claim.attempt;
    const auto run = runs_.find(attempt.run);
    if (run != runs_.end() && run->second->claim(worker, std::move(claim))) welcome.kept.push_back(attempt);
  }
  context_.host.send(channel, std::move(welcome));
  context_.admission_due = true;
}

/// Whether the machine that had it may be about to join again.
bool Scheduler::keeps_name_from(const protocol::Hello& hello) {
  const Instant now = context_.now();
  return now - began_ < kNamesKeptFor ||
         std::ranges::any_of(context_.pool.workers_of(hello.machine), [&](const Worker* other) {
           return other->hello.supervisor != hello.supervisor && now - other->heard < kNamesKeptFor;
         });
}

void Scheduler::hear(Worker& worker, const protocol::WorkerHeartbeat& heartbeat) {
  if (std::isfinite(heartbeat.round_trip_us)) worker.round_trip_us = heartbeat.round_trip_us;
  worker.message_us = heartbeat.message_us;
  worker.falters = heartbeat.falters;
  worker.quiet_peers = heartbeat.quiet_peers;
  worker.lossy_peers = heartbeat.lossy_peers;
  worker.starved = heartbeat.starved;
  if (heartbeat.is_swamped) worker.machine->swamped_until = context_.now() + kQueuesDrainIn;
  if (heartbeat.is_crowded) worker.machine->crowded_until = context_.now() + kQueuesDrainIn;
  if (std::exchange(worker.stuck, heartbeat.stuck) != heartbeat.stuck) note_change_of_roster();
  if (std::exchange(worker.is_deaf, heartbeat.is_deaf) != heartbeat.is_deaf) note_change_of_roster();
  if (std::exchange(worker.rests, false)) send_heartbeat(worker);
  const Instant now = context_.now();
  for (Worker* neighbour : heartbeat.resting.empty() ? std::span<Worker*>() : worker.machine->workers) {
    const uint32_t place = neighbour->hello.place;
    neighbour->rests = neighbour->connected() && place < heartbeat.resting.size() && heartbeat.resting[place] != 0;
    if (neighbour->rests) note_life(*neighbour, now);
  }
  if (worker.stuck) return evict(worker, failure_of(worker, "is stuck"));
  for (const protocol::AttemptPulse& pulse : heartbeat.attempts) deliver(worker, pulse);
}

void Scheduler::hear(Worker& worker, const protocol::CopyHeld& held) {
  using enum protocol::CopyHeld::State;
  HeldCopy copy{held.bytes, held.state != arriving, held.state == taken, held.state == taken};
  copy.team = std::max(1U, held.team);
  context_.pool.add_copy(worker, held.copy, copy, context_.now()) = copy;
  if (context_.pool.gathering()) context_.admission_due = true;
  const RunRecord* record = context_.registry.find(held.copy.attempt.run);
  if (record != nullptr && record->may_execute() && !fatal_runs_.contains(record->id)) run(record->id).hear_of_copy();
}

/// Its partners may be stopping too. A run that goes on keeps taking checkpoints, so its later ones aren't waited for.
bool Scheduler::still_needs(Worker& worker) {
  const auto ids = worker.copies | std::views::keys;
  if (!worker.copies_when_stopped && awaits_holders()) return true;
  if (!worker.copies_when_stopped) worker.copies_when_stopped.emplace(ids.begin(), ids.end());
  const auto is_storing = [this](RunId id) { return runs_.contains(id) && run(id).unstored() != Unstored::nothing; };
  bool is_needed = std::ranges::any_of(worker.assignments | std::views::keys, is_storing);
  for (const protocol::CopyId& id : ids) is_needed |= is_storing(id.attempt.run);
  for (const protocol::CopyId& id : *worker.copies_when_stopped) {
    if (runs_.contains(id.attempt.run))
      is_needed |=
          run(id.attempt.run).holds_up_leaver({Asker::stopping_worker, worker.stopping_since.value(), id.name});
  }
  const auto heeds_notice = [&](RunId id) {
    return run(id).heeds_notice() || run(id).may_heed_notice(context_.now() - worker.stopping_since.value());
  };
  if (std::ranges::none_of(worker.assignments | std::views::keys, heeds_notice)) return is_needed;
  worker.copies_when_stopped.reset();  // The checkpoint at which the run leaves counts too.
  return true;
}

bool Scheduler::awaits_fresh_checkpoints(Leaver& leaver) {
  if (!context_.policy.leavers_await_fresh_checkpoints) return false;
  bool awaits = false;
  for (const auto& [id, run] : runs_) awaits |= run->saves_work_until(leaver.since, leaver.deadlines[id]);
  return awaits;
}

/// The other machines may be stopping too, and workers can store nothing once the coordinators have gone.
bool Scheduler::stores_before_leaving(uint64_t leaver) {
  Leaver& known = leavers_.try_emplace(leaver, Leaver{context_.now()}).first->second;
  auto& [since, awaited, is_listed, deadlines] = known;
  if (!is_listed) {
    is_listed = !awaits_fresh_checkpoints(known) && !awaits_holders() && !may_hear_of_other_runs();
    if (is_listed) deadlines.clear();
    for (const auto& [name, worker] : context_.pool.all()) {
      for (const auto& [id, copy] : worker.copies) awaited.insert({id.attempt, id.name});
    }
  }
  std::erase_if(awaited, [&](const protocol::CopyId& id) {
    return !runs_.contains(id.attempt.run) ||
           !run(id.attempt.run).holds_up_leaver({Asker::stopping_service, since, id.name});
  });
  return !is_listed || !awaited.empty();
}

bool Scheduler::is_storing() const {
  return std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->unstored() != Unstored::nothing; });
}

bool Scheduler::holds_up(uint64_t leaver) {
  if (stores_before_leaving(leaver) || is_storing()) return true;
  tell_of_leaver();
  return false;
}

bool Scheduler::awaits_holders() {
  return std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->awaits_holders(); });
}

/// A run that has ended, or waits its turn, is just a record until a worker tells of its copies.
bool Scheduler::may_hear_of_other_runs() const {
  return is_new_ && std::ranges::any_of(context_.registry.runs(), [this](const auto& entry) {
           return entry.second.may_have_checkpoints() && !runs_.contains(entry.first);
         });
}

void Scheduler::tend_copies(Worker& worker) {
  drop_copies(context_, worker, [this](const protocol::CopyId& id, const HeldCopy& copy) {
    if (const auto live = runs_.find(id.attempt.run); live != runs_.end()) return !live->second->wants(id, copy);
    const RunRecord* record = context_.registry.find(id.attempt.run);
    return record == nullptr || !record->may_execute() || !fatal_runs_.contains(record->id);
  });
  const Instant now = context_.now();
  if (!worker.drained || !worker.assignments.empty()) worker.was_in_use = now;
  std::vector<protocol::CopyId> overdue;
  for (auto& [id, copy] : worker.copies) {
    copy.is_stored = !runs_.contains(id.attempt.run) || !run(id.attempt.run).depends_on(id);
    if (!copy.is_stored && now - worker.was_in_use >= kLongestWaitForStore) overdue.push_back(id);
  }
  for (const protocol::CopyId& id : overdue)
    run(id.attempt.run)
        .take_from(worker, id, {Asker::room, worker.was_in_use, id.name},
                   "its holders were drained, and the store didn't take it");
}

void Scheduler::tend_room(const Room& room) {
  const auto awaits_a_start = [&](const Worker* worker) {
    return std::ranges::any_of(worker->assignments,
                               [&](const auto& one) { return run(one.first).is_about_to_start(); });
  };
  // An attempt that is leaving counts in full, and its last copy on top, though that is in its plan.
  if (!room.is_overfull() || room.is_being_freed() || std::ranges::any_of(room.workers(), awaits_a_start) ||
      Run::make_room(context_, room, /*starting=*/0, room.had_room()))
    room.had_room() = context_.now();
}

void Scheduler::ask_for_room() {
  for (const auto& [name, machine] : context_.pool.machines()) {
    const std::vector<uint64_t> shares = shares_of_teams_copies(machine);
    for (size_t index = 0; Worker * worker : machine.workers) {
      const uint64_t share = shares[index++];
      if (worker->connected() && std::exchange(worker->room_left, share) != share)
        context_.host.send(worker->channel, protocol::LeaveRoom{share});
    }
  }
}

/// Whatever belongs to an attempt that is over, or to one that this worker has no part in, is dropped.
template <class Message>
void Scheduler::deliver(Worker& worker, Message message) {
  const auto assignment = worker.assignments.find(message.attempt.run);
  if (assignment == worker.assignments.end()) return;
  const InHand in_hand(context_.host, assignment->first);
  Run& addressee = run(assignment->first);
  if constexpr (std::is_same_v<Message, protocol::AttemptPulse>) addressee.hear_from_claimant(worker, message);
  const std::vector<plan::Rank>& ranks = assignment->second.ranks;
  if (const size_t berth = message.attempt.berth; addressee.is_executing(message.attempt) && berth < ranks.size())
    addressee.deliver(ranks[berth], std::move(message));
}

/// If the fault may be its own, the scheduler ends no attempt. It has all workers join again with their claims, here or
/// at its successor.
void Scheduler::lose(Worker& worker, const std::string& cause) {
  context_.host.note(fmt::format("worker {} {}", worker.hello.id, cause));
  ++context_.counters.workers_lost;
  const Setback setback = failure_of(worker, cause);
  const auto is_working = [&](const auto& assignment) { return run(assignment.first).is_working(); };
  if (std::ranges::none_of(worker.assignments, is_working) || !is_out_of_touch()) {
    // It may still hear, and would otherwise compute on in the hope of being adopted.
    for (const auto& [id, assignment] : worker.assignments) {
      if (!run(id).is_executing()) continue;
      for (protocol::AttemptId part{id, run(id).record().attempts}; part.berth < assignment.ranks.size(); ++part.berth)
        context_.host.send(worker.channel, protocol::EndAttempt{part});
    }
    context_.faults.note(context_.now());
    return drop(worker, setback);
  }
  context_.host.note("it has lost touch with its workers, and waits for them to join again");
  const Setback blameless{.cause = "the scheduler lost touch with its workers", .strikes = 0};
  for (const auto& [id, run] : runs_) run->orphan(worker.assignments.contains(id) ? setback : blameless);
  for (auto& [id, other] : context_.pool.all()) {
    if (other.connected()) drop(other, blameless);
  }
}

void Scheduler::drop(Worker& worker, const Setback& setback) {
  context_.host.disconnect(worker.channel);
  context_.pool.lose(worker, context_.now());
  context_.admission_due = true;
  while (!worker.assignments.empty()) run(worker.assignments.begin()->first).lose(worker, setback);
}

bool Scheduler::is_out_of_touch() {
  const Instant now = context_.now();
  const auto is_heard = [&](const auto& entry) { return entry.second.connected() && !entry.second.suspect(now); };
  return context_.clock.has_just_woken() || std::ranges::none_of(context_.pool.all(), is_heard) ||
         handover_.most_are_stranded(now);
}

void Scheduler::evict(Worker& worker, const Setback& setback) {
  while (!worker.assignments.empty()) run(worker.assignments.begin()->first).set_back(setback);
}

void Scheduler::note_uptime() {
  if (context_.registry.note_uptime()) leases_.expire_all();
}

void Scheduler::advance() {
  note_uptime();
  const Instant now = context_.now();
  if (context_.clock.overslept()) {
    context_.pool.expect_rejoining(now);
    context_.registry.confirm_by_writing();
  }
  if (now >= next_tick_) {
    next_tick_ = now + (context_.pool.connected() > kManyWorkers ? 2 * kTick : kTick / 2);
    tick();
  }
  log_turns_.answer(context_.host, now,
                    [this](RunId id) { return runs_.contains(id) ? run(id).unsaved_log() : LogTurns::Unsaved{}; });
  settle_held();
  while (std::exchange(context_.admission_due, false)) admit();
  for (const RunId id : std::exchange(context_.touched, {})) {
    answer_watchers(id);
    if (runs_.contains(id) && run(id).may_retire()) runs_.extract(id).mapped()->retire();
  }
  context_.registry.flush();
}

void Scheduler::tick() {
  const Instant now = context_.now();
  is_new_ = is_new_ && now - context_.pool.last_arrival() < kGatherQuiet;
  tend_workers();
  probe_links(context_.pool, context_.host);
  route_timer_.tick(now);
  context_.roll_call.tick(now);
  context_.lapses.tick(context_.pool, now);
  const bool stranded = handover_.most_are_stranded(now);
  for (const auto& [id, run] : runs_) {
    const InHand in_hand(context_.host, id);
    run->pursue_adoption(stranded);
    run->tick();
  }
  review_suspects();
  admission_.tick();
  context_.drafts.tick();
  context_.plans.abandon_unwanted();
  for (const auto& [id, watcher] : watchers_) {
    if (now >= watcher.deadline) context_.touched.insert(id);
  }
  context_.slots.forget_idle_users();
  leases_.forget_old();
  context_.registry.expire(context_.policy, [this](RunId id) { return !put_away(id); });
}

void Scheduler::review_suspects() {
  context_.suspects.review([this](RunId id, Duration to_be_cleared) {
    if (!runs_.contains(id) || has_ended(run(id).record().state)) return true;
    if (run(id).tenure().stint >= to_be_cleared) context_.registry.edit(id).strikes = 0;
    return run(id).record().strikes == 0;
  });
}

/// Returns whether the record of this run, which has ended, may now be erased.
bool Scheduler::put_away(RunId id) {
  if (runs_.contains(id)) run(id).stop_saving();
  if (watchers_.contains(id) || (runs_.contains(id) && !run(id).at_rest())) return false;
  if (runs_.contains(id)) runs_.extract(id).mapped()->retire();
  context_.touched.erase(id);
  return true;
}

/// Either it is known to be alive, or it has peers on other machines, who would say if it weren't.
bool Scheduler::is_drowned_out(const Worker& worker) {
  const Instant now = context_.now();
  const auto has_far_peers = [&](RunId id) {
    const auto is_far = [&](const Worker* other) { return other->machine != worker.machine && !other->suspect(now); };
    return run(id).is_working() && std::ranges::any_of(run(id).crew(), is_far);
  };
  return flood_.is_flooded(now) && now - worker.heard < protocol::kSilenceInAFlood &&
         (handover_.is_stranded(worker.hello.id, now) ||
          std::ranges::any_of(worker.assignments | std::views::keys, has_far_peers));
}

bool Scheduler::has_fallen_silent(Worker& worker) {
  const Instant now = context_.now();
  if (now - worker.heard <= kMissedAfter) return false;
  const Outflow outflow = context_.host.outflow(worker.channel, worker.hello.address.port);
  if (!worker.silence || worker.silence->since() != worker.heard) worker.silence.emplace(worker.heard, outflow);
  SilentChannel& silence = *worker.silence;
  silence.look(outflow, now);
  return now - worker.heard > silence.patience() && !(silence.is_passable(now) && is_drowned_out(worker));
}

void Scheduler::tend_workers() {
  const Instant now = context_.now();
  const bool beat = context_.clock.beat();
  if (context_.pool.tick(now)) context_.admission_due = true;
  size_t writers = 0;
  for (const auto& [id, run] : runs_) writers += run->writers_to_store();
  flood_.note(writers, now);
  for (Worker* worker : context_.pool.by_id()) {
    if (!worker->connected()) continue;
    if (has_fallen_silent(*worker)) {
      lose(*worker, handover_.is_stranded(worker->hello.id, now) ? "was cut off from the scheduler" : "went silent");
    } else if (beat && (!worker->rests || now - worker->heard > kMissedAfter)) {
      send_heartbeat(*worker);
    }
  }
  std::vector<Worker*> holders;
  for (const auto& [id, holder] : context_.pool.holders()) tend_copies(*holders.emplace_back(holder));
  for (const Room& room : Room::around(holders)) tend_room(room);
  if (beat) ask_for_room();
  if (beat) record_machines(context_);
}

void Scheduler::send_heartbeat(const Worker& worker) {
  const Instant now = context_.now();
  const size_t workers = std::max<size_t>(context_.pool.connected(), context_.policy.expected_workers);
  context_.host.send(worker.channel, protocol::SchedulerHeartbeat{.misses_worker = now - worker.heard > kMissedAfter,
                                                                  .others_stop = others_stop_until_ > now,
                                                                  .hears_machines = workers > kManyWorkers,
                                                                  .is_flooded = flood_.is_flooded(now)});
}

/// At once, since the leaver may be this scheduler's own coordinator.
void Scheduler::tell_of_leaver() {
  const Instant now = context_.now();
  if (now < std::exchange(others_stop_until_, now + kStopToldFor)) return;
  for (const auto& [id, worker] : context_.pool.all()) {
    if (worker.connected()) send_heartbeat(worker);
  }
}

void Scheduler::admit() {
  context_.pool.weigh_evidence(context_.now());
  std::vector<Run*> restarts;
  for (const auto& [id, run] : runs_) {
    run->proceed();
    if ((run->is_coming_back() || run->is_moving()) && !run->awaits_storage()) restarts.push_back(run.get());
  }
  admission_.pass(std::move(restarts));
  const uint64_t bytes = context_.pool.known_bytes(context_.now());
  if (bytes != context_.registry.cluster().workers_bytes) context_.registry.edit_cluster().workers_bytes = bytes;
}

void Scheduler::answer_watchers(RunId id) {
  for (auto [it, end] = watchers_.equal_range(id); it != end;) {
    Watcher& watcher = it->second;
    if (context_.now() < watcher.deadline && !is_satisfied(watcher.watch)) {
      ++it;
      continue;
    }
    reply(std::move(watcher.respond), view(id));
    it = watchers_.erase(it);
  }
}

}  // namespace loomsplit::coordinator
