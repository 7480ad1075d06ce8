#include "sim/generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "graph/prune.h"
#include "sim/author.h"

namespace loomsplit::sim {
namespace {

constexpr int kMaxLoopDepth = 3;
constexpr int kMaxBranchDepth = 2;
constexpr int64_t kMaxRepeats = 250;

void extend(std::vector<NodeId>& values, const std::vector<NodeId>& more) {
  values.insert(values.end(), more.begin(), more.end());
}

}  // namespace

Author::Author(Random& random) : random_(random) {
  hasty_ = random_.chance(0.3);
  program_.devices = random_.chance(hasty_ ? 0.7 : 0.3) ? random_.between(1, kMaxDevices) : random_.between(2, 6);
  root_.crew.resize(program_.devices);
  std::iota(root_.crew.begin(), root_.crew.end(), 0);
  pinned_ = random_.among({1.0, 1.0, 1.0, 1.0, 0.8, 0.3, 0.0});
  risky_ = random_.among({0.0, 0.0, 0.15});
  length_ = random_.chance(pinned_ < 0.5 ? 0.25 : 0.05) ? random_.among({600, 4096}) : random_.between(2, 9);
  array_ = {DType::float64, {length_}};
  structures_left_ = random_.between(2, 9);
}

Program Author::write() && {
  add_inputs();
  add_outputs(fill(root_, random_.between(2, 5)));
  program_.graph = prune(builder_.finish());
  return std::move(program_);
}

void Author::add_inputs() {
  const auto input = [&](const std::string& name, const Type& type) {
    program_.inputs[name] = {type, random_data(random_, type)};
    return builder_.input(name, type);
  };
  root_.visible = {input("array", array_), input("real", kReal), input("integer", kInteger)};
  Type field{DType::float64, {program_.devices * length_}};
  if (length_ < 10 && random_.chance(0.4)) field.shape.push_back(3);
  field_ = input("field", field);
}

void Author::add_outputs(const Values& made) {
  Values outputs = wholes_;
  for (const NodeId value : made) {
    if (!used_.contains(value) || random_.chance(0.3)) outputs.push_back(value);
  }
  if (random_.chance(0.2) || outputs.empty()) outputs.push_back(pick(root_, any_type()));
  if (random_.chance(0.05)) outputs.push_back(slice(pick(root_, array_), 0, 0));
  for (size_t k = 0; k < outputs.size(); ++k) builder_.output(fmt::format("out{}", k), outputs[k]);
}

Author::Context Author::narrowed(const Context& outer) {
  Context inner = outer;
  if (random_.chance(0.3)) return inner;
  const double share = random_.among({0.2, 0.6, 0.9});
  inner.crew.clear();
  for (const int device : root_.crew) {
    if (random_.chance(share)) inner.crew.push_back(device);
  }
  if (inner.crew.empty()) inner.crew = {random_.among(root_.crew)};
  return inner;
}

Author::Pace Author::choose_pace(const Context& at) {
  const int64_t window = random_.chance(hasty_ ? 0.9 : 0.25) ? random_.between(6, 40) : random_.between(1, 5);
  const bool long_run = random_.chance(at.loops == 0 ? 0.45 : 0.1);
  const int64_t trips = long_run ? window + random_.between(5, 40) : random_.among({0, 1, 2, 2, 3, 3, 4, 6});
  return {window, std::min(trips, std::max<int64_t>(2, kMaxRepeats / at.repeats))};
}

Author::Values Author::fill(Context& at, int64_t statements) {
  Values made;
  for (int64_t k = 0; k < statements; ++k) {
    const Values values = statement(at);
    extend(at.visible, values);
    extend(made, values);
  }
  return made;
}

Author::Values Author::statement(const Context& at) {
  constexpr double kLoopChance[kMaxLoopDepth + 1] = {0.6, 0.35, 0.35, 0};
  if (structures_left_ > 0 && random_.chance(kLoopChance[at.loops])) {
    --structures_left_;
    if (random_.chance(0.75)) return loop(at);
    return random_.chance(0.6) ? stencil(narrowed(at)) : conjugate_gradient(narrowed(at));
  }
  if (structures_left_ > 0 && at.branches < kMaxBranchDepth && random_.chance(0.3)) {
    --structures_left_;
    return branch(at);
  }
  if (random_.chance(risky_)) return {risk(at)};
  const NodeId value = expression(at);
  if (random_.chance(0.08)) {
    move(at);
    builder_.emit(fmt::format("log{}", logs_++), random_.chance(0.7) ? value : pick(at, any_type()));
  }
  return {value};
}

/// The state is a counter, a flag that says whether to go on, an integer that takes in loose values, and some more.
Author::Values Author::loop(const Context& outer) {
  const Pace pace = choose_pace(outer);
  Values initial{integer(0), builder_.scalar(pace.trips > 0), pick(outer, kInteger)};
  for (int64_t k = random_.between(0, 3); k > 0; --k) initial.push_back(pick(outer, any_type()));
  if (random_.chance(0.3)) initial.push_back(pick(outer, builder_.type_of(initial.back())));
  Context inner = narrowed(outer);
  ++inner.loops;
  inner.repeats *= std::max<int64_t>(pace.trips, 1);

  Context before = outer;
  move(outer);
  before.visible.push_back(op(Op::less, {initial[2], initial[2]}));
  const Values params = builder_.begin_loop(initial, "loop", pace.window);
  extend(inner.visible, params);
  const int counter_device = random_.among(inner.crew);
  builder_.begin_body(condition(before, inner, params, pace.trips, counter_device));

  Context state = inner;
  state.visible = params;
  const Values made = fill(inner, random_.between(0, 4));
  pin(counter_device);
  Values next{op(Op::add, {params[0], integer(1)})};
  next.push_back(op(Op::less, {next[0], integer(pace.trips)}));
  for (size_t k = next.size(); k < params.size(); ++k) {
    next.push_back(
        pick(*random_.among({&inner, &inner, &inner, &state, &state, &before}), builder_.type_of(params[k])));
  }
  next[2] = absorb(inner, random_.chance(0.7) ? params[2] : next[2], made);
  return builder_.end_loop(next);
}

/// The last value that `outer` sees is false.
NodeId Author::condition(const Context& outer, Context inner, const Values& params, int64_t trips, int counter_device) {
  if (random_.chance(0.04)) return random_.chance(0.5) ? builder_.scalar(false) : outer.visible.back();
  if (random_.chance(0.1)) return params[1];
  if (random_.chance(hasty_ ? 0.9 : 0.35)) {
    pin(random_.chance(0.8) ? counter_device : random_.among(inner.crew));
    return op(Op::less, {params[0], integer(trips)});
  }
  const Values made = fill(inner, random_.between(0, 2));
  const NodeId seen = absorb(inner, pick(random_.chance(0.3) ? outer : inner, kInteger), made);
  move(inner);
  const NodeId shortfall = op(Op::bit_and, {seen, integer(trips > 2 ? 3 : 1)});
  return op(Op::less, {op(Op::add, {params[0], shortfall}), integer(trips)});
}

Author::Values Author::branch(const Context& outer) {
  std::vector<Type> types{kInteger};
  for (int64_t k = random_.between(0, 2); k > 0; --k) types.push_back(any_type());
  builder_.begin_branch(random_.chance(0.8) ? predicate(outer) : pick(outer, kBoolean));
  builder_.begin_else(arm(outer, types));
  return builder_.end_branch(arm(outer, types));
}

Author::Values Author::arm(const Context& outer, const std::vector<Type>& types) {
  Context inner = narrowed(outer);
  ++inner.branches;
  const Values made = fill(inner, random_.between(0, 2));
  Values results;
  for (const Type& type : types) results.push_back(pick(inner, type));
  results[0] = absorb(inner, results[0], made);
  return results;
}

Program generate(Random& random) { return Author(random).write(); }

Bytes random_data(Random& random, const Type& type) {
  Bytes data;
  const auto append = [&](auto value) { data.append(reinterpret_cast<const char*>(&value), sizeof value); };
  for (int64_t k = 0; k < type.elements(); ++k) {
    if (type.dtype == DType::float64) append(random.fraction() * 2 - 1);
    if (type.dtype == DType::float32) append(static_cast<float>(random.fraction() * 2 - 1));
    if (type.dtype == DType::int64) append(random.between(0, 9999));
    if (type.dtype == DType::boolean) append(random.chance(0.5));
  }
  return data;
}

}  // namespace loomsplit::sim
