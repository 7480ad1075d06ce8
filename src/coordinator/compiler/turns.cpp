#include "coordinator/compiler/turns.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

namespace loomsplit::coordinator::compiler {
namespace {

constexpr std::pair<Pool, size_t> kTrialSlots[] = {{Pool::proven, 2}, {Pool::newest, 2}, {Pool::smallest, 1}};
/// While all of a pool's jobs have taken longer than this, they may all be hung.
constexpr Duration kLongJob = std::chrono::seconds(2);

/// Nothing tells which of two is hung. So one goes on until it has had twice the other's time, and little is thrown
/// away.
bool has_had_its_turn(Duration own, Duration others) { return own > 2 * std::max(others, kTrialTime); }

}  // namespace

void Turns::add(Id id, const std::string& user, Pool pool, const store::Digest& graph, uint64_t bytes) {
  jobs_[id] = {user, pool, graph, bytes};
  if (std::ranges::count(users_, user) == 0) users_.push_back(user);
}

void Turns::remove(Id id) {
  const Job job = std::move(jobs_.extract(id).mapped());
  const std::string& user = job.user;
  // This replaces no earlier verdict.
  if (running_.erase(id) > 0 && job.pool != Pool::reading)
    verdicts_.insert(job.graph, std::make_shared<Verdict>(Verdict::quick), 1);
  if (std::ranges::count(jobs_ | std::views::values, user, &Job::user) == 0) users_.remove(user);
  if (job.is_heavy && std::ranges::none_of(jobs_ | std::views::values, &Job::is_heavy)) heavy_time_.clear();
}

void Turns::put_back(Id id) {
  running_.erase(id);
  jobs_.at(id).running_in.reset();
}

void Turns::measure(Id id, Duration spent, uint64_t resident_bytes) {
  Job& job = jobs_.at(id);
  const Duration more = spent - std::exchange(job.spent, spent);
  job.served += more;
  if (job.is_heavy) heavy_time_[job.user] += more;
  job.resident_bytes = resident_bytes;
  if (spent <= kTrialTime || verdict_on(job) == Verdict::slow) return;
  verdicts_.erase(job.graph);
  verdicts_.insert(job.graph, std::make_shared<Verdict>(Verdict::slow), 1);
}

Turns::Verdict Turns::verdict_on(const Job& job) const {
  const auto verdict = verdicts_.find(job.graph);
  return verdict ? *verdict : Verdict::none;
}

std::optional<Turns::Id> Turns::next_trial(Pool pool) const {
  std::optional<Id> next;
  for (const auto& [id, job] : jobs_) {
    const Verdict verdict = verdict_on(job);
    if (job.running_in || job.is_heavy || verdict == Verdict::slow) continue;
    if (pool == Pool::proven && verdict != Verdict::quick) continue;
    if (pool != Pool::smallest || !next || job.bytes < jobs_.at(*next).bytes) next = id;
  }
  return next;
}

size_t Turns::running(Pool pool, const std::string* user) const {
  return std::ranges::count_if(running_ | std::views::values, [&](const Job* job) {
    return job->running_in == pool && (user == nullptr || job->user == *user);
  });
}

/// A user takes another slot only while more are free than they hold, so some are left for the next to come.
bool Turns::has_slot(const Job& job) const { return slots_ - running(job.pool) > running(job.pool, &job.user); }

std::optional<Turns::Id> Turns::start_one() {
  const auto start = [&](Id id, Pool pool) {
    Job& job = *(running_[id] = &jobs_.at(id));
    job.running_in = pool;
    job.spent = {};
    job.resident_bytes = 0;
    return id;
  };
  const bool has_heavy = std::ranges::any_of(running_ | std::views::values, &Job::is_heavy);
  const std::optional<Id> heavy = has_heavy ? std::nullopt : next_heavy();
  std::map<std::string_view, Id> heads;
  for (const auto& [id, job] : jobs_) {
    if (!job.running_in && (!job.is_heavy || id == heavy) && has_slot(job)) heads.try_emplace(job.user, id);
  }
  const auto user = std::ranges::find_if(users_, [&](const std::string& name) { return heads.contains(name); });
  if (user != users_.end()) {
    users_.splice(users_.end(), users_, user);
    return start(heads.at(*user), jobs_.at(heads.at(*user)).pool);
  }
  for (const auto& [pool, slots] : kTrialSlots) {
    if (const std::optional<Id> id = running(pool) < slots ? next_trial(pool) : std::nullopt) return start(*id, pool);
  }
  return std::nullopt;
}

std::optional<Turns::Id> Turns::stop_one() {
  if (const std::optional<Id> id = relieve_memory()) return id;
  if (const std::optional<Id> id = rotate_heavy_jobs()) return id;
  for (const Pool pool : {Pool::reading, Pool::compiling, Pool::restarting}) {
    if (const std::optional<Id> id = unblock(pool)) return id;
  }
  for (const auto& [id, job] : running_) {
    const auto* trial = std::ranges::find(kTrialSlots, *job->running_in, &std::pair<Pool, size_t>::first);
    if (trial == std::end(kTrialSlots) || verdict_on(*job) != Verdict::slow) continue;
    if (has_slot(*job)) {
      job->running_in = job->pool;
    } else if (running(trial->first) == trial->second && next_trial(trial->first)) {
      const Id stopped = id;
      put_back(stopped);
      return stopped;
    }
  }
  return std::nullopt;
}

std::pair<Duration, Duration> Turns::compare(const Job& left, const Job& right) const {
  if (left.user == right.user) return {left.served, right.served};
  return {heavy_time_.at(left.user), heavy_time_.at(right.user)};
}

std::optional<Turns::Id> Turns::next_heavy() const {
  std::optional<Id> next;
  for (const auto& [id, job] : jobs_) {
    if (!job.is_heavy || job.running_in) continue;
    if (!next || std::apply(std::less{}, compare(job, jobs_.at(*next)))) next = id;
  }
  return next;
}

std::optional<Turns::Id> Turns::rotate_heavy_jobs() {
  const auto running = std::ranges::find_if(running_, [](const auto& entry) { return entry.second->is_heavy; });
  const std::optional<Id> next = running == running_.end() ? std::nullopt : next_heavy();
  if (!next) return std::nullopt;
  const auto [id, job] = *running;
  const auto [own, others] = compare(*job, jobs_.at(*next));
  if (!has_had_its_turn(own, others)) return std::nullopt;
  put_back(id);
  return id;
}

/// Only the youngest of a pool's jobs gives way, so a long queue of slow graphs wastes one slot at most.
std::optional<Turns::Id> Turns::unblock(Pool pool) {
  if (running(pool) < slots_) return std::nullopt;
  std::optional<Id> youngest, next;
  for (const auto& [id, job] : jobs_) {
    if (job.running_in == pool && (!youngest || job.spent < jobs_.at(*youngest).spent)) youngest = id;
    const bool is_shut_out = job.pool == pool && !job.running_in && !job.is_heavy && running(pool, &job.user) == 0;
    if (is_shut_out && (!next || job.served < jobs_.at(*next).served)) next = id;
  }
  if (!next || !has_had_its_turn(jobs_.at(*youngest).served, std::max(jobs_.at(*next).served, kLongJob / 2)))
    return std::nullopt;
  users_.splice(users_.begin(), users_, std::ranges::find(users_, jobs_.at(*next).user));
  put_back(*youngest);
  return youngest;
}

void Turns::mark_heavy(Job& job) {
  if (!std::exchange(job.is_heavy, true)) heavy_time_[job.user] += job.served;
}

/// Of the two largest, the one that has had more time is likelier to be hung, so it gives way.
std::optional<Turns::Id> Turns::relieve_memory() {
  std::vector<std::pair<Id, Job*>> largest(running_.begin(), running_.end());
  uint64_t total = 0;
  for (const auto& [id, job] : largest) total += job->resident_bytes;
  if (total <= memory_bytes_ || largest.size() < 2) return std::nullopt;
  std::ranges::sort(largest, std::greater{}, [](const auto& entry) { return entry.second->resident_bytes; });
  for (const auto& [id, job] : std::span(largest).first(2)) mark_heavy(*job);
  const Id id = largest[std::apply(std::less{}, compare(*largest[0].second, *largest[1].second)) ? 1 : 0].first;
  put_back(id);
  return id;
}

}  // namespace loomsplit::coordinator::compiler
