#include <algorithm>
#include <bit>
#include <deque>

#include "graph/attributes.h"
#include "graph/sum_order.h"
#include "tape/grouping.h"
#include "tape/interpreter.h"
#include "tape/loop_writer.h"
#include "tape/sweeps.h"

namespace loomsplit::tape {
namespace {

// Past these limits, arrays are copied rather than read through, which keeps a tape in proportion to its block.
constexpr size_t kMostPieces = 12;
constexpr uint32_t kMostUsesOfPieces = 32;
constexpr int64_t kMostBoxes = 64;

constexpr int64_t kShortestLargeRow = 128;

/// One number for each axis of a view, from those for the node's own axes.
template <class Along>
Extents per_axis(const Node& node, Along (*along)(Attributed, size_t), int64_t Along::*number) {
  Extents numbers{};
  const size_t rank = node.type.shape.size();
  for (size_t axis = 0; axis < rank; ++axis) numbers[kViewRank - rank + axis] = along(node, axis).*number;
  return numbers;
}

class Lowering {
 public:
  Lowering(const Graph& graph, const Block& block) : graph_(graph), values_(graph, block), states_(values_.size()) {
    for (ValueId input = 0; input < block.inputs.size(); ++input) {
      const bool disposable = input < block.disposable.size() && block.disposable[input];
      states_[input].storage = memory_.add_input(type_of(input).bytes(), disposable);
    }
    for (const ValueId output : values_.outputs())
      states_[output].storage = memory_.add_output(type_of(output).bytes());
  }

  Tape finish() && {
    for (ValueId value = 0; value < values_.size(); ++value) {
      switch (values_[value].role) {
        case Role::given:
          embed_if_constant(value);
          break;
        case Role::view:
          add_view(value);
          break;
        case Role::fused:
          if (values_[value].root == value) add_group(value);
          break;
        case Role::call:
          add_call(value);
      }
    }
    reserve_workspace();
    std::move(memory_).place(tape_);
    return std::move(tape_);
  }

 private:
  /// A value is a view, or else lies densely in a storage.
  struct State {
    const View* view = nullptr;
    std::optional<StorageId> storage;
    int64_t origin = 0;
    uint32_t collection = 0;  ///< The last one in which the value was a term.
    LoopWriter::TermId term = 0;
  };

  const Type& type_of(ValueId value) const { return values_[value].node->type; }

  void embed_if_constant(ValueId value) {
    if (!states_[value].storage)
      states_[value].storage = memory_.add_constant(graph_.constants[array_of(*values_[value].node)].bytes());
  }

  StorageId storage_for(ValueId value) {
    if (!states_[value].storage) states_[value].storage = memory_.add_temporary(type_of(value).bytes());
    return *states_[value].storage;
  }

  View view_of(ValueId value) const {
    const State& state = states_[value];
    return state.view ? *state.view : View::dense(extents_of(type_of(value).shape), *state.storage, state.origin);
  }

  void copy_to_storage(ValueId value, View view) {
    loops_.begin(view.shape);
    loops_.load(type_of(value).dtype, std::move(view));
    loops_.store(storage_for(value));
    loops_.join_rows();
    loops_.finish();
    states_[value].view = nullptr;
  }

  void make_dense(ValueId value) {
    if (states_[value].view) copy_to_storage(value, *states_[value].view);
  }

  View view_through(ValueId value) {
    const Node& node = *values_[value].node;
    const auto operands = values_.operands(value);
    const Extents shape = extents_of(node.type.shape);
    if (node.op == Op::reshape) {
      make_dense(operands[0]);
      return View::dense(shape, *states_[operands[0]].storage, states_[operands[0]].origin);
    }
    View view = view_of(operands[0]);
    if (node.op == Op::broadcast) view.broadcast(shape);
    if (node.op == Op::slice) view.slice(per_axis(node, slice_along, &Progression::start), shape);
    if (node.op == Op::pad)
      view.pad(per_axis(node, padding_along, &Padding::before), per_axis(node, padding_along, &Padding::after),
               view_of(operands[1]));
    if (node.op == Op::concatenate) {
      for (const ValueId part : operands.subspan(1))
        view.append(view_of(part), kViewRank - node.type.shape.size() + axis_of(node));
    }
    return view;
  }

  void add_view(ValueId value) {
    size_t pieces = 0;
    for (const ValueId part : values_.operands(value))
      pieces += states_[part].view ? states_[part].view->pieces.size() : 1;
    if (pieces > kMostPieces) return add_call(value);
    State& state = states_[value];
    const bool is_output = state.storage.has_value();
    // The kernel has nothing to do if it is given its operand's buffer.
    const bool is_reshape = values_[value].node->op == Op::reshape;
    if (is_output && is_reshape) return add_call(value);
    View view = view_through(value);
    if (is_output || (view.pieces.size() > 1 && values_[value].uses > kMostUsesOfPieces)) {
      copy_to_storage(value, std::move(view));
    } else if (view.is_dense()) {
      state = {.storage = view.pieces[0].storage, .origin = view.pieces[0].origin};
    } else {
      state.view = &views_.emplace_back(std::move(view));
    }
  }

  void add_call(NodeId node, kernels::Signature signature, StorageId result, std::span<const Location> operands) {
    StorageIds overwritable, intact;
    for (size_t k = 0; k < operands.size(); ++k) {
      memory_.read(operands[k].base);
      const bool may = operands[k].offset == 0 && kernels::may_overwrite(signature, k);
      (may ? overwritable : intact).push_back(operands[k].base);
    }
    std::ranges::sort(intact);
    overwritable.erase(std::remove_if(overwritable.begin(), overwritable.end(),
                                      [&](StorageId id) { return std::ranges::binary_search(intact, id); }),
                       overwritable.end());
    memory_.write(result, std::move(overwritable));
    memory_.end_stage();
    tape_.steps.push_back(
        {Step::Kind::call, static_cast<uint32_t>(tape_.calls.size()), static_cast<uint32_t>(operands.size() + 1)});
    tape_.calls.push_back({node, std::move(signature)});
    tape_.arguments.push_back({result});
    tape_.arguments.insert(tape_.arguments.end(), operands.begin(), operands.end());
  }

  void add_call(ValueId value) {
    absl::InlinedVector<Location, 8> operands;
    for (const ValueId operand : values_.operands(value)) {
      make_dense(operand);
      const uint64_t offset = states_[operand].origin * size_of(type_of(operand).dtype);
      operands.push_back({*states_[operand].storage, offset});
    }
    const NodeId node = values_[value].id;
    add_call(node, kernels::signature_of(graph_, node), storage_for(value), operands);
  }

  LoopWriter::TermId term_for(ValueId value) {
    State& state = states_[value];
    if (std::exchange(state.collection, collection_) != collection_)
      state.term = loops_.load(type_of(value).dtype, view_of(value));
    return state.term;
  }

  LoopWriter::TermId add_in_pairs(DType dtype, std::span<const LoopWriter::TermId> terms) {
    if (terms.size() == 1) return terms[0];
    const size_t left = std::bit_floor(terms.size() - 1);
    const std::array halves = {add_in_pairs(dtype, terms.first(left)), add_in_pairs(dtype, terms.subspan(left))};
    return loops_.apply(Op::add, dtype, halves);
  }

  void add_member(ValueId member) {
    const Node& node = *values_[member].node;
    absl::InlinedVector<LoopWriter::TermId, 3> operands;
    for (const ValueId operand : values_.operands(member)) operands.push_back(term_for(operand));
    states_[member].term = node.op == Op::add_n ? add_in_pairs(node.type.dtype, operands)
                                                : loops_.apply(node.op, node.type.dtype, operands);
    states_[member].collection = collection_;
    if (values_[member].stored) loops_.store(storage_for(member));
  }

  void for_each_member(ValueId root, auto visit) {
    for (ValueId member = values_[root].first_member; member != Value::kNone; member = values_[member].next_member)
      visit(member);
  }

  void collect_terms(ValueId root, ValueId last) {
    loops_.begin(extents_of(type_of(last).shape));
    ++collection_;
    for_each_member(root, [&](ValueId member) {
      if (member != root || root == last) add_member(member);
    });
    term_for(last);
  }

  void add_group(ValueId root) {
    const bool sums = is_sum(values_[root].node->op);
    const ValueId last = sums ? values_.operands(root)[0] : root;
    if (values_[last].root != root && !states_[last].view) return add_call(root);
    collect_terms(root, last);
    if (loops_.boxes() > kMostBoxes) {
      for_each_member(root, [&](ValueId member) {
        for (const ValueId operand : values_.operands(member)) make_dense(operand);
      });
      collect_terms(root, last);
    }
    if (sums) return finish_with_sum(root, last);
    // A large loop keeps its rows, by which it takes turns with others.
    loops_.join_rows(type_of(last).bytes() >= kLargeArrayBytes ? kShortestLargeRow : INT64_MAX);
    loops_.finish();
  }

  /// The loop sums leaves, or a short sum's rows. Calls then combine those as the kernels do.
  void finish_with_sum(ValueId sum, ValueId terms) {
    const Node& node = *values_[sum].node;
    const Type& type = type_of(terms);
    const std::optional<SumLeaves> leaves =
        node.op == Op::sum ? SumLeaves::of_sum(type.shape, node.attrs) : SumLeaves::from(node.attrs);
    const int64_t row = leaves ? Type{.shape = {type.shape.begin() + leaves->axis, type.shape.end()}}.elements()
                               : summed_row_length(std::span(type.shape).subspan(node.type.shape.size()));
    if (loops_.join_rows(row) != row) {
      loops_.store(storage_for(terms));
      loops_.finish();
      states_[terms].view = nullptr;
      return add_call(sum);
    }
    const int64_t leaf = leaves ? std::min(leaves->terms, row) : row;
    const int64_t results = node.type.elements() / (node.op == Op::sum ? 1 : kAccumulatorWords);
    const Type parts{type.dtype, {results, type.elements() / row * leaves_of(row, leaf) / results}};
    const bool is_done = !leaves && parts.shape[1] == 1;
    Location at{is_done ? storage_for(sum) : memory_.add_temporary(parts.bytes())};
    loops_.sum(at.base, leaf);
    loops_.finish();
    const auto call = [&](kernels::Signature signature) {
      const StorageId to = signature.op == node.op || signature.op == Op::round_sum
                               ? storage_for(sum)
                               : memory_.add_temporary(signature.result.bytes());
      add_call(values_[sum].id, std::move(signature), to, {&at, 1});
      at = {to};
    };
    const Type sums{type.dtype, {results}}, accumulators{DType::int64, {results, kAccumulatorWords}};
    if (leaves) {
      call({Op::partial_sum, SumLeaves{.axis = 1, .terms = 1, .axes = {1}}.attrs(), {parts}, accumulators});
      if (node.op == Op::sum) call({Op::round_sum, {static_cast<int64_t>(type.dtype)}, {accumulators}, sums});
    } else if (!is_done) {
      call({Op::sum, {1}, {parts}, sums});
    }
  }

  void reserve_workspace() {
    uint64_t pointers = 0, bytes = 0;
    for (const Step& step : tape_.steps) pointers = std::max<uint64_t>(pointers, step.arguments);
    for (const Call& call : tape_.calls) bytes = std::max(bytes, kernels::workspace_bytes(call.signature));
    for (const Formula& formula : tape_.formulas) bytes = std::max(bytes, Interpreter::workspace_bytes(formula));
    tape_.workspace = cache_lines_of(pointers * sizeof(char*));
    tape_.scratch_bytes = tape_.workspace + cache_lines_of(bytes);
  }

  const Graph& graph_;
  const Values values_;
  std::vector<State> states_;
  std::deque<View> views_;
  uint32_t collection_ = 0;
  Tape tape_;
  Memory memory_;
  LoopWriter loops_{tape_, memory_};
};

}  // namespace

Tape lower(const Graph& graph, const Block& block) { return Lowering(graph, block).finish(); }

}  // namespace loomsplit::tape
