#include "partition/expand/known_indices.h"

#include <algorithm>

#include "graph/scatter_form.h"
#include "partition/common/structure.h"
#include "partition/expand/neutral.h"
#include "partition/layout/cuts.h"

namespace loomsplit::partition {
namespace {

Box box_of(Run run) { return {{run.begin}, {run.size()}}; }

/// With the first few axes as one.
Shape flattened(const Shape& shape, size_t axes) {
  Shape flat{Type{.shape = {shape.begin(), shape.begin() + axes}}.elements()};
  flat.insert(flat.end(), shape.begin() + axes, shape.end());
  return flat;
}

}  // namespace

class KnownIndices::Piece : IndexedCell {
 public:
  Piece(KnownIndices& known, const IndexedCell& cell) : IndexedCell(cell), known_(known), lists_(known.lists_) {}

  NodeId make() {
    if (node_.op == Op::take) return lookups();
    if (node_.op == Op::sparse_diagonal) return diagonal();
    if (node_.op == Op::spmv) return product();
    if (pattern_.kind == Pattern::Kind::edges) return product_of_edges();
    return pattern_.kind == Pattern::Kind::terms ? terms_in_turn() : merged_terms();
  }

 private:
  NodeId add(Op op, Operands operands, Attrs attrs) {
    return pieces_.emitter().add(op, std::move(operands), std::move(attrs), cell_.rank);
  }

  /// One worker picks from a value that it makes whole.
  Owners owners_of(size_t operand, size_t axis) const {
    const NodeId value = node_.operands[operand];
    const bool is_whole = !pieces_.is_loadable(value) && !pieces_.is_spread(value) && graph_[value].op != Op::broadcast;
    if (is_whole && !division_of(value, axis, boxes_[operand], false))
      return {{0, graph_[value].type.shape[axis]}, kUnplaced};
    return sharers_of(value, axis, boxes_[operand]);
  }

  /// A worker loads a table itself, if that is no longer than its own indices.
  Owners owners_of_table(size_t operand, size_t axis) const {
    const NodeId table = node_.operands[operand];
    const int64_t extent = graph_[table].type.shape[axis];
    const bool is_loaded =
        pieces_.is_loadable(table) && extent * static_cast<int64_t>(peers_.size()) <= pattern_.entries();
    return is_loaded ? Owners{{0, extent}, cell_.rank} : owners_of(operand, axis);
  }

  /// Gives the indices as they count in the table, and the table.
  std::pair<NodeId, NodeId> read(size_t operand, size_t axis, NodeId indices, const Reaches& named,
                                 const Owners& owners) {
    const RowTable table = lists_.table_for(indices, named, owners, cell_.rank);
    return {table.indices, lists_.fill(table, owners, node_.operands[operand], axis, boxes_[operand], cell_.rank)};
  }

  std::pair<NodeId, NodeId> read(size_t operand, size_t axis, const Box& indices) {
    const Owners owners = owners_of_table(operand, axis);
    const Reaches& named = pattern_.indices->rows_named(pattern_.entries_of(rows_), owners.cuts);
    return read(operand, axis, fetch(1, indices, cell_.rank), named, owners);
  }

  NodeId lookups() {
    const auto [indices, table] = read(0, axis_of(node_), boxes_[1]);
    return add(Op::take, {table, indices}, node_.attrs);
  }

  NodeId own_starts() {
    const NodeId starts = lists_.as_int32(fetch(0, box_of({rows_.begin, rows_.end + 1}), cell_.rank), cell_.rank);
    const NodeId first = lists_.as_int32(pieces_.emitter().integer(pattern_.entries_of(rows_).begin), cell_.rank);
    return lists_.add(Op::sub, {starts, first}, {}, cell_.rank);
  }

  NodeId product() {
    const Box entries = box_of(pattern_.entries_of(rows_));
    const auto [indices, x] = read(3, 0, entries);
    return add(Op::spmv, {own_starts(), indices, fetch(2, entries, cell_.rank), x}, {});
  }

  NodeId diagonal() {
    const Box entries = box_of(pattern_.entries_of(rows_));
    const auto [offset, columns] = diagonal_of(node_);
    return add(
        Op::sparse_diagonal,
        {own_starts(), lists_.as_int32(fetch(1, entries, cell_.rank), cell_.rank), fetch(2, entries, cell_.rank)},
        {offset + rows_.begin, columns});
  }

  size_t own_part() const { return peers_.part_with(rows_.begin); }

  /// Some entries that have all that one sender has for this piece, and the worker that deals with them.
  struct Delivery {
    Run entries;
    int64_t count = 0;
    Rank at = 0;
    bool is_dense = false;
  };

  /// In the order of the entries. `senders` cut the outermost axis of the indices.
  std::vector<Delivery> deliveries(const Owners& senders) const {
    const Cuts places = owners_of_places().cuts;
    const int64_t width = pattern_.width;
    std::vector<Delivery> all;
    for (size_t sender = 0; sender < senders.size(); ++sender) {
      const Run whole{senders.cuts[sender] * width, senders.cuts[sender + 1] * width};
      const auto [span, count] = pattern_.indices->entries_naming(whole, places)[own_part()];
      if (count == 0) continue;
      const bool is_own = senders[sender] == cell_.rank && lists_.is_dense(count, whole.size(), cell_.rank, cell_.rank);
      const Run run = is_own ? whole : Run{span.begin / width * width, (span.end + width - 1) / width * width};
      const bool is_dense = lists_.is_dense(count, run.size(), senders[sender], cell_.rank);
      all.push_back({is_dense ? run : whole, count, is_dense ? cell_.rank : senders[sender], is_dense});
    }
    return all;
  }

  /// Of the rows of some arrays, those that are for this piece. The first array has their places.
  void keep_own(std::span<NodeId> arrays, const Delivery& delivery) {
    if (delivery.count == delivery.entries.size()) return;
    const Run places = part_of(owners_of_places().cuts, own_part());
    const NodeId list = lists_.add(Op::find_terms, {arrays[0]},
                                   {pattern_.indices->size(), places.begin, places.end, delivery.count}, delivery.at);
    for (NodeId& array : arrays) array = lists_.add(Op::pick, {array, list}, {0}, delivery.at);
  }

  /// The senders take turns in the order of their terms, so each place gets its terms in index order.
  NodeId terms_in_turn() {
    const ScatterForm form(graph_, node_);
    const Attrs attrs = with_band({static_cast<int64_t>(form.axes)}, {0, rows_.begin, pattern_.rows()});
    NodeId result = start(cell_.box, cell_.rank);
    for (const Delivery& delivery : deliveries(owners_of(form.terms, index_axis_))) {
      const Run run{delivery.entries.begin / pattern_.width, delivery.entries.end / pattern_.width};
      std::array arrays{fetch(1, with(boxes_[1], index_axis_, run), delivery.at),
                        fetch(form.terms, with(boxes_[form.terms], index_axis_, run), delivery.at)};
      if (!delivery.is_dense) {
        for (NodeId& array : arrays)
          array = lists_.reshape(array, flattened(graph_[array].type.shape, boxes_[1].rank()), delivery.at);
        keep_own(arrays, delivery);
      }
      result = add(form.scatter, {result, arrays[0], arrays[1]}, attrs);
    }
    return result;
  }

  const Offer& offer_of(const ScatterForm& form, Run run, Rank sender) {
    const Box terms = with(boxes_[form.terms], index_axis_, run);
    const auto [found, added] = known_.offers_.try_emplace({id_, terms, sender});
    Offer& offer = found->second;
    if (!added) return offer;
    const Owners owners = owners_of_places();
    const Reaches& named =
        pattern_.indices->rows_named({run.begin * pattern_.width, run.end * pattern_.width}, owners.cuts);
    offer.table = lists_.table_for(fetch(1, with(boxes_[1], index_axis_, run), sender), named, owners, sender, true);
    Shape shape = flattened(cell_.box.size, form.axes);
    shape[0] = offer.table.size();
    const NodeId empty = neutral_array(pieces_.emitter(), *form.merge, {node_.type.dtype, shape}, sender);
    offer.rows = lists_.add(form.scatter, {empty, offer.table.indices, fetch(form.terms, terms, sender)}, {1}, sender);
    return offer;
  }

  /// Each sender combines its own terms first, so a row costs its owner one term for each sender at most.
  NodeId merged_terms() {
    const ScatterForm form(graph_, node_);
    const Owners senders = owners_of(form.terms, index_axis_);
    NodeId result =
        pieces_.emitter().reshape(start(cell_.box, cell_.rank), flattened(cell_.box.size, form.axes), cell_.rank);
    for (size_t sender = 0; sender < senders.size(); ++sender) {
      if (part_of(senders.cuts, sender).size() == 0) continue;
      const Offer& offer = offer_of(form, part_of(senders.cuts, sender), senders[sender]);
      const auto part = std::ranges::find(offer.table.parts, own_part(), &RowTable::Part::owner);
      if (part == offer.table.parts.end()) continue;
      const NodeId rows = lists_.slice(offer.rows, 0, part->here, senders[sender]);
      result = part->list ? add(form.scatter, {result, *part->list, rows}, {1}) : add(*form.merge, {result, rows}, {});
    }
    return pieces_.emitter().reshape(result, cell_.box.size, cell_.rank);
  }

  NodeId sources_of(const Delivery& delivery) {
    const Run entries = delivery.entries;
    if (pattern_.starts == nullptr) return lists_.as_int32(fetch(1, box_of(entries), delivery.at), delivery.at);
    const Indices& starts = *pattern_.starts;
    const int64_t first = starts.entries_before(entries.begin + 1) - 1, end = starts.entries_before(entries.end);
    const NodeId rows = lists_.add(Op::entry_rows, {fetch(0, box_of({first, end + 1}), delivery.at)},
                                   {first, starts[end] - starts[first]}, delivery.at);
    return lists_.slice(rows, 0, {entries.begin - starts[first], entries.end - starts[first]}, delivery.at);
  }

  /// The edges go to their targets' owner, who sorts them into a matrix. Then only rows of `x` travel.
  NodeId product_of_edges() {
    const bool is_transposed = pattern_.starts != nullptr;
    Owners senders = owners_of(2, 0);
    for (int64_t& cut : senders.cuts) {
      if (is_transposed)
        cut = std::clamp(cut, (*pattern_.starts)[0], (*pattern_.starts)[pattern_.starts->entries() - 1]);
    }
    std::array<Operands, 3> parts;
    for (const Delivery& delivery : deliveries(senders)) {
      const Box box = box_of(delivery.entries);
      std::array arrays{fetch(is_transposed ? 1 : 0, box, delivery.at), sources_of(delivery),
                        fetch(2, box, delivery.at)};
      keep_own(arrays, delivery);
      for (size_t i = 0; i < arrays.size(); ++i) parts[i].push_back(arrays[i]);
    }
    const Rank rank = cell_.rank;
    if (parts[0].empty()) return neutral_array(pieces_.emitter(), Op::add, {node_.type.dtype, cell_.box.size}, rank);
    const NodeId sorted = lists_.add(Op::sort_entries, {lists_.concatenate(parts[0], 0, rank)},
                                     {pattern_.rows(), rows_.begin, rows_.size()}, rank);
    const Run order{rows_.size() + 1, graph_[sorted].type.elements()};
    const auto in_order = [&](const Operands& some) {
      const NodeId all = lists_.concatenate(some, 0, rank);
      return pattern_.indices->is_sorted()
                 ? all
                 : lists_.add(Op::pick, {all, lists_.slice(sorted, 0, order, rank)}, {0}, rank);
    };
    const Owners owners = owners_of_table(3, 0);
    const Indices* sources = is_transposed ? pattern_.starts : pattern_.sources;
    const auto [named, added] = known_.sources_.try_emplace({pattern_.indices, sources, peers_.cuts, owners.cuts});
    if (added) named->second = sources_named(*pattern_.indices, peers_.cuts, *sources, is_transposed, owners.cuts);
    const auto [indices, x] = read(3, 0, in_order(parts[1]), named->second[own_part()], owners);
    return add(Op::spmv, {lists_.slice(sorted, 0, {0, order.begin}, rank), indices, in_order(parts[2]), x}, {});
  }

  KnownIndices& known_;
  RowLists& lists_;
};

NodeId KnownIndices::make_piece(const IndexedCell& cell) { return Piece(*this, cell).make(); }

}  // namespace loomsplit::partition
