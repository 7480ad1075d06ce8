// How a run leaves workers that are drained or stopping. If it can't take its work elsewhere, it stays on drained
// ones until it has finished, and waits for others in the place of stopping ones.
#include <algorithm>

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// After a move that was called off, or a plan that didn't fit.
constexpr Duration kLookAgainAfter = std::chrono::seconds(10);

}  // namespace

void Run::leave(const protocol::WorkerId& worker, const std::string& cause) {
  const bool has_just_begun = attempt().age().value_or(kShortestStint) < kShortestStint;
  if (has_just_begun && attempt().reading().all_iterations == 0) return set_back({worker, cause, /*strikes=*/0});
  planner_->forced_moves.insert(record().attempts);
  move(phase::Stop::Purpose::move, fmt::format("worker {} {}", worker, cause));
}

void Run::heed_notice() {
  const auto stopping = std::ranges::find_if(crew(), [](const Worker* one) { return one->stopping_since.has_value(); });
  if (stopping == crew().end()) return;
  if (in<phase::Compiling>()) return wait_again();
  if (!heeds_notice() || may_hear_of_old_checkpoint()) return;
  in<phase::Working>()->has_notice = true;
  if (in<phase::Executing>()) leave((*stopping)->hello.id, "was stopped");
}

/// Other runs may keep their memory for longer than this one needs to finish.
Prospect Run::prospect_elsewhere() const {
  const Placement sound(context_.pool, context_.pool.sound(context_.now(), id_), context_.policy);
  return planner_->prospect(sound, context_.allowance_of(record().user, crew().size()), Counting::free_memory);
}

void Run::leave_drained() {
  const bool has_drains = !context_.registry.cluster().drained.empty();
  const auto drained = has_drains ? std::ranges::find_if(crew(), &Worker::drained) : crew().end();
  if (auto* working = in<phase::Working>()) {
    working->drained_since =
        drained == crew().end() ? std::nullopt : std::optional(working->drained_since.value_or(context_.now()));
  }
  if (drained == crew().end() || context_.pool.sound(context_.now(), id_).empty()) return;
  if (in<phase::Compiling>() && (record().attempts == 0 || prospect_elsewhere().lineup)) {
    falls_back_ = false;
    return wait_again();
  }
  if (!is_working() || may_hear_of_old_checkpoint()) return;
  const bool is_stuck = is_stuck_in_map(in<phase::Working>()->drained_since.value());
  if (!is_stuck && !(in<phase::Executing>() && can_checkpoint())) return;
  if (context_.now() < in<phase::Working>()->stays_until || planner_->is_trying()) return;

  const auto [lineup, missing] = prospect_elsewhere();
  if (missing) return planner_->try_target(*missing, requester(), in_this_phase([this] { leave_drained(); }));
  in<phase::Working>()->stays_until = context_.now() + kLookAgainAfter;
  if (!lineup) return;
  if (is_stuck) return cut_map_short(/*set_aside=*/false, fmt::format("worker {} was drained", (*drained)->hello.id));
  leave((*drained)->hello.id, "was drained");
  if (auto* stopping = in<phase::Stopping>()) stopping->stop.bytes_elsewhere = lineup->plan->most_memory_bytes();
}

bool Run::may_fall_back_on(const Worker& worker) const {
  return is_coming_back() && worker.drained && worker.last_undrained >= lost_workers_at_ &&
         context_.now() < worker.last_undrained + kLongestTurn;
}

void Run::fall_back_on_drained() {
  if (!restarting() || falls_back_ || context_.registry.cluster().drained.empty()) return;
  if (std::ranges::any_of(context_.pool.by_id(), [&](const Worker* worker) { return may_fall_back_on(*worker); }))
    context_.admission_due = falls_back_ = true;
}

std::vector<Worker*> Run::workers_to_start_on() const {
  std::vector<Worker*> workers = context_.pool.usable(context_.now(), id_);
  if (!falls_back_) return workers;
  std::ranges::copy_if(context_.pool.by_id(), std::back_inserter(workers), [&](const Worker* worker) {
    return may_fall_back_on(*worker) && context_.pool.is_fit(*worker, context_.now());
  });
  std::ranges::sort(workers, in_rank_order);
  return workers;
}

/// Other machines may have been drained or filled since it was told to stop, and it can't go back to a drained one.
bool Run::has_nowhere_to_go() const {
  if (in<phase::Working>()->has_notice) return false;
  if (std::ranges::any_of(crew(), &Worker::drained)) return !prospect_elsewhere().lineup;
  return in<phase::Stopping>()->stop.purpose == phase::Stop::Purpose::move &&
         context_.pool.usable(context_.now()).empty();
}

}  // namespace loomsplit::coordinator
