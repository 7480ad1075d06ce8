// How to make one box of an operation's result from boxes of its operands, with the bits that the whole has there.
#pragma once

#include <optional>

#include "graph/attributes.h"
#include "graph/factors.h"

namespace loomsplit::partition {

struct Recipe {
  /// A box of a value, or else an int64 scalar.
  struct Ingredient {
    NodeId value = 0;
    Box box;
    std::optional<int64_t> integer;
  };
  /// Its operands are the previous step's result, if any, and the next `ingredients`.
  struct Application {
    Op op = Op::constant;
    Attrs attrs;
    size_t ingredients = 0;
  };

  absl::InlinedVector<Ingredient, 2> ingredients;
  absl::InlinedVector<Application, 1> steps;  ///< With none, the only ingredient is the result.

  /// `fetch(ingredient)` and `add(op, operands, attrs)` give nodes.
  NodeId follow(auto&& fetch, auto&& add) const {
    if (steps.empty()) return fetch(ingredients[0]);
    Operands operands;
    const Ingredient* next = ingredients.data();
    for (const Application& step : steps) {
      for (size_t count = 0; count < step.ingredients; ++count) operands.push_back(fetch(*next++));
      operands = {add(step.op, operands, step.attrs)};
    }
    return operands[0];
  }
};

/// Whether the operation only moves data, and reads other boxes of its operands than its factors say.
bool shifts_boxes(Op op);

/// For such an operation. It reads just the parts of its operands that lie behind the box.
Recipe movement_recipe(const Graph& graph, const Node& node, const Box& box);

struct Seam {
  size_t axis = 0;
  int64_t at = 0;
};
/// Where to cut a box of a reshape in two, if the one box of its operand that holds it is much larger.
std::optional<Seam> seam_of_reshape(const Graph& graph, const Node& node, const Box& box);

/// For a `dynamic_update_slice`.
Recipe update_recipe(const Graph& graph, const Node& node, const Box& box);

/// For a `dynamic_slice`, as far as its elements lie `within` a box of the array.
Recipe window_recipe(const Graph& graph, const Node& node, const Box& box, const Box& within);

/// For any other operation: what a box of its factors reads of each operand.
std::vector<Box> operand_boxes(const Graph& graph, const Node& node, const Factors& factors, const Box& cell);

}  // namespace loomsplit::partition
