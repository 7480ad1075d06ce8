#include "sim/hazards.h"

#include <fmt/core.h>

#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::sim {
namespace {

constexpr int kMaxDepth = 3;
/// An operation on so many elements isn't a quick task.
constexpr int64_t kSlowLength = 600;

/// All values are integers. Few depend on one another, so workers run far apart.
class Saboteur {
 public:
  Saboteur(Random& random, bool endless) : random_(random), endless_(endless) {}

  Program write() && {
    program_.devices = random_.between(1, 5);
    const int64_t seed = random_.between(1, 9);
    program_.inputs["seed"] = {{DType::int64}, Bytes(reinterpret_cast<const char*>(&seed), sizeof seed)};
    const NodeId input = builder_.input("seed", {DType::int64});
    builder_.output("out", region({.visible = {input}, .clock = input}, random_.between(3, 6)));
    program_.graph = prune(builder_.finish());
    return std::move(program_);
  }

 private:
  struct Context {
    std::vector<NodeId> visible;
    NodeId clock = 0;  ///< It grows with the iterations of every loop around.
    int depth = 0;
  };

  NodeId integer(int64_t value) { return builder_.scalar(value); }

  /// On any device, and on a line of its own, so that no two errors read alike.
  void move() {
    builder_.set_device(random_.below(program_.devices));
    builder_.set_source(fmt::format("hazards.py:{}", ++lines_));
  }

  NodeId op(Op op, const Operands& operands, const Attrs& attrs = {}) {
    if (random_.chance(0.5)) move();
    return builder_.op(op, operands, attrs);
  }

  /// Gives a sum of all that it makes, so that nothing is pruned.
  NodeId region(Context at, int64_t statements) {
    NodeId total = random_.among(at.visible);
    for (; statements > 0; --statements) {
      move();
      at.visible.push_back(statement(at));
      total = op(Op::add, {total, at.visible.back()});
    }
    return op(Op::bit_and, {total, integer(63)});
  }

  NodeId statement(const Context& at) {
    const NodeId value = random_.among(at.visible);
    if (at.depth < kMaxDepth && random_.chance(0.45 / (1 + at.depth))) return loop(at);
    if (at.depth < kMaxDepth && random_.chance(0.15)) return branch(at);
    if (random_.chance(0.5)) return risk(at, random_.chance(0.6) ? at.clock : op(Op::add, {at.clock, value}));
    builder_.emit(fmt::format("log{}", random_.below(2)), value);
    return op(Op::add, {value, at.clock});
  }

  /// Fails once `level` has passed a limit.
  NodeId risk(const Context& at, NodeId level) {
    const int64_t limit = random_.between(4, at.depth == 0 ? 60 : 30);
    switch (random_.below(4)) {
      case 0:
        builder_.check(op(Op::less, {level, integer(limit)}), "too far");
        return level;
      case 1:
        return op(Op::pow, {integer(1), op(Op::sub, {integer(limit), level})});
      case 2:
        return op(Op::take, {op(Op::iota, {}, {limit}), level}, {0});
      default:
        const NodeId places = op(Op::broadcast, {level}, {kSlowLength});
        return op(Op::max, {op(Op::take, {op(Op::iota, {}, {limit}), places}, {0})}, {0});
    }
  }

  NodeId loop(Context at) {
    const NodeId first = random_.chance(0.3) ? op(Op::bit_and, {at.clock, integer(1)}) : integer(0);
    const NodeId carried = random_.among(at.visible);
    const auto state = builder_.begin_loop({first, carried}, "loop", random_.among({1, 2, 8, 32}));
    at.visible.insert(at.visible.end(), state.begin(), state.end());
    const auto inside = [&] { return Context{at.visible, op(Op::add, {at.clock, state[0]}), at.depth + 1}; };
    if (random_.chance(0.2)) region(inside(), 1);
    const int64_t trips = endless_ && random_.chance(0.4) ? INT64_MAX : random_.between(0, 24 / (1 + at.depth));
    move();
    builder_.begin_body(builder_.op(Op::less, {state[0], integer(trips)}));
    // A counter that leaves its leader makes the loop wait for its body, and so may give it tracks.
    if (random_.chance(0.4)) move();
    const NodeId count = builder_.op(Op::add, {state[0], integer(1)});
    const int64_t statements = random_.between(0, 3);
    return builder_.end_loop({count, region(inside(), statements)})[1];
  }

  NodeId branch(Context at) {
    const NodeId parity = op(Op::bit_and, {random_.among(at.visible), integer(1)});
    builder_.begin_branch(op(Op::equal, {parity, integer(0)}));
    ++at.depth;
    builder_.begin_else({region(at, random_.between(0, 2))});
    return builder_.end_branch({region(at, random_.between(0, 2))})[0];
  }

  Random& random_;
  const bool endless_;
  GraphBuilder builder_;
  Program program_;
  int lines_ = 0;
};

}  // namespace

Program generate_hazards(Random& random, bool endless) { return Saboteur(random, endless).write(); }

}  // namespace loomsplit::sim
