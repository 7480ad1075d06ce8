#include "runtime/executor.h"

#include <algorithm>
#include <map>

#include "base/rounding.h"
#include "kernels/kernel.h"
#include "runtime/profiler.h"
#include "runtime/tracks.h"

namespace loomsplit::runtime {

class Executor::Engine {
 public:
  Engine(std::shared_ptr<const LinkedPlan> plan, Start start, Host& host)
      : plan_(std::move(plan)), context_{.plan = *plan_, .host = host, .start = std::move(start)} {
    for (const LinkedFrame& frame : plan_->frames) {
      context_.frames.push_back(std::make_unique<Tracks>(context_, frame));
    }
    root_ = &context_.frames.front()->track_of(0).start_root();
    if (context_.start.times_statements) profiler_->time_statements(plan_->team ? plan_->team->size() : 1);
  }
  Engine(const Engine&) = delete;
  ~Engine() {
    if (plan_->team) plan_->team->shed_memory();
  }

  void receive(plan::Rank from, ByteView packet) {
    ++received_;
    wire::parse(packet, [&](const auto& record, auto... data) {
      const std::optional<uint32_t> index = plan_->find(record.frame);
      require(index.has_value(), "a packet names frame {}, in which this worker has no part", record.frame);
      context_.frames[*index]->track_of(record.instance).receive(from, record, data...);
    });
  }

  bool run(Duration budget) {
    advance_frames();
    const bool had_long_block = has_long_block();
    if (!had_long_block) resume_put_off();
    for (bool first = true; can_run() && (first || budget > Duration::zero());) {
      const ReadyTask ready =
          context_.ready.pop(/*slow_first=*/passed_over_ > kMostPassedOver && context_.ready.has_slow());
      const bool quick = ReadyQueue::is_quick(*ready.task);
      if (!quick && !has_its_turn(ready)) {
        awaiting_turns_.push_back(ready);
        continue;
      }
      if (long_block_ ? !fits_beside_long_block(*ready.task) : !quick && gives_way(ready)) {
        put_off_.push_back(ready);
        continue;
      }
      if (!quick) flush();
      if (unflushed_ > plan_->plan.batch_delay) flush_values();
      const bool values_wait = !context_.outbox.empty();
      const Duration cost = cost_of(*ready.task);
      passed_over_ = quick && context_.ready.has_slow() ? passed_over_ + cost : Duration::zero();
      if (quick) {
        run_at_once(ready);
      } else if (ready.frame->is_stay(*ready.task)) {
        FrameRunner::Stayed stayed;
        profiled(profiler_ ? profiler_->stays(ready.frame->id()) : 0,
                 [&] { stayed = ready.frame->stay(*ready.step, budget); });
        budget -= stayed.cost;
        tasks_ += stayed.tasks;
      } else {
        run_slow(ready);
      }
      budget -= cost;
      if (values_wait) unflushed_ += cost;
      first = false;
      ready.frame->note_task(++tasks_);
      latest_frame_ = ready.frame;
      if (profiler_ != nullptr) profiler_->count_task(ready.frame->id());
      advance_frames();
      if (long_block_ && !had_long_block) break;  // The caller has yet to start it.
    }
    flush();
    if (long_block_) long_block_->frame->note_task(tasks_ + 1);
    for (const ReadyTask& waiting : put_off_) waiting.frame->note_task(tasks_ + 1);
    finished_ = root_->todo == 0;
    return can_run() || (!long_block_ && !put_off_.empty());
  }

  bool has_long_block() const { return long_block_.has_value(); }
  bool long_block_may_not_end() const { return long_block_ && plan_->may_not_end(*long_block_->task); }

  void compute_long_block() {
    const tape::Stopwatch::Use use(profiler_ ? profiler_->long_stopwatch() : nullptr, 0);
    long_failure_ =
        long_block_->frame->compute_block(*long_block_->task, *long_space_, context_.start.cutoff, /*is_long=*/true);
  }

  void finish_long_block() {
    context_.space = *std::exchange(long_space_, std::nullopt);
    const ReadyTask block = *std::exchange(long_block_, std::nullopt);
    durations_[block.task] = context_.host.now() - long_block_began_;
    if (profiler_ != nullptr) profiler_->end_long_block(context_.host.now());
    block.frame->note_task(tasks_);
    block.frame->end_block(*block.step, *block.task, long_failure_);
  }

  plan::Moment frontier() const { return context_.frames.front()->track_of(0).frontier_within(nullptr).value(); }

  void skip_from(const plan::Moment& failure) {
    if (!context_.failure || failure < *context_.failure) context_.failure = failure;
    if (long_block_) limit_work(*long_block_);
  }

  void checkpoint_settled(LoopId loop) {
    if (const auto index = plan_->find(plan::frame_of(loop))) context_.frames[*index]->marking().settle();
    review_held_exits();
  }

  bool review_held_exits() {
    for (FrameRunner* frame : context_.holding_exits) frame->wake();
    return !std::exchange(context_.holding_exits, {}).empty();
  }

  void supply(Resume resume) {
    const auto awaited = std::ranges::find(context_.start.resumes, resume.name, &Resume::name);
    ensure(awaited != context_.start.resumes.end(), "a checkpoint came that nothing waits for");
    *awaited = std::move(resume);
    for (FrameRunner* frame : std::exchange(context_.awaiting_resumes, {})) frame->wake();
  }

  void space_checkpoints(LoopId loop, Duration interval) {
    if (const auto index = plan_->find(plan::frame_of(loop))) context_.frames[*index]->marking().every = interval;
  }

  void add_marks(LoopId loop, const ExtraMarks& marks) {
    const auto index = plan_->find(plan::frame_of(loop));
    if (!index) return;
    Marking& marking = context_.frames[*index]->marking();
    marking.extra = marks;
    if (marks.row_allowance != Duration::max()) marking.row = &rows_[plan_->frames[*index].parent];
  }

  Reached describe(const CheckpointName& name) const {
    Tracks& frame = *context_.frames[plan_->find(plan::frame_of(name.loop)).value()];
    const Instance& instance = frame.instance_at(name.path);
    return {instance.entered, instance.inner, frame.marking().open && frame.marking().is_spare};
  }

  void want_checkpoints() {
    for (const auto& frame : context_.frames) frame->marking().wanted = true;
  }

  bool finished() const { return finished_; }

  std::vector<ByteView> outputs() {
    ensure(finished_, "an output was read before the run ended");
    std::vector<ByteView> views;
    for (const plan::ArrayRange& range : plan_->plan.outputs) {
      Buffer*& buffer = root_->slots[range.slot].buffer;
      buffer = context_.pool.own(buffer);
      kernels::canonicalize_nans(range.dtype, buffer->data, range.bytes / size_of(range.dtype));
      views.emplace_back(buffer->data, range.bytes);
    }
    return views;
  }

  plan::FrameId current_frame() const { return latest_frame_ ? latest_frame_->innermost_entered() : plan::kRootFrame; }

  uint64_t peak_memory_bytes() const { return context_.pool.bytes() + plan_->scratch_bytes; }

  Stats stats() const {
    Stats stats{.data_messages = context_.outbox.data_messages(),
                .control_messages = context_.outbox.control_messages(),
                .received_messages = received_,
                .tasks = tasks_,
                .peak_memory_bytes = peak_memory_bytes()};
    for (size_t index = 1; index < context_.frames.size(); ++index) {
      stats.loops.push_back(context_.frames[index]->stats());
      stats.latest_tasks.push_back(context_.frames[index]->latest_task());
    }
    return stats;
  }

 private:
  static constexpr std::chrono::nanoseconds kTaskOverhead{30};
  /// A slow task waits for this much quick work at most, or a loop that never ends could hide its failure.
  static constexpr std::chrono::microseconds kMostPassedOver{50};
  /// A block runs under the cutoff if it takes this long, and this much more for each statement, which hides the cost.
  static constexpr std::chrono::microseconds kWatchedBlock{100}, kWatchedStatement{2};

  static constexpr uint64_t kScratchAlignment = 64;
  /// A block that takes this many times as long as a long one would keep errors and logged values waiting.
  static constexpr int kVeryLong = 20;
  /// Earlier work may yet need such a block, while a later loop that never ends keeps the worker busy.
  static constexpr std::chrono::seconds kMostGivingWay{60};

  bool can_run() const { return !context_.ready.empty(); }

  /// One that never ends would keep earlier work from its failure or its log, and other workers' with it.
  bool has_its_turn(const ReadyTask& ready) const {
    return !plan_->may_not_end(*ready.task) || ready.frame->is_first_unfinished(*ready.step, *ready.task);
  }

  void give_turn() {
    const auto next = std::ranges::find_if(awaiting_turns_, [&](const ReadyTask& each) { return has_its_turn(each); });
    if (next == awaiting_turns_.end()) return;
    context_.ready.push(*next);
    awaiting_turns_.erase(next);
  }

  bool is_watched(const plan::Task& task) const {
    if (task.kind != plan::TaskKind::compute || ReadyQueue::is_quick(task) || context_.start.cutoff == nullptr)
      return false;
    if (plan_->length_of(task) != tape::Length::estimated) return true;
    const auto statements = std::ssize(plan_->plan.tapes[task.target].statements);
    return cost_of(task) >=
           std::min<Duration>(kWatchedBlock + statements * kWatchedStatement, context_.start.long_block);
  }

  static Duration cost_of(const plan::Task& task) { return kTaskOverhead + std::chrono::nanoseconds(task.nanoseconds); }

  Duration duration_of(const plan::Task& task) const {
    if (plan_->may_not_end(task)) return Duration::max();
    const auto timed = durations_.find(&task);
    return timed != durations_.end() ? timed->second : cost_of(task);
  }

  bool fits_beside_long_block(const plan::Task& task) const {
    if (task.kind != plan::TaskKind::compute) return true;
    if (plan_->length_of(task) != tape::Length::estimated) return false;  // It would have no cutoff.
    return plan_->plan.tapes[task.target].scratch_bytes <= context_.space.scratch.size() &&
           (!is_watched(task) || duration_of(task) < context_.start.long_block);
  }

  /// Whether it is a very long block that waits for other tasks, since something before it may still fail or log.
  bool gives_way(const ReadyTask& ready) {
    if (!can_run() || !is_watched(*ready.task) || duration_of(*ready.task) / kVeryLong < context_.start.long_block)
      return false;
    plan::Position first = plan::kLastPosition;
    tape::for_each_call(plan_->plan.tapes[ready.task->target],
                        [&](const tape::KernelCall& call) { first = std::min(first, call.position); });
    if (ready.frame->moment_of(*ready.step, first) <= frontier()) return false;
    const Instant now = context_.host.now();
    return now - giving_way_since_.try_emplace(ready.task, now).first->second < kMostGivingWay;
  }

  void resume_put_off() {
    for (const ReadyTask& ready : put_off_) context_.ready.push(ready);
    put_off_.clear();
  }

  void limit_work(const ReadyTask& block) const {
    context_.start.cutoff->set_limit(block.frame->first_unwanted(*block.step));
  }

  void profiled(Profiler::Subject subject, const auto& work) {
    if (profiler_ == nullptr || !profiler_->is_due(subject)) [[likely]]
      return work();
    const tape::Stopwatch::Use use(profiler_->stopwatch(), 0);
    const Instant began = context_.host.now();
    work();
    profiler_->record(subject, context_.host.now() - began);
  }

  void run_at_once(const ReadyTask& ready) {
    const auto work = [&] { ready.frame->run(*ready.step, *ready.task); };
    ready.task->kind == plan::TaskKind::compute ? profiled(Profiler::block(*ready.task), work) : work();
  }

  void run_slow(const ReadyTask& ready) {
    const auto [frame, step, task] = ready;
    if (!is_watched(*task)) return run_at_once(ready);
    kernels::Cutoff* const cutoff = long_block_ ? nullptr : context_.start.cutoff;  // It serves one block at a time.
    if (cutoff != nullptr) limit_work(ready);
    frame->begin_block(*step, *task);
    const Instant began = context_.host.now();
    giving_way_since_.erase(task);
    if (duration_of(*task) >= context_.start.long_block) {
      const uint64_t taken = round_up(plan_->plan.tapes[task->target].scratch_bytes, kScratchAlignment);
      const std::span<char> rest = context_.space.scratch.subspan(std::min(taken, context_.scratch_bytes));
      long_space_ = std::exchange(context_.space, {plan_->max_block_buffers, rest});
      long_block_ = ready;
      long_block_began_ = began;
      if (profiler_ != nullptr) profiler_->begin_long_block(*task, began);
      return;
    }
    std::optional<tape::Failure> failure;
    profiled(Profiler::block(*task),
             [&] { failure = ready.frame->compute_block(*ready.task, context_.space, cutoff); });
    durations_[task] = context_.host.now() - began;
    frame->end_block(*step, *task, failure);
  }

  void advance_frames() {
    while (!context_.awake.empty()) {
      FrameRunner* frame = context_.awake.back();
      context_.awake.pop_back();
      frame->advance();
    }
    if (!awaiting_turns_.empty()) [[unlikely]]
      give_turn();
  }

  void flush() {
    for (FrameRunner* frame : context_.talking) frame->send_due_control();
    flush_values();
  }

  /// Control leaves only where it can ride, since the quick tasks that are left may add to it.
  void flush_values() {
    unflushed_ = {};
    std::erase_if(context_.talking, [](FrameRunner* frame) { return !frame->send_riding_control(); });
    context_.outbox.flush();
  }

  std::shared_ptr<const LinkedPlan> plan_;
  Context context_;
  Profiler* const profiler_ = context_.start.profiler;
  const FrameRunner* latest_frame_ = nullptr;
  std::map<uint32_t, Row> rows_;  ///< By their frame's index.
  Step* root_ = nullptr;
  Duration unflushed_{};                             ///< The work done since the oldest value in the outbox was made.
  Duration passed_over_{};                           ///< The quick work done in a row while a slow task was ready.
  std::map<const plan::Task*, Duration> durations_;  ///< Of watched blocks, the last time. Estimates can be far out.
  std::optional<ReadyTask> long_block_;
  std::optional<BlockSpace> long_space_;  ///< The context has the rest of the scratch meanwhile.
  Instant long_block_began_;
  std::vector<ReadyTask> put_off_, awaiting_turns_;
  std::map<const plan::Task*, Instant> giving_way_since_;
  std::optional<tape::Failure> long_failure_;
  uint64_t received_ = 0;
  uint64_t tasks_ = 0;
  bool finished_ = false;
};

Executor::Executor(std::shared_ptr<const LinkedPlan> plan, Start start, Host& host)
    : engine_(std::make_unique<Engine>(std::move(plan), std::move(start), host)) {}

Executor::~Executor() = default;

void Executor::receive(plan::Rank from, ByteView packet) { engine_->receive(from, packet); }
bool Executor::run(Duration budget) { return engine_->run(budget); }
bool Executor::has_long_block() const { return engine_->has_long_block(); }
bool Executor::long_block_may_not_end() const { return engine_->long_block_may_not_end(); }
void Executor::compute_long_block() { engine_->compute_long_block(); }
void Executor::finish_long_block() { engine_->finish_long_block(); }
plan::Moment Executor::frontier() const { return engine_->frontier(); }
void Executor::skip_from(const plan::Moment& failure) { engine_->skip_from(failure); }
void Executor::supply(Resume resume) { engine_->supply(std::move(resume)); }
void Executor::checkpoint_settled(LoopId loop) { engine_->checkpoint_settled(loop); }
bool Executor::review_held_exits() { return engine_->review_held_exits(); }
void Executor::space_checkpoints(LoopId loop, Duration interval) { engine_->space_checkpoints(loop, interval); }
void Executor::add_marks(LoopId loop, const ExtraMarks& marks) { engine_->add_marks(loop, marks); }
Reached Executor::describe(const CheckpointName& name) const { return engine_->describe(name); }
void Executor::want_checkpoints() { engine_->want_checkpoints(); }
bool Executor::finished() const { return engine_->finished(); }
std::vector<ByteView> Executor::outputs() { return engine_->outputs(); }
plan::FrameId Executor::current_frame() const { return engine_->current_frame(); }
Stats Executor::stats() const { return engine_->stats(); }
uint64_t Executor::peak_memory_bytes() const { return engine_->peak_memory_bytes(); }

}  // namespace loomsplit::runtime
