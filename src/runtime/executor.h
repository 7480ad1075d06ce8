// One worker's part of one attempt: a state machine with no I/O, clock or thread of its own.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "kernels/cutoff.h"
#include "plan/plan.h"
#include "runtime/records.h"
#include "tape/program.h"

namespace loomsplit::runtime {

/// Packets that leave together, each with its peer.
using Packets = std::span<const std::pair<plan::Rank, ByteView>>;

/// The executor's view of the world. No call may block, or call back into the executor.
/// Views are valid during the call only.
class Host {
 public:
  virtual ~Host() = default;

  /// Each packet must reach its peer's executor for this attempt at least once, whole, in any order.
  virtual void send(Packets packets) = 0;

  virtual Instant now() = 0;

  /// A carried value that this worker is home to, and that is no mirror.
  virtual void save_piece(const CheckpointName& name, const StatePart& part, ByteView data) = 0;

  /// This worker has handed over all its pieces, if any, and finished every earlier iteration.
  /// A checkpoint counts once every participant of the loop has said so and the pieces are stored.
  virtual void checkpoint_reached(const CheckpointName& name) = 0;

  /// An instance waits for a `Resume` that isn't loaded. Answer with `Executor::supply`; until then no other is asked
  /// for.
  virtual void want_resume(const CheckpointName& /*name*/) {}

  /// The value of an `emit` node, with its NaNs as they are.
  virtual void emit(NodeId node, const Path& path, ByteView data) = 0;

  /// An operation failed, earlier in program order than any that is known here. The executor carries on, with zeros
  /// for its result, so that a still earlier failure can come to light.
  virtual void failed(const Fault& fault) = 0;
};

/// Watches blocks run, for timelines and tests.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void block_started(plan::FrameId frame, plan::TaskId task, const Path& path) = 0;
  virtual void block_ended() = 0;

  /// In a stay, the team runs the body's block and then the next step's condition, perhaps many times.
  virtual void stay_started(plan::FrameId frame, plan::TaskId body, const Path& path) {
    block_started(frame, body, path);
  }
  virtual void stay_ended(int64_t /*rounds*/) { block_ended(); }
};

/// A checkpoint that an instance jumps to. All workers of an attempt must be given the same names.
struct Resume {
  struct Value {
    std::shared_ptr<char[]> data;
    uint64_t bytes = 0;
  };

  CheckpointName name;
  std::vector<Value> carried;  ///< For each of this worker's `Frame::carried` in that loop.
  bool loaded = true;          ///< Otherwise it has only its name, until its instance is reached.
};

/// What one worker knows of a checkpoint, beside its pieces.
struct Reached {
  Instant entered;        ///< Its instance.
  Tally inner;            ///< Of the loops that are led here, within the iterations before it in this attempt.
  bool is_spare = false;  ///< Only the leader knows.
};

class Profiler;

struct Start {
  std::vector<ByteView> inputs;  ///< For each of `WorkerPlan::inputs`, aligned to its dtype. They outlive the executor.
  std::vector<Resume> resumes;   ///< At most one for each instance.
  std::optional<Duration> checkpoint_every;
  Observer* observer = nullptr;
  /// Blocks that take a while run under this, so that any thread can abandon them. The executor sets its limit.
  kernels::Cutoff* cutoff = nullptr;
  /// With a cutoff: a block that is likely to take this long is left to `compute_long_block`.
  Duration long_block = Duration::max();
  Profiler* profiler = nullptr;
  bool times_statements = false;  ///< For the profiler, by the real clock.
};

/// A plan with its tapes bound to this processor. Immutable, so that attempts can share it.
class LinkedPlan;
std::shared_ptr<const LinkedPlan> link(plan::WorkerPlan plan, const tape::Engine& engine = {});
const plan::WorkerPlan& plan_of(const LinkedPlan& linked);

class Executor {
 public:
  /// Calls nothing on `host` before the first `receive` or `run`, so it can be made on another thread.
  Executor(std::shared_ptr<const LinkedPlan> plan, Start start, Host& host);
  ~Executor();

  /// Files a packet. Follow it with `run`. Throws `ErrorKind::invalid` if the packet doesn't fit the plan.
  void receive(plan::Rank from, ByteView packet);

  /// Runs ready tasks until none is left, or their estimated cost passes `budget` (at least one runs), and sends what
  /// they made. Returns whether more can run. After an exception the executor is spent.
  bool run(Duration budget);

  /// `run` has come to a long block. Until `finish_long_block`, it runs only tasks that are short and small.
  bool has_long_block() const;
  bool long_block_may_not_end() const;
  /// For any thread, side by side with other calls.
  void compute_long_block();
  /// Once that has returned. Follow it with `run`.
  void finish_long_block();

  /// All that can fail or log here before this moment has run, and the host has been told. It never goes back.
  plan::Moment frontier() const;
  /// The run fails at this moment or earlier, so what comes later needn't be computed.
  void skip_from(const plan::Moment& failure);

  /// What `Host::want_resume` asked for. Follow it with `run`.
  void supply(Resume resume);

  /// On a loop's leader: the last checkpoint is stored or given up, so the next may be marked. Follow it with `run`.
  void checkpoint_settled(LoopId loop);
  /// An exit that is to be saved waits for that, but not for long. So call this now and then, and `run` if it is true.
  bool review_held_exits();
  /// Replaces `Start::checkpoint_every` for one loop.
  void space_checkpoints(LoopId loop, Duration interval);
  void add_marks(LoopId loop, const ExtraMarks& marks);
  /// Ask during `Host::checkpoint_reached`.
  Reached describe(const CheckpointName& name) const;
  /// If checkpoints are on, each loop that is led here marks one as soon as it can.
  void want_checkpoints();

  /// This worker's part is done, and all that it owes to others has been handed to the host.
  bool finished() const;

  /// Once finished: the bytes of each of `WorkerPlan::outputs`, with canonical NaNs. They last as long as the executor.
  std::vector<ByteView> outputs();

  /// The innermost frame that is under way, among that of the latest task and those around it.
  plan::FrameId current_frame() const;
  Stats stats() const;
  /// As in `stats`, but quick.
  uint64_t peak_memory_bytes() const;

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace loomsplit::runtime
