#include "partition/expand/known_indices.h"

#include <algorithm>
#include <ranges>

#include "base/rounding.h"
#include "graph/scatter_form.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/expand/batched_scatter.h"
#include "partition/expand/forest.h"
#include "partition/expand/neutral.h"
#include "partition/layout/cuts.h"
#include "partition/layout/term_recipe.h"

namespace loomsplit::partition {
namespace {

Box box_of(IndexRun run) { return {{run.begin}, {run.size()}}; }

/// With the first few axes as one.
Shape flattened(const Shape& shape, size_t axes) {
  Shape flat{Type{.shape = {shape.begin(), shape.begin() + axes}}.elements()};
  flat.insert(flat.end(), shape.begin() + axes, shape.end());
  return flat;
}

/// Some entries that have all that one sender has for an owner, and the worker that deals with them.
struct Delivery {
  IndexRun entries;
  int64_t count = 0;
  Rank at = 0;
  bool is_dense = false;
  bool is_foreign = false;  ///< The sender isn't the owner.
};
using Deliveries = std::vector<Delivery>;

int64_t count_of(const Deliveries& deliveries) {
  int64_t count = 0;
  for (const Delivery& delivery : deliveries) count += delivery.count;
  return count;
}

class Exchange : IndexedCell {
 public:
  Exchange(const IndexedCell& cell, RowLists& lists, Rounds& rounds)
      : IndexedCell(cell), lists_(lists), rounds_(rounds), parties_(parties_of(peers_)) {}

  std::optional<Tiles> run() && {
    if (node_.op == Op::take) {
      lookups();
    } else if (node_.op == Op::sparse_diagonal) {
      diagonal();
    } else if (node_.op == Op::spmv) {
      product();
    } else if (pattern_.kind == Pattern::Kind::edges) {
      product_of_edges();
    } else if (pattern_.kind == Pattern::Kind::merged_terms) {
      if (is_among_many_) return std::nullopt;
      merged_terms();
    } else if (!terms_in_order()) {
      return std::nullopt;
    }
    return tiles_of(parties_);
  }

 private:
  NodeId add(Op op, Operands operands, Attrs attrs, Rank rank) {
    return pieces_.emitter().add(op, std::move(operands), std::move(attrs), rank);
  }
  Box box_of_piece(const Party& party) const { return with(cell_.box, factor_, party.run); }
  Box whole(NodeId value) const { return Box::whole(graph_[value].type.shape); }

  /// One worker picks from a value that it makes whole.
  Owners owners_of(NodeId value, size_t axis, const Box& box) const {
    const bool is_whole = !pieces_.is_loadable(value) && !pieces_.is_spread(value) && graph_[value].op != Op::broadcast;
    if (is_whole && !division_of(value, axis, box, false)) return {{0, graph_[value].type.shape[axis]}, kUnplaced};
    return sharers_of(value, axis, box);
  }
  Owners owners_of(size_t operand, size_t axis) const {
    return owners_of(node_.operands[operand], axis, boxes_[operand]);
  }

  // Tables.

  using Naming = std::function<std::vector<Reaches>(const Cuts& readers, const Cuts& owners)>;

  /// Where each stretch of the readers' rows has these entries.
  Naming by_entries(auto entries_of) const {
    return [=, this](const Cuts& readers, const Cuts& owners) {
      std::vector<IndexRun> runs;
      for (size_t part = 0; part + 1 < readers.size(); ++part) runs.push_back(entries_of(part_of(readers, part)));
      return pattern_.indices->rows_named(runs, owners);
    };
  }
  Naming by_rows() const {
    return by_entries([this](IndexRun rows) { return pattern_.entries_of(rows); });
  }
  /// Where each reader has the sources of the entries that name its rows.
  Naming by_sources(const Indices& sources, bool is_indptr) const {
    return [&sources, is_indptr, this](Cuts readers, const Cuts& owners) {
      const bool starts_late = readers.front() > 0, ends_early = readers.back() < pattern_.rows();
      if (starts_late) readers.insert(readers.begin(), 0);
      if (ends_early) readers.push_back(pattern_.rows());
      for (int64_t& cut : readers) cut *= pattern_.size / pattern_.rows();
      const std::vector<Reaches>& named = lists_.sources_named(*pattern_.indices, readers, sources, is_indptr, owners);
      return std::vector(named.begin() + (starts_late ? 1 : 0), named.end() - (ends_early ? 1 : 0));
    };
  }

  /// Gives each reader a table as its value, and its indices as they count in that.
  void read(std::vector<Party>& readers, NodeId value, size_t axis, const Box& box, const Naming& naming) {
    const int64_t extent = graph_[value].type.shape[axis];
    // A worker loads a table itself, if that is no longer than its own indices.
    const bool is_loaded = pieces_.is_loadable(value) && extent * std::ssize(parties_) <= pattern_.entries();
    const Owners owners = is_loaded ? Owners{.cuts = {0, extent}, .is_loaded = true} : owners_of(value, axis, box);
    if (is_among_many_ && owners.stride > 0) {
      Cuts cuts;
      for (const Party& reader : readers) cuts.push_back(reader.run.begin);
      cuts.push_back(readers.back().run.end);
      readers = rounds_.read(*this, std::move(readers), owners, naming(cuts, owners.cuts), value, axis, box);
      return;
    }
    const Forest forest(
        lists_, owners, readers, [&](const Cuts& cuts) { return naming(cuts, owners.cuts); },
        pattern_.is_known() ? Forest::Parts::exact : Forest::Parts::bounds);
    for (size_t index = 0; Party & reader : readers) {
      const RowTable& table = forest.table(index++);
      reader.indices = forest.renumbered(table, reader.indices);
      reader.value = forest.fill(table, value, axis, box);
    }
  }

  void lookups() {
    for (Party& party : parties_) party.indices = fetch(1, with(boxes_[1], index_axis_, party.run), party.rank);
    read(parties_, node_.operands[0], axis_of(node_), boxes_[0], by_rows());
    for (Party& party : parties_) party.value = add(Op::pick, {party.value, party.indices}, node_.attrs, party.rank);
  }

  // Matrices.

  /// Long rows that read from everywhere would bring it all to one machine. So all the workers share each run of them.
  void share_long_rows(const Naming& naming, int64_t columns) {
    if (lists_.target().machine_count() == 1 || is_among_many_) return;
    const auto entries_before = [&](int64_t row) { return pattern_.entries_of({0, row}).size(); };
    const auto is_long = [&](const Party& party) {
      return 4 * pattern_.entries_of(party.run).size() * pattern_.rows() > 5 * pattern_.entries() * party.run.size();
    };
    std::vector<Party> shared;
    for (auto first = parties_.begin(); first != parties_.end();) {
      const auto end = is_long(*first) ? std::find_if_not(first, parties_.end(), is_long) : first + 1;
      const IndexRun rows{first->run.begin, (end - 1)->run.end};
      if (is_long(*first) && naming({rows.begin, rows.end}, {0, columns})[0][0].count > kLeastSaving * rows.size()) {
        Owners sharers{even_cuts(pattern_.entries_of(rows).size(), peers_.size()), peers_.first, peers_.stride};
        const auto all = std::views::iota(rows.begin, rows.end);
        for (int64_t& cut : sharers.cuts)
          cut = *std::ranges::lower_bound(all, entries_before(rows.begin) + cut, {}, entries_before);
        sharers.cuts.back() = rows.end;
        std::ranges::copy(parties_of(sharers), std::back_inserter(shared));
      } else {
        shared.insert(shared.end(), first, end);
      }
      first = end;
    }
    parties_ = std::move(shared);
  }

  NodeId entries_of(const Party& party, size_t operand) {
    return fetch(operand, box_of(pattern_.entries_of(party.run)), party.rank);
  }

  NodeId starts_of(const Party& party) {
    const auto [rows, rank] = std::pair(party.run, party.rank);
    const NodeId starts = lists_.as_int32(fetch(0, box_of({rows.begin, rows.end + 1}), rank), rank);
    const NodeId first = lists_.as_int32(pieces_.emitter().integer(pattern_.entries_of(rows).begin), rank);
    return lists_.add(Op::sub, {starts, first}, {}, rank);
  }

  void product() {
    share_long_rows(by_rows(), graph_[node_.operands[3]].type.shape[0]);
    for (Party& party : parties_) party.indices = entries_of(party, 1);
    read(parties_, node_.operands[3], 0, boxes_[3], by_rows());
    for (Party& party : parties_)
      party.value = add(Op::spmv, {starts_of(party), party.indices, entries_of(party, 2), party.value}, {}, party.rank);
  }

  void diagonal() {
    const auto [offset, columns] = diagonal_of(node_);
    for (Party& party : parties_) {
      party.value = add(Op::sparse_diagonal,
                        {starts_of(party), lists_.as_int32(entries_of(party, 1), party.rank), entries_of(party, 2)},
                        {offset + party.run.begin, columns}, party.rank);
    }
  }

  // Entries that go to their places' owners.

  Cuts cuts_of_places() const {
    Cuts cuts{0};
    for (const Party& owner : parties_) cuts.push_back(owner.run.end * (pattern_.size / pattern_.rows()));
    return cuts;
  }

  /// For each owner, in the order of the entries. `senders` cut the outermost axis of the indices.
  std::vector<Deliveries> deliveries_from(const Owners& senders) const {
    const Cuts places = cuts_of_places();
    const int64_t width = pattern_.width;
    std::vector<Deliveries> all(parties_.size());
    for (size_t sender = 0; sender < senders.size(); ++sender) {
      const IndexRun whole{senders.cuts[sender] * width, senders.cuts[sender + 1] * width};
      const Reaches& named = pattern_.indices->entries_naming(whole, places);
      for (size_t owner = 0; owner < all.size(); ++owner) {
        const auto [span, count] = named[owner];
        if (count == 0) continue;
        const Rank from = senders[sender], to = parties_[owner].rank;
        const bool is_own = from == to && lists_.is_dense(count, whole.size(), to, to);
        const IndexRun run = is_own ? whole : IndexRun{span.begin / width * width, round_up(span.end, width)};
        const bool is_dense = lists_.is_dense(count, run.size(), from, to);
        all[owner].push_back({is_dense ? run : whole, count, is_dense ? to : from, is_dense, from != to});
      }
    }
    return all;
  }

  /// Of an array's rows, those that are for this owner.
  NodeId keep_own(NodeId array, NodeId places, const Party& owner, const Delivery& delivery) {
    if (delivery.count == delivery.entries.size()) return array;
    const int64_t places_a_row = pattern_.size / pattern_.rows();
    const Attrs attrs{pattern_.size, owner.run.begin * places_a_row, owner.run.end * places_a_row, delivery.count};
    return lists_.add(Op::pick, {array, lists_.add(Op::find_terms, {places}, attrs, delivery.at)}, {0}, delivery.at);
  }

  /// All each owner's rows of an array that has one for each entry, if it has any. `rows_of` gives a delivery's.
  std::vector<NodeId> brought(const Owners& senders, const std::vector<Deliveries>& all, auto rows_of) {
    const auto targets_of = [&](const Delivery& some) {
      return fetch(node_.op == Op::edge_product ? 0 : 1, box_of(some.entries), some.at);
    };
    if (std::vector<Party> holders = parties_of(senders); is_among_many_ && holders.size() > 1) {
      for (Party& holder : holders) {
        const Delivery its_own{.entries = holder.run, .at = holder.rank};
        holder.indices = targets_of(its_own), holder.value = rows_of(its_own);
      }
      std::vector<int64_t> counts;
      std::ranges::transform(all, std::back_inserter(counts), count_of);
      return rounds_.bring(*this, std::move(holders), counts);
    }
    std::vector<NodeId> arrived;
    for (const Party& owner : parties_) {
      Operands parts;
      for (const Delivery& delivery : all[arrived.size()])
        parts.push_back(keep_own(rows_of(delivery), targets_of(delivery), owner, delivery));
      arrived.push_back(parts.empty() ? kNone : lists_.concatenate(parts, 0, owner.rank));
    }
    return arrived;
  }
  std::vector<NodeId> brought(const Owners& senders, const std::vector<Deliveries>& all, NodeId value) {
    return brought(senders, all, [&](const Delivery& delivery) {
      return pieces_.fetch_dense(value, with(whole(value), 0, delivery.entries), delivery.at);
    });
  }

  /// Each place gets its terms in index order. False if one owner would hold too many of them at once.
  bool terms_in_order() {
    const ScatterForm form(graph_, node_);
    const Owners senders = owners_of(form.terms, index_axis_);
    const std::vector<Deliveries> all = deliveries_from(senders);
    int64_t crossing = 0, most = 0;
    for (const Deliveries& deliveries : all) {
      int64_t foreign = 0;
      for (const Delivery& delivery : deliveries) foreign += delivery.is_foreign ? delivery.count : 0;
      crossing += foreign, most = std::max(most, foreign);
    }
    const NodeId terms = node_.operands[form.terms];
    const int64_t term_bytes = graph_[terms].type.bytes() / pattern_.entries();
    if (kLeastSaving * crossing > pattern_.entries() && boxes_[1].rank() == 1 &&
        with(boxes_[form.terms], 0, {}) == with(whole(terms), 0, {})) {
      const auto original = [&](NodeId value) -> const Node& { return pieces_.original(value); };
      if (const auto recipe = TermRecipe::of(graph_, patterns_, id_, original))
        return remake_terms(*recipe, senders, all), true;
    }
    if (is_among_many_) return false;
    // Rounds hold about so many shares of the terms themselves.
    constexpr int64_t kSharesInRounds = 16;
    if (pattern_.is_known() && most * std::ssize(senders) > kSharesInRounds * pattern_.entries() &&
        most * term_bytes > exchanged_bytes(lists_.target())) {
      return false;
    }
    for (size_t index = 0; Party & owner : parties_) take_senders_in_turn(owner, all[index++]);
    return true;
  }

  BatchedScatter scatter_for(const Party& owner, int64_t most_terms, size_t batches) {
    return {pieces_.emitter(), graph_,      node_, start(owner), Band{0, owner.run.begin, pattern_.rows()},
            most_terms,        batches == 1};
  }

  void take_senders_in_turn(Party& owner, const Deliveries& deliveries) {
    const ScatterForm form(graph_, node_);
    int64_t most_terms = 0;
    for (const Delivery& delivery : deliveries)
      most_terms += delivery.is_dense ? delivery.entries.size() : delivery.count;
    const BatchedScatter scatter = scatter_for(owner, most_terms, deliveries.size());
    owner.value = scatter.open(owner.rank);
    for (const Delivery& delivery : deliveries) {
      const IndexRun run{delivery.entries.begin / pattern_.width, delivery.entries.end / pattern_.width};
      std::array arrays{fetch(1, with(boxes_[1], index_axis_, run), delivery.at),
                        fetch(form.terms, with(boxes_[form.terms], index_axis_, run), delivery.at)};
      if (!delivery.is_dense) {
        for (NodeId& array : arrays)
          array = lists_.reshape(array, flattened(graph_[array].type.shape, boxes_[1].rank()), delivery.at);
        for (const NodeId places = arrays[0]; NodeId & array : arrays) array = keep_own(array, places, owner, delivery);
      }
      owner.value = scatter.apply(owner.value, arrays[0], arrays[1], owner.rank);
    }
    owner.value = scatter.close(owner.value, owner.rank);
  }

  /// Each owner works out its own terms.
  void remake_terms(const TermRecipe& recipe, const Owners& senders, const std::vector<Deliveries>& all) {
    std::vector<size_t> busy;
    for (size_t index = 0; index < parties_.size(); ++index) {
      if (!all[index].empty()) busy.push_back(index);
    }
    std::vector<absl::flat_hash_map<NodeId, NodeId>> made(parties_.size());
    for (const TermRecipe::TermNode& step : recipe.steps()) {
      const Node node = pieces_.original(step.value);
      std::vector<Party> readers;
      std::vector<NodeId> arrived;
      if (step.role == TermRecipe::Role::sent) arrived = brought(senders, all, step.value);
      if (step.role == TermRecipe::Role::looked_up) arrived = brought(senders, all, node.operands[1]);
      for (const size_t index : busy) {
        const Party& owner = parties_[index];
        if (step.role == TermRecipe::Role::sent) made[index][step.value] = arrived[index];
        if (step.role == TermRecipe::Role::looked_up) readers.push_back({owner.run, owner.rank, arrived[index]});
        if (step.role != TermRecipe::Role::remade) continue;
        Operands operands;
        for (const NodeId operand : node.operands)
          operands.push_back(step.reads_rows[operands.size()] ? made[index].at(operand)
                                                              : pieces_.fetch_whole(operand, owner.rank));
        made[index][step.value] = add(node.op, operands, recipe.attrs_of(step, count_of(all[index])), owner.rank);
      }
      if (readers.empty()) continue;
      read(readers, node.operands[0], 0, whole(node.operands[0]),
           by_sources(*patterns_.of(step.value)->indices, false));
      for (size_t next = 0; const Party& reader : readers)
        made[busy[next++]][step.value] = add(Op::pick, {reader.value, reader.indices}, {0}, reader.rank);
    }
    const std::vector<NodeId> places = brought(senders, all, node_.operands[1]);
    for (size_t index = 0; index < parties_.size(); ++index) {
      Party& owner = parties_[index];
      if (all[index].empty()) {
        owner.value = start(owner);
        continue;
      }
      const BatchedScatter scatter = scatter_for(owner, count_of(all[index]), 1);
      owner.value = scatter.apply(scatter.open(owner.rank), places[index], made[index].at(recipe.steps().back().value),
                                  owner.rank);
    }
  }

  /// Each sender combines its own terms first, and each relay those of its machine.
  void merged_terms() {
    const ScatterForm form(graph_, node_);
    const Owners owners = owners_of_places();
    std::vector<Party> senders = parties_of(owners_of(form.terms, index_axis_));
    for (Party& sender : senders) sender.indices = fetch(1, with(boxes_[1], index_axis_, sender.run), sender.rank);
    const Naming naming = by_entries([&](IndexRun run) {
      return IndexRun{run.begin * pattern_.width, run.end * pattern_.width};
    });
    const Forest forest(
        lists_, owners, senders, [&](const Cuts& cuts) { return naming(cuts, owners.cuts); },
        Forest::Parts::whole_or_listed);
    const auto empty = [&](const RowTable& table) {
      Shape shape = flattened(cell_.box.size, form.axes);
      shape[0] = table.size();
      return neutral_array(pieces_.emitter(), *form.merge, {node_.type.dtype, shape}, table.rank);
    };
    for (size_t index = 0; Party & sender : senders) {
      const RowTable& table = forest.table(index++);
      const NodeId terms = fetch(form.terms, with(boxes_[form.terms], index_axis_, sender.run), sender.rank);
      sender.value =
          lists_.add(form.scatter, {empty(table), forest.renumbered(table, sender.indices), terms}, {1}, sender.rank);
    }

    struct Offer {
      const RowTable::Part* part = nullptr;
      NodeId rows = 0;
    };
    const auto combine = [&](NodeId so_far, const Offer& offer, Rank rank) {
      return offer.part->list ? add(form.scatter, {so_far, *offer.part->list, offer.rows}, {1}, rank)
                              : add(*form.merge, {so_far, offer.rows}, {}, rank);
    };
    for (Party& owner : parties_) {
      std::vector<Offer> offers;
      const size_t number = peers_.part_with(owner.run.begin);
      for (size_t index = 0; const Party& sender : senders) {
        const RowTable& table = forest.table(index++);
        const size_t position = table.find(number);
        if (position == table.parts.size()) continue;
        const RowTable::Part* part = &table.parts[position];
        const Offer offer{part, lists_.slice(sender.value, 0, part->here, sender.rank)};
        if (!part->relay) {
          offers.push_back(offer);
          continue;
        }
        const RowTable& relay = forest.relay(*part->relay);
        if (offers.empty() || offers.back().part != relay.parts.data())
          offers.push_back({relay.parts.data(), empty(relay)});
        offers.back().rows = combine(offers.back().rows, offer, relay.rank);
      }
      const Shape shape = box_of_piece(owner).size;
      NodeId result = pieces_.emitter().reshape(start(owner), flattened(shape, form.axes), owner.rank);
      for (const Offer& offer : offers) result = combine(result, offer, owner.rank);
      owner.value = pieces_.emitter().reshape(result, shape, owner.rank);
    }
  }

  NodeId sources_of(const Delivery& delivery) {
    const IndexRun entries = delivery.entries;
    if (pattern_.starts == nullptr) return lists_.as_int32(fetch(1, box_of(entries), delivery.at), delivery.at);
    const Indices& starts = *pattern_.starts;
    const int64_t first = starts.entries_before(entries.begin + 1) - 1, end = starts.entries_before(entries.end);
    const NodeId rows = lists_.add(Op::entry_rows, {fetch(0, box_of({first, end + 1}), delivery.at)},
                                   {first, starts[end] - starts[first]}, delivery.at);
    return lists_.slice(rows, 0, {entries.begin - starts[first], entries.end - starts[first]}, delivery.at);
  }

  /// The edges go to their targets' owner, who sorts them into a matrix. Then only rows of `x` travel.
  void product_of_edges() {
    const bool is_transposed = pattern_.starts != nullptr;
    const Naming naming = by_sources(is_transposed ? *pattern_.starts : *pattern_.sources, is_transposed);
    share_long_rows(naming, graph_[node_.operands[3]].type.shape[0]);
    Owners senders = owners_of(2, 0);
    for (int64_t& cut : senders.cuts) {
      if (is_transposed)
        cut = std::clamp(cut, (*pattern_.starts)[0], (*pattern_.starts)[pattern_.starts->entries() - 1]);
    }
    struct Matrix {
      Party* owner;
      NodeId starts, weights;
    };
    std::vector<Matrix> matrices;
    std::vector<Party> readers;
    const std::vector<Deliveries> delivered = deliveries_from(senders);
    const std::vector<NodeId> targets = brought(senders, delivered, node_.operands[is_transposed ? 1 : 0]),
                              sources =
                                  brought(senders, delivered, [&](const Delivery&some) { return sources_of(some); }),
                              entries = brought(senders, delivered, node_.operands[2]);
    for (size_t index = 0; index < parties_.size(); ++index) {
      Party& owner = parties_[index];
      const Rank rank = owner.rank;
      if (delivered[index].empty()) {
        owner.value = neutral_array(pieces_.emitter(), Op::add, {node_.type.dtype, box_of_piece(owner).size}, rank);
        continue;
      }
      const NodeId sorted =
          lists_.add(Op::sort_entries, {targets[index]}, {pattern_.rows(), owner.run.begin, owner.run.size()}, rank);
      const IndexRun order{owner.run.size() + 1, graph_[sorted].type.elements()};
      const auto in_order = [&](NodeId all) {
        return pattern_.indices->is_sorted()
                   ? all
                   : lists_.add(Op::pick, {all, lists_.slice(sorted, 0, order, rank)}, {0}, rank);
      };
      readers.push_back({owner.run, rank, in_order(sources[index])});
      matrices.push_back({&owner, lists_.slice(sorted, 0, {0, order.begin}, rank), in_order(entries[index])});
    }
    if (readers.empty()) return;
    read(readers, node_.operands[3], 0, boxes_[3], naming);
    for (size_t index = 0; const auto& [owner, starts, weights] : matrices) {
      const Party& reader = readers[index++];
      owner->value = add(Op::spmv, {starts, reader.indices, weights, reader.value}, {}, reader.rank);
    }
  }

  RowLists& lists_;
  Rounds& rounds_;
  std::vector<Party> parties_;
  const bool is_among_many_ = pattern_.is_known() &&
                              peers_.size() > lists_.target().few_workers&& pattern_.halo(peers_.size()).owners
                                  > lists_.target().few_workers;
};

}  // namespace

std::optional<Tiles> exchange_by_lists(const IndexedCell& cell, RowLists& lists, Rounds& rounds) {
  return Exchange(cell, lists, rounds).run();
}

}  // namespace loomsplit::partition
