// A plan written by hand, so that its readers are tested apart from the partitioner.
#pragma once

#include "plan/plan.h"

namespace loomsplit::partition::testing {

constexpr plan::ScopeId kFalseArm = 2;
constexpr plan::ScopeId kTrueArm = 3;

inline plan::WorkerPlan small_leader() {
  using enum plan::TaskKind;
  using plan::kBodyScope;
  const plan::Frame root{.slots = {{.value = 0, .bytes = 8}, {.value = 6, .bytes = 8}},
                         .tasks = {{.kind = enter, .target = 1, .inputs = {{0}}}}};
  const plan::Frame loop{.id = 1,
                         .window = 4,
                         .max_steps = 5,
                         .scopes = 4,
                         .slots = {{.value = 1, .bytes = 8, .sends = {{.peer = 1, .slot = 0}}},
                                   {.value = 2, .bytes = 1},
                                   {.value = 3, .bytes = 1, .scope = kBodyScope, .sends = {{.peer = 1, .slot = 1}}},
                                   {.value = 4, .bytes = 8, .scope = kTrueArm, .sender = 1},
                                   {.value = 5, .bytes = 8, .scope = kBodyScope}},
                         .tasks = {{.kind = compute, .inputs = {{0}}, .outputs = {1}},
                                   {.kind = decide, .inputs = {{1}}},
                                   {.kind = compute, .scope = kBodyScope, .inputs = {{0}}, .outputs = {2}},
                                   {.kind = branch, .scope = kBodyScope, .inputs = {{2}}},
                                   {.kind = merge, .scope = kFalseArm, .inputs = {{0}}, .outputs = {4}},
                                   {.kind = merge, .scope = kTrueArm, .inputs = {{3}}, .outputs = {4}},
                                   {.kind = carry, .scope = kBodyScope, .inputs = {{4}}, .outputs = {0}}},
                         .branches = {{.node = 7, .arms = {kFalseArm, kTrueArm}}},
                         .carried = {{.param = 0, .result = 1}},
                         .control = {.decisions_to = {{.peer = 1, .carrier = 2}}, .progress_from = {1}}};
  return {.rank = 0,
          .frames = {root, loop},
          .tapes = {{}},
          .constants = {{.slot = 0, .data = Bytes(8, '\0')}},
          .outputs = {{.bytes = 8, .slot = 1}},
          .peers = {1}};
}

inline plan::WorkerPlan small_follower() {
  using enum plan::TaskKind;
  using plan::kBodyScope;
  const plan::Frame root{.tasks = {{.kind = enter, .target = 1}}};
  const plan::Frame loop{.id = 1,
                         .window = 4,
                         .max_steps = 5,
                         .scopes = 4,
                         .slots = {{.value = 1, .bytes = 8, .sender = 0},
                                   {.value = 3, .bytes = 1, .scope = kBodyScope, .sender = 0},
                                   {.value = 4, .bytes = 8, .scope = kTrueArm, .sends = {{.peer = 0, .slot = 3}}}},
                         .tasks = {{.kind = branch, .scope = kBodyScope, .inputs = {{1}}},
                                   {.kind = compute, .scope = kTrueArm, .inputs = {{0}}, .outputs = {2}}},
                         .branches = {{.node = 7, .arms = {kFalseArm, kTrueArm}}},
                         .control = {.decisions_from = 0, .progress_to = plan::ControlLink{.peer = 0}}};
  return {.rank = 1, .frames = {root, loop}, .tapes = {{}}, .peers = {0}};
}

/// Worker 0 leads a loop and holds its one carried value. Worker 1 computes the true arm of a branch in the body.
inline plan::Plan small_plan() {
  plan::Plan plan{.loops = {{.leader = 0, .participants = {0, 1}, .window = 4}},
                  .workers = {small_leader(), small_follower()}};
  plan.graph.nodes.resize(8);
  plan.graph[7].operands = {3};
  plan.graph.loops = {{.name = "solve", .params = {1}}};
  plan.graph.outputs = {{.name = "x", .node = 6}};
  return plan;
}

}  // namespace loomsplit::partition::testing
