#include "reference/interpreter.h"

#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "base/error.h"
#include "base/float_environment.h"
#include "graph/attributes.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "kernels/kernel.h"
#include "reference/buffers.h"

namespace loomsplit::reference {
namespace {

// Work is estimated in bytes touched, which is cheaper than reading a clock.
constexpr int64_t kWorkPerNode = 256;
constexpr int64_t kWorkPerPoll = 4 << 20;

class Interpreter {
 public:
  Interpreter(const Graph& graph, const Options& options)
      : graph_(graph), options_(options), last_(find_last_uses(graph)), values_(graph.nodes.size()) {
    prepare();
  }

  Arrays run(const Arrays& inputs) {
    for (const auto& [name, node] : graph_.inputs) load(node, inputs.at(name).data);
    run_region(kRootRegion);
    Arrays outputs;
    for (const auto& [name, node] : graph_.outputs) outputs[name] = {graph_[node].type, read(node)};
    return outputs;
  }

 private:
  using Nodes = std::span<const NodeId>;

  /// What the inner loop needs of a node, kept small so that a long body stays in cache.
  struct Prepared {
    const kernels::Kernel* kernel = nullptr;
    Buffers::Shelf* shelf = nullptr;
    size_t bytes = 0;
    std::optional<NodeId> overwritable;  ///< An operand that ends here.
    uint32_t first = 0;                  ///< In `lists_`: its operands, and then the values that end here.
    uint32_t operands = 0;
    uint32_t ending = 0;
    int64_t work = kWorkPerNode;
  };

  void prepare() {
    size_t workspace_bytes = 0;
    prepared_.resize(graph_.nodes.size());
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      const Node& node = graph_[id];
      if (node.op == Op::constant) load(id, graph_.constants[array_of(node)].bytes());
      if (!has_kernel(node.op) || node.op == Op::reshape) continue;
      const kernels::Signature signature = kernels::signature_of(graph_, id);
      auto& kernel = kernels_[{signature.op, signature.attrs, signature.operands}];
      if (!kernel) {
        kernel = kernels::make_kernel(signature);
        workspace_bytes = std::max(workspace_bytes, kernels::workspace_bytes(signature));
      }
      const size_t bytes = node.type.bytes();
      prepared_[id] = {kernel.get(), &buffers_.shelf(bytes), bytes, find_overwritable(id, signature)};
      prepared_[id].first = lists_.size();
      prepared_[id].operands = node.operands.size();
      prepared_[id].ending = last_.after_node[id].size();
      std::ranges::copy(node.operands, std::back_inserter(lists_));
      std::ranges::copy(last_.after_node[id], std::back_inserter(lists_));
      prepared_[id].work += node.type.bytes();
      for (const NodeId operand : node.operands) prepared_[id].work += graph_[operand].type.bytes();
      operands_.resize(std::max(operands_.size(), node.operands.size()));
    }
    workspace_ = allocate(workspace_bytes);
  }

  std::optional<NodeId> find_overwritable(NodeId id, const kernels::Signature& signature) const {
    const Operands& operands = graph_[id].operands;
    for (size_t k = 0; k < operands.size(); ++k) {
      const NodeId value = operands[k];
      if (kernels::may_overwrite(signature, k) && std::ranges::count(operands, value) == 1 &&
          std::ranges::count(last_.after_node[id], value) == 1) {
        return value;
      }
    }
    return std::nullopt;
  }

  void load(NodeId id, ByteView bytes) {
    values_[id] = buffers_.take(buffers_.shelf(bytes.size()), bytes.size());
    std::ranges::copy(bytes, data(id));
  }

  char* data(NodeId id) const { return values_[id]->memory.get(); }
  bool holds(NodeId predicate) const { return *data(predicate) != 0; }

  Bytes read(NodeId id) const {
    const Type& type = graph_[id].type;
    Bytes bytes(data(id), type.bytes());
    kernels::canonicalize_nans(type.dtype, bytes.data(), type.elements());
    return bytes;
  }

  void release(Nodes values) {
    for (const NodeId value : values) Buffers::release(values_[value]);
  }

  /// All of `to` change at once, so they may be among `from` or `ending`.
  void pass(Nodes from, Nodes to, Nodes ending) {
    passing_.clear();
    for (const NodeId value : from) passing_.push_back(Buffers::share(values_[value]));
    release(ending);
    for (size_t i = 0; i < passing_.size(); ++i) values_[to[i]] = passing_[i];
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
      if (prepared_[nodes[i]].kernel != nullptr) {
        run_kernel(nodes[i]);
        continue;
      }
      if (graph_[nodes[i]].op == Op::reshape) {
        if (options_.observer != nullptr) options_.observer->on_node(nodes[i], path_);
        values_[nodes[i]] = Buffers::share(values_[graph_[nodes[i]].operands[0]]);
      } else if (!has_value(graph_[nodes[i]].op)) {
        run_control(nodes[i], nodes.subspan(i + 1));
      }
      release(last_.after_node[nodes[i]]);
    }
  }

  void run_kernel(NodeId id) {
    if (options_.observer != nullptr) options_.observer->on_node(id, path_);
    const Prepared& prepared = prepared_[id];
    const bool in_place = prepared.overwritable && values_[*prepared.overwritable]->holders == 1;
    values_[id] =
        in_place ? Buffers::share(values_[*prepared.overwritable]) : buffers_.take(*prepared.shelf, prepared.bytes);
    if (options_.observer != nullptr && !in_place) options_.observer->on_new_buffer(id);
    const NodeId* list = lists_.data() + prepared.first;
    for (uint32_t k = 0; k < prepared.operands; ++k) operands_[k] = data(list[k]);
    try {
      prepared.kernel->run(data(id), operands_.data(), workspace_.get());
    } catch (const Error& error) {
      throw Error(error.kind(), describe_failure(graph_, id, path_, error.what()));
    }
    release({list + prepared.operands, prepared.ending});
    count_work(prepared.work);
  }

  /// `results` starts with the results of the node.
  void run_control(NodeId id, Nodes results) {
    if (options_.observer != nullptr) options_.observer->on_node(id, path_);
    const Node& node = graph_[id];
    if (node.op == Op::loop) {
      run_loop(loop_id_of(node), results);
    } else if (node.op == Op::branch) {
      const RegionId arm = graph_.branches[branch_id_of(node)].arms[holds(node.operands[0]) ? 1 : 0];
      run_for_results(arm, results);
    } else if (options_.observer != nullptr) {
      options_.observer->on_emit(id, path_, read(node.operands[0]));
    }
  }

  void run_loop(LoopId id, Nodes results) {
    const Loop& loop = graph_.loops[id];
    pass(graph_[loop.node].operands, loop.params, last_.before_region[loop.condition]);
    path_.push_back({id, 0});
    for (;; ++path_.back().iteration) {
      run_region(loop.condition);
      if (!holds(graph_.regions[loop.condition].results[0])) break;
      run_for_results(loop.body, loop.params);
    }
    const int64_t trips = path_.back().iteration;
    path_.pop_back();
    pass(loop.params, results, last_.after_results[loop.condition]);
    if (options_.observer != nullptr) options_.observer->on_loop_exit(id, path_, trips);
  }

  void run_for_results(RegionId region, Nodes targets) {
    release(last_.before_region[region]);
    run_region(region);
    pass(graph_.regions[region].results, targets, last_.after_results[region]);
  }

  const Graph& graph_;
  const Options& options_;
  LastUses last_;
  Buffers buffers_;
  std::vector<Buffer*> values_;  ///< By node.
  std::vector<Buffer*> passing_;
  Memory workspace_{nullptr, &std::free};
  absl::flat_hash_map<std::tuple<Op, Attrs, std::vector<Type>>, std::unique_ptr<kernels::Kernel>> kernels_;
  std::vector<Prepared> prepared_;  ///< By node.
  std::vector<NodeId> lists_;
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
