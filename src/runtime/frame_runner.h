// Runs one track of one frame on one worker. frame_dataflow.cpp has what happens within a step, and frame_lifecycle.cpp
// how instances are entered, and steps gated and retired. frame_strands.cpp gives the tasks of strands their turns,
// frame_stays.cpp leaves iterations to the team, frame_leaps.cpp does several as one block, and frame_order.cpp says
// where steps stand in program order.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "runtime/arrivals.h"
#include "runtime/control_loop.h"
#include "runtime/executor.h"
#include "runtime/leader.h"
#include "runtime/linked_plan.h"
#include "runtime/outbox.h"
#include "runtime/ready_queue.h"

namespace loomsplit::runtime {

class Tracks;

/// What one block needs while it is under way.
struct BlockSpace {
  BlockSpace(size_t most_buffers, std::span<char> scratch)
      : buffers(most_buffers), outputs(most_buffers), scratch(scratch) {}

  std::vector<char*> buffers;
  /// They fill their slots only when the block ends, since an `exit` may meanwhile take away all their readers.
  std::vector<Buffer*> outputs;
  std::span<char> scratch;
};

/// What the frames of one executor share.
struct Context {
  const LinkedPlan& plan;
  Host& host;
  Start start;
  BufferPool pool{plan.size_classes, plan.plan.memory.slots};
  Outbox outbox{plan.plan, host};
  ReadyQueue ready;
  uint64_t scratch_bytes = std::max(plan.scratch_bytes, plan.plan.memory.scratch);
  AlignedBytes scratch = allocate_aligned(scratch_bytes);
  BlockSpace space{plan.max_block_buffers, {scratch.get(), scratch_bytes}};
  std::vector<std::unique_ptr<Tracks>> frames;
  std::vector<FrameRunner*> awake;             ///< Frames that may be able to enter, gate or retire.
  std::vector<FrameRunner*> talking;           ///< Frames that may have control records to send.
  std::vector<FrameRunner*> awaiting_resumes;  ///< The first one's has been asked for.
  std::vector<FrameRunner*> holding_exits;     ///< See `Leader::holds_exit`.
  std::shared_ptr<uint32_t> open_marks = std::make_shared<uint32_t>();
  uint64_t steps_reached = 0;
  std::optional<plan::Moment> failure;  ///< The earliest that is known, here or elsewhere.
};

class FrameRunner {
 public:
  FrameRunner(Context& context, const LinkedFrame& linked, uint32_t track, Marking& marking);

  /// For the root frame, whose only step is never retired.
  Step& start_root();

  void receive(plan::Rank from, const wire::Value& header, ByteView data);
  void receive(plan::Rank from, const wire::Decision& decision);
  void receive(plan::Rank from, const wire::Progress& progress);

  /// Queues an instance in this step of the parent frame.
  void admit(Step& parent);
  void wake();

  void run(Step& step, const plan::Task& task);

  /// `run` for a `compute` task, in three parts. The second touches only the block's buffers and its space.
  void begin_block(Step& step, const plan::Task& task);
  std::optional<tape::Failure> compute_block(const plan::Task& task, const BlockSpace& space, kernels::Cutoff* cutoff,
                                             bool is_long = false) const;
  void end_block(Step& step, const plan::Task& task, const std::optional<tape::Failure>& failure);

  struct Stayed {
    Duration cost{};
    uint64_t tasks = 0;  ///< Those that it stands for.
  };
  bool is_stay(const plan::Task& task) const { return &task == &linked_.stay; }
  /// `run` for that task.
  Stayed stay(Step& step, Duration budget);

  plan::Moment moment_of(const Step& step, plan::Position position) const;
  /// The position from which nothing in this step matters, since the run fails before it.
  plan::Position first_unwanted(const Step& step) const;
  /// If the oldest step here belongs to that step of the parent frame: the first moment that may yet fail or log.
  std::optional<plan::Moment> frontier_within(const Step* parent) const;

  /// Whether all that comes before the task on this worker is done, here and in the loops around.
  bool is_first_unfinished(const Step& step, const plan::Task& task) const;

  /// Enters, gates and retires as far as it can.
  void advance();

  void send_due_control() { control_.send_due(context_.outbox, frame_.control.trips ? &parent().control_ : nullptr); }
  /// Returns whether the frame must stay in `Context::talking`.
  bool send_riding_control() { return talking_ = control_.send_riders(context_.outbox); }

  const std::deque<Instance>& instances() const { return instances_; }
  LoopStats stats() const;
  /// See `Stats::latest_tasks`.
  uint64_t latest_task() const { return latest_task_; }
  void note_task(uint64_t number) { latest_task_ = number; }

 private:
  // Within a step.
  void open_scope(Step& step, plan::ScopeId scope);
  void kill_scope(Step& step, plan::ScopeId scope);
  void satisfy(Step& step, plan::TaskId task, uint32_t count);
  void fill(Step& step, plan::SlotId slot, Buffer* buffer);
  void publish(Step& step, const Publication& publication);
  void send(Step& step, plan::SlotId slot);
  void send_bundle(Step& step, const plan::Bundle& bundle, ByteView bytes);
  void receive_fragment(plan::Rank from, const wire::Value& header, const wire::Fragment& fragment, ByteView data);
  void collect_bundle(Step& step, plan::SlotId slot);
  /// Null if the slot has had its value.
  Step* step_awaiting(const wire::Value& header, plan::SlotId slot);
  void arrive(Step& step, plan::SlotId slot, Buffer* buffer);
  void release(SlotState& slot);
  void drop_use(Step& step, plan::SlotId slot);
  void release_inputs(Step& step, std::span<const plan::Operand> inputs);
  void finish_task(Step& step, const plan::Task& task);
  void count_done(Step& step);
  void end_run(Step& step, const plan::Task& task);
  void separate_twins(Step& step, const plan::Task& task);
  void pass_on(Step& step, const plan::Task& task, Step& target);
  Buffer* copy_for(plan::SlotId slot, ByteView data);
  ByteView view(const Step& step, plan::SlotId slot) const;
  static Buffer* buffer_of(const Step& step, plan::Operand operand);
  plan::TaskId id_of(const plan::Task& task) const { return &task - frame_.tasks.data(); }
  Path path_of(const Step& step) const;

  // Strands.
  void advance_strand(uint32_t strand);
  void advance_strands();

  // From step to step.
  bool enter_instance();
  Buffer* restore(const Resume& resume, size_t index);
  Step& find_or_add(Tag tag);
  Step& reach(Tag tag, Instance& instance);
  void lead();
  void foresee();
  bool pass_gate();
  void hand_over(Step& step, const plan::Carried& carried);
  void retire_steps();
  void retire(Step& step);
  CheckpointName checkpoint_name(const Step& step) const;
  FrameRunner& parent() const;
  const plan::Task& entry_task() const { return parent().frame_.tasks[linked_.entry]; }

  // Stays and leaps.
  bool is_alone_at_gate(Instant now) const;
  void advance_gate(Step& step, int64_t reached, int64_t rounds, Instant now);
  bool choose_leap();
  void end_leap(Step& step);
  bool may_stay();
  std::optional<tape::ResidentLoop::Stay> run_in_team(Step& step, int64_t most_rounds);

  // In program order.
  void report_failure(const Step& step, const tape::Failure& failure);

  Context& context_;
  const LinkedFrame& linked_;
  const plan::Frame& frame_;
  ControlLoop control_;
  Arrivals arrivals_;
  std::optional<Leader> leader_;
  std::optional<bool> verdict_;  ///< On the leader: the predicate of the step at the gate.

  /// How far a strand has come.
  struct Turn {
    uint64_t ordinal = 0;  ///< The step's.
    uint32_t position = 0;
    bool given = false;
  };
  std::vector<Turn> turns_;

  std::deque<Step*> admitted_;
  std::deque<Instance> instances_;
  std::vector<std::unique_ptr<Step>> steps_;  ///< By tag.
  std::vector<std::unique_ptr<Step>> spare_steps_;
  Step* at_gate_ = nullptr;
  std::optional<Tag> retired_;
  uint64_t steps_reached_ = 0;
  uint64_t bodies_opened_ = 0;
  uint64_t digest_ = 0;
  int64_t latest_iteration_ = 0;
  Duration pace_ = Duration::max();          ///< Of a resident loop's latest iterations.
  std::optional<Instant> left_to_tasks_at_;  ///< When the last iteration began, if it wasn't in a stay.
  const plan::Leap* leap_ = nullptr;         ///< Queued or under way. The frame has no other task meanwhile.
  bool goes_on_after_leap_ = false;
  bool awake_ = false;
  bool talking_ = false;
  uint64_t latest_task_ = 0;
};

}  // namespace loomsplit::runtime
