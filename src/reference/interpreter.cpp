#include "reference/interpreter.h"

#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <tuple>

#include "base/error.h"
#include "base/float_environment.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "kernels/kernel.h"
#include "reference/buffers.h"

namespace loomsplit::reference {
namespace {

// Work is estimated in bytes touched, which is cheaper than reading a clock.
constexpr int64_t kWorkPerNode = 256;
constexpr int64_t kWorkPerPoll = 4 << 20;

using Memory = std::unique_ptr<char, decltype(&std::free)>;

Memory allocate(size_t bytes) {
  Memory memory(static_cast<char*>(std::aligned_alloc(kAlignment, (bytes / kAlignment + 1) * kAlignment)), &std::free);
  if (!memory) fail(ErrorKind::run_failed, "the run needs {} MiB of memory, which isn't available", bytes >> 20);
  return memory;
}

class Interpreter {
 public:
  Interpreter(const Graph& graph, const Options& options)
      : graph_(graph), options_(options), buffers_(plan_buffers(graph)), memory_(allocate(buffers_.bytes)) {
    prepare();
  }

  Arrays run(const Arrays& inputs) {
    for (const auto& [name, node] : graph_.inputs) std::ranges::copy(inputs.at(name).data, data(node));
    run_region(kRootRegion);
    Arrays outputs;
    for (const auto& [name, node] : graph_.outputs) outputs[name] = {graph_[node].type, read(node)};
    return outputs;
  }

 private:
  using Nodes = std::span<const NodeId>;

  /// What the inner loop needs of a node, kept small so that a long body stays in cache.
  struct Step {
    const kernels::Kernel* kernel = nullptr;
    void* result = nullptr;
    size_t first_operand = 0;
    int64_t work = kWorkPerNode;
  };

  void prepare() {
    size_t workspace_bytes = 0;
    steps_.resize(graph_.nodes.size());
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      const Node& node = graph_[id];
      if (node.op == Op::constant) std::ranges::copy(graph_.constants[node.attrs[0]], data(id));
      if (!has_kernel(node.op)) continue;
      const kernels::Signature signature = kernels::signature_of(graph_, id);
      auto& kernel = kernels_[{signature.op, signature.attrs, signature.operands}];
      if (!kernel) {
        kernel = kernels::make_kernel(signature);
        workspace_bytes = std::max(workspace_bytes, kernels::workspace_bytes(signature));
      }
      steps_[id] = {kernel.get(), data(id), operands_.size(), kWorkPerNode + node.type.bytes()};
      for (const NodeId operand : node.operands) {
        operands_.push_back(data(operand));
        steps_[id].work += graph_[operand].type.bytes();
      }
    }
    workspace_ = allocate(workspace_bytes);
  }

  char* data(NodeId id) const { return memory_.get() + buffers_.offsets[id]; }
  bool holds(NodeId predicate) const { return *data(predicate) != 0; }

  Bytes read(NodeId id) const {
    const Type& type = graph_[id].type;
    Bytes bytes(data(id), type.bytes());
    kernels::canonicalize_nans(type.dtype, bytes.data(), type.elements());
    return bytes;
  }

  void copy(NodeId from, NodeId to) {
    if (data(to) == data(from)) return;
    std::memcpy(data(to), data(from), graph_[to].type.bytes());
    count_work(graph_[to].type.bytes());
  }

  void copy(Nodes from, Nodes to) {
    for (size_t i = 0; i < from.size(); ++i) copy(from[i], to[i]);
  }

  void count_work(int64_t work) {
    work_ += work;
    if (work_ < kWorkPerPoll) return;
    work_ = 0;
    if (options_.poll) options_.poll();
  }

  void run_region(RegionId region) {
    count_work(kWorkPerNode);
    const Nodes nodes = graph_.regions[region].nodes;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (steps_[nodes[i]].kernel != nullptr) {
        run_kernel(nodes[i]);
      } else if (!has_value(graph_[nodes[i]].op)) {
        run_control(nodes[i], nodes.subspan(i + 1));
      }
    }
  }

  void run_kernel(NodeId id) {
    if (options_.observer != nullptr) options_.observer->on_node(id, path_);
    const Step& step = steps_[id];
    try {
      step.kernel->run(step.result, operands_.data() + step.first_operand, workspace_.get());
    } catch (const Error& error) {
      throw Error(error.kind(), describe_failure(graph_, id, path_, error.what()));
    }
    count_work(step.work);
  }

  /// `results` starts with the results of the node.
  void run_control(NodeId id, Nodes results) {
    if (options_.observer != nullptr) options_.observer->on_node(id, path_);
    const Node& node = graph_[id];
    if (node.op == Op::loop) {
      run_loop(node.attrs[0], results);
    } else if (node.op == Op::branch) {
      const RegionId arm = graph_.branches[node.attrs[0]].arms[holds(node.operands[0]) ? 1 : 0];
      run_region(arm);
      copy(graph_.regions[arm].results, results);
    } else if (options_.observer != nullptr) {
      options_.observer->on_emit(id, path_, read(node.operands[0]));
    }
  }

  void run_loop(LoopId id, Nodes results) {
    const Loop& loop = graph_.loops[id];
    copy(graph_[loop.node].operands, loop.params);
    path_.push_back({id, 0});
    for (;; ++path_.back().iteration) {
      run_region(loop.condition);
      if (!holds(graph_.regions[loop.condition].results[0])) break;
      run_region(loop.body);
      carry(loop, results);
    }
    const int64_t trips = path_.back().iteration;
    path_.pop_back();
    copy(loop.params, results);
    if (options_.observer != nullptr) options_.observer->on_loop_exit(id, path_, trips);
  }

  /// All params change at once, so one that moves to another position waits in a `spare` buffer.
  void carry(const Loop& loop, Nodes spare) {
    const Nodes next = graph_.regions[loop.body].results;
    const auto is_param = [&](size_t i) { return graph_[buffers_.owners[next[i]]].region == loop.condition; };
    const auto moves = [&](size_t i) { return buffers_.owners[next[i]] != loop.params[i]; };
    for (size_t i = 0; i < next.size(); ++i) {
      if (moves(i) && is_param(i)) copy(next[i], spare[i]);
    }
    for (size_t i = 0; i < next.size(); ++i) {
      if (moves(i)) copy(is_param(i) ? spare[i] : next[i], loop.params[i]);
    }
  }

  const Graph& graph_;
  const Options& options_;
  Buffers buffers_;
  Memory memory_;
  Memory workspace_{nullptr, &std::free};
  absl::flat_hash_map<std::tuple<Op, Attrs, std::vector<Type>>, std::unique_ptr<kernels::Kernel>> kernels_;
  std::vector<Step> steps_;  ///< By node.
  std::vector<const void*> operands_;
  Path path_;
  int64_t work_ = 0;
};

}  // namespace

Arrays run_local(const Graph& graph, const Arrays& inputs, const Options& options) {
  std::map<std::string, Type> types;
  for (const auto& [name, array] : inputs) types[name] = array.type;
  check_inputs(graph, types);
  for (const auto& [name, array] : inputs) validate(array.type, array.data);
  const StandardFloatEnvironment environment;
  return Interpreter(graph, options).run(inputs);
}

}  // namespace loomsplit::reference
