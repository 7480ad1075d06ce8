#include "runtime/executor.h"

#include <algorithm>
#include <map>

#include "kernels/kernel.h"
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
    for (bool first = true; can_run() && (first || budget > Duration::zero()); first = false) {
      const ReadyTask ready = context_.ready.pop(/*slow_first=*/passed_over_ > kMostPassedOver);
      const bool quick = ReadyQueue::is_quick(*ready.task);
      if (!quick) flush();
      if (unflushed_ > plan_->plan.batch_delay) flush_values();
      const bool values_wait = !context_.outbox.empty();
      const Duration cost = kTaskOverhead + std::chrono::nanoseconds(ready.task->nanoseconds);
      passed_over_ = quick && context_.ready.has_slow() ? passed_over_ + cost : Duration::zero();
      quick ? ready.frame->run(*ready.step, *ready.task) : run_slow(ready, cost);
      budget -= cost;
      if (values_wait) unflushed_ += cost;
      ++tasks_;
      advance_frames();
    }
    flush();
    finished_ = root_->todo == 0;
    return can_run();
  }

  bool has_long_block() const { return long_block_.has_value(); }

  void compute_long_block() {
    long_failure_ = long_block_->frame->compute_block(*long_block_->task, context_.start.cutoff);
  }

  void finish_long_block() { end_watched_block(*std::exchange(long_block_, std::nullopt), long_failure_); }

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

  void save_exits(LoopId loop, Duration least) {
    if (const auto index = plan_->find(plan::frame_of(loop))) context_.frames[*index]->marking().exit_after = least;
  }

  Instant entered(const CheckpointName& name) const {
    return context_.frames[plan_->find(plan::frame_of(name.loop)).value()]->entered(name.path);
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

  uint64_t peak_memory_bytes() const { return context_.pool.bytes() + plan_->scratch_bytes; }

  Stats stats() const {
    Stats stats{.data_messages = context_.outbox.data_messages(),
                .control_messages = context_.outbox.control_messages(),
                .received_messages = received_,
                .tasks = tasks_,
                .peak_memory_bytes = peak_memory_bytes()};
    for (size_t index = 1; index < context_.frames.size(); ++index) {
      stats.loops.push_back(context_.frames[index]->stats());
    }
    return stats;
  }

 private:
  static constexpr std::chrono::nanoseconds kTaskOverhead{30};
  /// A slow task waits for this much quick work at most, or a loop that never ends could hide its failure.
  static constexpr std::chrono::microseconds kMostPassedOver{50};
  /// A block runs under the cutoff if it takes this long, and this much more for each statement, which hides the cost.
  static constexpr std::chrono::microseconds kWatchedBlock{100}, kWatchedStatement{2};

  bool can_run() const { return !context_.ready.empty() && !long_block_; }

  void limit_work(const ReadyTask& block) const {
    context_.start.cutoff->set_limit(block.frame->first_unwanted(*block.step));
  }

  void run_slow(const ReadyTask& ready, Duration cost) {
    const auto [frame, step, task] = ready;
    if (task->kind != plan::TaskKind::compute || context_.start.cutoff == nullptr) return frame->run(*step, *task);
    const auto statements = std::ssize(plan_->plan.tapes[task->target].statements);
    if (cost < std::min<Duration>(kWatchedBlock + statements * kWatchedStatement, context_.start.long_block)) {
      return frame->run(*step, *task);
    }
    limit_work(ready);
    frame->begin_block(*step, *task);
    block_began_ = context_.host.now();
    if (durations_.try_emplace(task, cost).first->second >= context_.start.long_block) {
      long_block_ = ready;
    } else {
      end_watched_block(ready, frame->compute_block(*task, context_.start.cutoff));
    }
  }

  void end_watched_block(const ReadyTask& block, const std::optional<tape::Failure>& failure) {
    durations_[block.task] = context_.host.now() - block_began_;
    block.frame->end_block(*block.step, *block.task, failure);
  }

  void advance_frames() {
    while (!context_.awake.empty()) {
      FrameRunner* frame = context_.awake.back();
      context_.awake.pop_back();
      frame->advance();
    }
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
  Step* root_ = nullptr;
  Duration unflushed_{};                             ///< The work done since the oldest value in the outbox was made.
  Duration passed_over_{};                           ///< The quick work done in a row while a slow task was ready.
  std::map<const plan::Task*, Duration> durations_;  ///< Of watched blocks, the last time. Estimates can be far out.
  Instant block_began_;
  std::optional<ReadyTask> long_block_;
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
void Executor::compute_long_block() { engine_->compute_long_block(); }
void Executor::finish_long_block() { engine_->finish_long_block(); }
plan::Moment Executor::frontier() const { return engine_->frontier(); }
void Executor::skip_from(const plan::Moment& failure) { engine_->skip_from(failure); }
void Executor::supply(Resume resume) { engine_->supply(std::move(resume)); }
void Executor::checkpoint_settled(LoopId loop) { engine_->checkpoint_settled(loop); }
bool Executor::review_held_exits() { return engine_->review_held_exits(); }
void Executor::space_checkpoints(LoopId loop, Duration interval) { engine_->space_checkpoints(loop, interval); }
void Executor::save_exits(LoopId loop, Duration least) { engine_->save_exits(loop, least); }
Instant Executor::entered(const CheckpointName& name) const { return engine_->entered(name); }
void Executor::want_checkpoints() { engine_->want_checkpoints(); }
bool Executor::finished() const { return engine_->finished(); }
std::vector<ByteView> Executor::outputs() { return engine_->outputs(); }
Stats Executor::stats() const { return engine_->stats(); }
uint64_t Executor::peak_memory_bytes() const { return engine_->peak_memory_bytes(); }

}  // namespace loomsplit::runtime
