// The state of writing one random program. Each file that implements part of it is named below.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "graph/builder.h"
#include "sim/generator.h"

namespace loomsplit::sim {

class Author {
 public:
  explicit Author(Random& random);
  Program write() &&;

 private:
  using Values = std::vector<NodeId>;

  /// Where the next node goes.
  struct Context {
    Values visible;
    std::vector<int> crew;  ///< The devices to choose from.
    int loops = 0;
    int branches = 0;
    int64_t repeats = 1;  ///< How often it may run.
  };

  struct Pace {
    int64_t window = 1;
    int64_t trips = 0;  ///< At most.
  };

  // generator.cpp: regions, loops and branches.
  void add_inputs();
  void add_outputs(const Values& made);
  Context narrowed(const Context& outer);
  Pace choose_pace(const Context& at);
  Values fill(Context& at, int64_t statements);
  Values statement(const Context& at);
  Values loop(const Context& outer);
  NodeId condition(const Context& outer, Context inner, const Values& params, int64_t trips, int counter_device);
  Values branch(const Context& outer);
  Values arm(const Context& outer, const std::vector<Type>& types);

  // expressions.cpp: straight-line code. Values stay finite, and depend on all their operands.
  void pin(int device);
  void move(const Context& at) { pin(random_.among(at.crew)); }
  NodeId op(Op op, Operands operands, Attrs attrs = {});
  NodeId integer(int64_t value) { return builder_.scalar(value); }
  NodeId real(double value) { return builder_.scalar(value); }
  NodeId slice(NodeId array, int64_t start, int64_t count);
  NodeId constant(const Type& type);
  Type any_type();
  NodeId pick(const Context& at, const Type& type);
  NodeId expression(const Context& at);
  NodeId array_expression(const Context& at);
  NodeId wide_sum(const Context& at);
  NodeId risk(const Context& at);
  NodeId predicate(const Context& at);
  NodeId mix(NodeId one, NodeId other);
  NodeId digest(NodeId value);
  NodeId absorb(const Context& at, NodeId into, const Values& made);

  // solvers.cpp: loops over arrays that are cut into strips, one for each device.
  Values strips(const Context& at);
  NodeId neighbour_sum(const Values& parts, size_t k);
  NodeId dot(const Context& at, const Values& one, const Values& other);
  Values stencil(const Context& at);
  Values conjugate_gradient(const Context& at);
  Values gather(const Context& at, NodeId count, const Values& parts);

  static constexpr int kMaxDevices = 20;
  inline static const Type kInteger{DType::int64, {}};
  inline static const Type kReal{DType::float64, {}};
  inline static const Type kBoolean{DType::boolean, {}};

  Random& random_;
  GraphBuilder builder_;
  Program program_;
  Context root_;
  absl::flat_hash_set<NodeId> used_;
  double pinned_ = 1;   ///< The share of operations that get a device.
  double risky_ = 0;    ///< The share of statements that can fail.
  bool hasty_ = false;  ///< Loops are mostly counted, with wide windows, so leaders run many instances ahead.
  int64_t length_ = 0;  ///< Of the arrays that expressions work on.
  Type array_;
  NodeId field_ = 0;  ///< An input with a strip for each device.
  Values wholes_;     ///< Strips joined in the root region, to be outputs.
  int logs_ = 0;
  int structures_left_ = 0;
};

}  // namespace loomsplit::sim
