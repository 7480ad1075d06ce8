#include "coordinator/compiler/turns.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace loomsplit::coordinator::compiler {

void Turns::add(Id id, const std::string& user, Lane lane, uint64_t bytes) {
  jobs_[id] = {user, lane, bytes};
  if (std::ranges::count(users_, user) == 0) users_.push_back(user);
}

void Turns::remove(Id id) {
  running_.erase(id);
  const std::string user = std::move(jobs_.extract(id).mapped().user);
  if (std::ranges::count(jobs_ | std::views::values, user, &Job::user) == 0) users_.remove(user);
}

void Turns::put_back(Id id) {
  running_.erase(id);
  jobs_.at(id).running_in.reset();
}

void Turns::measure(Id id, Duration age, uint64_t resident_bytes) {
  Job& job = jobs_.at(id);
  job.is_long |= age > kExpressTime;
  job.resident_bytes = resident_bytes;
}

size_t Turns::running(Lane lane, const std::string* user) const {
  return std::ranges::count_if(running_ | std::views::values, [&](const Job* job) {
    return job->running_in == lane && (user == nullptr || job->user == *user);
  });
}

/// A user takes another slot only while more are free than they hold, so some are left for the next to come.
bool Turns::has_slot(const Job& job) const { return slots_ - running(job.lane) > running(job.lane, &job.user); }

std::optional<Turns::Id> Turns::start_one() {
  const auto start = [&](Id id, Lane lane) {
    Job& job = *(running_[id] = &jobs_.at(id));
    job.running_in = lane;
    job.resident_bytes = 0;
    return id;
  };
  const bool has_heavy = std::ranges::any_of(running_ | std::views::values, &Job::is_heavy);
  std::map<std::string_view, Id> heads;
  std::optional<Id> smallest;
  for (const auto& [id, job] : jobs_) {
    if (!job.running_in && !(job.is_heavy && has_heavy) && has_slot(job)) heads.try_emplace(job.user, id);
    if (job.wants_express() && (!smallest || job.bytes < jobs_.at(*smallest).bytes)) smallest = id;
  }
  const auto user = std::ranges::find_if(users_, [&](const std::string& name) { return heads.contains(name); });
  if (user != users_.end()) {
    users_.splice(users_.end(), users_, user);
    return start(heads.at(*user), jobs_.at(heads.at(*user)).lane);
  }
  if (smallest && running(Lane::express) < kExpressSlots) return start(*smallest, Lane::express);
  return std::nullopt;
}

std::optional<Turns::Id> Turns::stop_one() {
  if (const std::optional<Id> id = relieve_memory()) return id;
  for (const auto& [id, job] : running_) {
    if (job->running_in != Lane::express || !job->is_long) continue;
    if (has_slot(*job)) {
      job->running_in = job->lane;
    } else if (running(Lane::express) == kExpressSlots &&
               std::ranges::any_of(jobs_ | std::views::values, &Job::wants_express)) {
      const Id stopped = id;
      put_back(stopped);
      return stopped;
    }
  }
  return std::nullopt;
}

/// The job that is heavy already goes on, or else the largest. The next largest waits until that is done.
std::optional<Turns::Id> Turns::relieve_memory() {
  std::vector<std::pair<Id, Job*>> by_right(running_.begin(), running_.end());
  uint64_t total = 0;
  for (const auto& [id, job] : by_right) total += job->resident_bytes;
  if (total <= memory_bytes_ || by_right.size() < 2) return std::nullopt;
  std::ranges::sort(by_right, std::greater{}, [](const auto& entry) {
    return std::tuple(entry.second->is_heavy, entry.second->resident_bytes, entry.first);
  });
  by_right[0].second->is_heavy = by_right[1].second->is_heavy = true;
  put_back(by_right[1].first);
  return by_right[1].first;
}

}  // namespace loomsplit::coordinator::compiler
