#include "partition/predict/frame_time.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "partition/common/cost.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/predict/tape_cost.h"

namespace loomsplit::partition {
namespace {

/// Indices that are spread evenly nearly fill their parcels, and those that stay near leave most empty.
constexpr double kParcelsFilling = 0.25;

using JobId = Timetable::JobId;
using plan::TaskKind;

/// The costs are those of short, well-fused blocks. This is the median for whole solvers: journal/getting-there.md.
constexpr double kSlowdownOfLongBlocks = 1.5, kLongBlock = 5e5;
constexpr double kPlainByte = 0.1;
constexpr double kPackingAValue = 20;
constexpr double kReadingAPost = 50;
/// Control rides on data, or covers several iterations at once: between machines, a whole window.
constexpr double kPacketsALocalControlLink = 0.15;
/// Bounds the time that a prediction takes.
constexpr size_t kMostTurns = 20'000;
constexpr size_t kTasksAThread = 1000, kMostFramesAtOnce = 6;

/// Each member posts a line, and reads the others'.
double meeting_of(double members) { return 400 + 30 * members; }
/// In meetings: waking a team for a block and joining it, and waiting for the neighbours' rows before a statement.
constexpr double kForkingABlock = 2.2, kFollowingNeighbours = 0.3;

double sent_bytes(const plan::Slot& slot) {
  return static_cast<double>(slot.bytes) * (slot.is_parcel ? kParcelsFilling : 1);
}

/// How often a branch's true arm is taken. Each arm of a user's is taken to be as likely.
double likelihood_of_true(const Graph& graph, const plan::BranchScopes& branch) {
  if (branch.period > 1) return 1.0 / branch.period;
  const auto forecast = ForecastBranch::of(graph[branch.node]);
  return forecast ? static_cast<double>(forecast->percent_true) / 100 : 0.5;
}

/// Nothing, unless the branch is a forecast's within another.
std::optional<plan::ScopeId> forecast_arm_around(const Graph& graph, const plan::Frame& frame,
                                                 const plan::BranchScopes& branch) {
  if (!ForecastBranch::of(graph[branch.node])) return std::nullopt;
  const RegionId region = graph[branch.node].region;
  const auto outer = std::ranges::find(frame.branches, graph.regions[region].owner, &plan::BranchScopes::node);
  if (outer == frame.branches.end()) return std::nullopt;
  return outer->arms[branch_at(graph, outer->node).arms[1] == region ? 1 : 0];
}

/// Between a forecast's passes, its predicates and scalars come from several quick tasks, and leave in one packet.
bool is_of_the_verdict(const plan::Frame& frame, std::span<const plan::SlotId> slots) {
  return std::ranges::all_of(slots, [&](plan::SlotId id) {
    return frame.slots[id].scope <= plan::kBodyScope && std::cmp_less_equal(frame.slots[id].bytes, kTinyBytes);
  });
}

bool is_users_arm(const Graph& graph, const plan::Frame& frame, plan::ScopeId scope) {
  return std::ranges::any_of(frame.branches, [&](const plan::BranchScopes& branch) {
    return std::ranges::count(branch.arms, scope) > 0 && branch.period <= 1 && !ForecastBranch::of(graph[branch.node]);
  });
}

class FrameModel {
 public:
  FrameModel(const plan::Plan& plan, const Hardware& hardware, const FrameIndex& index, plan::FrameId id,
             std::vector<FrameTime>& times)
      : plan_(plan),
        hardware_(hardware),
        index_(index),
        parts_(index.parts_of(id)),
        id_(id),
        window_(id_ == plan::kRootFrame ? 1 : plan.loops[plan::loop_of(id_)].window),
        times_(times),
        time_(times[id_]),
        members_(hardware.workers()) {}

  void run(bool with_control) {
    time_.loads.resize(2 * hardware_.workers());
    time_.hands.resize(hardware_.workers());
    if (id_ != plan::kRootFrame) time_.trips = expected_trips(plan_.graph, plan_.graph.loops[plan::loop_of(id_)]);
    std::vector<double> working_sets(hardware_.workers());
    size_t tasks = 0;
    for (const FramePart& part : parts_) {
      members_[part.rank] = {.frame = part.frame, .go = table_.add(), .done = table_.add()};
      tasks += part->tasks.size();
    }
    parallel_for(parts_.size(), threads_for(tasks, kTasksAThread),
                 [&](size_t index) { working_sets[parts_[index].rank] = enrol(parts_[index]); });
    byte_times_ = hardware_.byte_times(working_sets);
    time_.working_bytes = std::reduce(working_sets.begin(), working_sets.end());
    for (const FramePart& part : parts_) list_links(part);
    for (const FramePart& part : parts_) add_tasks(part);
    for (const FramePart& part : parts_) {
      order_tasks(part);
      if (with_control) add_control(part);
    }
    play();
  }

 private:
  struct Source {
    JobId job = 0;
    uint32_t lag = 0;
  };
  /// Those of a circle that are on a worker's machine, or those that aren't.
  struct Partners {
    Rank any = 0;
    double count = 0;
  };

  struct Member {
    const plan::Frame* frame = nullptr;
    std::vector<TapeCost> costs;  ///< By task, as are `starts` and `ends`.
    std::vector<JobId> starts, ends;
    std::vector<absl::InlinedVector<Source, 1>> sources;  ///< By slot.
    JobId go = 0, done = 0;
    double meetings = 0;
  };

  /// How often a scope opens in an iteration.
  double likelihood(const plan::Frame& frame, plan::ScopeId scope) const {
    for (const plan::BranchScopes& branch : frame.branches) {
      if (scope != branch.arms[0] && scope != branch.arms[1]) continue;
      const double if_true = likelihood_of_true(plan_.graph, branch);
      const std::optional<plan::ScopeId> around = forecast_arm_around(plan_.graph, frame, branch);
      return (scope == branch.arms[1] ? if_true : 1 - if_true) * (around ? likelihood(frame, *around) : 1);
    }
    return 1;
  }

  /// By the shortest, since the loop may have few trips.
  void count_leaps(const FramePart& part, TapeCost& body) const {
    const auto& [rounds, task] = part->leaps.choices.back();
    const TapeCost leap =
        cost_of(plan_.workers[part.rank].tapes[task.target], task.inputs.size(), hardware_.team_of(part.rank));
    const auto of_a_round = [count = rounds](const Effort& all) {
      return Effort{all.nanoseconds / count, all.bytes / count};
    };
    static_cast<Effort&>(body) = of_a_round(leap);
    body.longest = of_a_round(leap.longest);
    body.in_tiles = of_a_round(leap.in_tiles);
  }

  /// Returns the bytes that the worker goes through again and again: what it captures, and the most that its slots hold
  /// at once. A slot that is no longer read leaves its buffer, still in the cache, to the next.
  double enrol(const FramePart& part) {
    Member& member = members_[part.rank];
    member.sources.resize(part->slots.size());
    struct Life {
      plan::TaskId first = 0, last = 0;
      double bytes = 0;  ///< The most that one task touches.
    };
    const auto end = static_cast<plan::TaskId>(part->tasks.size());
    absl::flat_hash_map<std::pair<bool, uint32_t>, Life> lives;
    std::vector<double> changes(end + 2);
    for (plan::TaskId id = 0; id < end; ++id) {
      const plan::Task& task = part->tasks[id];
      TapeCost& cost = member.costs.emplace_back();
      if (task.kind == TaskKind::carry) {
        for (const plan::Operand input : task.inputs) lives[{input.captured, input.index}].last = end;
      }
      if (task.kind != TaskKind::compute) continue;
      const tape::Tape& tape = plan_.workers[part.rank].tapes[task.target];
      cost = cost_of(tape, task.inputs.size(), hardware_.team_of(part.rank));
      if (task.scope == plan::kBodyScope && !part->leaps.choices.empty()) count_leaps(part, cost);
      changes[id] += static_cast<double>(tape.scratch_bytes) + cost.written_bytes;
      changes[id + 1] -= static_cast<double>(tape.scratch_bytes) + cost.written_bytes;
      for (size_t input = 0; input < task.inputs.size(); ++input) {
        const auto [index, captured] = task.inputs[input];
        Life& life = lives[{captured, index}];
        life = {life.first, captured ? end : id, std::max(life.bytes, cost.read_bytes[input])};
      }
      for (size_t output = 0; output < task.outputs.size(); ++output) {
        const auto input = tape.overwrites[output];
        lives[{false, task.outputs[output]}] = {id + 1, id, input ? cost.read_bytes[*input] : 0};
      }
    }
    for (const auto& [slot, life] : lives) {
      changes[life.first] += life.bytes;
      changes[life.last + 1] -= life.bytes;
    }
    std::partial_sum(changes.begin(), changes.end(), changes.begin());
    return std::ranges::max(changes);
  }

  void list_links(const FramePart& part) {
    std::map<Timetable::Resource, double>& links = links_[hardware_.port_of(part.rank)];
    for (const plan::Slot& slot : part->slots) {
      for (const plan::Send& send : slot.sends) {
        if (hardware_.port_of(send.peer) != hardware_.port_of(part.rank))
          links[hardware_.port_of(send.peer)] += hardware_.passage(part.rank, send.peer, sent_bytes(slot)).at_port;
      }
    }
  }

  /// How many times quicker its machine's port is emptied than one link would empty it.
  double links_of(Rank rank) const {
    double all = 0, most = 0;
    for (const auto& [port, time] : links_.at(hardware_.port_of(rank))) all += time, most = std::max(most, time);
    return std::min<double>(all / most, hardware_.links_at_once());
  }

  JobId occupy(Timetable::Resource resource, double Load::*cause, double duration,
               Timetable::Priority priority = Timetable::Priority::message) {
    time_.loads[resource].*cause += duration;
    return table_.add(resource, duration, priority);
  }

  void add_tasks(const FramePart& part) {
    Member& member = members_[part.rank];
    for (plan::SlotId id = 0; id < part->slots.size(); ++id) {
      const plan::Slot& slot = part->slots[id];
      if (slot.bundle && slot.arrives()) pass_bundle(part.rank, id, {}, likelihood(*part.frame, slot.scope));
    }
    for (plan::TaskId id = 0; id < part->tasks.size(); ++id) {
      const plan::Task& task = part->tasks[id];
      const auto [start, end] =
          task.kind == TaskKind::enter ? add_inner_loop(part.rank, task) : add_work(part.rank, task, member.costs[id]);
      member.starts.push_back(start);
      member.ends.push_back(end);
      Source source{end, 0};
      // Each round of a group stands for another instance, which needs nothing of the last.
      if (task.kind == TaskKind::carry) source = {plan_.loops[plan::loop_of(id_)].is_group ? member.go : end, 1};
      deliver(part.rank, outputs_of(part.rank, task), source, likelihood(*part.frame, task.scope));
    }
  }

  std::vector<plan::SlotId> outputs_of(Rank rank, const plan::Task& task) const {
    if (task.kind != TaskKind::enter) return task.outputs;
    std::vector<plan::SlotId> results;
    for (const plan::Carried& carried : index_.find(task.target, rank)->frame->carried) {
      if (carried.result) results.push_back(*carried.result);
    }
    return results;
  }

  /// Then the team stays in the loop from one iteration to the next.
  bool is_resident() const {
    return id_ != plan::kRootFrame && parts_.size() == 1 &&
           std::ranges::none_of(parts_[0]->tasks, [](const auto& task) {
             return task.kind == TaskKind::enter || task.kind == TaskKind::branch || task.kind == TaskKind::emit;
           });
  }

  std::pair<JobId, JobId> add_work(Rank rank, const plan::Task& task, const TapeCost& cost) {
    const auto values = static_cast<double>(task.inputs.size() + task.outputs.size());
    const double speed = hardware_.arithmetic_of(rank), starting = kStartingATask + kPassingAValue * values;
    const double arithmetic = (starting + cost.longest.nanoseconds) / speed;
    const double memory = cost.longest.bytes * byte_times_[rank];
    const double at_best = std::hypot(arithmetic, memory);  // The two overlap, but not perfectly.
    const double slowdown = std::lerp(1, kSlowdownOfLongBlocks, at_best / (at_best + kLongBlock));
    const double alone = slowdown * std::hypot((starting + cost.nanoseconds) / speed, cost.bytes * byte_times_[rank]);
    const double meetings =
        cost.meetings + kFollowingNeighbours * cost.shared + (cost.shared > 0 && !is_resident_ ? kForkingABlock : 0);
    const double often = likelihood(*members_[rank].frame, task.scope);
    const double duration = often * (at_best * slowdown + meetings * meeting_of(cost.hands));
    Load& load = time_.loads[hardware_.core_of(rank)];
    load.work += often * alone;
    const double plain = often * std::hypot(starting + cost.longest.nanoseconds, cost.longest.bytes * kPlainByte);
    load.plain += plain;
    load.in_arms += is_users_arm(plan_.graph, *members_[rank].frame, task.scope) ? plain : 0;
    load.unshared += often * (at_best * slowdown - alone / hardware_.team_of(rank));
    load.in_tiles +=
        often * slowdown * std::hypot(cost.in_tiles.nanoseconds / speed, cost.in_tiles.bytes * byte_times_[rank]);
    time_.meetings =
        std::max(time_.meetings, members_[rank].meetings += often * (cost.meetings + (cost.shared > 0 ? 1 : 0)));
    time_.hands[rank] = std::max(time_.hands[rank], cost.hands);
    const bool is_urgent = task.urgent || task.kind != TaskKind::compute;
    const JobId job = occupy(hardware_.core_of(rank), memory > arithmetic ? &Load::memory : &Load::arithmetic, duration,
                             is_urgent ? Timetable::Priority::urgent : Timetable::Priority::normal);
    const plan::Frame& frame = *members_[rank].frame;
    const auto posts = std::ranges::count_if(task.inputs, [&](plan::Operand input) {
      return !input.captured && frame.slots[input.index].post && frame.slots[input.index].sender;
    });
    if (posts == 0) return {job, job};
    const double reading = likelihood(frame, task.scope) * kReadingAPost * static_cast<double>(posts);
    const JobId read = occupy(hardware_.core_of(rank), &Load::messages, reading);
    table_.order(read, job);
    return {read, job};
  }

  /// An inner loop starts once all its workers have come to it. Instances in other tracks fill its waits.
  std::pair<JobId, JobId> add_inner_loop(Rank rank, const plan::Task& task) {
    FrameTime& inner = times_[task.target];
    inner.instances = likelihood(*members_[rank].frame, task.scope);
    const Timetable::Resource core = hardware_.core_of(rank);
    const auto [entry, is_new] = entries_.try_emplace(task.target);
    if (is_new) entry->second = table_.add();
    const auto [job, is_first_on_core] = inner_jobs_.try_emplace({task.target, core});
    if (is_first_on_core) {
      const double whole = inner.instances * inner.instance();
      const double busy = inner.instances * inner.trips * inner.loads[core].total();
      // A group holds a core only while the loops in it do, so it may be part of a pipeline.
      const plan::LoopSummary& loop = plan_.loops[plan::loop_of(task.target)];
      const double held =
          loop.is_group ? busy + inner.instances * inner.loads[core].inner_waits : std::max(busy, whole / loop.tracks);
      time_.loads[core].inner_waits += held - busy;
      time_.loads[core].inner_loops += busy;
      const JobId holding = table_.add(core, held, Timetable::Priority::normal);
      job->second = table_.add();
      table_.order(entry->second, holding);
      table_.order(holding, job->second, std::max(0.0, whole - held));
    }
    return {entry->second, job->second};
  }

  /// The values that one job fills share a packet to each peer, which may pass them on.
  void deliver(Rank rank, std::span<const plan::SlotId> slots, Source source, double share) {
    Member& member = members_[rank];
    std::map<Rank, std::pair<std::vector<plan::SlotId>, double>> packets;
    std::optional<JobId> posted;
    for (const plan::SlotId id : slots) {
      member.sources[id].push_back(source);
      const plan::Slot& slot = member.frame->slots[id];
      if (slot.bundle) pass_bundle(rank, id, source, share);
      for (const plan::Send& send : slot.sends) {
        if (slot.post) {
          if (!posted) posted = post(rank, send.peer, source, share);
          members_[send.peer].sources[send.slot].push_back({*posted, 0});
        } else {
          packets[send.peer].first.push_back(send.slot);
          packets[send.peer].second += sent_bytes(slot);
        }
      }
    }
    for (const auto& [peer, packet] : packets) {
      const auto& [values, bytes] = packet;
      Hardware::Passage passage = hardware_.passage(rank, peer, bytes);
      if (has_forecast_ && passage.at_port > 0 && is_of_the_verdict(*member.frame, slots) &&
          !told_.emplace(rank, peer).second)
        passage.at_each_end = passage.at_port = 0;
      const double handling = share * (passage.at_each_end + kPackingAValue * static_cast<double>(values.size()));
      JobId sent = occupy(hardware_.core_of(rank), &Load::messages, handling);
      table_.order(source.job, sent, 0, source.lag);
      if (passage.at_port > 0) {
        const JobId left = occupy(hardware_.port_of(rank), &Load::messages, share * passage.at_port / links_of(rank));
        table_.order(std::exchange(sent, left), left);
      }
      const JobId received = occupy(hardware_.core_of(peer), &Load::messages, handling);
      table_.order(sent, received, share * passage.latency);
      deliver(peer, values, {received, 0}, share);
    }
  }

  /// One end of an exchange, whose parts are taken to be of one size. No receiver has all its parts before the last
  /// sender is done.
  void pass_bundle(Rank rank, plan::SlotId id, Source source, double share) {
    const plan::Slot& slot = members_[rank].frame->slots[id];
    const plan::Circle& circle = plan_.workers[rank].circles[slot.bundle->circle];
    const auto [partners, is_new] = partners_.try_emplace({rank, slot.bundle->circle});
    for (const Rank peer : is_new ? circle : plan::Circle()) {
      if (peer == rank || peer == kUnplaced) continue;
      Partners& alike = partners->second[hardware_.port_of(peer) == hardware_.port_of(rank) ? 0 : 1];
      alike = {peer, alike.count + 1};
    }
    Hardware::Passage all;
    for (const auto [peer, count] : partners->second) {
      if (count == 0) continue;
      const Hardware::Passage one =
          hardware_.passage(rank, peer, sent_bytes(slot) / static_cast<double>(circle.size()));
      all = {all.at_each_end + count * one.at_each_end, all.at_port + count * one.at_port, one.latency};
    }
    const auto [exchange, is_first] = exchanges_.try_emplace(slot.bundle->exchange);
    if (is_first) exchange->second = table_.add();
    const JobId handled = occupy(hardware_.core_of(rank), &Load::messages, share * all.at_each_end);
    if (slot.arrives()) {
      table_.order(exchange->second, handled);
      members_[rank].sources[id].push_back({handled, 0});
      return;
    }
    const double links = std::clamp<double>(partners->second[1].count, 1, hardware_.links_at_once());
    const JobId left = occupy(hardware_.port_of(rank), &Load::messages, share * all.at_port / links);
    for (const JobId job : {handled, left}) {
      table_.order(source.job, job, 0, source.lag);
      table_.order(job, exchange->second, share * all.latency);
    }
  }

  /// Returns the job after which all can read it. Their reading counts with the tasks that want the values.
  JobId post(Rank rank, Rank reader, Source source, double share) {
    const Hardware::Passage passage = hardware_.passage(rank, reader, 0);
    const JobId written = occupy(hardware_.core_of(rank), &Load::messages, share * passage.at_each_end);
    const JobId visible = table_.add();
    table_.order(source.job, written, 0, source.lag);
    table_.order(written, visible, share * passage.latency);
    return visible;
  }

  void order_tasks(const FramePart& part) {
    const Member& member = members_[part.rank];
    std::vector<Source> openers(std::max<size_t>(part->scopes, 2), {member.go, 0});
    openers[plan::kOpeningScope].lag = 1;
    for (plan::TaskId id = 0; id < part->tasks.size(); ++id) {
      const plan::Task& task = part->tasks[id];
      table_.order(openers[task.scope].job, member.starts[id], 0, openers[task.scope].lag);
      table_.order(member.ends[id], member.done);
      for (const plan::Operand& input : task.inputs) {
        if (input.captured) continue;
        for (const auto [job, lag] : member.sources[input.index]) table_.order(job, member.starts[id], 0, lag);
      }
      if (task.kind == TaskKind::branch) {
        for (const plan::ScopeId arm : part->branches[task.target].arms) openers[arm] = {member.ends[id], 0};
      }
      if (task.kind == TaskKind::decide) {
        table_.order(member.ends[id], member.go);
        table_.order(member.done, member.go, 0, window_);
      }
    }
  }

  void add_control(const FramePart& part) {
    const Member& member = members_[part.rank];
    const auto cross = [&](Rank peer, bool by_post) {
      const Hardware::Passage passage = hardware_.passage(part.rank, peer, 0);
      if (by_post) return passage.latency;
      const double packets = passage.at_port > 0 ? 1.0 / window_ : kPacketsALocalControlLink;
      for (const Rank end : {part.rank, peer}) {
        const JobId handling =
            occupy(hardware_.core_of(end), &Load::messages, packets * passage.at_each_end, Timetable::Priority::normal);
        table_.order(members_[end].go, handling);
      }
      return passage.latency;
    };
    for (const plan::ControlLink& link : part->control.decisions_to) {
      table_.order(member.go, members_[link.peer].go, cross(link.peer, part->control.posts_decisions));
    }
    if (const auto& link = part->control.progress_to)
      table_.order(member.done, members_[link->peer].done, cross(link->peer, part->control.posts_progress));
  }

  /// A full window can move in bursts, so the period is taken over the second of two, as far as time allows.
  void play() {
    const size_t most = std::min<size_t>(window_, kMostTurns / 2 / table_.size());
    const size_t half = id_ == plan::kRootFrame ? 0 : std::max<size_t>(most, 2);
    auto alone = std::async(half > 0 && table_.size() > kMostTurns ? std::launch::async : std::launch::deferred,
                            [&] { return table_.play(1).front(); });
    const std::vector<double> ends = table_.play(std::max<size_t>(2 * half, 1));
    time_.first = ends.front();
    if (half == 0) return;
    const double busiest = std::ranges::max(time_.loads, {}, &Load::total).total();
    // Alone, since urgent work of later iterations may have gone ahead of the first one's end.
    time_.first = std::min(time_.first, alone.get());
    const double played = (ends.back() - ends[half - 1]) / static_cast<double>(half);
    time_.period = std::max({played, busiest, time_.first / window_});
  }

  const plan::Plan& plan_;
  const Hardware& hardware_;
  const FrameIndex& index_;
  std::span<const FramePart> parts_;
  plan::FrameId id_;
  bool is_resident_ = is_resident();
  bool has_forecast_ = !parts_.empty() && std::ranges::any_of(parts_[0]->branches, [&](const auto& branch) {
    return ForecastBranch::of(plan_.graph[branch.node]).has_value();
  });
  absl::flat_hash_set<std::pair<Rank, Rank>> told_;  ///< Those whose packet of the verdict has been counted.
  uint32_t window_;
  std::vector<FrameTime>& times_;
  FrameTime& time_;
  Timetable table_;
  std::vector<Member> members_;  ///< By rank, as are `byte_times_`.
  std::vector<double> byte_times_;
  std::map<Timetable::Resource, std::map<Timetable::Resource, double>> links_;  ///< Their times, by their two ports.
  absl::flat_hash_map<std::pair<Rank, uint32_t>, std::array<Partners, 2>> partners_;  ///< By worker and circle.
  absl::flat_hash_map<uint32_t, JobId> exchanges_;
  std::map<plan::FrameId, JobId> entries_;
  std::map<std::pair<plan::FrameId, Timetable::Resource>, JobId> inner_jobs_;
};

}  // namespace

std::vector<plan::FrameId> list_frames(const Graph& graph) {
  std::vector<plan::FrameId> frames;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op == Op::loop) frames.push_back(plan::frame_of(loop_id_of(graph[id])));
  });
  frames.push_back(plan::kRootFrame);
  return frames;
}

std::vector<FrameTime> time_frames(const plan::Plan& plan, const FrameIndex& index, const Hardware& hardware,
                                   bool with_control) {
  std::vector<FrameTime> times(plan.loops.size() + 1);
  // A frame touches only its own time and those of the loops directly in it.
  std::vector<std::vector<plan::FrameId>> levels{{plan::kRootFrame}};
  std::vector<size_t> level_of(times.size());
  const std::vector<plan::FrameId> frames = list_frames(plan.graph);
  for (const plan::FrameId frame : frames | std::views::reverse | std::views::drop(1)) {
    const RegionId around = plan.graph[plan.graph.loops[plan::loop_of(frame)].node].region;
    level_of[frame] = level_of[frame_of_region(plan.graph, around)] + 1;
    levels.resize(std::max(levels.size(), level_of[frame] + 1));
    levels[level_of[frame]].push_back(frame);
  }
  const size_t threads = std::min(threads_for(plan.graph.nodes.size(), kMostTurns), kMostFramesAtOnce);
  for (const std::vector<plan::FrameId>& level : levels | std::views::reverse) {
    parallel_for(level.size(), threads,
                 [&](size_t at) { FrameModel(plan, hardware, index, level[at], times).run(with_control); });
  }
  return times;
}

}  // namespace loomsplit::partition
