#include "partition/traffic/exchanges.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "partition/common/cost.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kLargestCopiedBytes = 256;
/// Messages grow with the square of this, and all wait for the slowest.
constexpr size_t kMostMachines = 12;
constexpr size_t kMostCopiedOperations = 2 * kMaxWorkers;

class Exchanger {
 public:
  Exchanger(Graph& graph, const Target& target) : graph_(graph), target_(target), editor_(graph) {}

  void run() {
    for (const Loop& loop : graph_.loops) {
      find_gathered(loop);
      for (const auto& [value, readers] : find_broadcasts(loop)) {
        const std::vector<NodeId> operations = operations_behind(value);
        if (!pays(readers.size(), operations)) continue;
        for (const auto& [machine, local_readers] : readers) copy(operations, local_readers);
      }
    }
    editor_.finish();
  }

 private:
  using ReadersByMachine = std::map<uint32_t, std::vector<NodeId>>;

  uint32_t machine_of(NodeId node) const { return target_.machines[graph_[node].rank]; }

  /// Finds the small operations that wait for another machine, and the values that the next decision waits for.
  void find_gathered(const Loop& loop) {
    gathered_.clear();
    deciding_.clear();
    for (const NodeId id : graph_.regions[loop.body].nodes) {
      const Node& node = graph_[id];
      if (!is_elementwise(node.op) || !is_light(node.op) || node.type.bytes() > kLargestCopiedBytes) continue;
      const auto waits = [&](NodeId operand) {
        if (graph_[operand].region != loop.body) return false;
        return graph_[operand].rank == node.rank ? gathered_.contains(operand) : machine_of(operand) != machine_of(id);
      };
      if (std::ranges::any_of(node.operands, waits)) gathered_.insert(id);
    }
    const auto note_read = [&](NodeId value) {
      if (graph_[value].op == Op::param) deciding_.insert(sources_of(graph_, value).front());
    };
    note_read(predicate_of(graph_, loop));
    for (const NodeId id : graph_.regions[loop.condition].nodes) std::ranges::for_each(graph_[id].operands, note_read);
  }

  std::map<NodeId, ReadersByMachine> find_broadcasts(const Loop& loop) const {
    std::map<NodeId, ReadersByMachine> broadcasts;
    for (const NodeId id : graph_.regions[loop.body].nodes) {
      if (!has_kernel(graph_[id].op)) continue;
      for (const NodeId value : graph_[id].operands) {
        if (gathered_.contains(value) && machine_of(value) != machine_of(id))
          broadcasts[value][machine_of(id)].push_back(id);
      }
    }
    return broadcasts;
  }

  /// The gathered operations of the value's worker that lead to it, each after its operands.
  std::vector<NodeId> operations_behind(NodeId value) const {
    std::vector<NodeId> operations;
    absl::flat_hash_set<NodeId> seen;
    const auto visit = [&](NodeId id, const auto& visit_operand) -> void {
      if (!gathered_.contains(id) || graph_[id].rank != graph_[value].rank) return;
      if (seen.size() > kMostCopiedOperations || !seen.insert(id).second) return;
      for (const NodeId operand : graph_[id].operands) visit_operand(operand, visit_operand);
      operations.push_back(id);
    };
    visit(value, visit);
    return operations;
  }

  /// A sum that decides the next iteration gains nothing: the `go` would still take the second hop.
  bool pays(size_t other_machines, const std::vector<NodeId>& operations) const {
    const LinkCost& link = target_.between_machines;
    if (other_machines < 2 || other_machines >= kMostMachines) return false;
    if (2 * static_cast<double>(other_machines) * link.message_us > link.latency_us) return false;
    return operations.size() <= kMostCopiedOperations &&
           std::ranges::none_of(operations, [&](NodeId id) { return deciding_.contains(id); });
  }

  void copy(const std::vector<NodeId>& operations, const std::vector<NodeId>& readers) {
    const Rank head = graph_[std::ranges::min(readers, {}, [&](NodeId id) { return graph_[id].rank; })].rank;
    std::map<NodeId, NodeId> copy_of;
    for (const NodeId operation : operations) {
      Node node = graph_[operation];
      node.rank = head;
      for (NodeId& operand : node.operands) operand = copy_of.try_emplace(operand, operand).first->second;
      copy_of[operation] = editor_.insert_before(operations.back(), std::move(node));
    }
    for (const NodeId reader : readers) {
      std::ranges::replace(graph_[reader].operands, operations.back(), copy_of[operations.back()]);
    }
  }

  Graph& graph_;
  const Target& target_;
  Editor editor_;
  absl::flat_hash_set<NodeId> gathered_;
  absl::flat_hash_set<NodeId> deciding_;
};

}  // namespace

void exchange_among_machines(Graph& graph, const Target& target) {
  if (std::ranges::min(target.machines) != std::ranges::max(target.machines)) Exchanger(graph, target).run();
}

}  // namespace loomsplit::partition
