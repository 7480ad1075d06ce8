// What the partitioner hands to the runtime: one self-contained part for each worker.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "graph/attributes.h"
#include "graph/graph.h"
#include "plan/order.h"
#include "tape/tape.h"

namespace loomsplit::plan {

using loomsplit::Rank;
/// The root is frame 0, and loop `l` is frame `l + 1`, on every worker.
using FrameId = uint32_t;
/// These three are indices in one worker's `Frame`.
using SlotId = uint32_t;
using TaskId = uint32_t;
using ScopeId = uint32_t;

constexpr FrameId kRootFrame = 0;
constexpr FrameId frame_of(LoopId loop) { return loop + 1; }
constexpr LoopId loop_of(FrameId frame) { return frame - 1; }

/// Open from the start of a step: a loop's params and condition, or the root region.
constexpr ScopeId kOpeningScope = 0;
/// Opened by `go`. The arms of branches follow.
constexpr ScopeId kBodyScope = 1;

/// A packet takes no further value once it holds this much.
constexpr uint64_t kPacketBytes = 256 << 10;
/// The parts of a bundle travel in packets of up to this much.
constexpr uint64_t kFragmentBytes = 64 << 10;
/// Packets wait for tasks that take less than this.
constexpr uint32_t kQuickNanoseconds = 500;
/// The rings, one each way, between two workers of a machine.
constexpr uint64_t kBytesANearPeer = 516 << 10;

/// As a packet's peer: all the other workers. They share a machine, and read it from their bulletin there.
constexpr Rank kEveryone = UINT16_MAX;

struct Send {
  Rank peer = 0;
  SlotId slot = 0;  ///< In the peer's copy of the same frame.

  void serialize(auto& archive) { archive(peer, slot); }
};

/// The workers that a bundle's parts go to, or come from. A part for `kUnplaced` goes nowhere.
using Circle = std::vector<Rank>;

/// See `Surveying` in graph/bundles.h.
struct Partnering {
  uint32_t list = 0;  ///< Names one side of a survey, in all frames.
  bool is_survey = false;
  /// Ends whose parts differ by a multiple of this are partners anyway, so that each has one.
  uint32_t period = 1;

  void serialize(auto& archive) { archive(list, is_survey, period); }
};

/// One end of an exchange among many: see graph/bundles.h.
struct Bundle {
  uint32_t exchange = 0;  ///< The number by which all workers know it in this frame.
  uint32_t circle = 0;    ///< In `WorkerPlan::circles`.
  uint32_t part = 0;      ///< This end's, in the bundles at the other.
  bool is_received = false;
  bool is_invited = false;  ///< See `Task::invites`.
  std::optional<Partnering> partnering;

  void serialize(auto& archive) { archive(exchange, circle, part, is_received, is_invited, partnering); }
};

/// A value that outlives a block. Each step (one iteration of one instance) has its own set of slots.
struct Slot {
  NodeId value = 0;
  uint64_t bytes = 0;
  ScopeId scope = kOpeningScope;  ///< Where the value is defined. It exists only if this scope opens.
  std::optional<Rank> sender;     ///< Set if the value arrives from a peer.
  std::vector<Send> sends;        ///< Made as soon as the slot is filled, also on arrival: that is a relay.
  bool ordered = false;           ///< All tasks that fill or read it are in one strand.
  bool is_parcel = false;         ///< Only the run tells how much of it travels: see graph/parcels.h.
  /// If the sends are one packet to `kEveryone`: the number by which all workers know the value in this frame.
  std::optional<uint32_t> post;
  std::optional<Bundle> bundle;

  bool arrives() const { return sender || (bundle && bundle->is_received); }
  bool leaves() const { return !sends.empty() || (bundle && !bundle->is_received); }
  void serialize(auto& archive) { archive(value, bytes, scope, sender, sends, ordered, is_parcel, post, bundle); }
};

/// A slot of the step, or a value of an enclosing frame that the instance captured when it was entered.
struct Operand {
  uint32_t index = 0;
  bool captured = false;

  void serialize(auto& archive) { archive(index, captured); }
};

enum class TaskKind : uint8_t {
  compute,  ///< Runs tape `target` from `inputs` to `outputs`.
  carry,    ///< Passes each input to the output at its position, which is a param of the next step.
  merge,    ///< Passes each input, an arm's result, to the output at its position.
  decide,   ///< On the leader: its input is the loop's predicate.
  branch,   ///< Its input is the predicate of `Frame::branches[target]`.
  enter,    ///< Runs an instance of frame `target`. Inputs: one for each carried value, then the captures.
  emit,     ///< Logs its input, for the graph's node `target`.
};

/// Runs once in each step in which its scope opens, when all its inputs are there.
struct Task {
  TaskKind kind = TaskKind::compute;
  ScopeId scope = kOpeningScope;
  uint32_t target = 0;
  std::vector<Operand> inputs;
  std::vector<SlotId> outputs;
  uint32_t nanoseconds = 0;  ///< A rough cost.
  bool urgent = false;       ///< Another worker waits for its outputs.
  /// The tasks of a strand run one at a time, in the order of the frame, step after step. A carry, which takes no
  /// memory, may go before its turn.
  std::optional<uint32_t> strand;
  /// Of its logged value, branch or loop, or of its first operation that can fail. Other tasks have the last.
  Position position = kLastPosition;
  /// Bundles of which nothing arrives until it has run, so that their buffers can have a place in its strand.
  std::vector<SlotId> invites;

  void serialize(auto& archive) {
    archive(kind, scope, target, inputs, outputs, nanoseconds, urgent, strand, position, invites);
  }
};

struct BranchScopes {
  NodeId node = 0;
  std::array<ScopeId, 2> arms{};
  uint32_t period = 1;  ///< See `Branch::period`.

  void serialize(auto& archive) { archive(node, arms, period); }
};

/// A carried value whose home is this worker.
struct Carried {
  SlotId param = 0;
  std::optional<SlotId> result;  ///< In the parent frame, if anything reads the final value.
  StatePart part;

  void serialize(auto& archive) { archive(param, result, part); }
};

/// An edge of a control tree.
struct ControlLink {
  Rank peer = 0;
  /// A task of the body that sends to this peer in every iteration, so that control can ride with its data.
  std::optional<TaskId> carrier;
  /// The last task of the condition that sends to this peer. It needs no `go`, so a step's own decision can ride with
  /// it.
  std::optional<TaskId> early_carrier;

  void serialize(auto& archive) { archive(peer, carrier, early_carrier); }
};

/// This worker's nodes of a loop's control subgraph. Decisions go down one tree, and progress up another.
struct Control {
  std::optional<Rank> decisions_from;  ///< Not set on the leader.
  std::vector<ControlLink> decisions_to;
  std::vector<Rank> progress_from;
  std::optional<ControlLink> progress_to;  ///< Not set on the leader.
  /// Whether that tree is a star whose records go to `kEveryone`.
  bool posts_decisions = false, posts_progress = false;
  /// On the leader: it keeps no smaller window than this for the sake of checkpoints.
  uint32_t least_in_flight = 1;
  /// On the leader: once the window is full, it asks to be told when so many iterations are left, or half the window.
  uint32_t reserve = UINT32_MAX;
  /// Of a loop that every iteration of its parent enters, if constants alone fix them. The leader then needn't enter an
  /// instance to decide about it.
  std::optional<int64_t> trips;

  bool leads() const { return !decisions_from; }
  void serialize(auto& archive) {
    archive(decisions_from, decisions_to, progress_from, progress_to, least_in_flight, reserve, trips, posts_decisions,
            posts_progress);
  }
};

/// Iterations of a counted loop as one block, which goes through its arrays once: see tape/leaps.h.
struct Leap {
  uint32_t rounds = 0;
  Task task;  ///< It reads params and captures, and its outputs are the params that change. None of it can fail.

  void serialize(auto& archive) { archive(rounds, task); }
};

/// For a loop that lies within one worker. Its body and its condition are one block each.
struct Leaps {
  std::vector<Leap> choices;  ///< The longest first.
  /// It has no output slots. Its tape gives the predicate after each round of the longest leap.
  Task lookahead;

  void serialize(auto& archive) { archive(choices, lookahead); }
};

struct Frame {
  FrameId id = kRootFrame;
  FrameId parent = kRootFrame;
  uint32_t window = 1;
  uint32_t tracks = 1;     ///< Instances that may iterate side by side, each with an equal share of the window.
  uint32_t depth = 1;      ///< Iterations that take hardly longer together than one does alone, as in a pipeline.
  uint32_t max_steps = 1;  ///< The most sets of slots that can be in use at once.
  uint32_t scopes = 1;
  uint32_t strands = 0;
  std::vector<Slot> slots;
  std::vector<Task> tasks;  ///< Each after the tasks whose outputs it reads.
  std::vector<BranchScopes> branches;
  std::vector<Carried> carried;
  Control control;
  bool is_rounds = false;  ///< See `Loop::is_rounds`.
  bool is_group = false;
  Leaps leaps;

  void serialize(auto& archive) {
    archive(id, parent, window, tracks, depth, max_steps, scopes, strands, slots, tasks, branches, carried, control,
            is_rounds, is_group, leaps);
  }
};

/// A root slot that holds a range of one of the run's inputs, large constants or outputs.
struct ArrayRange {
  uint32_t array = 0;  ///< An index in `Graph::inputs` or `Graph::outputs`, or from `array_of_constant`.
  DType dtype = DType::float64;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  SlotId slot = 0;
  std::optional<Cutout> cutout;  ///< Of what is loaded, from `offset` on. `bytes` counts only what is kept.

  uint64_t end() const { return offset + (cutout ? cutout->reach(dtype) : bytes); }
  void serialize(auto& archive) { archive(array, dtype, offset, bytes, slot, cutout); }
};

/// A worker loads large constants just as it does inputs, so they are numbered on from those.
inline uint32_t array_of_constant(const Graph& graph, size_t constant) { return graph.inputs.size() + constant; }
/// Null if the array is an input.
inline const Constant* constant_in(const Graph& graph, uint32_t array) {
  return array < graph.inputs.size() ? nullptr : &graph.constants.at(array - graph.inputs.size());
}

/// A root slot that holds a small constant, or a range of one.
struct ConstantSlot {
  SlotId slot = 0;
  Bytes data;

  void serialize(auto& archive) { archive(slot, data); }
};

/// Upper bounds, in bytes.
struct Memory {
  uint64_t inputs = 0;       ///< Ranges of inputs, and constants.
  uint64_t slots = 0;        ///< The buffers that slots can hold at once.
  uint64_t tables = 0;       ///< The runtime's records of steps and buffers.
  uint64_t scratch = 0;      ///< The largest tape's, and some for short blocks beside a long one.
  uint64_t team = 0;         ///< What a team may claim. It leaves a block that needs more to one member.
  uint64_t messages = 0;     ///< Packets on their way out and in, and logged values.
  uint64_t checkpoints = 0;  ///< Values being saved or restored, and requests to the store.
  uint64_t overhead = 0;     ///< The worker's, on the run's behalf: threads, shared rings and quick checkpoints.

  uint64_t without_overhead() const { return inputs + slots + tables + scratch + team + messages + checkpoints; }
  uint64_t total() const { return without_overhead() + overhead; }
  void serialize(auto& archive) { archive(inputs, slots, tables, scratch, team, messages, checkpoints, overhead); }
};

struct WorkerPlan {
  Rank rank = 0;
  std::vector<Frame> frames;  ///< Those that this worker takes part in: the root first, a parent before its children.
  std::vector<tape::Tape> tapes;
  std::vector<ArrayRange> inputs;  ///< Of large constants too.
  std::vector<ConstantSlot> constants;
  std::vector<ArrayRange> outputs;  ///< Over all workers, these cover each output once.
  std::vector<Rank> peers;          ///< Those it sends to or hears from, ascending.
  Rank bulletin_members = 0;        ///< All the workers, if any sends to `kEveryone`. Rank 0 is then a peer of each.
  std::vector<Circle> circles;
  Memory memory;
  Duration batch_delay{};  ///< How much quick work a value may wait for, in the hope of sharing its packet.
  uint32_t team = 1;       ///< The workers whose cores and memory it was made for. Any number gives the same bits.

  void serialize(auto& archive) {
    archive(rank, frames, tapes, inputs, constants, outputs, peers, bulletin_members, circles, memory, batch_delay,
            team);
  }
};

struct LoopSummary {
  Rank leader = 0;
  std::vector<Rank> participants;  ///< Ascending.
  uint32_t window = 1;             ///< The graph's, or less to save memory.
  uint32_t tracks = 1;
  uint32_t depth = 1;
  bool is_rounds = false;  ///< See `Loop::is_rounds`.
  bool is_group = false;

  bool is_users() const { return !is_rounds && !is_group; }
  void serialize(auto& archive) {
    auto& [a, b, c, d, e, f, g] = *this;  // So that a new field can't be left out.
    archive(a, b, c, d, e, f, g);
  }
};

/// Alike arrays that the compiler divided alike.
struct DividedArrays {
  Type type;
  Shape parts;          ///< Along each axis.
  uint32_t source = 0;  ///< Of the first, in `Graph::strings`. For an input it is that of the reader.
  uint32_t count = 1;
};

struct Plan {
  /// The graph after the partitioner's passes, with `Node::rank` set. Loops, inputs, outputs and strings
  /// keep their indices, so paths and failures can be put into words with it.
  Graph graph;
  std::vector<LoopSummary> loops;
  std::vector<WorkerPlan> workers;
  std::vector<DividedArrays> divided;  ///< The largest few.
  size_t halo_nodes = 0;               ///< That deeper halos have added. They can take most of the time to compile.

  uint32_t largest_team() const { return std::ranges::max_element(workers, {}, &WorkerPlan::team)->team; }
};

/// Calls `visit(peer, bytes)` for all that a worker sends in an iteration of a frame, at least once for each
/// peer. A bundle counts as full, and as shared out evenly.
void for_each_send(const WorkerPlan& worker, const Frame& frame, const std::function<void(Rank, uint64_t)>& visit);

/// Those that a checkpoint may hold.
uint64_t carried_bytes(const Frame& frame);

Bytes encode(const WorkerPlan& plan);
WorkerPlan decode_worker_plan(ByteView bytes);

}  // namespace loomsplit::plan
