#include "partition/expand/computed_indices.h"

#include <algorithm>
#include <map>

#include "graph/bundles.h"
#include "graph/limits.h"
#include "graph/scatter_form.h"
#include "partition/expand/batched_scatter.h"
#include "partition/layout/cuts.h"

namespace loomsplit::partition {
namespace {

using Parties = std::vector<Party>;
/// One for each of some parties.
using Values = std::vector<NodeId>;

/// The bundles of one exchange.
struct Passing {
  Values sent, received;
};

/// One round, as far as it follows from the indices alone.
struct Round {
  Passing calls, requests;
};

struct Routes {
  std::vector<RouteForm> forms;
  Values routes;
  Values counts;        ///< As each owner has them.
  uint32_t survey = 0;  ///< Which those are.
  NodeId rounds = 0;
  Round last;
  const Routes* earlier = nullptr;
};

}  // namespace

struct Rounds::Shared {
  /// The last lookup in a table, and the rows that each of its readers then held.
  struct Lookup {
    const Routes* routes = nullptr;
    Values rows;
  };

  RowLists& lists;
  OwnersTerms owners_terms;
  std::map<NodeId, Routes> routes;  ///< By the first of them.
  std::map<std::vector<int64_t>, uint32_t> variants;
  std::map<std::vector<int64_t>, Lookup> lookups;
  /// A result of each loop of rounds that a worker has in a region.
  absl::flat_hash_map<std::pair<RegionId, Rank>, Values> endings;
};

namespace {

int64_t longest_of(const Parties& parties) {
  return std::ranges::max(parties, {}, [](const Party& party) { return party.run.size(); }).run.size();
}

/// For each of some parties, its number among the others, or -1.
std::vector<int64_t> numbers_among(const Parties& some, const Parties& others) {
  absl::flat_hash_map<Rank, int64_t> by_rank;
  for (const Party& other : others) by_rank.emplace(other.rank, by_rank.size());
  std::vector<int64_t> numbers;
  for (const Party& party : some) numbers.push_back(by_rank.contains(party.rank) ? by_rank[party.rank] : -1);
  return numbers;
}

/// The *askers* have the indices.
class Exchange : protected IndexedCell {
 protected:
  Exchange(const IndexedCell& cell, Rounds::Shared& shared, bool looks_up)
      : IndexedCell(cell), shared_(shared), lists_(shared.lists), emitter_(pieces_.emitter()), looks_up_(looks_up) {}

  void meet(Parties askers, const Owners& owners) {
    askers_ = std::move(askers);
    owners_ = parties_of(owners);
    as_owners_ = numbers_among(askers_, owners_);
    as_askers_ = numbers_among(owners_, askers_);
    const int64_t places_a_row = looks_up_ ? 1 : pattern_.size / pattern_.rows();
    most_rows_ = longest_of(owners_) * places_a_row;
    for (const Party& owner : owners_) cuts_.push_back(owner.run.end * places_a_row);
  }

  /// Where the compiler has counted what each owner gets, and what each reader lists, one round does.
  void size_one_round(std::vector<int64_t> received, std::vector<int64_t> listed = {}) {
    round_ = limits::kMaxArrayBytes;
    received_ = std::move(received);
    listed_ = std::move(listed);
  }

  int64_t entries_of(const Party& asker) const { return graph_[asker.indices].type.elements(); }
  void note_indices() {
    Operands all;
    for (const Party& asker : askers_) {
      all.push_back(asker.indices);
      most_entries_ = std::max(most_entries_, entries_of(asker));
    }
    deepest_indices_ = lists_.deepest_of(all);
  }
  DType listed_as() const { return most_entries_ + most_rows_ <= INT32_MAX ? DType::int32 : DType::int64; }

  /// A round has room for a share, for what chance adds to that, and for enough to outlast its hops.
  void size_rounds(int64_t share, int64_t entry_bytes) {
    const Target& target = lists_.target();
    const auto least = static_cast<int64_t>(target.machine_count() > 1 ? target.spare_bytes : exchanged_bytes(target));
    round_ = std::min(pattern_.entries() / laps_, std::max(share + share / 8, least / entry_bytes));
    is_large_ = std::cmp_greater(most_entries_ * entry_bytes, exchanged_bytes(target));
  }

  /// A party's part of an operand that has the indices' axes.
  NodeId fetch_share(size_t operand, const Party& party, int64_t lap) {
    const Box box = with(boxes_[operand], index_axis_, party.run);
    return fetch(operand, laps_ > 1 ? with(box, index_axis_ - 1, {lap, lap + 1}) : box, party.rank);
  }

  /// Every check comes before any exchange, and in the order of the indices.
  void fetch_and_check_indices(int64_t lap = 0) {
    const int64_t size = pattern_.size;
    const Node& indices = pieces_.original(node_.operands[1]);
    const bool is_checked =
        indices.op == Op::ravel_index &&
        Box::whole(Shape(indices.attrs.begin(), indices.attrs.begin() + std::ssize(indices.operands))).elements() <=
            size;
    for (Party& asker : askers_) {
      asker.indices = fetch_share(1, asker, lap);
      if (is_checked) continue;
      const NodeId stray =
          lists_.add(Op::first_stray, {asker.indices}, {is_segments(node_.op) ? 0 : -size, size}, asker.rank);
      emitter_.add(Op::ravel_index, {stray}, index_check_attrs(size, node_.op), asker.rank);
    }
    note_indices();
  }

  Values each(const Parties& parties, Op op, auto operands_of, auto attrs_of) {
    Values values;
    for (size_t index = 0; index < parties.size(); ++index)
      values.push_back(emitter_.add(op, operands_of(index), attrs_of(index), parties[index].rank));
    return values;
  }

  /// With `invitations`, nothing is sent to a receiver before it has made its own.
  Passing pass(const Routes& routes, Surveying::Role role, Values sent, const Parties& receivers, auto bytes_of,
               const Values& invitations = {}) {
    const NodeId exchange = emitter_.add(Op::exchange, {sent.begin(), sent.end()},
                                         Surveying{role, routes.survey}.attrs(), graph_[sent[0]].rank);
    const bool is_invited = !invitations.empty() && graph_[invitations[0]].region == emitter_.region();
    const auto operands_of = [&](size_t to) {
      return is_invited ? Operands{exchange, invitations[to]} : Operands{exchange};
    };
    const auto attrs_of = [&](size_t to) {
      return Receipt{bundle_words(std::ssize(sent), bytes_of(to)), static_cast<int64_t>(to)}.attrs();
    };
    Values received = each(receivers, Op::receive, operands_of, attrs_of);
    return {std::move(sent), std::move(received)};
  }

  Attrs call_attrs(size_t owner) const {
    return CallForm{std::ssize(askers_), as_askers_[owner], round_, !looks_up_}.attrs();
  }

  /// The most entries that an asker sends in a round, and that an owner gets.
  int64_t most_sent(const RouteForm& form) const {
    return looks_up_ ? std::min(form.room, round_ + form.owners) : form.room;
  }
  int64_t most_received(size_t owner) const {
    return !received_.empty() ? received_[owner] : round_ + (looks_up_ ? std::ssize(askers_) : 0);
  }

  /// The called entries go to their owners, with the askers' terms if they have any.
  Passing send_listed(const Routes& routes, const Passing& calls, int64_t term_bytes, bool with_list = true) {
    const auto bytes_of = [&](int64_t entries, const Parties& partners) {
      return entries * ((with_list ? size_of(listed_as()) : 0) + term_bytes) + 8 * std::ssize(partners);
    };
    const auto operands_of = [&](size_t asker) {
      Operands operands{routes.routes[asker], calls.received[asker]};
      if (term_bytes > 0) operands.push_back(askers_[asker].value);
      return operands;
    };
    const auto attrs_of = [&](size_t asker) {
      const RouteForm& form = routes.forms[asker];
      Attrs attrs = form.attrs(bundle_words(form.owners, bytes_of(most_sent(form), owners_)));
      if (!with_list) attrs.push_back(1);
      return attrs;
    };
    return pass(
        routes, Surveying::Role::forth, each(askers_, Op::pack_listed, operands_of, attrs_of), owners_,
        [&](size_t owner) { return bytes_of(most_received(owner), askers_); }, calls.sent);
  }

  Round open_round(const Routes& routes, auto number_at) {
    Round round;
    const auto operands_of = [&](size_t owner) {
      return Operands{routes.counts[owner], number_at(owners_[owner].rank)};
    };
    round.calls = pass(routes, Surveying::Role::back,
                       each(owners_, Op::pack_calls, operands_of, [&](size_t owner) { return call_attrs(owner); }),
                       askers_, [&](size_t) { return std::ssize(owners_) * int64_t{sizeof(CalledEntries)}; });
    round.requests = send_listed(routes, round.calls, 0);
    return round;
  }

  /// All that sets one exchange's routes apart, but for the indices.
  std::vector<int64_t> outline() const {
    std::vector<int64_t> key = cuts_;
    key.insert(key.end(), {looks_up_ ? 1 : 0, round_});
    key.insert(key.end(), listed_.begin(), listed_.end());
    for (const Party& owner : owners_) key.push_back(owner.rank);
    for (const Party& asker : askers_) key.insert(key.end(), {asker.rank, entries_of(asker)});
    return key;
  }

  /// They are made once, and outside the loops that don't change the indices.
  const Routes& find_routes(const Routes* earlier = nullptr) {
    std::vector<int64_t> key = outline();
    for (const Party& asker : askers_) key.push_back(asker.indices);
    key.push_back(earlier != nullptr ? int64_t{earlier->routes[0]} : -1);
    const uint32_t variant = shared_.variants.try_emplace(std::move(key), shared_.variants.size()).first->second;
    const auto find = [&] {
      return emitter_.once({deepest_indices_, Box::whole({0}), kUnplaced, variant + 1}, [&] {
        const Routes made = make_routes(earlier);
        return shared_.routes.emplace(made.routes[0], made).first->first;
      });
    };
    return shared_
        .routes[is_large_ && lists_.target().minimizes_memory() ? find()
                                                                : emitter_.outside_loops(deepest_indices_, find)];
  }

  /// Calls `play(round)` for each round. That replaces the values of some parties.
  void play_rounds(const Routes& routes, Parties& changed, auto play) {
    if (round_ < pattern_.entries() / laps_) {
      std::map<Rank, size_t> counters{{graph_[routes.rounds].rank, 0}};
      for (const Parties* parties : {&owners_, &askers_}) {
        for (const Party& party : *parties) counters.emplace(party.rank, counters.size());
      }
      std::vector<Emitter::Carried> state(counters.size());
      for (const auto& [rank, position] : counters) state[position] = {emitter_.integer(1), rank};
      for (const Party& party : changed) state.push_back({party.value, party.rank});

      const Values params = emitter_.open_rounds(state, node_.op);
      emitter_.open_body(emitter_.add(Op::less, {params[0], routes.rounds}, {}, state[0].rank));
      for (size_t position = counters.size(); Party & party : changed) party.value = params[position++];
      play(open_round(routes, [&](Rank rank) { return params[counters.at(rank)]; }));
      Values results;
      for (size_t position = 0; position < counters.size(); ++position)
        results.push_back(emitter_.add(Op::add, {params[position], emitter_.integer(1)}, {}, state[position].rank));
      for (const Party& party : changed) results.push_back(party.value);
      results = emitter_.close_rounds(results);
      for (size_t position = counters.size(); Party & party : changed) party.value = results[position++];
      for (const auto& [rank, position] : counters)
        shared_.endings[{emitter_.region(), rank}].push_back(results[position]);
    }
    play(routes.last);
  }

  /// With `only_terms`, each owner has the one term of all entries. The other senders' terms may lie `apart`.
  NodeId apply(size_t index, TermRound round, const Routes& routes, const Passing& calls, const Passing& terms,
               const Values& only_terms = {}, std::optional<NodeId> apart = {}) {
    Party& owner = owners_[index];
    const int64_t own = round.own = as_askers_[index];
    round.route = own >= 0 ? routes.forms[own] : RouteForm{listed_as()};
    round.senders = std::ssize(askers_);
    round.has_one_term = !only_terms.empty();
    Operands operands{owner.value, terms.received[index]};
    if (round.has_one_term || own >= 0) operands.push_back(round.has_one_term ? only_terms[index] : askers_[own].value);
    if (own >= 0) operands.insert(operands.end(), {routes.routes[own], calls.received[own]});
    if (apart) operands.push_back(*apart);
    return owner.value = emitter_.add(Op::apply_terms, operands, round.attrs(), owner.rank);
  }

  Rounds::Shared& shared_;
  RowLists& lists_;
  Emitter& emitter_;
  const int64_t laps_ = index_axis_ > 0 ? graph_[node_.operands[1]].type.shape[index_axis_ - 1] : 1;
  Parties askers_, owners_;
  std::vector<int64_t> as_owners_, as_askers_;
  NodeId deepest_indices_ = 0;
  int64_t most_entries_ = 0;

 private:
  /// Large exchanges take turns, so that they share their buffers. But one is sorted while another crosses a network.
  /// Gives what this one waits for, if it starts with the first of a group of so many.
  std::optional<NodeId> turn_of(Rank rank, size_t group) const {
    const size_t at_once = lists_.target().machine_count() > 1 && !lists_.target().minimizes_memory() ? 2 : 1;
    const Values& endings = shared_.endings[{emitter_.region(), rank}];
    const size_t before = endings.size() - endings.size() % group;
    return is_large_ && before >= at_once ? std::optional(endings[before - at_once]) : std::nullopt;
  }

  /// Counts go from all to all. Among many machines, those of several exchanges share their packets, as for the corners
  /// of a particle's cell. Only their routes are then held at once, and their entries still take turns.
  size_t surveys_together() const {
    constexpr size_t kMostTogether = 8;
    const Target& target = lists_.target();
    const bool are_many = target.machine_count() > 1 && 4 * target.machine_count() >= target.few_workers;
    return are_many && !target.minimizes_memory() ? kMostTogether : 1;
  }

  Routes make_routes(const Routes* earlier) {
    Routes made{.survey = static_cast<uint32_t>(shared_.routes.size()), .earlier = earlier};
    const NodeId cuts = lists_.constant(cuts_);
    for (size_t index = 0; const Party& asker : askers_) {
      const int64_t own = as_owners_[index], entries = entries_of(asker);
      const int64_t others = std::max<int64_t>(
          !listed_.empty() ? listed_[index] : cuts_.back() - (own < 0 ? 0 : cuts_[own + 1] - cuts_[own]), 1);
      const RouteForm& form = made.forms.emplace_back(
          RouteForm{listed_as(), std::ssize(owners_), own, looks_up_ ? std::min(entries, others) : entries, entries,
                    earlier != nullptr ? earlier->forms[0].earlier + 1 : 0, most_rows_});
      Operands operands{asker.indices, cuts};
      if (earlier != nullptr) operands.push_back(earlier->routes[index]);
      if (const std::optional<NodeId> turn = turn_of(asker.rank, surveys_together())) operands.push_back(*turn);
      made.routes.push_back(
          emitter_.add(looks_up_ ? Op::route_rows : Op::route_terms, operands, form.attrs(form.length()), asker.rank));
      ++index;
    }
    const auto bytes_among = [](const Parties& parties) { return std::ssize(parties) * int64_t{sizeof(ListedCounts)}; };
    const int64_t words = bundle_words(std::ssize(owners_), bytes_among(owners_));
    made.counts = pass(made, Surveying::Role::survey,
                       each(
                           askers_, Op::pack_counts, [&](size_t asker) { return Operands{made.routes[asker]}; },
                           [&](size_t asker) { return made.forms[asker].attrs(words); }),
                       owners_, [&](size_t) { return bytes_among(askers_); })
                      .received;
    const Values rounds = each(
        owners_, Op::count_rounds, [&](size_t owner) { return Operands{made.counts[owner]}; },
        [&](size_t owner) { return call_attrs(owner); });
    made.rounds =
        emitter_.add(Op::all_reduce, {rounds.begin(), rounds.end()}, all_reduce_attrs(Op::max), owners_[0].rank);
    made.last = open_round(made, [&](Rank rank) {
      const std::optional<NodeId> turn = surveys_together() > 1 ? turn_of(rank, 1) : std::nullopt;
      return turn ? emitter_.add(Op::sub, {*turn, *turn}, {}, rank) : emitter_.integer(0);
    });
    return made;
  }

  Cuts cuts_{0};           ///< Between the owners, as the indices count.
  int64_t most_rows_ = 0;  ///< Of an owner.
  int64_t round_ = 0;      ///< Its entries.
  bool is_large_ = false;
  bool looks_up_;
  std::vector<int64_t> received_, listed_;
};

/// An asker's value has the rows that its route lists.
class Lookups : Exchange {
 public:
  Lookups(const IndexedCell& cell, Rounds::Shared& shared) : Exchange(cell, shared, true) {}

  Tiles run() && {
    meet(parties_of(peers_), sharers_of(node_.operands[0], axis_of(node_), boxes_[0]));
    fetch_and_check_indices();
    if (shared_.owners_terms.replaces(id_)) return unread_tiles();
    fetch_table(node_.operands[0], axis_of(node_), boxes_[0]);
    // Readers that name more than a share of the table take more rounds, rather than hold it several times.
    size_rounds(std::min({most_entries_, pattern_.size, std::max(longest_of(owners_), 2 * most_entries_ / row_bytes_)}),
                row_bytes_);
    bring_rows();
    for (size_t index = 0; Party & reader : askers_) {
      const int64_t own = as_owners_[index++];
      const Operands operands =
          own < 0 ? Operands{reader.value, reader.indices} : Operands{owners_[own].value, reader.indices, reader.value};
      reader.value = emitter_.add(Op::pick, operands, node_.attrs, reader.rank);
    }
    return tiles_of(askers_);
  }

  Parties read(Parties readers, const Owners& owners, const std::vector<Reaches>& named, NodeId value, size_t axis,
               const Box& box) && {
    meet(std::move(readers), owners);
    note_indices();
    fetch_table(value, axis, box);
    std::vector<int64_t> asked(owners_.size()), listed(askers_.size());
    for (size_t owner = 0; owner < owners_.size(); ++owner) {
      for (size_t part = owners.part_with(owners_[owner].run.begin), reader = 0; reader < askers_.size(); ++reader) {
        const int64_t count = askers_[reader].rank == owners_[owner].rank ? 0 : named[reader][part].count;
        asked[owner] += count, listed[reader] += count;
      }
    }
    size_one_round(std::move(asked), std::move(listed));
    bring_rows();
    for (size_t index = 0; Party & reader : askers_) {
      if (const int64_t own = as_owners_[index++]; own >= 0)
        reader.value = emitter_.concatenate({owners_[own].value, reader.value}, axis, reader.rank);
    }
    return std::move(askers_);
  }

 private:
  /// They go again, with all that is made from them.
  Tiles unread_tiles() {
    for (Party& reader : askers_) {
      const Type type{node_.type.dtype, with(cell_.box, factor_, reader.run).size};
      reader.value = emitter_.add(Op::make_room, {reader.indices}, type_attrs(type), reader.rank);
    }
    return tiles_of(askers_);
  }

  void fetch_table(NodeId value, size_t axis, const Box& box) {
    axis_ = axis;
    row_ = {graph_[value].type.dtype, with(box, axis, {0, 1}).size};
    row_bytes_ = row_.bytes();
    for (Party& owner : owners_) owner.value = pieces_.fetch_dense(value, with(box, axis, owner.run), owner.rank);
  }

  /// The askers' indices then count in their own rows, and on in those that they were brought.
  void bring_rows() {
    Rounds::Shared::Lookup& last = last_lookup();
    const Routes& routes = find_routes(last.routes);
    for (size_t index = 0; Party & reader : askers_) {
      Type room = row_;
      room.shape[axis_] = routes.forms[index].room;
      reader.value = routes.earlier != nullptr
                         ? last.rows[index]
                         : emitter_.add(Op::make_room, {routes.routes[index]}, type_attrs(room), reader.rank);
      ++index;
    }
    play_rounds(routes, askers_, [&](const Round& round) { answer(routes, round); });
    last = {&routes};
    for (size_t index = 0; Party & reader : askers_) {
      last.rows.push_back(reader.value);
      const RouteForm& form = routes.forms[index];
      const NodeId flat = lists_.slice(routes.routes[index++], 0, {form.room, form.room + form.entries}, reader.rank);
      reader.indices = lists_.reshape(flat, Shape(graph_[reader.indices].type.shape), reader.rank);
    }
  }

  Rounds::Shared::Lookup& last_lookup() {
    std::vector<int64_t> key = outline();
    key.insert(key.end(), {emitter_.region(), graph_[deepest_indices_].region, static_cast<int64_t>(axis_)});
    for (const Party& owner : owners_) key.push_back(owner.value);
    Rounds::Shared::Lookup& last = shared_.lookups[key];
    return last.routes != nullptr && last.routes->forms[0].earlier == RouteForm::kMostEarlier ? last = {} : last;
  }

  void answer(const Routes& routes, const Round& round) {
    const int64_t readers = std::ssize(askers_);
    const auto attrs_of = [&](size_t owner) {
      return Attrs{bundle_words(readers, most_received(owner) * row_bytes_), static_cast<int64_t>(listed_as()), readers,
                   static_cast<int64_t>(axis_)};
    };
    const auto operands_of = [&](size_t owner) {
      return Operands{owners_[owner].value, round.requests.received[owner]};
    };
    const Passing rows = pass(
        routes, Surveying::Role::back, each(owners_, Op::pack_rows, operands_of, attrs_of), askers_,
        [&](size_t reader) { return most_sent(routes.forms[reader]) * row_bytes_; }, round.requests.sent);
    for (size_t index = 0; Party & reader : askers_) {
      reader.value = emitter_.add(
          Op::unpack_rows, {reader.value, rows.received[index], routes.routes[index], round.calls.received[index]},
          routes.forms[index].attrs(static_cast<int64_t>(axis_)), reader.rank);
      ++index;
    }
  }

  size_t axis_ = 0;
  Type row_;
  int64_t row_bytes_ = 0;
};

/// An asker's value is its terms, and an owner's its piece so far.
class Terms : Exchange {
 public:
  Terms(const IndexedCell& cell, Rounds::Shared& shared) : Exchange(cell, shared, false) {}

  Tiles run() && {
    meet(find_senders(), peers_);
    if (const TermRecipe* recipe = shared_.owners_terms.of(id_)) return remake_terms(*recipe);
    std::vector<BatchedScatter> scatters;
    for (int64_t lap = 0; lap < laps_; ++lap) {
      fetch_and_check_indices(lap);
      size_rounds_for_a_share();
      const Routes& routes = find_routes();
      for (Party& sender : askers_) sender.value = has_one_term_ ? 0 : fetch_share(form_.terms, sender, lap);
      for (Party& owner : std::span(owners_).subspan(scatters.size())) {
        scatters.emplace_back(emitter_, graph_, node_, start(owner), std::nullopt, pattern_.entries(), false);
        owner.value = scatters.back().open(owner.rank);
        if (has_one_term_) only_terms_.push_back(fetch(form_.terms, first_term(), owner.rank));
      }
      play_rounds(routes, owners_, [&](const Round& round) {
        // Places that a loop doesn't change cross a network once.
        const bool is_apart = !has_one_term_ && lists_.target().machine_count() > 1 &&
                              graph_[round.calls.sent[0]].region != emitter_.region();
        const Passing terms =
            has_one_term_ ? round.requests : send_listed(routes, round.calls, term_bytes(), !is_apart);
        for (size_t owner = 0; owner < owners_.size(); ++owner) {
          if (is_apart) {
            apply(owner, form_of(scatters[owner], TermRound::Terms::apart), routes, round.calls, round.requests, {},
                  terms.received[owner]);
          } else {
            apply(owner, form_of(scatters[owner], TermRound::Terms::behind_places), routes, round.calls, terms,
                  only_terms_);
          }
        }
      });
    }
    for (size_t index = 0; Party & owner : owners_) owner.value = scatters[index++].close(owner.value, owner.rank);
    return tiles_of(owners_);
  }

 private:
  void size_rounds_for_a_share() {
    size_rounds(std::max(most_entries_, pattern_.entries() / laps_ / std::ssize(owners_)),
                size_of(listed_as()) + term_bytes());
  }

  static TermRound form_of(const BatchedScatter& scatter, TermRound::Terms terms) {
    return {.scatter = scatter.op(), .scatter_attrs = scatter.attrs(), .terms = terms};
  }

  /// See owners_terms.h.
  Tiles remake_terms(const TermRecipe& recipe) {
    const Values sent = recipe.sent_values();
    fetch_and_check_indices();
    size_rounds_for_a_share();
    const Routes& routes = find_routes();
    std::vector<TermMaker::Rows> held(askers_.size());
    for (size_t index = 0; const Party& sender : askers_) {
      for (const NodeId value : sent)
        held[index][value] =
            pieces_.fetch_dense(value, with(Box::whole(graph_[value].type.shape), 0, sender.run), sender.rank);
      ++index;
    }
    std::vector<BatchedScatter> scatters;
    Values own_terms(askers_.size());
    std::vector<TermMaker> makers;
    for (Party& owner : owners_) {
      const TermMaker& maker = makers.emplace_back(pieces_, recipe, owner);
      if (const int64_t own = as_askers_[scatters.size()]; own >= 0)
        own_terms[own] = maker.make(held[own], own_places(askers_[own], owner));
      scatters.emplace_back(emitter_, graph_, node_, start(owner), std::nullopt, pattern_.entries(), false);
      owner.value = scatters.back().open(owner.rank);
    }
    play_rounds(routes, owners_, [&](const Round& round) {
      std::vector<TermMaker::Rows> arrived(owners_.size());
      for (const NodeId value : sent) {
        Operands all{round.calls.sent[0]};
        for (size_t index = 0; Party & sender : askers_) all.push_back(sender.value = held[index++][value]);
        emitter_.outside_loops(lists_.deepest_of(all), [&] {
          const Type type = graph_[value].type;
          const Passing rows = send_listed(routes, round.calls, type.bytes() / pattern_.entries(), /*with_list=*/false);
          for (size_t owner = 0; owner < owners_.size(); ++owner) arrived[owner][value] = unpack(owner, rows, type);
          return value;
        });
      }
      for (size_t index = 0; Party & sender : askers_) sender.value = own_terms[index++];
      for (size_t owner = 0; owner < owners_.size(); ++owner) {
        const NodeId places = emitter_.outside_loops(round.calls.sent[0], [&] {
          return unpack(owner, round.requests, {listed_as(), {0}});
        });
        apply(owner, form_of(scatters[owner], TermRound::Terms::end_to_end), routes, round.calls, round.requests, {},
              makers[owner].make(arrived[owner], places));
      }
    });
    for (size_t index = 0; Party & owner : owners_) owner.value = scatters[index++].close(owner.value, owner.rank);
    return tiles_of(owners_);
  }

  /// Counting from the owner's first row. Those of other owners give terms that nothing reads.
  NodeId own_places(const Party& sender, const Party& owner) {
    NodeId places = sender.indices;
    if (graph_[places].type.dtype != DType::int64)
      places = lists_.add(Op::cast, {places}, {static_cast<int64_t>(DType::int64)}, owner.rank);
    if (!is_segments(node_.op)) places = lists_.add(Op::mod, {places, emitter_.integer(pattern_.size)}, {}, owner.rank);
    places = lists_.add(Op::sub, {places, emitter_.integer(owner.run.begin)}, {}, owner.rank);
    return listed_as() == DType::int32 ? lists_.as_int32(places, owner.rank) : places;
  }

  /// What has come for an owner, end to end.
  NodeId unpack(size_t owner, const Passing& rows, Type type) {
    type.shape[0] = most_received(owner);
    const TermRound form{{listed_as()}, std::ssize(askers_), -1, false, Op::concatenate, {1}, TermRound::Terms::apart};
    const NodeId room = emitter_.add(Op::make_room, {rows.received[owner]}, type_attrs(type), owners_[owner].rank);
    return emitter_.add(Op::apply_terms, {room, rows.received[owner]}, form.attrs(), owners_[owner].rank);
  }

  /// Fewer senders than owners would each need more room.
  Parties find_senders() const {
    const Owners holders = sharers_of(node_.operands[form_.terms], index_axis_, boxes_[form_.terms]);
    if (holders.size() >= peers_.size()) return parties_of(holders);
    return parties_of({even_cuts(holders.cuts.back(), peers_.size()), peers_.first, peers_.stride});
  }

  Box first_term() const {
    Box box = boxes_[form_.terms];
    for (size_t axis = 0; axis < boxes_[1].rank(); ++axis) box.set(axis, 0, 1);
    return box;
  }
  int64_t term_bytes() const { return has_one_term_ ? 0 : first_term().elements() * size_of(node_.type.dtype); }

  bool are_terms_alike() const {
    const Node& terms = pieces_.original(node_.operands[form_.terms]);
    return terms.op == Op::broadcast && graph_[terms.operands[0]].type.elements() == 1;
  }

  const ScatterForm form_{graph_, node_};
  const bool has_one_term_ = are_terms_alike();
  Values only_terms_;  ///< As each owner has it.
};

/// An asker's value has a row for each of its entries.
class Entries : Exchange {
 public:
  Entries(const IndexedCell& cell, Rounds::Shared& shared) : Exchange(cell, shared, false) {}

  Values bring(Parties senders, const std::vector<int64_t>& counts) && {
    meet(std::move(senders), peers_);
    note_indices();
    size_one_round(counts);
    Operands all{deepest_indices_};
    for (const Party& sender : askers_) all.push_back(sender.value);
    Values brought(owners_.size());
    emitter_.outside_loops(lists_.deepest_of(all), [&] {
      const Routes& routes = find_routes();
      Type type = graph_[askers_[0].value].type;
      const Passing rows = send_listed(routes, routes.last.calls, type.bytes() / type.shape[0]);
      for (size_t index = 0; Party & owner : owners_) {
        type.shape[0] = counts[index];
        owner.value = emitter_.add(Op::make_room, {rows.received[index]}, type_attrs(type), owner.rank);
        brought[index] =
            apply(index, {.scatter = Op::concatenate, .scatter_attrs = {1}}, routes, routes.last.calls, rows);
        ++index;
      }
      return brought[0];
    });
    return brought;
  }
};

}  // namespace

Rounds::Rounds(RowLists& lists, OwnersTerms owners_terms) : shared_(new Shared{lists, std::move(owners_terms)}) {}
Rounds::~Rounds() = default;

Tiles Rounds::exchange(const IndexedCell& cell) {
  return cell.pattern().kind == Pattern::Kind::lookups ? Lookups(cell, *shared_).run() : Terms(cell, *shared_).run();
}

Parties Rounds::read(const IndexedCell& cell, Parties readers, const Owners& owners, const std::vector<Reaches>& named,
                     NodeId value, size_t axis, const Box& box) {
  return Lookups(cell, *shared_).read(std::move(readers), owners, named, value, axis, box);
}

Values Rounds::bring(const IndexedCell& cell, Parties senders, const std::vector<int64_t>& counts) {
  return Entries(cell, *shared_).bring(std::move(senders), counts);
}

}  // namespace loomsplit::partition
