#include "coordinator/scheduler/fleet/worker_pool.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/codec.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kPlansRemembered = 16;
constexpr size_t kTargetsRemembered = 64;
constexpr Duration kRosterLifeForMany = std::chrono::milliseconds(100);

ProcessMark mark_from(const auto& value) {
  ProcessMark mark = 0;
  std::memcpy(&mark, store::digest_of(codec::encode(value)).data(), sizeof mark);
  return mark;
}

uint32_t affordable_pieces(const Policy& policy) {
  constexpr uint64_t kBytesAPiece = 1200;  // With what must be left for other graphs.
  if (policy.compiler_memory_bytes == 0) return partition::kMostPiecesIfNeeded;
  return std::clamp<uint64_t>(policy.compiler_memory_bytes / kBytesAPiece, partition::kMostPieces,
                              partition::kMostAffordablePieces);
}

/// Takes the culprits' machines out of `workers`. If that would leave none, it takes out just the culprits, or else
/// nobody.
void leave_out(const WorkerIds& culprits, std::vector<Worker*>& workers) {
  if (culprits.empty()) return;
  const auto is_culprit = [&](const Worker* worker) { return culprits.contains(worker->hello.id); };
  std::set<std::string_view> machines;
  for (const Worker* worker : workers) {
    if (is_culprit(worker)) machines.insert(worker->hello.machine);
  }
  const auto is_beside_one = [&](const Worker* worker) { return machines.contains(worker->hello.machine); };
  if (!std::ranges::all_of(workers, is_beside_one)) {
    std::erase_if(workers, is_beside_one);
  } else if (!std::ranges::all_of(workers, is_culprit)) {
    std::erase_if(workers, is_culprit);
  }
}

}  // namespace

ProcessMark mark_of(const protocol::Hello& hello) {
  return mark_from(std::pair(hello.id, std::pair(hello.incarnation, hello.shelf_secret)));
}

ProcessMark mark_of(const std::vector<Worker*>& crew) {
  std::vector<ProcessMark> marks;
  std::ranges::transform(crew, std::back_inserter(marks), &Worker::mark);
  return mark_from(marks);
}

bool in_rank_order(const Worker* left, const Worker* right) {
  const auto key = [](const protocol::Hello& hello) {
    return std::tuple(std::string_view(hello.machine), hello.id.size(), std::string_view(hello.id));
  };
  return key(left->hello) < key(right->hello);
}

std::vector<Worker*> heads_of(const std::vector<Team>& teams) {
  std::vector<Worker*> heads;
  for (const Team& team : teams) heads.push_back(team.front());
  return heads;
}

std::set<std::pair<std::string, std::string>> named_machines(const std::vector<Worker*>& workers,
                                                             std::vector<uint64_t> Worker::*list, Instant now) {
  std::multimap<uint64_t, const Worker*> namers;
  for (const Worker* worker : workers) {
    if (!worker->connected() || worker->suspect(now)) continue;
    for (const uint64_t peer : worker->*list) namers.emplace(peer, worker);
  }
  std::set<std::pair<std::string, std::string>> pairs;
  if (namers.empty()) return pairs;
  for (const Worker* worker : workers) {
    for (auto [namer, end] = namers.equal_range(worker->hello.incarnation); namer != end; ++namer)
      pairs.emplace(namer->second->hello.machine, worker->hello.machine);
  }
  return pairs;
}

bool Machine::holds_a_teams_copy() const {
  return std::ranges::any_of(workers, [](const Worker* worker) {
    return std::ranges::any_of(worker->copies, [](const auto& entry) { return entry.second.team > 1; });
  });
}

bool Machine::release(const Worker& user, std::optional<protocol::AttemptId> attempt) {
  size_t released = 0;
  for (Worker* worker : workers) {
    released += std::erase_if(worker->leaving, [&](const auto& entry) {
      return entry.second.user == &user && attempt.value_or(entry.first) == entry.first;
    });
  }
  return released > 0;
}

uint32_t Worker::slots_taken(bool express) const {
  return std::ranges::count_if(assignments,
                               [&](const auto& assignment) { return assignment.second.express == express; });
}

size_t Worker::load() const {
  return assignments.size() + std::ranges::count_if(leaving, [](const auto& entry) { return !entry.second.returning; });
}

uint64_t Worker::planned_bytes() const {
  uint64_t total = 0;
  for (const auto& [run, assignment] : assignments) total += assignment.bytes;
  for (const auto& [attempt, rest] : leaving) total += rest.bytes;
  return total;
}

std::string_view Worker::state() const {
  if (!connected() || stuck) return "lost";
  const bool free = assignments.empty() && leaving.empty();
  const auto is_stored = [](const auto& entry) { return entry.second.is_stored; };
  if (drained) return free && std::ranges::all_of(copies, is_stored) ? "drained" : "draining";
  return free ? "idle" : "busy";
}

std::vector<protocol::FileDesk> WorkerPool::file_desks() const {
  std::vector<protocol::FileDesk> working, drained;
  for (const auto& [id, worker] : workers_) {
    if (worker.connected() && !worker.stuck)
      (worker.drained ? drained : working)
          .push_back({worker.hello.file_desk, worker.hello.holder, worker.hello.machine});
  }
  return working.empty() ? drained : working;
}

bool Worker::remember_plan(const store::Digest& key) {
  const bool known = std::erase(plans, key) > 0;
  plans.push_front(key);
  if (plans.size() > kPlansRemembered) plans.pop_back();
  return known;
}

WorkerPool::WorkerPool(const Policy& policy, Instant now, uint64_t known_bytes)
    : expected_(policy.expected_workers),
      known_bytes_(known_bytes),
      max_logged_bytes_(policy.max_logged_bytes),
      affordable_pieces_(affordable_pieces(policy)),
      team_(policy.team > 0 ? std::optional(policy.team) : std::nullopt),
      last_arrival_(now) {}

Worker* WorkerPool::find(ChannelId channel) {
  const auto found = channels_.find(channel);
  return found == channels_.end() ? nullptr : found->second;
}

Worker* WorkerPool::find(const protocol::WorkerId& id) {
  const auto found = workers_.find(id);
  return found == workers_.end() ? nullptr : &found->second;
}

Worker& WorkerPool::join(ChannelId channel, protocol::Hello hello, Instant now) {
  Worker& worker = workers_[hello.id];
  // A worker that keeps crashing and coming back must not hold everything up.
  if (worker.hello.id.empty() || worker.hello.incarnation == hello.incarnation) last_arrival_ = now;
  memory_bytes_ += hello.memory_bytes - worker.hello.memory_bytes;
  Machine& machine = machines_[hello.machine];
  if (worker.machine != nullptr) worker.machine->release(worker);
  if (worker.machine != &machine) {
    if (worker.machine != nullptr) std::erase(worker.machine->workers, &worker);
    worker.hello.id = hello.id;
    worker.hello.machine = hello.machine;
    machine.workers.insert(std::ranges::lower_bound(machine.workers, &worker, in_rank_order), &worker);
  }
  if (worker.mark != mark_of(hello)) evidence_.forget(hello.id, /*was_restarted=*/true);
  const bool drained = evidence_.is_drained(hello.id, hello.machine);
  worker = {.hello = std::move(hello),
            .machine = &machine,
            .channel = channel,
            .joined = now,
            .heard = now,
            .drained = drained,
            .had_room = now,
            .was_in_use = now};
  worker.mark = mark_of(worker.hello);
  worker.slowdown = evidence_.slowdown(worker.hello.machine);
  channels_[channel] = &worker;
  by_id_.clear();
  revise();
  if (channels_.size() == 1) last_arrival_ = now;
  if (expected_ > 0 && connected() >= expected_) gathering_ = false;
  return worker;
}

void WorkerPool::lose(Worker& worker, Instant now) {
  channels_.erase(std::exchange(worker.channel, 0));
  worker.heard = now;
  worker.leaving.clear();
  worker.copies.clear();
  revise();
  evidence_.forget(worker.hello.id, /*was_restarted=*/false);
  if (channels_.empty()) expect_rejoining(now);
}

HeldCopy& WorkerPool::add_copy(Worker& worker, const protocol::CopyId& id, const HeldCopy& copy, Instant now) {
  const std::string_view name = workers_.find(worker.hello.id)->first;
  if (holders_.try_emplace(name, &worker).second) worker.had_room = worker.was_in_use = now;
  holders_by_run_[id.attempt.run].try_emplace(name, &worker);
  if (copy.team > 1 && !worker.machine->holds_a_teams_copy()) worker.machine->had_room = now;
  return worker.copies.try_emplace(id, copy).first->second;
}

bool WorkerPool::weigh_evidence(Instant now) {
  if (!evidence_.update(now)) return false;
  revise();
  for (auto& [id, worker] : workers_) worker.slowdown = evidence_.slowdown(worker.hello.machine);
  return true;
}

void WorkerPool::set_drained(const std::set<std::string>& names) {
  evidence_.set_drained(names);
  revise();
  for (auto& [id, worker] : workers_) worker.drained = evidence_.is_drained(id, worker.hello.machine);
}

const std::vector<Worker*>& WorkerPool::by_id() {
  if (by_id_.empty()) {
    for (auto& [id, worker] : workers_) by_id_.push_back(&worker);
  }
  return by_id_;
}

std::vector<Worker*> WorkerPool::ordered() const {
  std::vector<Worker*> all;
  for (const auto& [name, machine] : machines_) all.insert(all.end(), machine.workers.begin(), machine.workers.end());
  return all;
}

Roster::Roster(std::vector<Worker*> in_rank_order)
    : workers(std::move(in_rank_order)), members(workers.begin(), workers.end()) {
  for (Worker* worker : workers) {
    if (by_machine.empty() || by_machine.back().front()->machine != worker->machine) by_machine.emplace_back();
    by_machine.back().push_back(worker);
  }
}

bool WorkerPool::is_fit(const Worker& worker, Instant now) const {
  return worker.connected() && !worker.suspect(now) && !worker.stuck && !worker.stopping_since &&
         !evidence_.keeps_out(worker.hello);
}

RosterPtr WorkerPool::roster(Instant now) {
  if (roster_ && now < roster_lasts_until_) return roster_;
  // What is derived from it, such as the machines' speeds, gets no older than this.
  roster_lasts_until_ = now + static_cast<int64_t>(workers_.size() / kManyWorkers) * kRosterLifeForMany;
  std::vector<Worker*> usable = ordered();
  std::erase_if(usable, [&](const Worker* worker) {
    if (!worker->connected() || worker->suspect(now)) return true;
    roster_lasts_until_ = std::min(roster_lasts_until_, worker->heard + kSuspectAfter);
    return worker->drained || !is_fit(*worker, now);
  });
  leave_out(evidence_.culprits(), usable);
  return roster_ = std::make_shared<Roster>(std::move(usable));
}

std::vector<Worker*> WorkerPool::usable(Instant now, std::optional<RunId> run) {
  std::vector<Worker*> usable = roster(now)->workers;
  if (run) leave_out(evidence_.avoided_by(*run, now), usable);
  return usable;
}

std::vector<Worker*> WorkerPool::sound(Instant now, RunId run) {
  WorkerIds culprits = evidence_.avoided_by(run, Instant());
  culprits.insert(evidence_.culprits().begin(), evidence_.culprits().end());
  if (culprits.empty()) return usable(now);
  // Among all workers, since the drained ones would otherwise seem not to be there.
  std::vector<Worker*> innocent = ordered(), sound = usable(now);
  std::erase_if(innocent, [](const Worker* worker) { return !worker->connected(); });
  leave_out(culprits, innocent);
  std::erase_if(sound, [&, others = Roster(innocent)](const Worker* worker) {
    return culprits.contains(worker->hello.id) || !others.contains(worker);
  });
  return sound;
}

void WorkerPool::expect_rejoining(Instant now) {
  gathering_ = true;
  last_arrival_ = now;
  expected_ = std::max<uint32_t>(expected_, workers_.size());
}

bool WorkerPool::misses_known_workers() const {
  if (!gathering_ || expected_ > 0 || known_bytes_ == 0) return gathering_;
  uint64_t bytes = 0;
  for (const auto& [channel, worker] : channels_) bytes += worker->hello.memory_bytes;
  return bytes < known_bytes_;
}

bool WorkerPool::is_unsettled(Instant now) const {
  return now - last_arrival_ < kGatherQuiet || std::ranges::any_of(workers_, [&](const auto& entry) {
           const Worker& worker = entry.second;
           return worker.connected() ? worker.suspect(now) : now - worker.heard < kGatherQuiet;
         });
}

bool WorkerPool::tick(Instant now) {
  has_had_several_machines_ |= machines_.size() > 1;
  for (auto& [name, machine] : machines_) machine.lag.fade(now);
  std::erase_if(holders_, [](const auto& entry) { return entry.second->copies.empty(); });
  for (auto& [run, holders] : holders_by_run_) {
    std::erase_if(holders, [run = run](const auto& entry) {
      const auto first = entry.second->copies.lower_bound({{run}});
      return first == entry.second->copies.end() || first->first.attempt.run != run;
    });
  }
  std::erase_if(holders_by_run_, [](const auto& entry) { return entry.second.empty(); });
  const auto forget_if_long_gone = [&](const auto& entry) {
    const Worker& worker = entry.second;
    if (worker.connected() || now - worker.heard <= kForgetLostAfter) return false;
    memory_bytes_ -= worker.hello.memory_bytes;
    worker.machine->release(worker);
    std::erase(worker.machine->workers, &worker);
    if (worker.machine->workers.empty()) machines_.erase(worker.hello.machine);
    return true;
  };
  bool changed = connected() < workers_.size() && std::erase_if(workers_, forget_if_long_gone) > 0;
  if (changed) by_id_.clear();
  if (gathering_ && !channels_.empty() && now - last_arrival_ > kGatherQuiet) {
    gathering_ = false;
    changed = true;
  }
  return weigh_evidence(now) || changed;
}

void WorkerPool::update_speeds() {
  std::vector<double> round_trips, message_times, byte_times;
  std::vector<partition::MachineSpeed> speeds;
  double crowd = 0, crowded_byte_ns = 0;
  measured_.clear();
  for (const auto& [id, worker] : workers_) {
    if (worker.connected()) round_trips.push_back(worker.round_trip_us);
    message_times.push_back(worker.message_us);
    byte_times.push_back(worker.byte_ns);
    crowd += worker.crowded.byte_ns > 0 ? 1 : 0;
    crowded_byte_ns = std::max(crowded_byte_ns, worker.crowded.byte_ns);
    if (least_byte_ns_ == 0 || (worker.byte_ns > 0 && worker.byte_ns < least_byte_ns_)) least_byte_ns_ = worker.byte_ns;
    if (worker.hello.place == 0) speeds.push_back(measured_[worker.hello.machine] = worker.hello.speed);
  }
  round_trip_us_.update(std::move(round_trips));
  message_us_.update(std::move(message_times));
  byte_ns_.update(std::move(byte_times));
  if (crowd > 0) links_at_once_ = std::clamp(std::round(crowd * byte_ns_.value_or(0) / crowded_byte_ns), 1.0, crowd);
  speeds_.update(speeds);
}

const partition::MachineSpeed& WorkerPool::measured_speed(const Worker& worker) const {
  const auto measured = measured_.find(worker.hello.machine);
  return measured == measured_.end() ? worker.hello.speed : measured->second;
}

std::pair<double, double> WorkerPool::quickness_of(const Worker& worker) const {
  const partition::MachineSpeed& speed = measured_speed(worker);
  const double quickness = speed.arithmetic * speed.core_bytes_a_ns;
  return {speeds_.pace_of(speed), std::isfinite(quickness) ? quickness : 0};
}

std::shared_ptr<const partition::Target> WorkerPool::shared_target_for(const std::vector<Worker*>& workers) {
  partition::Target target = target_for(workers);
  if (targets_.size() > kTargetsRemembered) targets_.clear();
  auto& shared = targets_[workers.size()];
  if (!shared || *shared != target) shared = std::make_shared<partition::Target>(std::move(target));
  return shared;
}

partition::Target WorkerPool::target_for(const std::vector<Worker*>& workers) const {
  partition::Target target{
      .machines = {}, .max_logged_bytes = max_logged_bytes_, .affordable_pieces = affordable_pieces_, .team = team_};
  for (size_t rank = 0; rank < workers.size(); ++rank) {
    const protocol::Hello& hello = workers[rank]->hello;
    const bool is_first = rank == 0 || hello.machine != workers[rank - 1]->hello.machine;
    if (is_first) target.speeds.push_back(speeds_.steadied(measured_speed(*workers[rank])));
    target.machines.push_back(target.speeds.size() - 1);
    target.memory_bytes = std::min(target.memory_bytes, hello.memory_bytes);
    if (hello.local_domain == 0 || (!is_first && hello.local_domain != workers[rank - 1]->hello.local_domain))
      target.within_machine = partition::kLoopbackTcp;
  }
  // Workers that share no memory may be in containers, each with its own limits.
  if (target.within_machine != partition::kSharedMemory) target.team = team_.value_or(1);
  target.stored_byte_ns = byte_ns_.value_or(0);
  target.links_at_once = links_at_once_;
  if (target.speeds.size() < 2) return target;
  partition::LinkCost& link = target.between_machines;
  link.latency_us = round_trip_us_.value_or(2 * link.latency_us) / 2;
  link.message_us = message_us_.value_or(link.message_us);
  link.byte_ns = byte_ns_.value_or(link.byte_ns);
  target.routes = routes_;
  return target;
}

}  // namespace loomsplit::coordinator
