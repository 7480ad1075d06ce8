#include <algorithm>
#include <bit>
#include <deque>
#include <ranges>

#include "base/error.h"
#include "graph/attributes.h"
#include "graph/sum_order.h"
#include "tape/effort.h"
#include "tape/grouping.h"
#include "tape/interior.h"
#include "tape/interpreter.h"
#include "tape/lines.h"
#include "tape/loop_writer.h"
#include "tape/map_bodies.h"
#include "tape/pipeline_finder.h"
#include "tape/pipeline_program.h"
#include "tape/shifts.h"
#include "tape/short_axes.h"
#include "tape/strips.h"
#include "tape/unroll.h"

namespace loomsplit::tape {
namespace {

// Past these limits, arrays are copied rather than read through, which keeps a tape in proportion to its block.
constexpr size_t kMostPieces = 12;
constexpr uint32_t kMostUsesOfPieces = 32;
/// A loop may have one box for this many elements, within the two bounds.
constexpr int64_t kElementsOfABox = 512, kBoxesOfAnyLoop = 64, kMostBoxes = 256;

constexpr int64_t kShortestLargeRow = 128;
/// Loops that are to share a pipeline must have the same rows.
constexpr int64_t kShortestRowOfAPipeline = 32;
/// Pipelines take second buffers, so they must save more than the estimates may be out.
constexpr double kMostEffortOfPipelines = 0.9;

class Lowering {
 public:
  explicit Lowering(const Listing& listing, const Thresholds& thresholds = {})
      : listing_(listing),
        thresholds_(thresholds),
        values_(listing, !thresholds.has_pipelines()),
        states_(listing.size()) {
    for (ValueId input = 0; listing.is_input(input); ++input)
      states_[input].storage = memory_.add_input(type_of(input).bytes(), listing.disposable[input]);
    for (const ValueId output : listing.outputs) states_[output].storage = memory_.add_output(type_of(output).bytes());
  }

  Tape finish_strip(const Strips& strips) && {
    for (StorageId buffer = 0; buffer < strips.advances.size(); ++buffer)
      memory_.set_strip_of(buffer, strips.full_strips * strips.advances[buffer]);
    return std::move(*this).finish();
  }

  Tape finish() && {
    for (ValueId value = 0; value < listing_.size(); ++value) {
      const size_t first_statement = tape_.statements.size();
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
          listing_[value].form == Form::strips ? add_strips(value) : add_call(value);
      }
      if (tape_.statements.size() > first_statement) note_origin(value, first_statement);
    }
    if (thresholds_.has_pipelines()) form_pipelines(tape_, memory_, thresholds_);
    share_among_lines(tape_.lines);
    reserve_workspace(tape_);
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

  void note_origin(ValueId value, size_t first_statement) {
    const NodeId origin = listing_[value].id;
    for (Statement& statement : std::span(tape_.statements).subspan(first_statement)) statement.origin = origin;
    const std::vector<Node>& nodes = listing_.graph().nodes;
    if (listing_[value].form == Form::strips || nodes.empty()) return;
    const auto add_cost = [&](ValueId member) {
      // A loop's ending adds or moves what it has in registers.
      const bool ends = values_[member].ending != Ending::none;
      const Type& type = type_of(ends ? listing_.operands(member)[0] : member);
      const Op op = ends || values_[member].role != Role::fused ? Op::add : listing_.node(member).op;
      const double cost = thresholds_.cost(op, type.dtype) * static_cast<double>(type.elements() + 1);
      tape_.lines.push_back({origin, nodes[listing_[member].id].source, static_cast<float>(cost)});
    };
    values_[value].role == Role::fused ? values_.for_each_member(value, add_cost) : add_cost(value);
  }

  void embed_if_constant(ValueId value) {
    if (const auto bytes = listing_.constant(value)) states_[value].storage = memory_.add_constant(*bytes);
  }

  StorageId storage_for(ValueId value) {
    if (!states_[value].storage) states_[value].storage = memory_.add_temporary(type_of(value).bytes());
    if (fits_a_view(type_of(value))) memory_.set_shape(*states_[value].storage, extents_of(type_of(value).shape));
    return *states_[value].storage;
  }

  View view_of(ValueId value) const {
    const State& state = states_[value];
    return state.view ? *state.view : View::dense(extents_of(type_of(value).shape), *state.storage, state.origin);
  }

  /// A large loop keeps its rows, by which it takes turns with others.
  void join_rows(const Type& result) {
    const int64_t length = result.bytes() >= kLargeArrayBytes ? kShortestLargeRow : INT64_MAX;
    loops_.join_rows(thresholds_.has_pipelines() ? kShortestRowOfAPipeline : length);
  }
  void finish_loop(const Type& result) {
    join_rows(result);
    loops_.finish();
  }

  void copy_to_storage(ValueId value, View view) {
    loops_.begin(view.shape);
    loops_.load(type_of(value).dtype, std::move(view));
    loops_.store(storage_for(value));
    finish_loop(type_of(value));
    states_[value].view = nullptr;
  }

  void make_dense(ValueId value) {
    if (states_[value].view) copy_to_storage(value, *states_[value].view);
  }

  View make_view(ValueId value) {
    const Node& node = listing_.node(value);
    const auto operands = listing_.operands(value);
    if (node.op != Op::reshape) return view_through(node, [&](size_t k) { return view_of(operands[k]); });
    if (std::optional<View> reshaped = view_of(operands[0]).reshaped(extents_of(node.type.shape))) return *reshaped;
    make_dense(operands[0]);
    return View::dense(extents_of(node.type.shape), *states_[operands[0]].storage);
  }

  void copy_parts_to_storage(ValueId concatenation) {
    const Type& type = type_of(concatenation);
    const size_t axis = view_axis(type, axis_of(listing_.node(concatenation)));
    for (int64_t first = 0; const ValueId part : listing_.operands(concatenation)) {
      View from = view_of(part), to = View::dense(extents_of(type.shape), storage_for(concatenation));
      to.slice(axis, {std::exchange(first, first + from.shape[axis]), 1, from.shape[axis]});
      loops_.begin(from.shape);
      loops_.store(loops_.load(type.dtype, std::move(from)), std::move(to));
      finish_loop(type);
    }
  }

  void add_view(ValueId value) {
    size_t pieces = 0;
    for (const ValueId part : listing_.operands(value))
      pieces += states_[part].view ? states_[part].view->pieces.size() : 1;
    if (pieces > kMostPieces) {
      const bool has_views = listing_.node(value).op == Op::concatenate && pieces > listing_.operands(value).size();
      return has_views ? copy_parts_to_storage(value) : add_call(value);
    }
    State& state = states_[value];
    const bool is_output = state.storage.has_value();
    // The kernel has nothing to do if it is given its operand's buffer.
    if (is_output && listing_.node(value).op == Op::reshape) {
      const View* operand = states_[listing_.operands(value)[0]].view;
      if (operand == nullptr || !operand->reshaped(extents_of(type_of(value).shape))) return add_call(value);
    }
    View view = make_view(value);
    if (is_output || (view.pieces.size() > 1 && values_[value].uses > kMostUsesOfPieces)) {
      copy_to_storage(value, std::move(view));
    } else if (view.is_dense()) {
      state = {.storage = view.pieces[0].storage, .origin = view.pieces[0].origin};
    } else {
      state.view = &views_.emplace_back(std::move(view));
    }
  }

  void add_call(ValueId value, kernels::Signature signature, StorageId result, std::span<const Location> operands) {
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
    tape_.statements.push_back(
        {Statement::Kind::call, static_cast<uint32_t>(tape_.calls.size()), static_cast<uint32_t>(operands.size() + 1)});
    tape_.calls.push_back({listing_[value].id, std::move(signature), listing_[value].order});
    tape_.arguments.push_back({result});
    tape_.arguments.insert(tape_.arguments.end(), operands.begin(), operands.end());
    memory_.end_stage(tape_.statements.size());
  }

  Location location_of(ValueId value) {
    make_dense(value);
    return {*states_[value].storage, static_cast<uint64_t>(states_[value].origin * size_of(type_of(value).dtype))};
  }

  void add_call(ValueId value) {
    const Node& node = listing_.node(value);
    kernels::Signature signature{node.op, node.attrs, {}, node.type};
    signature.operands.reserve(listing_.operands(value).size());
    absl::InlinedVector<Location, 8> operands;
    for (const ValueId operand : listing_.operands(value)) {
      operands.push_back(location_of(operand));
      signature.operands.push_back(type_of(operand));
    }
    add_call(value, std::move(signature), storage_for(value), operands);
  }

  /// The strips are one stage. A result may take an operand's place if each strip of it may.
  void add_strips(ValueId value) {
    const Strips& strips = listing_.strips[listing_.node(value).attrs[0]];
    const size_t inputs = listing_.operands(value).size(), first_tape = tape_.inner.size();
    std::vector<Location> buffers;
    for (const ValueId operand : listing_.operands(value)) buffers.push_back(location_of(operand));
    for (ValueId result = value + 1; const std::optional<uint32_t> start : strips.starts) {
      const Type& type = type_of(result);
      buffers.push_back({storage_for(result)});
      if (start) {
        add_call(result, {Op::reshape, type.shape, {type}, type}, buffers.back().base, {&buffers[*start], 1});
        buffers[*start] = buffers.back();
      }
      ++result;
    }
    for (const Listing& body : strips.bodies) {
      Tape& inner = tape_.inner.emplace_back(Lowering(body, {.cost = thresholds_.cost}).finish_strip(strips));
      std::ranges::copy(std::exchange(inner.lines, {}), std::back_inserter(tape_.lines));
    }
    for (const Location& buffer : buffers) memory_.read(buffer.base);
    for (size_t k = 0; k < strips.starts.size(); ++k) {
      const std::optional<uint32_t> input = tape_.inner[first_tape].overwrites[k];
      const bool may = input && tape_.inner.back().overwrites[k] == input;
      ensure(!strips.starts[k] || (may && input == strips.starts[k]), "strips don't update their result in place");
      if (strips.starts[k]) continue;
      const bool is_alone = may && buffers[*input].offset == 0 &&
                            strips.advances[*input] == strips.advances[inputs + k] &&
                            std::ranges::count(buffers, buffers[*input].base, &Location::base) == 1;
      memory_.write(buffers[inputs + k].base, is_alone ? StorageIds{buffers[*input].base} : StorageIds{});
    }
    for (size_t index = first_tape; index < tape_.inner.size(); ++index) {
      tape_.statements.push_back({Statement::Kind::strips, static_cast<uint32_t>(index),
                                  static_cast<uint32_t>(buffers.size()), static_cast<uint32_t>(tape_.rows.size()),
                                  index > first_tape});
      Rows& rows = tape_.rows.emplace_back(Rows{{1, 1, index == first_tape ? strips.full_strips : 1}});
      for (size_t k = 0; k < buffers.size(); ++k) {
        tape_.arguments.push_back(buffers[k]);
        rows.strides.push_back({0, 0, strips.advances[k]});
        buffers[k].offset += strips.full_strips * strips.advances[k];
      }
    }
    memory_.end_stage(tape_.statements.size());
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

  void store_parts(ValueId stack) {
    const Type& type = type_of(stack);
    const ShortAxes axes(listing_.node(stack).attrs[0]);
    for (int64_t count = 0; const ValueId part : listing_.operands(stack)) {
      View to = View::dense(extents_of(type.shape), storage_for(stack));
      for (int64_t rest = count++, axis = type.shape.size(); axis-- > 0;) {
        if (axes[axis])
          to.slice(view_axis(type, axis), {std::exchange(rest, rest / type.shape[axis]) % type.shape[axis], 1, 1});
      }
      loops_.store(term_for(part), *to.reshaped(extents_of(type_of(part).shape)));
    }
  }

  void add_member(ValueId member) {
    const Node& node = *values_[member].node;
    absl::InlinedVector<LoopWriter::TermId, 3> operands;
    for (const ValueId operand : listing_.operands(member)) operands.push_back(term_for(operand));
    states_[member].term = node.op == Op::add_n ? add_in_pairs(node.type.dtype, operands)
                                                : loops_.apply(node.op, node.type.dtype, operands);
    states_[member].collection = collection_;
    if (values_[member].stored) loops_.store(storage_for(member));
  }

  /// `last` has the loop's shape.
  void collect_terms(ValueId root, ValueId last) {
    loops_.begin(extents_of(type_of(last).shape));
    ++collection_;
    values_.for_each_member(root, [&](ValueId member) {
      if (values_[member].ending == Ending::none) add_member(member);
    });
    values_[root].ending == Ending::stack ? store_parts(root) : void(term_for(last));
  }

  /// The windows of a stencil share one copy of the array that they are cut from.
  void make_one_piece(ValueId value) {
    const View*& view = states_[value].view;
    if (view == nullptr || view->pieces.size() == 1) return;
    const ValueId whole = listing_.operands(value)[0];
    if (listing_.node(value).op != Op::slice || type_of(whole).elements() > 4 * type_of(value).elements())
      return make_dense(value);
    make_one_piece(whole);
    view = &views_.emplace_back(make_view(value));
  }

  void begin_group(ValueId root, ValueId last) {
    collect_terms(root, last);
    if (loops_.boxes() <= std::clamp(type_of(last).elements() / kElementsOfABox, kBoxesOfAnyLoop, kMostBoxes)) return;
    values_.for_each_member(root, [&](ValueId member) {
      for (const ValueId operand : listing_.operands(member)) make_one_piece(operand);
    });
    collect_terms(root, last);
  }

  void add_group(ValueId root) {
    const Ending ending = values_[root].ending;
    if (ending == Ending::placement) return add_placement(root);
    const ValueId last = ending == Ending::none ? root : listing_.operands(root)[0];
    const bool is_for_a_kernel = !states_[last].view && type_of(last).bytes() < thresholds_.far_bytes;
    if (ending == Ending::reduction && values_[last].root != root && is_for_a_kernel) return add_call(root);
    begin_group(root, last);
    if (ending != Ending::reduction) return finish_loop(type_of(root));
    const Op op = listing_.node(root).op;
    op == Op::max || op == Op::min ? finish_with_extreme(root, last) : finish_with_sum(root, last);
  }

  /// An update goes on in its array's buffer if the loop reads each element only where it writes it.
  void add_placement(ValueId root) {
    const Type& type = type_of(root);
    const Embedding placement = *placement_of(listing_, root);
    const ValueId part = listing_.operands(root)[placement.operand], old = listing_.operands(root)[0];
    const bool is_update = listing_.node(root).op == Op::dynamic_update_slice;
    const View whole = View::dense(extents_of(type.shape), storage_for(root));
    // Whatever must first be made dense has a stage of its own, so that is found out before the border begins this one.
    begin_group(root, part);
    const auto in_place = [&](size_t k) {
      const ValueId source = listing_.operands(root)[k];
      return source == part ? part_of(whole, placement.box) : view_of(source);
    };
    const View source = is_update ? view_of(old) : view_through(listing_.node(root), in_place);
    for (const Box& border : border_of(placement.box, type.shape)) {
      loops_.begin(extents_of(border.size));
      loops_.store(loops_.load(type.dtype, part_of(source, border)), part_of(whole, border));
      if (!thresholds_.has_pipelines()) loops_.join_rows();
      loops_.finish_border();
    }
    collect_terms(root, part);
    loops_.store(term_for(part), part_of(whole, placement.box));
    join_rows(type);
    loops_.finish_placing(is_update && source.coincides_with(whole) ? states_[old].storage : std::nullopt);
  }

  /// The loop reduces leaves of its rows, which are as long as can be, and a call reduces those.
  void finish_with_extreme(ValueId extreme, ValueId terms) {
    const Node& node = listing_.node(extreme);
    const int64_t results = node.type.elements(), count = type_of(terms).elements() / results;
    const int64_t row = loops_.join_rows(std::min(count, kLeafLength)), leaf = std::min(row, kLeafLength);
    const Type parts{node.type.dtype, {results, count / row * leaves_of(row, leaf)}};
    const Location at{parts.shape[1] == 1 ? storage_for(extreme) : memory_.add_temporary(parts.bytes())};
    loops_.reduce(node.op, at.base, leaf);
    loops_.finish();
    if (parts.shape[1] > 1)
      add_call(extreme, {node.op, {1}, {parts}, {node.type.dtype, {results}}}, storage_for(extreme), {&at, 1});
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
    loops_.reduce(Op::sum, at.base, leaf);
    loops_.finish();
    const auto call = [&](kernels::Signature signature) {
      const StorageId to = signature.op == node.op || signature.op == Op::round_sum
                               ? storage_for(sum)
                               : memory_.add_temporary(signature.result.bytes());
      add_call(sum, std::move(signature), to, {&at, 1});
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

  const Listing& listing_;
  const Thresholds thresholds_;
  const Grouping values_;
  std::vector<State> states_;
  std::deque<View> views_;
  uint32_t collection_ = 0;
  Tape tape_;
  MemoryPlanner memory_;
  LoopWriter loops_{tape_, memory_};
};

Tape rewrite_and_lower(const Listing& given, const Thresholds& thresholds) {
  const std::optional<Listing> shifted = compute_at_each_shift(given, thresholds.large_bytes);
  const Listing& written = shifted ? *shifted : given;
  const std::optional<Listing> unrolled = unroll_short_axes(written, thresholds.unrolled_domain);
  const std::optional<Listing> in_strips = cut_into_strips(unrolled ? *unrolled : written, thresholds);
  return Lowering(in_strips ? *in_strips : unrolled ? *unrolled : written, thresholds).finish();
}

}  // namespace

uint64_t workspace_bytes(const Tape& tape, const Statement& statement) {
  if (statement.kind == Statement::Kind::formula) return Interpreter::workspace_bytes(tape.formulas[statement.target]);
  if (statement.kind == Statement::Kind::strips) return tape.inner[statement.target].scratch_bytes;
  if (statement.kind == Statement::Kind::pipeline)
    return PipelineProgram::workspace_bytes(tape.pipelines[statement.target]);
  return workspace_for(tape.calls[statement.target]);
}

void reserve_workspace(Tape& tape) {
  uint64_t pointers = 0, bytes = 0;
  for (const Statement& statement : tape.statements) {
    pointers = std::max<uint64_t>(pointers, statement.arguments);
    bytes = std::max(bytes, workspace_bytes(tape, statement));
  }
  tape.workspace = cache_lines_of(pointers * sizeof(char*));
  tape.scratch_bytes = tape.workspace + cache_lines_of(bytes);
}

std::optional<Tape> lower_in_strips(const KernelCall& call, int64_t count) {
  const Graph no_constants;
  Listing listing(no_constants);
  ValueIds operands;
  for (const Type& type : call.signature.operands) operands.push_back(listing.add_input(type, false));
  listing.outputs = {listing.make({nullptr, call.node, call.order}, call.signature.op, call.signature.result, operands,
                                  call.signature.attrs)};
  const std::optional<Listing> in_strips = cut_only_operation(listing, count);
  if (!in_strips) return std::nullopt;
  Tape tape = Lowering(*in_strips).finish();
  for_each_call(tape, [&](KernelCall& part) { part.position = call.position; });
  return tape;
}

std::optional<Tape> lower_in_pipelines(const Listing& listing, const Thresholds& thresholds) {
  const auto is_far = [&](ValueId value) {
    return is_elementwise(listing.node(value).op) && listing.type(value).bytes() >= thresholds.far_bytes;
  };
  if (std::ranges::none_of(std::views::iota(ValueId{0}, listing.size()), is_far)) return std::nullopt;
  Tape tape = rewrite_and_lower(listing, thresholds);
  return tape.pipelines.empty() ? std::nullopt : std::optional(std::move(tape));
}

Tape lower(const Listing& listing, const Thresholds& thresholds) {
  Thresholds without_pipelines = thresholds;
  without_pipelines.far_bytes = INT64_MAX;
  Tape plain = rewrite_and_lower(listing, without_pipelines);
  std::optional<Tape> other = lower_in_pipelines(listing, thresholds);
  return std::move(
      other && effort_of(*other, thresholds) < kMostEffortOfPipelines * effort_of(plain, thresholds) ? *other : plain);
}

Tape lower(const Graph& graph, const Block& block, const Thresholds& thresholds) {
  return lower(Listing(graph, block), thresholds);
}

}  // namespace loomsplit::tape
