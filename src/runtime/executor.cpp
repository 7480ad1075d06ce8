#include "runtime/executor.h"

#include <algorithm>

#include "kernels/kernel.h"
#include "runtime/lanes.h"

namespace loomsplit::runtime {

class Executor::Engine {
 public:
  Engine(std::shared_ptr<const LinkedPlan> plan, Start start, Host& host)
      : plan_(std::move(plan)), context_{.plan = *plan_, .host = host, .start = std::move(start)} {
    for (const LinkedFrame& frame : plan_->frames) {
      context_.frames.push_back(std::make_unique<Lanes>(context_, frame));
    }
    root_ = &context_.frames.front()->lane_of(0).start_root();
  }

  void receive(plan::Rank from, ByteView packet) {
    ++received_;
    wire::parse(packet, [&](const auto& record, auto... data) {
      const std::optional<uint32_t> index = plan_->find(record.frame);
      require(index.has_value(), "a packet names frame {}, in which this worker has no part", record.frame);
      context_.frames[*index]->lane_of(record.instance).receive(from, record, data...);
    });
  }

  bool run(Duration budget) {
    advance_frames();
    for (bool first = true; !context_.ready.empty() && (first || budget > Duration::zero()); first = false) {
      const ReadyTask ready = context_.ready.pop();
      if (!ReadyQueue::is_quick(*ready.task)) flush();
      if (unflushed_ > plan_->plan.linger) flush_values();
      const bool values_wait = !context_.outbox.empty();
      ready.frame->run(*ready.step, *ready.task);
      const Duration cost = kTaskOverhead + std::chrono::nanoseconds(ready.task->nanoseconds);
      budget -= cost;
      if (values_wait) unflushed_ += cost;
      ++tasks_;
      advance_frames();
    }
    flush();
    finished_ = root_->todo == 0;
    return !context_.ready.empty();
  }

  void checkpoint_settled(LoopId loop) {
    if (const auto index = plan_->find(plan::frame_of(loop))) context_.frames[*index]->checkpoint_settled();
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
  Duration unflushed_{};  ///< The work done since the oldest value in the outbox was made.
  uint64_t received_ = 0;
  uint64_t tasks_ = 0;
  bool finished_ = false;
};

Executor::Executor(std::shared_ptr<const LinkedPlan> plan, Start start, Host& host)
    : engine_(std::make_unique<Engine>(std::move(plan), std::move(start), host)) {}

Executor::~Executor() = default;

void Executor::receive(plan::Rank from, ByteView packet) { engine_->receive(from, packet); }
bool Executor::run(Duration budget) { return engine_->run(budget); }
void Executor::checkpoint_settled(LoopId loop) { engine_->checkpoint_settled(loop); }
bool Executor::finished() const { return engine_->finished(); }
std::vector<ByteView> Executor::outputs() { return engine_->outputs(); }
Stats Executor::stats() const { return engine_->stats(); }
uint64_t Executor::peak_memory_bytes() const { return engine_->peak_memory_bytes(); }

}  // namespace loomsplit::runtime
