#include "partition/layout/pattern.h"

#include <algorithm>

#include "graph/attributes.h"
#include "graph/factors.h"
#include "graph/scatter_form.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/simplify/lattice.h"

namespace loomsplit::partition {
namespace {

/// By computed indices: requests or counts, their total, the decision, and the parcels.
constexpr double kHopsOfAnExchange = 5;

/// As in `x[arange(n), j]`, where each row of the indices stays in a row of its own, whatever `j` is.
std::unique_ptr<Indices> indices_in_bands(const Graph& graph, const Node& places, int64_t size) {
  if (places.op != Op::ravel_index || places.operands.size() < 2 || Type{.shape = places.attrs}.elements() != size)
    return nullptr;
  const int64_t entries = places.type.elements(), rows = places.type.shape[outermost_axis(places.type.shape)];
  const int64_t extent = raveled_shape(places)[0];
  const std::optional<Lattice> leading = lattice_of(graph, places.operands[0]);
  if (!leading || !leading->terms.empty() || leading->least() < 0 || leading->greatest() >= extent) return nullptr;
  const auto& digits = leading->digits;
  const bool counts_rows = !digits.empty() && digits[0].count == rows && digits[0].stride == 1 &&
                           leading->greatest() - leading->least() == rows - 1;
  if (!counts_rows || size == 0) return nullptr;
  return Indices::in_bands(entries, size, entries / rows, leading->base * (size / extent), size / extent);
}

/// How often a region runs for each time that one around it does.
double repeats_within(const Graph& graph, RegionId region, RegionId outer) {
  if (loop_depth(graph, region) <= loop_depth(graph, outer)) return 1;
  const Loop& loop = graph.loops[plan::loop_of(users_frame_of(graph, region))];
  return expected_trips(graph, loop) * repeats_within(graph, graph[loop.node].region, outer);
}

}  // namespace

int64_t Pattern::start_of(int64_t row) const {
  if (is_computed()) return static_cast<int64_t>(__int128_t{row} * entry_count / row_count);
  if (kind != Kind::lookups) return indices->entries_before(row * (indices->size() / row_count));
  return starts != nullptr ? (*starts)[row] : row * width;
}

Halo Pattern::halo(uint32_t parts) const {
  if (kind == Kind::edges) return halo_of_edges(parts);
  if (is_in_order()) return {};
  if (is_computed()) {
    const int64_t share = entry_count / parts;
    return {static_cast<double>(kind == Kind::lookups ? std::min(share, size) : share / width), parts - 1.0,
            kHopsOfAnExchange};
  }
  const int64_t middle = parts / 2;
  const auto middle_of = [&](int64_t extent) {
    return IndexRun{extent * middle / parts, extent * (middle + 1) / parts};
  };
  Cuts owners;
  for (int64_t part = 0; part <= parts; ++part) owners.push_back(indices->size() * part / parts);
  const IndexRun own = kind == Kind::lookups ? entries_of(middle_of(row_count)) : middle_of(entries());
  const Reaches reaches =
      kind == Kind::terms ? indices->entries_naming(own, owners) : indices->rows_named({&own, 1}, owners)[0];
  Halo halo{.owners = 0};
  for (int64_t owner = 0; owner < parts; ++owner) {
    if (owner == middle || reaches[owner].count == 0) continue;
    halo.rows += static_cast<double>(reaches[owner].count) / static_cast<double>(kind == Kind::lookups ? 1 : width);
    ++halo.owners;
  }
  return halo;
}

/// From a sample, since the edges of one part may lie anywhere.
Halo Pattern::halo_of_edges(uint32_t parts) const {
  constexpr int64_t kSample = 4096;
  const int64_t count = std::min(kSample, entries()),
                size = starts != nullptr ? starts->entries() - 1 : sources->size();
  double crossing = 0;
  std::vector<bool> distances(parts + 1);
  for (int64_t i = 0; i < count; ++i) {
    const int64_t edge = i * entries() / count;
    const int64_t source =
        starts != nullptr ? std::max<int64_t>(starts->entries_before(edge + 1) - 1, 0) : (*sources)[edge];
    const int64_t distance = std::abs(source * parts / size - (*indices)[edge] * parts / row_count);
    crossing += distance > 0 ? 1.0 / static_cast<double>(count) : 0;
    distances[distance] = distance > 0;
  }
  return {crossing * std::min(static_cast<double>(entries()) / parts, static_cast<double>(size)),
          std::min(parts - 1.0, 2.0 * static_cast<double>(std::ranges::count(distances, true)))};
}

const Pattern* Patterns::of(NodeId id) {
  const auto [found, added] = by_node_.try_emplace(id);
  if (added && !index_operands(graph_, graph_[id]).empty()) {
    // Only rounds can go in laps.
    if (shared_index_axis(graph_, graph_[id]) == outermost_axis(graph_[graph_[id].operands[1]].type.shape))
      found->second = inspect(graph_[id]);
    if (!found->second) found->second = computed(graph_[id]);
  }
  return found->second ? &*found->second : nullptr;
}

const Indices* Patterns::indices_in(NodeId value, int64_t size) {
  const auto [found, added] = indices_.try_emplace({value, size});
  const std::optional<ByteView> data = added ? values_.find(value) : std::nullopt;
  if (data) found->second = Indices::inspect(graph_[value].type.dtype, *data, size);
  if (added && !data && graph_[value].type.elements() > 1)
    found->second = indices_in_bands(graph_, graph_[value], size);
  return found->second.get();
}

std::optional<Pattern> Patterns::inspect(const Node& node) {
  const auto shape_of = [&](size_t operand) -> const Shape& { return graph_[node.operands[operand]].type.shape; };
  const Shape& shape = shape_of(1);
  const int64_t entries = graph_[node.operands[1]].type.elements(), outermost = outermost_axis(shape);
  if (entries == 0 || node.type.elements() == 0) return std::nullopt;
  Pattern pattern{.entry_count = entries};
  pattern.row_count = node.op == Op::take ? shape[outermost] : node.type.shape[0];
  if (node.op == Op::take) {
    pattern.indices = indices_in(node.operands[1], shape_of(0)[axis_of(node)]);
    pattern.width = entries / shape[outermost];
  } else if (has_scatter_form(node.op)) {
    const ScatterForm form(graph_, node);
    pattern.indices = indices_in(node.operands[1], form.places);
    const bool merges = form.merge && pattern.indices != nullptr && pattern.indices->is_known();
    pattern.kind = merges ? Pattern::Kind::merged_terms : Pattern::Kind::terms;
    pattern.width = entries / shape[outermost];
  } else if (node.op == Op::edge_product) {
    pattern.kind = Pattern::Kind::edges;
    pattern.sources = indices_in(node.operands[1], shape_of(3)[0]);
    if (pattern.sources != nullptr) pattern.indices = indices_in(node.operands[0], pattern.row_count);
  } else {
    if (node.op == Op::spmv_transposed) pattern.kind = Pattern::Kind::edges;
    const int64_t columns = node.op == Op::spmv              ? shape_of(3)[0]
                            : node.op == Op::sparse_diagonal ? diagonal_of(node).columns
                                                             : pattern.row_count;
    pattern.starts = indices_in(node.operands[0], entries + 1);
    if (pattern.starts != nullptr && pattern.starts->is_sorted())
      pattern.indices = indices_in(node.operands[1], columns);
  }
  if (pattern.indices == nullptr || (reads_sparse_matrix(node.op) && !pattern.indices->is_known())) return std::nullopt;
  pattern.size = pattern.indices->size();
  const bool fails = pattern.indices->counts_from_end() && (is_segments(node.op) || reads_sparse_matrix(node.op));
  return fails ? std::nullopt : std::optional(pattern);
}

std::optional<Pattern> Patterns::computed(const Node& node) const {
  const bool looks_up = node.op == Op::take;
  if (!looks_up && !has_scatter_form(node.op)) return std::nullopt;
  const Node &first = graph_[node.operands[0]], &indices = graph_[node.operands[1]];
  const int64_t entries = indices.type.elements(), outermost = indices.type.shape[shared_index_axis(graph_, node)];
  const Pattern pattern{.kind = looks_up ? Pattern::Kind::lookups : Pattern::Kind::terms,
                        .row_count = looks_up ? outermost : node.type.shape[0],
                        .entry_count = entries,
                        .size = looks_up ? first.type.shape[axis_of(node)] : ScatterForm(graph_, node).places,
                        .width = entries / outermost};
  const int64_t workers = std::ssize(target_.machines), share = entries / workers;
  if (node.type.elements() == 0 || pattern.size == 0) return std::nullopt;
  // Each worker can take a few indices whole, and answer for its own rows.
  if (entries * workers <= pattern.size) return std::nullopt;
  // Otherwise it would hold a whole table, or all the terms.
  const bool has_table = looks_up || (ScatterForm(graph_, node).merge && entries > pattern.size);
  const int64_t rows = has_table ? pattern.size : entries;
  const int64_t bytes = rows * ((looks_up ? first : node).type.bytes() / pattern.size);
  // Many indices may name most of a table, and then an exchange saves nothing. A sparse matrix's name the same few.
  const bool is_sparse = looks_up && std::ranges::any_of(graph_.nodes, has_slots, &Node::op);
  const bool is_large = (rows >= kLeastSaving * share || is_sparse) && bytes > exchanged_bytes(target_);
  if (!looks_up) return is_large ? std::optional(pattern) : std::nullopt;
  const LinkCost& link = target_.between_machines;
  const double copying = target_.machine_count() > 1 ? link.byte_ns * static_cast<double>(bytes) : 0;
  // A loop that doesn't change the indices has its routes made once, and then only sends the rows.
  const bool is_routed_once = loop_depth(graph_, indices.region) < loop_depth(graph_, node.region);
  const double routing = is_routed_once ? 0 : (kNearIndex + kFarIndex) * static_cast<double>(share);
  const double exchanging = kHopsOfAnExchange * 1000 * link.latency_us + routing;
  if (loop_depth(graph_, first.region) < loop_depth(graph_, node.region)) {
    // One copy serves the whole loop. But a short loop reads less than that, even if every row that it names crosses.
    const auto is_short = [&] {
      const double named = copying * static_cast<double>(share) / static_cast<double>(rows);
      return copying > repeats_within(graph_, node.region, first.region) * (exchanging + named);
    };
    return is_large && (target_.minimizes_memory() || is_sparse || is_short()) ? std::optional(pattern) : std::nullopt;
  }
  return is_large || copying > exchanging ? std::optional(pattern) : std::nullopt;
}

}  // namespace loomsplit::partition
