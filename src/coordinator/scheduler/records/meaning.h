// What a run's checkpoints and the places in its logs mean, so that another build can tell whether it reads them alike.
// journal/upgrades.md argues that nothing else matters.
#pragma once

#include <string>
#include <string_view>

#include "graph/graph.h"
#include "store/blob.h"

namespace loomsplit::coordinator {

struct CompiledPlan;

struct Meaning {
  std::string arithmetic;  ///< The hash of the graph's code and the interpreter, which say what each loop's states are.
  std::string readers;     ///< That of the code which finds a state's elements in a checkpoint.
  store::Digest names{};   ///< See `digest_names`.

  static Meaning in_this_build(const store::Digest& names);
  /// Empty if there is none.
  std::string_view difference_from(const Meaning& earlier) const;
  void serialize(auto& archive) { archive(arithmetic, readers, names); }
};

/// Of all that the compiler decides and that outlasts an attempt: the groups, the values that each loop carries, and
/// the numbers of what is logged. It is the same for all plans of a graph, which is the pruned one.
store::Digest digest_names(const Graph& graph, const Graph& planned, const CompiledPlan& plan);

}  // namespace loomsplit::coordinator
