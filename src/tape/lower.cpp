#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <map>
#include <utility>

#include "base/error.h"
#include "tape/tape.h"

namespace loomsplit::tape {
namespace {

constexpr uint64_t kAlignment = 64;

/// Hands out ranges of the scratch. A freed range serves the next request of its size, while it is still in cache.
class Scratch {
 public:
  uint64_t take(uint64_t bytes) {
    std::vector<uint64_t>& unused = unused_[rounded(bytes)];
    if (unused.empty()) return std::exchange(size_, size_ + rounded(bytes));
    const uint64_t offset = unused.back();
    unused.pop_back();
    return offset;
  }
  void give_back(uint64_t offset, uint64_t bytes) { unused_[rounded(bytes)].push_back(offset); }
  uint64_t size() const { return size_; }

 private:
  static uint64_t rounded(uint64_t bytes) { return (bytes + kAlignment - 1) / kAlignment * kAlignment; }

  std::map<uint64_t, std::vector<uint64_t>> unused_;
  uint64_t size_ = 0;
};

/// The memory of one value and of its reshaped views.
struct Storage {
  std::optional<Location> location;
  NodeId value = 0;
  NodeId last_reader = 0;
  bool read = false;
  bool released = false;
};

class Lowering {
 public:
  Lowering(const Graph& graph, const Block& block) : graph_(graph), block_(block) {}

  Tape finish() && {
    uint64_t buffer = 0;
    for (const NodeId input : block_.inputs) add_storage(input, Location{Space::buffer, buffer++});
    for (const NodeId output : block_.outputs) add_storage(output, Location{Space::buffer, buffer++});
    tape_.overwrites.resize(block_.outputs.size());
    for (const NodeId op : find_lifetimes()) add_call(op);
    tape_.scratch_bytes = scratch_.size();
    return std::move(tape_);
  }

 private:
  void add_storage(NodeId value, std::optional<Location> location) {
    const bool fresh = storage_index_.emplace(value, storages_.size()).second;
    ensure(fresh, "a block names value {} twice", value);
    storages_.push_back({.location = location, .value = value});
  }

  Storage& storage_of(NodeId value) { return storages_[storage_index_.at(value)]; }

  void embed(NodeId constant) {
    ensure(graph_[constant].op == Op::constant, "a block reads value {}, which is not among its inputs", constant);
    const Bytes& data = graph_.constants[graph_[constant].attrs[0]];
    add_storage(constant, Location{Space::constant, tape_.constants.size()});
    std::vector<uint64_t>& words = tape_.constants.emplace_back(data.size() / sizeof(uint64_t) + 1);
    std::memcpy(words.data(), data.data(), data.size());
  }

  /// Returns the operations that need a call.
  std::vector<NodeId> find_lifetimes() {
    std::vector<NodeId> called;
    for (const NodeId op : block_.ops) {
      const Node& node = graph_[op];
      for (const NodeId operand : node.operands) {
        if (!storage_index_.contains(operand)) embed(operand);
      }
      const bool is_output = storage_index_.contains(op);
      if (node.op == Op::reshape && !is_output) {
        const size_t viewed = storage_index_.at(node.operands[0]);
        storage_index_[op] = viewed;
        continue;
      }
      for (const NodeId operand : node.operands) {
        storage_of(operand).last_reader = op;
        storage_of(operand).read = true;
      }
      if (!is_output) add_storage(op, std::nullopt);
      called.push_back(op);
    }
    return called;
  }

  /// Whether the call may write its result over this operand, in every position in which it reads it.
  bool can_take(const Call& call, const Storage& operand) {
    const Type& type = graph_[operand.value].type;
    const Type& result = call.signature.result;
    if (operand.last_reader != call.node || type.bytes() != result.bytes()) return false;
    if (size_of(type.dtype) < size_of(result.dtype)) return false;
    const auto& operands = graph_[call.node].operands;
    for (size_t k = 0; k < operands.size(); ++k) {
      if (&storage_of(operands[k]) == &operand && !kernels::may_overwrite(call.signature, k)) return false;
    }
    return true;
  }

  Location place_result(const Call& call) {
    std::optional<Location>& result = storage_of(call.node).location;
    for (const NodeId value : graph_[call.node].operands) {
      Storage& operand = storage_of(value);
      const auto [space, at] = *operand.location;
      const bool spare = result ? space == Space::buffer && at < block_.disposable.size() && block_.disposable[at]
                                : space == Space::scratch;
      if (!spare || !can_take(call, operand)) continue;
      operand.released = true;
      if (result) {
        tape_.overwrites[result->at - block_.inputs.size()] = at;
      } else {
        result = operand.location;
      }
      break;
    }
    if (!result) result = Location{Space::scratch, scratch_.take(call.signature.result.bytes())};
    return *result;
  }

  void release(Storage& storage) {
    if (storage.location->space != Space::scratch || std::exchange(storage.released, true)) return;
    scratch_.give_back(storage.location->at, graph_[storage.value].type.bytes());
  }

  void add_call(NodeId op) {
    Call call{.node = op, .signature = kernels::signature_of(graph_, op)};
    for (const NodeId operand : graph_[op].operands) call.operands.push_back(*storage_of(operand).location);
    call.result = place_result(call);
    if (const size_t bytes = kernels::workspace_bytes(call.signature)) {
      call.workspace = scratch_.take(bytes);
      scratch_.give_back(call.workspace, bytes);
    }
    for (const NodeId operand : graph_[op].operands) {
      if (storage_of(operand).last_reader == op) release(storage_of(operand));
    }
    if (!storage_of(op).read) release(storage_of(op));
    tape_.calls.push_back(std::move(call));
  }

  const Graph& graph_;
  const Block& block_;
  absl::flat_hash_map<NodeId, size_t> storage_index_;
  std::vector<Storage> storages_;
  Scratch scratch_;
  Tape tape_;
};

}  // namespace

Tape lower(const Graph& graph, const Block& block) { return Lowering(graph, block).finish(); }

}  // namespace loomsplit::tape
