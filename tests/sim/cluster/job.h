// What a user wants run, and what its workers were seen to do.
#pragma once

#include "base/time.h"
#include "coordinator/records.h"
#include "plan/plan.h"
#include "sim/truth.h"

namespace loomsplit::sim::cluster {

struct Job {
  Program program;
  Truth truth;
  coordinator::RunOptions options;
  Duration task_time{};                   ///< The most that an ordinary task takes.
  Duration iteration_time{};              ///< Of a timed job: what an innermost iteration takes on each worker.
  Duration quick_cost{}, durable_cost{};  ///< Of writing a checkpoint to a partner, and to the store.

  bool crashes_workers = false;  ///< So it must fail.

  uint32_t iterating = 0;                      ///< The latest attempt in which all workers have begun.
  std::map<uint32_t, uint32_t> workers_begun;  ///< By attempt.
  std::map<Path, Instant> first_done;          ///< Of a timed job: when each innermost iteration first ended.
  std::vector<Path> redone;                    ///< Each repeat of one.
  /// The iteration whose checkpoint some worker of the first attempt began to save, if that was never settled.
  std::optional<Path> unsettled;
};

/// A random program, slowed down to take seconds.
Job random_job(Random& random, Program (*write)(Random&) = generate);

/// Counted loops, one to three deep, that take about 25 s. Each innermost iteration logs one value.
Job timed_job(Random& random);

/// The same with so many devices, iterations of at most 0.25 s, and a length of about a minute.
Job long_job(Random& random, int devices = 3);

/// The same, with loops too short for a checkpoint of their own in a row, or with long intervals and long inner loops.
Job awkward_job(Random& random);

/// A row of loops that are each too short to save, by itself or in a loop. A value from each is an output.
Job row_job(Random& random);

/// A counted loop of independent solves that log, which overlap in tracks. Random programs hardly ever are.
Job solves_job();
/// A loop that saves a divided array, and a view of it, in each iteration.
Job snapshots_job(Random& random);
/// A loop that gathers a divided array by computed indices.
Job shuffling_job(Random& random);
/// A quick loop logs and saves much, beside a slow one that comes before it in the program.
Job overtaking_job();

/// Whether this task of a timed job does the work of an innermost iteration.
bool is_heavy(const plan::Frame& frame, const plan::Task& task);
/// Gives them the estimate that real work would have. An executor sends what it has before it starts such a task.
void weigh_heavy_tasks(plan::WorkerPlan& plan);

}  // namespace loomsplit::sim::cluster
