#include "partition/lower/memory.h"

#include <algorithm>
#include <map>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// What the runtime and the allocator add to a buffer or a record, and keep for each task of a step.
constexpr uint64_t kBytesASlot = 256;
constexpr uint64_t kBytesATask = 64;
constexpr uint64_t kBytesAStep = 512;
constexpr uint64_t kBytesARecord = 64;
/// Queues and tables that exist however little there is to do.
constexpr uint64_t kBytesAFrame = 8192;

uint64_t max_steps(const plan::Plan& plan, LoopId loop);

/// How many executions of a region can be unfinished at once.
uint64_t live_executions(const plan::Plan& plan, RegionId region) {
  if (region == kRootRegion) return 1;
  const Node& owner = plan.graph[plan.graph.regions[region].owner];
  if (owner.op == Op::branch) return live_executions(plan, owner.region);
  const auto loop = static_cast<LoopId>(owner.attrs[0]);
  return region == plan.graph.loops[loop].body ? plan.loops[loop].window : max_steps(plan, loop);
}

/// The iterations in flight, and one round without a `go` for each live instance.
uint64_t max_steps(const plan::Plan& plan, LoopId loop) {
  return plan.loops[loop].window + live_executions(plan, plan.graph[plan.graph.loops[loop].node].region);
}

/// All that can be on its way to or from one peer.
struct Traffic {
  uint64_t bytes = 0;
  uint64_t largest = 0;

  void add(uint64_t value_bytes, uint64_t steps) {
    bytes += (value_bytes + kBytesARecord) * steps;
    largest = std::max(largest, value_bytes + kBytesARecord);
  }
  /// A packet's buffer may have grown to twice its size.
  uint64_t packet_buffer() const { return 2 * std::min(bytes, plan::kPacketBytes + largest); }
};

uint64_t message_bytes(const plan::WorkerPlan& worker) {
  std::map<plan::Rank, Traffic> out;
  std::map<plan::Rank, Traffic> in;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (slot.sender) in[*slot.sender].add(slot.bytes, frame.max_steps);
      for (const plan::Send& send : slot.sends) out[send.peer].add(slot.bytes, frame.max_steps);
    }
    for (const plan::ControlLink& link : frame.control.decisions_to) out[link.peer].add(0, frame.max_steps);
    if (frame.control.progress_to) out[frame.control.progress_to->peer].add(0, frame.max_steps);
  }
  uint64_t total = 0;
  for (const auto& [peer, traffic] : out) total += traffic.bytes + traffic.packet_buffer();
  for (const auto& [peer, traffic] : in) total += traffic.packet_buffer();
  return total;
}

plan::Memory bound(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  plan::Memory memory{.messages = message_bytes(worker)};
  for (const plan::Frame& frame : worker.frames) {
    uint64_t step = kBytesAStep + kBytesATask * frame.tasks.size();
    for (const plan::Slot& slot : frame.slots) {
      (is_ambient(plan.graph[slot.value]) ? memory.inputs : step) += slot.bytes;
      step += kBytesASlot;
    }
    memory.slots += kBytesAFrame * frame.lanes + step * (frame.max_steps + frame.lanes - 1);
    // One copy that was restored, and one that is being saved.
    for (const plan::Carried& carried : frame.carried) memory.checkpoints += 2 * frame.slots[carried.param].bytes;
  }
  for (const plan::ArrayRange& output : worker.outputs) memory.slots += output.bytes;
  for (const tape::Tape& tape : worker.tapes) memory.scratch = std::max(memory.scratch, tape.scratch_bytes);
  return memory;
}

/// Returns the most that any worker needs.
uint64_t apply_windows(plan::Plan& plan) {
  uint64_t most = 0;
  for (plan::WorkerPlan& worker : plan.workers) {
    for (plan::Frame& frame : worker.frames) {
      if (frame.id == plan::kRootFrame) continue;
      const plan::LoopSummary& loop = plan.loops[plan::loop_of(frame.id)];
      frame.window = loop.window;
      frame.lanes = loop.lanes;
      frame.depth = std::min(loop.depth, loop.window);
      frame.max_steps = max_steps(plan, plan::loop_of(frame.id));
    }
    worker.memory = bound(plan, worker);
    most = std::max(most, worker.memory.total());
  }
  return most;
}

}  // namespace

void plan_memory(plan::Plan& plan, uint64_t limit) {
  while (apply_windows(plan) > limit && !plan.loops.empty()) {
    const uint32_t widest = std::ranges::max(plan.loops, {}, &plan::LoopSummary::window).window;
    if (widest == 1) return;
    for (plan::LoopSummary& loop : plan.loops) {
      loop.window = std::min(loop.window, widest / 2);
      loop.lanes = std::max(loop.lanes / 2, 1U);
    }
  }
}

}  // namespace loomsplit::partition
