#include "partition/lower/memory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/lower/leaps.h"
#include "partition/lower/overlap.h"
#include "partition/lower/peaks.h"
#include "partition/lower/replies.h"
#include "partition/lower/strands.h"
#include "partition/lower/team_needs.h"
#include "plan/checkpoint_limits.h"
#include "plan/loads.h"

namespace loomsplit::partition {
namespace {

/// What the runtime and the allocator add to a buffer or a record, and keep for each slot and task of a step.
constexpr uint64_t kBytesABuffer = 224;
constexpr uint64_t kBytesASlot = 32;
constexpr uint64_t kBytesATask = 64;
constexpr uint64_t kBytesAStep = 512;
constexpr uint64_t kBytesARecord = 64;
/// Queues and tables that exist however little there is to do.
constexpr uint64_t kBytesAFrame = 8192;
/// The most that the store's client has under way. It holds each byte in a request and in a connection's queue.
constexpr uint64_t kBytesBeingStored = 32 << 20;
/// Threads' stacks, pages of the program that hadn't run yet, and the requests that carry a quick checkpoint.
constexpr uint64_t kBytesARun = 3 << 20;
/// Beyond this, overhead keeps no other run out: runs share the rings, and quick checkpoints give way to them.
constexpr uint64_t kMostOverheadBytes = 16 << 20;
/// A worker with little memory has less than `Target::spare_bytes` to spare: this share of it.
constexpr uint64_t kSpareShare = 64;
/// A plan of up to this many times the spare bytes keeps its windows, since they also absorb uneven speeds.
constexpr uint64_t kSparesASmallPlan = 16;

uint64_t max_steps(const plan::Plan& plan, LoopId loop);

/// How many executions of a region can be unfinished at once.
uint64_t live_executions(const plan::Plan& plan, RegionId region) {
  if (region == kRootRegion) return 1;
  const Node& owner = plan.graph[plan.graph.regions[region].owner];
  if (owner.op == Op::branch) return live_executions(plan, owner.region);
  const auto loop = loop_id_of(owner);
  return region == plan.graph.loops[loop].body ? plan.loops[loop].window : max_steps(plan, loop);
}

/// The iterations in flight, and one round without a `go` for each live instance.
uint64_t max_steps(const plan::Plan& plan, LoopId loop) {
  return plan.loops[loop].window + live_executions(plan, plan.graph[plan.graph.loops[loop].node].region);
}

/// In how many steps an unordered slot can be filled at once. Only a step that has its `go` has a body.
uint64_t copies_of(const plan::Plan& plan, const plan::Slot& slot) {
  const Node& value = plan.graph[slot.value];
  return is_ambient(value) ? 0 : live_executions(plan, value.region);
}

/// All that can be on its way to or from one peer.
struct Traffic {
  uint64_t bytes = 0;
  uint64_t largest = 0;

  void add(uint64_t value_bytes, uint64_t copies) {
    bytes += (value_bytes + kBytesARecord) * copies;
    largest = std::max(largest, value_bytes + kBytesARecord);
  }
  /// A packet's buffer grows by doubling, until it has to hold a value that fills a packet alone.
  uint64_t packet_buffer() const {
    if (largest < plan::kPacketBytes) return 2 * std::min(bytes, plan::kPacketBytes + largest);
    return 4 * plan::kPacketBytes + largest + largest / 16;
  }
};

/// The most that the worker awaits at once in some of its ordered slots, with so many bytes for each.
uint64_t awaited_in_order(const plan::WorkerPlan& worker, const auto& bytes_of) {
  std::map<plan::FrameId, uint64_t> peaks;
  for (const plan::Frame& frame : worker.frames | std::views::reverse) {
    absl::flat_hash_set<plan::SlotId> awaited;
    uint64_t bytes = 0, &peak = peaks[frame.id];
    for (const plan::Task& task : frame.tasks) {
      for (const auto [slot, captured] : task.inputs)
        bytes -= !captured && awaited.erase(slot) > 0 ? bytes_of(frame.slots[slot]) : 0;
      for (const plan::SlotId slot : task.invites) {
        if (frame.slots[slot].ordered) bytes += bytes_of(frame.slots[*awaited.insert(slot).first]);
      }
      peak = std::max(peak, bytes + (task.kind == plan::TaskKind::enter ? peaks[task.target] : 0));
    }
    peak *= frame.tracks;
  }
  return peaks[plan::kRootFrame];
}

/// The most bytes of invited bundles that the worker awaits at once.
uint64_t awaited_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  uint64_t bytes = awaited_in_order(worker, [](const plan::Slot& slot) { return slot.bundle ? slot.bytes : 0; });
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (slot.bundle && slot.bundle->is_invited && slot.arrives() && !slot.ordered)
        bytes += slot.bytes * copies_of(plan, slot);
    }
  }
  return bytes;
}

/// A reply waits to be sent no longer than its receiver awaits it. This is how much less than all of them that is.
uint64_t spared_by_replies(const plan::Plan& plan, plan::Rank sender, const plan::WorkerPlan& receiver) {
  const auto bytes_of = [&](const plan::Slot& slot) {
    return slot.ordered && slot.sender == sender ? slot.bytes + kBytesARecord : 0;
  };
  uint64_t all = 0;
  for (const plan::Frame& frame : receiver.frames) {
    for (const plan::Slot& slot : frame.slots) all += bytes_of(slot) > 0 ? bytes_of(slot) * copies_of(plan, slot) : 0;
  }
  return all == 0 ? 0 : all - std::min(all, awaited_in_order(receiver, bytes_of));
}

/// A part waits to be sent no longer than its receiver awaits it, and the others await what this worker does.
uint64_t bundle_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  if (worker.circles.empty()) return 0;
  uint64_t invited = 0, uninvited = 0, records = 0, largest = 0;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (!slot.bundle) continue;
      const uint64_t copies = frame.is_rounds ? 1 : copies_of(plan, slot);
      if (slot.leaves()) (slot.bundle->is_invited ? invited : uninvited) += slot.bytes * copies;
      records += (worker.circles[slot.bundle->circle].size() + slot.bytes / plan::kFragmentBytes + 4) * copies;
      largest = std::max(largest, slot.bytes);
    }
  }
  const uint64_t packets = (worker.peers.size() + 2) * (std::min(largest, plan::kFragmentBytes) + kBytesARecord);
  return uninvited + std::min(invited, std::max(largest, awaited_bytes(plan, worker))) + kBytesARecord * records +
         packets;
}

uint64_t message_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker, bool has_replies) {
  std::map<plan::Rank, Traffic> out;
  std::map<plan::Rank, Traffic> in;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (slot.sender) in[*slot.sender].add(slot.bytes, copies_of(plan, slot));
      for (const plan::Send& send : slot.sends) out[send.peer].add(slot.bytes, copies_of(plan, slot));
    }
    for (const plan::ControlLink& link : frame.control.decisions_to) out[link.peer].add(0, frame.max_steps);
    if (frame.control.progress_to) out[frame.control.progress_to->peer].add(0, frame.max_steps);
  }
  uint64_t total = bundle_bytes(plan, worker);
  for (const auto& [peer, traffic] : out) {
    total += traffic.bytes + traffic.packet_buffer();
    if (has_replies) total -= spared_by_replies(plan, worker.rank, plan.workers[peer]);
  }
  for (const auto& [peer, traffic] : in) total += traffic.packet_buffer();
  return total;
}

/// While a worker computes, its sockets are emptied into packets, which wait beside the buffers of their slots.
uint64_t held_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker, const Target& target) {
  const auto has_socket = [&](plan::Rank peer) {
    return target.machines[peer] != target.machines[worker.rank] || target.within_machine != kSharedMemory;
  };
  if (std::ranges::none_of(worker.peers, has_socket)) return 0;
  uint64_t bytes = worker.circles.empty() ? 0 : awaited_bytes(plan, worker);
  bytes += awaited_in_order(worker,
                            [&](const auto& slot) { return slot.sender && has_socket(*slot.sender) ? slot.bytes : 0; });
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      // One packet of each peer counts as a message.
      if (slot.sender && !slot.ordered && has_socket(*slot.sender)) bytes += slot.bytes * (copies_of(plan, slot) - 1);
      if (slot.bundle && slot.arrives() && !slot.bundle->is_invited) bytes += slot.bytes * copies_of(plan, slot);
    }
  }
  return bytes;
}

uint64_t state_bytes(const plan::WorkerPlan& worker) {
  uint64_t bytes = 0;
  for (const plan::Frame& frame : worker.frames) bytes += plan::carried_bytes(frame);
  return bytes;
}

/// Of many loops, only a few are being saved or restored at once.
uint64_t copied_state_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  uint64_t largest = 0;
  RankSet leaders;
  for (const plan::Frame& frame : worker.frames) {
    if (frame.carried.empty()) continue;
    largest = std::max(largest, plan::carried_bytes(frame));
    leaders.set(plan.loops[plan::loop_of(frame.id)].leader);
  }
  const uint64_t at_once = plan::kMostOpenCheckpoints * leaders.count() + plan::kResumesLoadedFirst + 1;
  return std::min(state_bytes(worker), at_once * largest);
}

uint64_t storing_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  const uint64_t copies = copied_state_bytes(plan, worker);
  uint64_t nested = 0, outputs = 0;
  for (const plan::Frame& frame : worker.frames) {
    if (frame.parent != plan::kRootFrame) nested = std::max(nested, plan::carried_bytes(frame));
  }
  for (const plan::ArrayRange& output : worker.outputs) outputs += output.bytes;
  // A restart, which stores nothing yet, may load both the end of an inner instance and the middle of the next.
  return copies + std::max(nested, 2 * std::min(copies + outputs, kBytesBeingStored));
}

/// A worker stops computing once `SaveQueue::kFullBytes` wait behind the piece that it is storing.
uint64_t saving_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker) {
  constexpr uint64_t kWaitingBytes = 5 << 20;
  uint64_t most = 0;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Task& task : frame.tasks) {
      if (task.kind != plan::TaskKind::emit || !is_save(plan.graph[task.target])) continue;
      const uint64_t piece = plan.graph[plan.graph[task.target].operands[0]].type.bytes();
      most = std::max(most, 2 * piece + kWaitingBytes + 2 * std::min(piece + kWaitingBytes, kBytesBeingStored));
    }
  }
  return most;
}

/// A worker keeps up to twice the backlog, and stops computing while anything more waits to be sent. A loop may fill
/// that. Small values take a third more than is counted, and a window of them is on its way.
uint64_t logging_bytes(const plan::Plan& plan, const plan::WorkerPlan& worker, const Target& target) {
  constexpr uint64_t kBytesOnTheirWay = 2 << 20;
  constexpr uint64_t kLargestLoggedBytes = 64 << 20;  // A value passes whole through the scheduler and its readers.
  const uint64_t backlog = 2 * target.log_backlog_bytes() * 4 / 3;
  uint64_t largest = 0, all = 0;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Task& task : frame.tasks) {
      if (task.kind != plan::TaskKind::emit || is_save(plan.graph[task.target])) continue;
      const uint64_t bytes = plan.graph[plan.graph[task.target].operands[0]].type.bytes();
      require(bytes <= kLargestLoggedBytes || target.max_logged_bytes != UINT64_MAX,
              "ls.log takes values of up to {} MiB, and one has {} bytes: use ls.save", kLargestLoggedBytes >> 20,
              bytes);
      const uint64_t copied = kBytesABuffer + (bytes <= target.max_logged_bytes ? bytes : 0);
      largest = std::max(largest, copied);
      all += loop_depth(plan.graph, plan.graph[task.target].region) == 0 ? copied : copied + backlog;
    }
  }
  return std::min(all, largest + backlog) + std::min(2 * all, kBytesOnTheirWay);
}

plan::Memory bound(const plan::Plan& plan, const plan::WorkerPlan& worker, const Target& target, bool has_replies) {
  plan::Memory memory{.messages = message_bytes(plan, worker, has_replies), .checkpoints = storing_bytes(plan, worker)};
  memory.checkpoints += saving_bytes(plan, worker);
  memory.messages += logging_bytes(plan, worker, target);
  const auto add_buffers = [&](uint64_t bytes, uint64_t count) {
    memory.slots += bytes * count;
    memory.tables += kBytesABuffer * count;
  };
  memory.inputs = plan::loaded_bytes(worker);
  for (const auto& [bytes, count] : peak_of_strands(worker)) add_buffers(bytes, count);
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (is_ambient(plan.graph[slot.value])) {
        memory.tables += kBytesABuffer;
      } else if (!slot.ordered) {
        add_buffers(slot.bytes, copies_of(plan, slot));
      }
    }
    const uint64_t step = kBytesAStep + kBytesATask * frame.tasks.size() + kBytesASlot * frame.slots.size();
    memory.tables += kBytesAFrame * frame.tracks + step * (frame.max_steps + frame.tracks - 1);
  }
  // An output is stored from its own buffer, but an input's memory is only lent.
  for (const plan::ArrayRange& output : worker.outputs) {
    if (is_ambient(plan.graph[worker.frames.front().slots[output.slot].value])) add_buffers(output.bytes, 1);
  }
  for (const tape::Tape& tape : worker.tapes) memory.scratch = std::max(memory.scratch, tape.scratch_bytes);
  return memory;
}

/// Pages are dear to get again, so only a worker that is too full counts on sharing them.
void share_pages(plan::WorkerPlan& worker, uint64_t room) {
  if (worker.memory.total() <= room) return;
  std::array<uint64_t, 2> peaks{};
  for (const bool shares : {false, true}) {
    for (const auto& [bytes, count] : peak_of_strands(worker, shares)) peaks[shares ? 1 : 0] += bytes * count;
  }
  worker.memory.slots -= peaks[0] - std::min(peaks[0], peaks[1]);
}

/// Returns the most that any worker needs.
uint64_t apply_windows(plan::Plan& plan, const Target& target, uint64_t spare_bytes) {
  const size_t threads = threads_for(plan.graph.nodes.size(), kNodesAThread);
  parallel_for(plan.workers.size(), threads, [&](size_t rank) {
    plan::WorkerPlan& worker = plan.workers[rank];
    for (plan::Frame& frame : worker.frames) {
      if (frame.id == plan::kRootFrame) continue;
      const plan::LoopSummary& loop = plan.loops[plan::loop_of(frame.id)];
      frame.window = loop.window;
      frame.tracks = loop.tracks;
      frame.is_rounds = loop.is_rounds;
      frame.is_group = loop.is_group;
      frame.depth = std::min(loop.depth, loop.window);
      frame.max_steps = max_steps(plan, plan::loop_of(frame.id));
    }
    choose_strands(plan, worker, spare_bytes);
  });
  const bool has_replies = order_replies(plan, kSparesASmallPlan * spare_bytes);
  parallel_for(plan.workers.size(), threads, [&](size_t rank) {
    plan::WorkerPlan& worker = plan.workers[rank];
    worker.memory = bound(plan, worker, target, has_replies);
    worker.memory.overhead = held_bytes(plan, worker, target);
  });
  uint64_t most = 0;
  for (const plan::WorkerPlan& worker : plan.workers) most = std::max(most, worker.memory.total());
  return most;
}

/// For each loop, the most that one more iteration in its window costs any worker.
std::vector<uint64_t> window_costs(const plan::Plan& plan) {
  std::vector<uint64_t> most(plan.loops.size(), 1);
  for (const plan::WorkerPlan& worker : plan.workers) {
    std::map<plan::FrameId, uint64_t> costs;
    for (const plan::Frame& frame : worker.frames) {
      for (const plan::Slot& slot : frame.slots) {
        const uint64_t bytes = slot.bytes * (slot.sends.size() + (slot.ordered ? 0 : 1));
        costs[frame.id] += bytes;
        if (copies_of(plan, slot) > frame.window) costs[frame.parent] += bytes;
      }
    }
    costs.erase(plan::kRootFrame);
    for (const auto& [frame, bytes] : costs) most[plan::loop_of(frame)] = std::max(most[plan::loop_of(frame)], bytes);
  }
  return most;
}

/// Each loop keeps the window that it gains from, and as much more as the spare bytes pay for.
void narrow_costly_windows(plan::Plan& plan, const Target& target, uint64_t spare_bytes) {
  const std::vector<uint64_t> costs = window_costs(plan);
  for (LoopId id = 0; id < plan.loops.size(); ++id) {
    plan::LoopSummary& loop = plan.loops[id];
    // A second iteration hides the wait for progress. On one machine that is nothing beside a costly iteration.
    const bool hides_a_wait = costs[id] < spare_bytes || target.machine_count() > 1;
    const uint64_t least = std::max(useful_window(plan, id), hides_a_wait ? 2U : 1U);
    loop.window = std::min<uint64_t>(loop.window, std::max(least, spare_bytes / costs[id]));
    loop.tracks = std::min(loop.tracks, tracks_in(loop.window));
  }
}

/// Returns whether the plan then needs no more than `room`.
bool narrow_windows(plan::Plan& plan, const Target& target, uint64_t spare_bytes, uint64_t needed, uint64_t room) {
  while (needed > room) {
    const uint32_t widest = std::ranges::max(plan.loops, {}, &plan::LoopSummary::window).window;
    if (widest == 1) return false;
    for (plan::LoopSummary& loop : plan.loops) {
      loop.window = std::min(loop.window, widest / 2);
      loop.tracks = std::max(loop.tracks / 2, 1U);
    }
    needed = apply_windows(plan, target, spare_bytes);
  }
  return true;
}

uint64_t largest_state(const plan::Plan& plan) {
  return std::ranges::max(plan.workers | std::views::transform(state_bytes));
}

/// `beside` is what the workers need apart from `bound`.
void fit_windows(plan::Plan& plan, const Target& target, uint64_t beside) {
  const uint64_t spare_bytes = std::min(target.spare_bytes, target.memory_bytes / kSpareShare);
  uint64_t needed = apply_windows(plan, target, spare_bytes);
  const auto is_large = [&](const plan::WorkerPlan& worker) {
    return worker.memory.without_overhead() > kSparesASmallPlan * spare_bytes;
  };
  if (std::ranges::any_of(plan.workers, is_large)) {
    narrow_costly_windows(plan, target, spare_bytes);
    needed = apply_windows(plan, target, spare_bytes);
  }
  if (plan.loops.empty()) return;
  const uint64_t room = target.memory_bytes - std::min(target.memory_bytes, beside);
  // Beside the copy in the plan, quick checkpoints need the last one, and two of the worker whose partner it is.
  const uint64_t copies = 3 * largest_state(plan) + kMostOverheadBytes;
  if (plan.workers.size() > 1 && copies < room && needed > room - copies) {
    const std::vector<plan::LoopSummary> wide = plan.loops;
    if (narrow_windows(plan, target, spare_bytes, needed, room - copies)) return;
    plan.loops = wide;
    apply_windows(plan, target, spare_bytes);
  }
  narrow_windows(plan, target, spare_bytes, needed, room);
}

/// A full worker does without leaps.
void add_room_for_leaps(plan::WorkerPlan& worker, const Target& target) {
  for (plan::Frame& frame : worker.frames) {
    plan::Memory memory = worker.memory;
    for (const uint64_t bytes : buffers_for_leaps(frame, worker.tapes)) {
      memory.slots += bytes * frame.tracks;
      memory.tables += kBytesABuffer * frame.tracks;
    }
    if (memory.total() <= target.memory_bytes) {
      worker.memory = memory;
    } else {
      frame.leaps = {};
    }
  }
}

/// A long block may take all the scratch, and the blocks that run beside it need some. A full worker does without.
void add_side_scratch(plan::WorkerPlan& worker, const Target& target) {
  constexpr uint64_t kSideScratchBytes = 1 << 20;
  constexpr uint32_t kMayBeLongNanoseconds = 10'000'000;
  const auto may_be_long = [](const plan::Task& task) { return task.nanoseconds >= kMayBeLongNanoseconds; };
  const auto has_one = [&](const plan::Frame& frame) { return std::ranges::any_of(frame.tasks, may_be_long); };
  const uint64_t room = target.memory_bytes - std::min(target.memory_bytes, worker.memory.total());
  if (std::ranges::any_of(worker.frames, has_one)) worker.memory.scratch += std::min(kSideScratchBytes, room);
}

/// It never keeps a plan from fitting: a full worker takes no quick checkpoints, and has room for the program beside.
void add_overhead(plan::Plan& plan, const Target& target) {
  const uint64_t partners_state = plan.workers.size() > 1 ? largest_state(plan) : 0;
  for (plan::WorkerPlan& worker : plan.workers) {
    const auto is_near = [&](plan::Rank peer) { return target.machines[peer] == target.machines[worker.rank]; };
    const uint64_t rings = plan::kBytesANearPeer * std::ranges::count_if(worker.peers, is_near);
    // The worker's last checkpoint, and the last and the next of the one whose partner it is.
    const uint64_t quick_copies = state_bytes(worker) + 2 * partners_state;
    const uint64_t room = target.memory_bytes - std::min(target.memory_bytes, worker.memory.total());
    // The scheduler counts each copy as it is made, so room for a part of them would only be claimed twice.
    const uint64_t covered = kBytesARun + quick_copies <= kMostOverheadBytes ? quick_copies : 0;
    worker.memory.overhead += std::min({kBytesARun + rings + covered, kMostOverheadBytes, room});
  }
}

}  // namespace

void plan_memory(plan::Plan& plan, const Target& target) {
  std::vector<TeamNeeds> for_teams(plan.workers.size());
  parallel_for(plan.workers.size(), threads_for(plan.graph.nodes.size(), kNodesAThread),
               [&](size_t rank) { for_teams[rank] = TeamNeeds::of(plan.workers[rank]); });
  fit_windows(plan, target, std::ranges::max(for_teams | std::views::transform(&TeamNeeds::least)));
  for (plan::WorkerPlan& worker : plan.workers) {
    share_pages(worker, target.memory_bytes - std::min(target.memory_bytes, for_teams[worker.rank].least));
    const uint64_t room = target.memory_bytes - std::min(target.memory_bytes, worker.memory.total());
    worker.memory.team = for_teams[worker.rank].within(room);
    add_room_for_leaps(worker, target);
    add_side_scratch(worker, target);
  }
  add_overhead(plan, target);
}

}  // namespace loomsplit::partition
