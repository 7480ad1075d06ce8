// What the HTTP API calls, on any coordinator.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/ticket.h"
#include "coordinator/tiled_array.h"

namespace loomsplit::coordinator {

constexpr size_t kMaxBatch = 1000;
/// A longer `wait` is cut to this.
constexpr std::chrono::seconds kMaxWait{20};

/// Calls block, and may come from any thread. Each returns within about 10 s plus its `wait`, and may be repeated;
/// one that takes a `Change` then gives its first answer.
/// They throw `Error`: `not_found` also for another user's run, `denied` for what only an admin may do, `refused` at a
/// limit, `unavailable` if there is no scheduler or no majority. What they acknowledge or show is durable.
class RunService {
 public:
  virtual ~RunService() = default;

  /// Gives a receipt for each, in order. A key that is in use for other contents is refused.
  virtual std::vector<Receipt> submit_batch(const Change& change, std::vector<Submission> submissions) = 0;

  RunId submit(const Change& change, Submission submission) {
    const Receipt receipt = submit_batch(change, {std::move(submission)}).front();
    if (receipt.problem) throw Error(receipt.problem->kind, receipt.problem->message);
    return receipt.run;
  }

  /// Starts to compile for a submission whose inputs of floats are still on their way. The rest must be the caller's.
  virtual void foresee(const Caller& caller, const Submission& submission) = 0;

  /// If this repeats a submission that has taken effect, its receipts. It needn't be valid any longer.
  virtual std::optional<std::vector<Receipt>> earlier_receipts(const Change& change) = 0;

  /// Returns once the run has ended or `wait` has passed. Dates are seconds since 1970.
  ///   id, user, state, priority, attempts, submitted_at, ended_at (or null)
  ///   seconds     {upload, queued, compile, load, execute, store}, and their total
  ///   workers     how many it runs or ran on
  ///   error       null, or why it failed or was cancelled
  ///   resumable   whether `resume` would take it
  ///   failures    [{attempt, worker (or null), cause, at}], the latest few
  ///   resumed_from  [{loop, path: [{loop, iteration}], iteration}]
  ///   checkpoints   the same, with attempt, bytes, at and durable: the latest few
  ///   work_at_risk  while executing: {seconds, durable_seconds} that a restart would redo, and one from the store
  ///   computing   {worker: the share of its time}, and `waiting_for`: the one that holds up the others, or null
  ///   queue       while queued: {place (from 1, among the user's runs), reason}
  ///   loops       while running: {name: {iteration, iterations, instances}}
  virtual JsonText status(const Caller& caller, RunId run, Duration wait) = 0;

  /// With `outputs`, if it has succeeded.
  virtual std::pair<JsonText, std::optional<Outputs>> status_and_outputs(const Caller& caller, RunId run,
                                                                         Duration wait) = 0;
  /// Throws `not_found` unless the run is still there. It reads nothing from the store.
  virtual void check_visible(const Caller& caller, RunId run) = 0;

  /// `status`, where `workers` lists ids and `loops` is {name: {window, max_in_flight, workers: {id: {instances,
  /// iterations, digest}}}}; with messages {data, control}, messages_by_worker {id: {data, control}} and
  /// peak_memory_bytes {id: bytes}. In any state.
  virtual JsonText report(const Caller& caller, RunId run) = 0;

  /// Of the latest attempt, and empty before the first: {workers: [{id, operations}], loops: [{name, parent, leader,
  /// participants, links: [[from, to, bytes]]}], links (outside loops), links_left_out}
  virtual JsonText partition(const Caller& caller, RunId run) = 0;

  /// {runs, total}: the front of the caller's queue or, for an admin, of everyone's. A run is as in `list`, with
  /// `queue`.
  virtual JsonText queue(const Caller& caller) = 0;

  /// Throws `run_failed` with the cause if the run failed or was cancelled, and `invalid` if it hasn't ended.
  virtual Outputs outputs(const Caller& caller, RunId run) = 0;

  /// Logged values from position `from` on. If there are none yet, waits for some, or for the run's end. They are those
  /// of `build`, or else of the run's latest.
  virtual LogPage logged(const Caller& caller, RunId run, uint64_t from, Duration wait,
                         const std::optional<std::string>& build) = 0;

  /// What stands for the values that the latest build's log had no room for. Each name's are in order.
  virtual std::vector<LogSample> log_samples(const Caller& caller, RunId run) = 0;

  /// Some of the saved values from index `from` on, in order. None means that there are no more so far. A list that
  /// starts at 0 keeps to one build: `build`, or else the latest once it has ended the run or caught up.
  virtual SavedPage saved(const Caller& caller, RunId run, uint64_t from, const std::optional<std::string>& build) = 0;

  /// Of whichever build.
  virtual TiledArray saved_value(const Caller& caller, RunId run, uint64_t index) = 0;

  /// One for each durable checkpoint, the latest of each loop first. Throws `not_found` if `loop` is given and has
  /// none.
  virtual std::vector<LoopState> states(const Caller& caller, RunId run, const std::optional<std::string>& loop) = 0;

  /// Chrome trace events, each followed by a comma. Throws `invalid` unless the run asked for it and succeeded.
  virtual store::Blob timeline(const Caller& caller, RunId run) = 0;

  /// Does nothing to a run that has ended. Gives the status.
  virtual JsonText cancel(const Change& change, RunId run) = 0;

  /// Queues a run again that was cancelled, timed out or ran out of attempts. It carries on from its checkpoints, and
  /// its time limit starts afresh. Does nothing to a run that hasn't ended. Gives the status.
  virtual JsonText resume(const Change& change, RunId run, std::optional<double> time_limit) = 0;

  /// Forgets a run that has ended, with its key and its outputs. Does nothing if the caller has no such run.
  virtual void erase(const Change& change, RunId run) = 0;

  /// {runs: [{id, user, state, priority, attempts, workers, submitted_at, ended_at, error, key, small_inputs,
  /// executed_seconds}], next: id or null}
  virtual JsonText list(const Caller& caller, const RunQuery& query) = 0;

  /// The inputs of the caller's run with that key, or none.
  virtual NamedArrays inputs_of(const Caller& caller, const std::string& key) = 0;

  /// The run's user, and the files that it reads and writes. None if its submission is lost.
  virtual std::pair<std::string, files::RunFiles> files_of(const Caller& caller, RunId run) = 0;

  /// [{id, host, pid, address, state, runs, memory_bytes, planned_bytes}]. `runs` is a count, and `state` is idle,
  /// busy, draining, drained or lost.
  virtual JsonText workers(const Caller& caller) = 0;

  /// For admins. `name` is a worker's id or a machine. Its runs move elsewhere, and it gets none until undrained.
  virtual void set_drained(const Change& change, const std::string& name, bool drained) = 0;

  /// For admins. Replaces the user's limits, and gives those in force.
  virtual UserLimits set_limits(const Change& change, const std::string& user, const UserLimits& limits,
                                const std::map<Bytes, Bytes>& marks) = 0;

  /// The limits in force, defaults filled in. Users may ask for their own.
  virtual UserLimits limits(const Caller& caller, const std::string& user) = 0;

  /// What the user's runs and uploads kept in the store at the last pass over it. Users may ask for their own.
  virtual uint64_t stored_bytes(const Caller& caller, const std::string& user) = 0;

  /// Throws `refused` unless the caller's quota has room for those of the chunks that it doesn't count yet.
  virtual void check_quota(const Caller& caller, std::vector<store::ChunkRef> more) = 0;

  /// Gives the write's answer. `prepare` reads etcd, and isn't called if an earlier try has taken effect.
  virtual JsonText write(const Change& change, const std::function<Write()>& prepare) = 0;

  /// For a try that the coordinator itself turns down: no copy of it takes effect after this. Throws the request's
  /// refusal, and returns only if a copy has taken effect already.
  virtual void refuse(const Change& change, const Error& refusal) = 0;

  virtual Lease renew(const std::optional<Lease>& lease) = 0;

  /// None of the user's tries that are under way takes effect after this.
  virtual void void_leases(const std::string& user) = 0;

  /// Prometheus text. The cluster's figures come from the elected coordinator only, so that sums are right.
  virtual std::string metrics() = 0;

  /// Throws `unavailable` if the scheduler has another build, so that a client turns to a coordinator that has that
  /// one.
  virtual void check_build() = 0;

  /// Doesn't throw, and returns within about 2 s.
  virtual Health health() = 0;
};

}  // namespace loomsplit::coordinator
