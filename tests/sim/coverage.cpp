#include "sim/coverage.h"

#include <algorithm>

#include "graph/text.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/relay.h"
#include "partition/common/structure.h"

namespace loomsplit::sim {
namespace {

using enum Feature;

bool is_constant(const Graph& graph, NodeId value) { return graph[value].op == Op::constant; }

void note_loop(const Graph& graph, const Loop& loop, Coverage& coverage) {
  const RegionId around = graph[loop.node].region;
  if (around != kRootRegion) {
    const Node& owner = graph[graph.regions[around].owner];
    coverage.note(loop_in_branch, owner.op == Op::branch);
    coverage.note(loop_in_condition, owner.op == Op::loop && graph.loops[owner.attrs[0]].condition == around);
  }
  const auto captured = [&](NodeId value) {
    return !is_constant(graph, value) && graph[value].region != loop.condition && graph[value].region != loop.body;
  };
  const NodeId predicate = graph.regions[loop.condition].results[0];
  coverage.note(constant_predicate, is_constant(graph, predicate));
  coverage.note(captured_predicate, captured(predicate));
  coverage.note(carried_predicate, std::ranges::count(loop.params, predicate) > 0);
  const std::vector<NodeId>& next = graph.regions[loop.body].results;
  for (size_t k = 0; k < next.size(); ++k) {
    coverage.note(passed_state, next[k] == loop.params[k]);
    coverage.note(repeated_state, std::ranges::count(next, next[k]) > 1);
    coverage.note(constant_next, is_constant(graph, next[k]));
    coverage.note(captured_next, captured(next[k]));
    for (size_t j = 0; j < k; ++j) coverage.note(swapped_state, next[k] == loop.params[j] && next[j] == loop.params[k]);
  }
}

bool has_mirror(const plan::Frame& frame) {
  return std::ranges::any_of(frame.carried, &StatePart::mirror, &plan::Carried::part);
}

bool has_unsaved(const plan::Frame& frame) {
  return std::ranges::any_of(frame.carried, [](const plan::Carried& each) { return each.part.rows == 0; });
}

bool has_stack(const plan::Frame& frame) {
  return std::ranges::any_of(frame.carried, [](const plan::Carried& each) { return each.part.rows > 1; });
}

bool has_scattered_stack(const plan::Frame& frame) {
  return std::ranges::any_of(frame.carried, [](const plan::Carried& each) {
    return each.part.rows > 1 && each.part.row(1).position != each.part.position + 1;
  });
}

/// Only rotation lets a body read what its condition works out.
bool is_rotated(const Graph& graph, const Loop& loop) {
  const auto is_early = [&](NodeId value) {
    return graph[value].region == loop.condition && has_kernel(graph[value].op);
  };
  return std::ranges::any_of(graph.regions[loop.body].nodes,
                             [&](NodeId id) { return std::ranges::any_of(graph[id].operands, is_early); });
}

/// The most axes along which a piece of the frame's state starts after the first element.
int64_t divided_axes(const plan::Frame& frame) {
  int64_t most = 0;
  for (const plan::Carried& carried : frame.carried) {
    const int64_t axes = std::ranges::count_if(carried.part.box.start, [](int64_t start) { return start > 0; });
    most = std::max(most, carried.part.mirror ? 0 : axes);
  }
  return most;
}

/// Of the refreshes of the frame's mirrors, or 1.
uint32_t period_of(const plan::Frame& frame) {
  uint32_t period = 1;
  if (frame.control.leads() && frame.control.decisions_to.empty()) return period;
  for (const plan::BranchScopes& branch : frame.branches) period = std::max(period, branch.period);
  return period;
}

bool has_mirror_with_result(const plan::Frame& frame) {
  return std::ranges::any_of(frame.carried, [](const plan::Carried& one) { return one.part.mirror && one.result; });
}

void note_resumed_halos(const plan::Frame& frame, const Truth& truth, Coverage& coverage) {
  const int64_t period = period_of(frame);
  for (const Instance& instance : truth.instances[plan::loop_of(frame.id)]) {
    if (instance.first == 0 || instance.first == instance.trips) continue;
    coverage.note(resumed_in_short_loop, has_mirror_with_result(frame));
    const int64_t phase = instance.first % period;
    if (period == 1) continue;
    coverage.note(phase == 0            ? resumed_after_refresh
                  : phase == period - 1 ? resumed_before_refresh
                                        : resumed_between_refreshes);
  }
}

void note_frame(const plan::Frame& frame, Coverage& coverage) {
  for (const plan::Slot& slot : frame.slots) {
    coverage.note(relayed_value, slot.sender && !slot.sends.empty());
    coverage.note(posted_value, slot.post.has_value());
    coverage.note(unread_post, slot.post && frame.control.leads() && !slot.sender &&
                                   slot.sends.size() < frame.control.decisions_to.size());
  }
  coverage.note(posted_progress, frame.control.posts_progress);
  for (const plan::ControlLink& link : frame.control.decisions_to) {
    coverage.note(relayed_decision, !frame.control.leads());
    coverage.note(early_carrier, link.early_carrier.has_value());
    coverage.note(carried_control, link.carrier.has_value());
  }
  coverage.note(foreseen, frame.control.trips.has_value());
  coverage.note(small_reserve, frame.control.reserve < frame.window / 2);
  coverage.note(mirror, has_mirror(frame));
  coverage.note(changes_sent, has_unsaved(frame));
  coverage.note(stacked_state, has_stack(frame));
  coverage.note(interleaved_state, has_scattered_stack(frame));
  coverage.note(mirror_leaves_loop, has_mirror_with_result(frame));
  if (period_of(frame) > 1) {
    coverage.note(refreshed_mirror);
    coverage.note(refreshed_on_two_axes, divided_axes(frame) > 1);
    coverage.note(refreshed_in_inner_loop, frame.parent != plan::kRootFrame);
  }
  coverage.note(divided_state, divided_axes(frame) > 0);
  coverage.note(divided_on_two_axes, divided_axes(frame) > 1);
}

void note_relays(const Graph& graph, const partition::Target& target, Coverage& coverage) {
  partition::for_each_node(graph, [&](NodeId id) {
    if (!partition::is_relay(graph, graph[id])) return;
    const Node& value = graph[graph[id].operands[0]];
    if (!partition::is_relay(graph, value)) return;
    coverage.note(relayed_exchange);
    coverage.note(relayed_by_grid, partition::is_relay(graph, graph[value.operands[0]]) &&
                                       target.machines[value.rank] != target.machines[graph[id].rank]);
  });
}

bool is_forecast(const Graph& graph, const Loop& loop) {
  return std::ranges::any_of(graph.regions[loop.body].nodes,
                             [&](NodeId id) { return partition::ForecastBranch::of(graph[id]).has_value(); });
}

bool has_lag(const Graph& graph, const Loop& loop) {
  return std::ranges::any_of(graph.regions[loop.body].nodes, [&](NodeId id) {
    return partition::ForecastBranch::of(graph[id]) && partition::branch_at(graph, id).period > 1;
  });
}

void note_forecast(const Graph& graph, const Loop& loop, Coverage& coverage) {
  coverage.note(forecast);
  const bool lags = has_lag(graph, loop);
  coverage.note(lag, lags);
  std::set<Rank> foretelling;
  const auto note = [&](NodeId id) {
    const Node& node = graph[id];
    if (node.op == Op::multiply_add) foretelling.insert(node.rank);
    coverage.note(forecast_of_rows, node.op == Op::multiply_add && node.type.elements() > 1);
    coverage.note(lag_of_rows, lags && node.op == Op::multiply_add && node.type.elements() > 1);
    if (node.op != Op::result || node.type.bytes() <= partition::kTinyBytes) return;
    const auto sources = partition::sources_of(graph, id);
    if (graph[sources.front()].op != Op::param) return;
    const bool has_arrived = graph[sources.back()].rank != node.rank;
    coverage.note(forecast_holds_halos, has_arrived);
    coverage.note(forecast_stores, !has_arrived && node.type.shape.size() > 1);
  };
  partition::for_each_node(graph, note, loop.body);
  coverage.note(forecast_on_hubs, foretelling.size() > 1 && coverage.has(unpinned));
}

bool has_group(const Graph& graph, const Loop& loop) {
  const auto is_group = [&](NodeId id) {
    return graph[id].op == Op::loop && graph.loops[loop_id_of(graph[id])].is_group;
  };
  return std::ranges::any_of(graph.regions[loop.body].nodes, is_group);
}

}  // namespace

void note_graph(const Graph& graph, Coverage& coverage) {
  for (const Loop& loop : graph.loops) note_loop(graph, loop, coverage);
  for (const Branch& branch : graph.branches) {
    for (const RegionId arm : branch.arms) {
      for (const NodeId result : graph.regions[arm].results) {
        coverage.note(is_constant(graph, result) ? constant_result : captured_result, graph[result].region != arm);
      }
    }
  }
  size_t kernels = 0, pinned = 0;
  for (const Node& node : graph.nodes) {
    kernels += has_kernel(node.op);
    pinned += has_kernel(node.op) && node.pin != kUnpinned;
    coverage.note(wide_add_n, node.op == Op::add_n && node.operands.size() >= 12);
    coverage.note(pad, node.op == Op::pad);
    coverage.note(concatenate, node.op == Op::concatenate);
    coverage.note(update_slice, node.op == Op::dynamic_update_slice);
  }
  coverage.note(pinned == 0 ? unpinned : partly_pinned, pinned < kernels);
}

void note_plan(const plan::Plan& plan, const partition::Target& target, Coverage& coverage) {
  coverage.note(one_worker, plan.workers.size() == 1);
  coverage.note(several_machines, target.machines.front() != target.machines.back());
  for (LoopId loop = 0; loop < plan.loops.size(); ++loop) {
    coverage.note(sixteen_workers, plan.loops[loop].participants.size() >= 16);
    coverage.note(spread_unpinned, coverage.has(unpinned) && plan.loops[loop].participants.size() > 1);
    coverage.note(rotated, is_rotated(plan.graph, plan.graph.loops[loop]));
    if (is_forecast(plan.graph, plan.graph.loops[loop])) note_forecast(plan.graph, plan.graph.loops[loop], coverage);
    coverage.note(tracks, plan.loops[loop].tracks > 1);
    coverage.note(shrunk_window, plan.loops[loop].window < plan.graph.loops[loop].window);
  }
  note_relays(plan.graph, target, coverage);
  // The generator divides a carried value once, for the step of conjugate gradient. An exchange copies that.
  std::set<NodeId> dividends;
  for (const Node& node : plan.graph.nodes) {
    coverage.note(added_rows, node.op == Op::add_rows);
    if (node.op != Op::div || plan.graph[node.operands[0]].op != Op::param) continue;
    coverage.note(exchange, !dividends.insert(node.operands[0]).second);
  }
  for (const plan::WorkerPlan& worker : plan.workers) {
    for (const plan::Frame& frame : worker.frames) {
      note_frame(frame, coverage);
      coverage.note(leap, !frame.leaps.choices.empty());
      coverage.note(strand, frame.strands > 0);
      coverage.note(several_strands, frame.strands > 1);
    }
    for (const plan::ArrayRange& range : worker.inputs) coverage.note(sliced_input, range.offset > 0);
    for (const plan::ArrayRange& range : worker.outputs) coverage.note(output_in_parts, range.offset > 0);
    for (const tape::Tape& tape : worker.tapes) {
      coverage.note(pipeline, !tape.pipelines.empty());
      for (const auto& input : tape.overwrites) coverage.note(overwrite, input.has_value());
    }
  }
}

void note_instances(const plan::Plan& plan, const Truth& truth, Coverage& coverage) {
  std::set<plan::FrameId> resumed_frames;
  for (LoopId loop = 0; loop < truth.instances.size(); ++loop) {
    const bool rotates = is_rotated(plan.graph, plan.graph.loops[loop]);
    const bool forecasts = is_forecast(plan.graph, plan.graph.loops[loop]);
    for (const Instance& instance : truth.instances[loop]) {
      if (plan.loops[loop].is_rounds) {
        coverage.note(several_rounds, instance.trips > 1);
        coverage.note(rounds_after_restart, instance.trips > 0 && !resumed_frames.empty());
        continue;
      }
      coverage.note(rotated_without_trips, rotates && instance.trips == 0);
      coverage.note(resumed_rotated, rotates && instance.first > 0);
      coverage.note(forecast_without_trips, forecasts && instance.trips == 0);
      coverage.note(resumed_forecast, forecasts && instance.first > 0 && instance.first < instance.trips);
      const bool lags = forecasts && has_lag(plan.graph, plan.graph.loops[loop]) && instance.first < instance.trips;
      coverage.note(lag_resumed_when_odd, lags && instance.first % 2 == 1);
      coverage.note(lag_ends_when_odd, lags && instance.trips % 2 == 1);
      coverage.note(three_deep, instance.path.size() == 2 && instance.trips > 0);
      coverage.note(zero_trips, instance.trips == 0);
      if (instance.first == 0) continue;
      resumed_frames.insert(plan::frame_of(loop));
      coverage.note(resumed);
      coverage.note(resumed_nested, !instance.path.empty());
      coverage.note(group_skipped, plan.loops[loop].is_group);
      coverage.note(inner_group_skipped, plan.loops[loop].is_group && !describe(plan.graph, instance.path).empty());
      coverage.note(groups_skipped_together,
                    plan.loops[loop].is_group && has_group(plan.graph, plan.graph.loops[loop]));
      coverage.note(resumed_at_exit, instance.first == instance.trips);
    }
  }
  for (const plan::WorkerPlan& worker : plan.workers) {
    for (const plan::Frame& frame : worker.frames) {
      if (frame.id != plan::kRootFrame) note_resumed_halos(frame, truth, coverage);
      coverage.note(resumed_mirror, resumed_frames.contains(frame.id) && has_mirror(frame));
      coverage.note(resumed_stack, resumed_frames.contains(frame.id) && has_stack(frame));
      coverage.note(resumed_changes, resumed_frames.contains(frame.id) && has_unsaved(frame));
      coverage.note(resumed_divided, resumed_frames.contains(frame.id) && divided_axes(frame) > 0);
    }
  }
}

}  // namespace loomsplit::sim
