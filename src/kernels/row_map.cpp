// `map`. Some calls of the body, its lanes, go through each operation together. A lane leaves a loop as soon as its
// own condition fails, and enters only its own arm of a branch: the others then close ranks. See journal/maps.md.
#include "kernels/row_map.h"

#include <cstring>
#include <functional>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "graph/map_form.h"
#include "graph/text.h"
#include "kernels/cutoff.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

/// With fewer elements in each operation, it is better to take all lanes through one than one lane through all.
constexpr int64_t kFewestElementsToFuse = 128;
constexpr size_t kLongestPassage = 1000;

using Lane = int32_t;
using Lanes = std::span<const Lane>;

/// Where a value lies. Its lanes follow one another, unless it is the same for all.
struct Place {
  static constexpr int kWorkspace = -1;

  int operand = kWorkspace;
  int64_t offset = 0;
  const char* constant = nullptr;
  int64_t bytes = 0;  ///< Of one lane.
  bool is_shared = false;

  int64_t stride() const { return is_shared ? 0 : bytes; }
  bool operator==(const Place&) const = default;
};

struct Memory {
  Operands operands;
  char *workspace, *spare;  ///< The second is for one kernel at a time.

  template <class T = char>
  T* write(const Place& place) const {
    return reinterpret_cast<T*>(workspace + place.offset);
  }
  const char* read(const Place& place) const {
    if (place.operand != Place::kWorkspace) return bytes(operands[place.operand]);
    return place.constant != nullptr ? place.constant : write(place);
  }
};

struct Move {
  Place to, from;

  /// Lane `target(i)` gets lane `source(i)`, for each `i` in turn.
  void lanes(const Memory& memory, int64_t count, auto target, auto source) const {
    const auto each = [&, out = memory.write(to), in = memory.read(from), stride = from.stride()](auto size) {
      for (int64_t i = 0; i < count; ++i) std::memmove(out + target(i) * size, in + source(i) * stride, size);
    };
    if (to.bytes == 8) return each(std::integral_constant<int64_t, 8>{});
    if (to.bytes == 4) return each(std::integral_constant<int64_t, 4>{});
    if (to.bytes > 0) each(to.bytes);
  }

  void all(const Memory& memory, int64_t count) const {
    if (from.is_shared) return lanes(memory, count, std::identity(), std::identity());
    std::memcpy(memory.write(to), memory.read(from), count * to.bytes);
  }
  void gather(const Memory& memory, Lanes some) const {
    lanes(memory, std::ssize(some), std::identity(), [=](int64_t i) { return some[i]; });
  }
};

using Moves = std::vector<Move>;
/// It is given at least one lane.
using Step = std::function<void(const Memory&, int64_t lanes)>;

struct Steps : std::vector<Step> {
  void operator()(const Memory& memory, int64_t lanes) const {
    for (const Step& step : *this) step(memory, lanes);
  }
};

/// Those whose predicate has this value.
Lanes lanes_where(const Memory& memory, const Place& predicate, bool value, int64_t lanes, const Place& list) {
  const char* flags = memory.read(predicate);
  const int64_t stride = predicate.stride();
  Lane *const first = memory.write<Lane>(list), *next = first;
  for (Lane lane = 0; lane < lanes; ++lane) *next = lane, next += (flags[lane * stride] != 0) == value;
  return {first, next};
}

/// The operation on so many lanes at once, if one kernel can do that.
std::optional<Signature> widened(Signature wide, const std::vector<Place>& operands, int64_t lanes) {
  const Op op = wide.op;
  const bool aligns = (is_elementwise(op) && op != Op::add_n) || op == Op::broadcast;
  const bool looks_up = (op == Op::searchsorted || (op == Op::take && axis_of(wide) == 0)) && operands[0].is_shared;
  const bool moves = (op == Op::slice || op == Op::concatenate) && std::ranges::none_of(operands, &Place::is_shared);
  if (!aligns && !looks_up && !moves) return std::nullopt;
  for (size_t k = 0; k < operands.size(); ++k) {
    Shape& shape = wide.operands[k].shape;
    if (operands[k].is_shared) continue;
    if (aligns) shape.insert(shape.begin(), wide.result.shape.size() - shape.size(), 1);
    shape.insert(shape.begin(), lanes);
  }
  wide.result.shape.insert(wide.result.shape.begin(), lanes);
  if (op == Op::broadcast) wide.attrs = wide.result.shape;
  if (op == Op::slice) wide.attrs.insert(wide.attrs.begin(), {0, 1, lanes});
  if (op == Op::concatenate) ++wide.attrs[0];
  return wide;
}

class Program {
 public:
  Program(const Signature& signature, Isa isa, const Fuser* fuse = nullptr) : isa_(isa), fuse_(fuse) {
    const MapForm form(signature.attrs);
    body_ = form.body(), lanes_ = form.lanes, rows_ = signature.result.shape[0];
    if (fuse != nullptr) count_reads();
    places_.resize(body_.nodes.size());
    for (int k = 0; const auto& [name, node] : body_.inputs) {
      const bool is_mapped = std::cmp_less(k, form.mapped);
      places_[node] = is_mapped ? mapped_.emplace_back(room_for(node))
                                : Place{.operand = k, .bytes = body_[node].type.bytes(), .is_shared = true};
      ++k;
    }
    steps_ = compile(kRootRegion);
    output_ = at(body_.outputs[0].node);
  }
  Program(const Program&) = delete;

  size_t workspace_bytes() const { return used_bytes_ + spare_bytes_; }

  void run(char* result, Operands in, char* workspace) const {
    const Memory memory{in, workspace, workspace + used_bytes_};
    for (int64_t first = 0; first < rows_; first += lanes_) {
      const int64_t lanes = std::min(lanes_, rows_ - first);
      for (size_t k = 0; const Place& place : mapped_)
        std::copy_n(bytes(in[k++]) + first * place.bytes, lanes * place.bytes, memory.write(place));
      steps_(memory, lanes);
      const int64_t run = output_.is_shared ? 1 : lanes;
      for (int64_t lane = 0; lane < lanes; lane += run)
        std::copy_n(memory.read(output_), run * output_.bytes, result + (first + lane) * output_.bytes);
      note_rows_done();
    }
  }

 private:
  const Place& at(NodeId value) const { return *places_[value]; }

  Place allocate(int64_t bytes, bool is_shared = false) {
    const int64_t all = round_up<int64_t>(bytes * (is_shared ? 1 : lanes_), 64);
    // One more line keeps the values from falling into the same sets of the cache.
    return {.offset = std::exchange(used_bytes_, used_bytes_ + all + 64), .bytes = bytes, .is_shared = is_shared};
  }
  Place room_for(NodeId value) { return allocate(body_[value].type.bytes()); }

  Steps compile(RegionId region) {
    Steps steps, pending;
    std::vector<NodeId> passage;
    const auto end_passage = [&] {
      if (Step fused = fuse(passage, pending)) pending = {{std::move(fused)}};
      steps.insert(steps.end(), pending.begin(), pending.end());
      pending.clear(), passage.clear();
    };
    const std::span<const NodeId> nodes = body_.regions[region].nodes;
    for (size_t i = 0; i < nodes.size(); ++i) {
      const Node& node = body_[nodes[i]];
      if (node.op == Op::loop || node.op == Op::branch || node.op == Op::shard) end_passage();
      if (node.op == Op::constant) {
        const ByteView data = body_.constants[array_of(node)].bytes();
        char* aligned = reinterpret_cast<char*>(constants_.emplace_back(data.size() / 8 + 1).data());
        std::ranges::copy(data, aligned);
        places_[nodes[i]] = {.constant = aligned, .bytes = node.type.bytes(), .is_shared = true};
      } else if (node.op == Op::reshape || node.op == Op::shard) {
        places_[nodes[i]] = at(node.operands[0]);
        if (std::ranges::count(passage, node.operands[0]) > 0) passage.push_back(nodes[i]);
      } else if (node.op == Op::loop) {
        steps.push_back(compile_loop(node, nodes.subspan(i + 1)));
      } else if (node.op == Op::branch) {
        for (const bool side : {true, false}) steps.push_back(compile_arm(node, side, nodes.subspan(i + 1)));
      } else if (has_kernel(node.op)) {
        Step step = compile_operation(nodes[i]);
        const bool stands_alone = fuse_ == nullptr || node.op == Op::map || at(nodes[i]).is_shared;
        if (stands_alone || passage.size() >= kLongestPassage) end_passage();
        (stands_alone ? steps : pending).push_back(std::move(step));
        if (!stands_alone) passage.push_back(nodes[i]);
      }
    }
    end_passage();
    return steps;
  }

  void count_reads() {
    reads_.resize(body_.nodes.size());
    for (const Region& region : body_.regions) {
      for (const NodeId result : region.results) ++reads_[result];
      for (const NodeId id : region.nodes) {
        for (const NodeId operand : body_[id].operands) ++reads_[operand];
      }
    }
    ++reads_[body_.outputs[0].node];
  }

  /// A reshape lies in its operand's place, so it is that which has to be written.
  Passage passage_of(std::span<const NodeId> ops) const {
    Passage passage;
    std::map<NodeId, uint32_t> own_reads;
    std::set<NodeId> inputs, outputs, needed;
    for (const NodeId id : ops) own_reads[id] = 0;
    for (const NodeId id : ops) {
      for (const NodeId operand : body_[id].operands) {
        own_reads.contains(operand) ? void(++own_reads[operand]) : void(inputs.insert(operand));
      }
    }
    for (const NodeId id : ops | std::views::reverse) {
      const bool is_reshape = body_[id].op == Op::reshape;
      if (own_reads[id] < reads_[id] || reads_[id] == 0) outputs.insert(id);
      if (is_reshape && outputs.erase(id) > 0) outputs.insert(body_[id].operands[0]);
      if (is_reshape && !needed.contains(id)) continue;
      needed.insert(body_[id].operands.begin(), body_[id].operands.end());
      passage.ops.push_back(id);
    }
    std::ranges::reverse(passage.ops);
    passage.inputs.assign(inputs.begin(), inputs.end());
    passage.outputs.assign(outputs.begin(), outputs.end());
    return passage;
  }

  /// Null if that wouldn't pay. After a failure the `plain` steps tell which lane and operation come first.
  Step fuse(std::span<const NodeId> ops, const Steps& plain) {
    int64_t elements = 0;
    for (const NodeId id : ops) elements += body_[id].type.elements();
    if (plain.size() < 2 || elements < kFewestElementsToFuse * std::ssize(ops)) return nullptr;
    const Passage passage = passage_of(ops);
    const FusedPassage fused = (*fuse_)(body_, passage);
    spare_bytes_ = std::max(spare_bytes_, fused.workspace_bytes);
    std::vector<Place> places;
    for (const auto* values : {&passage.inputs, &passage.outputs}) {
      for (const NodeId value : *values) places.push_back(at(value));
    }
    const Place list = allocate(std::ssize(places) * int64_t{sizeof(char*)}, true);
    return [=](const Memory& memory, int64_t lanes) {
      char** buffers = memory.write<char*>(list);
      for (int64_t lane = 0; lane < lanes; ++lane) {
        for (size_t k = 0; const Place& place : places)
          buffers[k++] = const_cast<char*>(memory.read(place)) + lane * place.stride();
        if (!fused.run(buffers, memory.spare)) return plain(memory, lanes);
      }
    };
  }

  Step compile_operation(NodeId id) {
    const Signature signature = signature_of(body_, id);
    std::vector<Place> operands;
    for (const NodeId operand : body_[id].operands) operands.push_back(at(operand));
    const Place out = allocate(signature.result.bytes(), std::ranges::all_of(operands, &Place::is_shared));
    places_[id] = out;
    if (Step flat = as_one_loop(signature, operands, out)) return flat;
    std::vector<std::pair<int64_t, std::shared_ptr<Kernel>>> by_width;
    for (const int64_t width : {256, 32, 8, 3, 1}) {
      if (width > 1 && (out.is_shared || width > lanes_)) continue;
      if (const std::optional<Signature> wide = width == 1 ? signature : widened(signature, operands, width)) {
        by_width.emplace_back(width, make_kernel(*wide, isa_));
        spare_bytes_ = std::max(spare_bytes_, kernels::workspace_bytes(*wide));
      }
    }
    const Place list = allocate(std::ssize(operands) * int64_t{sizeof(void*)}, true);
    return [=, this](const Memory& memory, int64_t lanes) {
      const void** pointers = memory.write<const void*>(list);
      try {
        for (int64_t lane = 0; const auto& [width, kernel] : by_width) {
          for (; lane + width <= (out.is_shared ? 1 : lanes); lane += width) {
            for (size_t k = 0; const Place& place : operands)
              pointers[k++] = memory.read(place) + lane * place.stride();
            kernel->run(memory.write(out) + lane * out.bytes, pointers, memory.spare);
          }
        }
      } catch (const Error& error) {
        throw Error(error.kind(), describe_failure(body_, id, {}, error.what()));
      }
    };
  }

  /// Null unless the operation is elementwise, and broadcasts nothing but single numbers that all lanes share.
  Step as_one_loop(const Signature& signature, std::vector<Place> operands, const Place& out) const {
    const int64_t elements = signature.result.elements();
    const Op op = signature.op;
    if (!is_elementwise(op) || op == Op::add_n || can_fail(op, signature.result.dtype) || out.is_shared ||
        elements == 0)
      return nullptr;
    unsigned repeated = 0;
    for (size_t k = 0; k < operands.size(); ++k) {
      if (signature.operands[k].elements() != (operands[k].is_shared ? 1 : elements)) return nullptr;
      repeated |= unsigned{operands[k].is_shared} << k;
    }
    const MapLoop loop =
        map_loop(loops_for(isa_), op, signature.operands.back().dtype, signature.result.dtype, repeated);
    operands.resize(3, Place(operands.back()));
    return [=, a = operands[0], b = operands[1], c = operands[2]](const Memory& memory, int64_t lanes) {
      loop(memory.write(out), memory.read(a), memory.read(b), memory.read(c), lanes * elements);
    };
  }

  /// The values with lanes that a region reads from outside. Its own have no place yet.
  void find_captured(RegionId region, std::set<NodeId>& found) const {
    const auto note = [&](std::span<const NodeId> values) {
      for (const NodeId value : values) {
        if (places_[value] && !at(value).is_shared) found.insert(value);
      }
    };
    note(body_.regions[region].results);
    for (const NodeId id : body_.regions[region].nodes) {
      const Node& node = body_[id];
      note(node.operands);
      if (node.op == Op::loop) {
        const Loop& loop = body_.loops[loop_id_of(node)];
        for (const RegionId inner : {loop.condition, loop.body}) find_captured(inner, found);
      } else if (node.op == Op::branch) {
        for (const RegionId arm : body_.branches[branch_id_of(node)].arms) find_captured(arm, found);
      }
    }
  }

  /// Regions have fewer lanes than their owner, so `work` compiles them with copies of what they read from outside.
  Moves with_copies(std::initializer_list<RegionId> regions, auto work) {
    std::set<NodeId> captured;
    for (const RegionId region : regions) find_captured(region, captured);
    Moves copies;
    for (const NodeId value : captured) places_[value] = copies.emplace_back(Move{room_for(value), at(value)}).to;
    work();
    for (size_t k = 0; const NodeId value : captured) places_[value] = copies[k++].from;
    return copies;
  }

  Step compile_arm(const Node& branch, bool side, std::span<const NodeId> results) {
    const RegionId arm = body_.branches[branch_id_of(branch)].arms[side];
    Steps steps;
    Moves exits;
    const Moves entries = with_copies({arm}, [&] {
      steps = compile(arm);
      for (size_t k = 0; const NodeId value : body_.regions[arm].results) {
        std::optional<Place>& result = places_[results[k++]];
        if (!result) result = room_for(value);
        exits.push_back({*result, at(value)});
      }
    });
    return [=, predicate = at(branch.operands[0]), list = allocate(sizeof(Lane))](const Memory& memory, int64_t lanes) {
      const Lanes taken = lanes_where(memory, predicate, side, lanes, list);
      if (taken.empty()) return;
      for (const Move& entry : entries) entry.gather(memory, taken);
      steps(memory, std::ssize(taken));
      for (const Move& exit : exits)
        exit.lanes(
            memory, std::ssize(taken), [=](int64_t i) { return taken[i]; }, std::identity());
    };
  }

  struct LoopStep {
    Moves entries;  ///< To the params and to the copies, which are all that outlives an iteration.
    Steps condition, body;
    Moves advances, exits;
    Place predicate, origins, list;

    void operator()(const Memory& memory, int64_t lanes) const {
      std::iota(memory.write<Lane>(origins), memory.write<Lane>(origins) + lanes, 0);
      for (const Move& entry : entries) entry.all(memory, lanes);
      count_open_loops(1);
      while (true) {
        condition(memory, lanes);
        if (std::memchr(memory.read(predicate), 0, predicate.is_shared ? 1 : lanes) != nullptr)
          lanes = retire(memory, lanes);
        if (lanes == 0) return count_open_loops(-1);
        body(memory, lanes);
        for (const Move& advance : advances) advance.all(memory, lanes);
      }
    }

    /// Gives how many lanes go on.
    int64_t retire(const Memory& memory, int64_t lanes) const {
      const Lane* origin = memory.write<Lane>(origins);
      const Lanes done = lanes_where(memory, predicate, false, lanes, list);
      const auto source = [=](int64_t i) { return done[i]; };
      for (const Move& exit : exits)
        exit.lanes(
            memory, std::ssize(done), [=](int64_t i) { return origin[done[i]]; }, source);
      const Lanes staying = lanes_where(memory, predicate, true, lanes, list);
      for (const Move& entry : entries) Move{entry.to, entry.to}.gather(memory, staying);
      Move{origins, origins}.gather(memory, staying);
      note_rows_done(/*own_loops=*/1);
      return std::ssize(staying);
    }
  };

  Step compile_loop(const Node& node, std::span<const NodeId> results) {
    const Loop& loop = body_.loops[loop_id_of(node)];
    LoopStep step{.origins = allocate(sizeof(Lane)), .list = allocate(sizeof(Lane))};
    step.entries = with_copies({loop.condition, loop.body}, [&] {
      for (const NodeId param : loop.params) places_[param] = room_for(param);
      step.condition = compile(loop.condition), step.body = compile(loop.body);
      step.predicate = at(body_.regions[loop.condition].results[0]);
      step.advances = advances_of(loop);
    });
    for (size_t k = 0; k < loop.params.size(); ++k) {
      step.entries.push_back({at(loop.params[k]), at(node.operands[k])});
      step.exits.push_back({places_[results[k]].emplace(room_for(results[k])), at(loop.params[k])});
    }
    return step;
  }

  /// All params change at once, so one that goes to another's place is first put aside.
  Moves advances_of(const Loop& loop) {
    Moves moves;
    for (size_t k = 0; k < loop.params.size(); ++k) {
      Move move{at(loop.params[k]), at(body_.regions[loop.body].results[k])};
      if (move.from == move.to) continue;
      if (std::ranges::any_of(loop.params, [&](NodeId param) { return at(param) == move.from; }))
        move.from = moves.insert(moves.begin(), {allocate(move.from.bytes), move.from})->to;
      moves.push_back(move);
    }
    return moves;
  }

  Isa isa_;
  const Fuser* fuse_;  ///< Only while it is being made.
  Graph body_;
  std::vector<uint32_t> reads_;  ///< By node.
  int64_t lanes_ = 1, rows_ = 0, used_bytes_ = 0;
  size_t spare_bytes_ = 0;
  std::vector<std::optional<Place>> places_;  ///< By node.
  std::vector<std::vector<int64_t>> constants_;
  std::vector<Place> mapped_;
  Place output_;
  Steps steps_;
};

KernelPtr kernel_of(std::unique_ptr<Program> program) {
  return kernel_from([program = std::move(program)](void* result, Operands in, void* workspace) {
    program->run(bytes(result), in, bytes(workspace));
  });
}

}  // namespace

size_t row_map_workspace(const Signature& signature) { return Program(signature, Isa::baseline).workspace_bytes(); }
size_t row_map_workspace(const Signature& signature, Fuser fuse) {
  return Program(signature, Isa::baseline, &fuse).workspace_bytes();
}

KernelPtr make_row_map(const Signature& signature, Isa isa) {
  return kernel_of(std::make_unique<Program>(signature, isa));
}
KernelPtr make_row_map(const Signature& signature, Isa isa, Fuser fuse) {
  return kernel_of(std::make_unique<Program>(signature, isa, &fuse));
}

}  // namespace loomsplit::kernels
