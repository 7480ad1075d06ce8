// What the worker's state machine has of the world. process.cpp is the real one, and the simulator has its own.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "net/bulk.h"
#include "plan/checkpoint_limits.h"
#include "protocol/replay_buffer.h"
#include "transport/mesh.h"
#include "worker/copy.h"
#include "worker/link_host.h"
#include "worker/loader.h"
#include "worker/long_block.h"
#include "worker/watchdog.h"

namespace loomsplit::worker {

class Attempt;

using Job = std::function<void()>;

/// The simulator shrinks these, so that its small values meet them.
struct Limits {
  size_t log_piece_bytes = protocol::kLogPieceBytes;  ///< Of a logged value, and of a batch of them. A multiple of 16.
  size_t log_window_bytes = 2 * log_piece_bytes;      ///< On their way to the scheduler. Heartbeats queue behind these.
  uint64_t shelf_write_bytes = 128 << 10;  ///< In flight for each core, however much that delays the run's packets.
  uint64_t shelf_read_bytes = 512 << 10;   ///< Of one call to a shelf.
  size_t resumes_loaded_first = plan::kResumesLoadedFirst;
};

/// One attempt's peers and executor. See `transport::Communicator` for the rules.
class AttemptHost {
 public:
  virtual ~AttemptHost() = default;

  virtual std::unique_ptr<runtime::Executor> make_executor(std::shared_ptr<const runtime::LinkedPlan> plan,
                                                           runtime::Start start, runtime::Host& attempt) = 0;
  /// The compute thread looks at the attempt again once it is done.
  virtual std::unique_ptr<LongBlock> compute_aside(Job block) = 0;
  virtual void start(transport::Receiver& receiver) = 0;
  virtual void send(runtime::Packets packets) = 0;
  virtual void finish() = 0;
  virtual void close() = 0;
  virtual bool receiving() const = 0;
  virtual bool spans_machines() const = 0;
};

enum class Chore : uint8_t { load, store_saves, store_outputs, copy_to_partner, copy_to_store };

struct WorkerHealth {
  Watchdog::Verdict verdict = Watchdog::Verdict::well;
  transport::LinkTimes links;
  bool falters = false;
  transport::LinkTroubles troubles;
  float starved = 0;
};

/// Any thread may call these, and none calls back before it returns. Jobs must not throw.
class Host : public LinkHost {
 public:
  virtual std::shared_ptr<AttemptHost> open(const protocol::StartAttempt& order, transport::FailureHandler failed) = 0;
  /// Takes the place of any earlier trial. See `RouteTrial`.
  virtual void time_routes(const protocol::TimeRoutes& order, std::function<void(std::vector<double>)> done) = 0;
  virtual void call_roll(const protocol::CallRoll& order, std::function<void(protocol::RollCalled)> done) = 0;
  virtual std::shared_ptr<CheckpointCopy> allocate(uint64_t bytes) = 0;
  /// The compute thread, with an idle team of that size.
  virtual void copy(ByteView from, char* to, uint32_t /*team*/) { from.copy(to, from.size()); }
  /// Caches leave so much to a neighbour, for as long as the result lasts.
  virtual std::shared_ptr<void> lend_memory(uint64_t bytes) = 0;
  /// See `kill_sibling`.
  virtual bool kill_neighbour(const protocol::KillHead& /*order*/) { return false; }

  /// Whether a job in the background may share its work among threads of its own.
  virtual bool has_threads() const { return false; }
  /// One at a time, in order. They may wait for the compute thread, so heartbeats must not wait for them.
  virtual void in_turn(Job job) = 0;
  virtual void in_background(Chore chore, Job job) = 0;
  virtual void on_compute_thread(Job job) = 0;
  /// The compute thread starts it, and runs it whenever it is ready, until it stops running.
  virtual void compute(std::shared_ptr<Attempt> attempt) = 0;
  /// An attempt may have ended, or be ready again.
  virtual void wake() = 0;

  // Only inside `Worker::tick`.

  /// Once for each heartbeat.
  virtual WorkerHealth check_health() = 0;

  // Only in the background: these block, and throw an `Error` if the store or the shelf fails. See `Loader`.

  virtual std::shared_ptr<const runtime::LinkedPlan> load_plan(const protocol::StartAttempt& order) = 0;
  /// One that `has_threads` calls `has_room` once its caches have made room for the whole plan.
  virtual LoadedInputs load_inputs(const plan::WorkerPlan& plan, const protocol::StartAttempt& order,
                                   const std::atomic<bool>& abandoned, const Job& has_room) = 0;
  virtual runtime::Resume load_checkpoint(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                                          const std::atomic<bool>& abandoned) = 0;
  virtual std::vector<store::Blob> put(protocol::AttemptId attempt, std::span<const ByteView> values,
                                       const std::atomic<bool>& abandoned) = 0;
  /// See `worker::write_files`. A world without files has nothing to do.
  virtual std::map<uint32_t, files::BlockChecksums> write_files(const files::WorkerFiles& /*files*/,
                                                                uint32_t /*attempt*/, const plan::WorkerPlan& /*plan*/,
                                                                std::span<ByteView> /*values*/,
                                                                const std::atomic<bool>& /*abandoned*/) {
    return {};
  }
  /// Throws `unavailable` if this machine can't use that storage of a user's just now. It must not wait without bound.
  virtual void try_storage(const files::Access& /*access*/, const protocol::Storage& /*storage*/) {}
  /// `before_chunk` may throw, which ends the write.
  virtual store::Blob put_checkpoint(ByteView pieces, store::Claim claim,
                                     const std::function<void()>& before_chunk) = 0;
  /// Has `Worker::serve_shelf` answer there. See `net::BulkClient::call`.
  virtual Duration call_shelf(const protocol::ShelfPass& shelf, const net::BulkRequest& request,
                              const net::StillWanted& check) = 0;
};

}  // namespace loomsplit::worker
