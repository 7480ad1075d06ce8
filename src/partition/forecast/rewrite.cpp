#include "partition/forecast/rewrite.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/error.h"
#include "graph/validate.h"
#include "partition/common/copier.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/relay.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::forecast {
namespace {

/// A loop keeps an average of its misses, in which the latest has this weight. Above the limit it stops acting on its
/// guesses. It still compares them, and so takes them up again once they hold.
constexpr double kWeightOfAMiss = 0.125, kMostMisses = 0.6;

using Values = std::vector<NodeId>;

class Rewriter {
 public:
  Rewriter(Graph& graph, const Survey& survey, const Schedule& schedule)
      : graph_(graph),
        survey_(survey),
        schedule_(schedule),
        editor_(graph),
        copier_(graph, editor_),
        body_(survey.loop().body),
        source_(graph[survey.loop().node].source),
        params_(survey.loop().params),
        held_(schedule.held.begin(), schedule.held.end()) {
    for (const NodeId field : schedule.passed) {
      if (schedule.stores_fields && !schedule.held.contains({field, graph[field].rank}))
        held_.emplace_back(field, graph[field].rank);
    }
  }

  void run() && {
    std::ranges::copy(survey_.drafts(), std::back_inserter(graph_.nodes));
    const Values old = std::exchange(graph_.regions[body_].nodes, {});
    const auto add_scalars = [&](uint8_t level) {
      for (const NodeId id : old) {
        if (survey_.role_of(id).is(Kind::scalar, level)) in_body(id);
      }
    };
    const NodeId primed = add_param({DType::boolean, {}}, schedule_.judge);
    const NodeId misses = add_param({DType::float64, {}}, schedule_.judge);
    const NodeId trusting = judged(Op::less, {misses, number(kMostMisses)});
    Values carried;
    for (const auto& [value, rank] : held_) carried.push_back(add_param(Type(graph_[value].type), rank));

    if (schedule_.lag) begin_lag(trusting);

    add_scalars(0);
    add_priming(primed, carried);
    add_scalars(1);
    const Values ahead = add_pass(trusting);
    add_scalars(2);
    const NodeId right = compare();
    const Values next_held = add_check(judged(Op::bit_and, {trusting, right}), ahead);
    if (schedule_.lag) end_lag();
    for (const NodeId id : old) {
      if (survey_.role_of(id).kind == Kind::late) in_body(id);
    }

    for (const NodeId param : params_) copier_.carry(param, in_body(survey_.next_of(param)));
    for (size_t index = 0; index < carried.size(); ++index) copier_.carry(carried[index], next_held[index]);
    copier_.carry(primed, copier_.constant(DType::boolean, 1));
    const NodeId latest = judged(Op::where, {right, number(0), number(kWeightOfAMiss)});
    copier_.carry(misses, judged(Op::add, {judged(Op::mul, {misses, number(1 - kWeightOfAMiss)}), latest}));
    editor_.finish();
  }

 private:
  /// Copies of the old body's operations, in one arm. `given(value, reader)` has the values that aren't to be copied.
  struct Copies {
    RegionId region = 0;
    std::function<std::optional<NodeId>(NodeId, Rank)> given;
    absl::flat_hash_map<NodeId, NodeId> made;
  };

  // The three branches.

  void add_priming(NodeId primed, const Values& carried) {
    const RegionId first = add_arms();
    const Values results = add_branch(body_, {ForecastBranch::Kind::primed, 100, held_.size()}, primed, first,
                                      {head_in(first, [](NodeId param) { return param; }), carried}, ranks_of_held());
    for (size_t index = 0; index < held_.size(); ++index) holdings_[held_[index]] = results[index];
  }

  /// Gives what `tail_and_head` does, unchecked.
  Values add_pass(NodeId trusting) {
    std::vector<Rank> ranks = ranks_of(schedule_.from_middle);
    std::ranges::copy(ranks_ahead(), std::back_inserter(ranks));
    const auto pass_in = [&](RegionId region, bool lags, bool runs_ahead) {
      Copies middle{region, [&](NodeId value, Rank reader) { return before_middle(value, reader, region, lags); }};
      Values results = results_of(middle, schedule_.from_middle, lags);
      const auto guessed = [&](NodeId value, Rank reader) {
        const auto guess = schedule_.guesses.find(value);
        return guess != schedule_.guesses.end() ? in_body(guess->second) : copy(middle, value, reader);
      };
      std::ranges::copy(runs_ahead ? tail_and_head(region, guessed, lags) : stand_ins(region),
                        std::back_inserter(results));
      return results;
    };
    const RegionId plain = add_arms();
    const std::array arms{pass_in(plain, false, false), by_lag(plain + 1, ranks, [&](RegionId region, bool lags) {
                            return pass_in(region, lags, true);
                          })};
    const size_t sure = schedule_.from_middle.size();
    const Values results = add_branch(body_, {ForecastBranch::Kind::trusting, 100, sure}, trusting, plain, arms, ranks);
    for (size_t index = 0; const NodeId value : schedule_.from_middle) in_body_[value] = results[index++];
    return {results.begin() + static_cast<ptrdiff_t>(sure), results.end()};
  }

  /// Gives the next values of what is held.
  Values add_check(NodeId keeps, const Values& ahead) {
    const RegionId again = add_arms();
    const Values redone = by_lag(again, ranks_ahead(), [&](RegionId region, bool lags) {
      Copies known{region, [&](NodeId value, Rank reader) -> std::optional<NodeId> {
                     const bool is_at_hand = !survey_.role_of(value).is_array || schedule_.from_middle.contains(value);
                     if (holdings_.contains({value, reader})) return holdings_[{value, reader}];
                     return is_at_hand ? in_body(value) : before_middle(value, reader, region, lags);
                   }};
      return tail_and_head(
          region, [&](NodeId value, Rank reader) { return copy(known, value, reader); }, lags);
    });
    const ForecastBranch form{ForecastBranch::Kind::right, std::lround(100 * (1 - schedule_.misses)), ahead.size()};
    const Values results = add_branch(body_, form, keeps, again, {redone, ahead}, ranks_ahead());
    for (size_t index = 0; const NodeId value : schedule_.from_tail) in_body_[value] = results[index++];
    return {results.begin() + std::ssize(schedule_.from_tail), results.end()};
  }

  /// By their bits, since -0 equals +0 and a NaN equals nothing.
  NodeId compare() {
    const auto bits_of = [&](NodeId old) {
      const NodeId value = in_body(old);
      const DType dtype = graph_[value].type.dtype;
      if (!is_float(dtype)) return value;
      return judged(Op::bitcast, {value}, {static_cast<int64_t>(size_of(dtype) == 8 ? DType::int64 : DType::int32)});
    };
    std::optional<NodeId> all;
    for (const NodeId value : schedule_.checked) {
      NodeId same = judged(Op::equal, {bits_of(value), bits_of(schedule_.guesses.at(value))});
      const auto axes = std::views::iota(int64_t{0}, std::ssize(graph_[same].type.shape));
      if (!axes.empty()) same = judged(Op::all, {same}, Attrs(axes.begin(), axes.end()));
      all = all ? judged(Op::bit_and, {*all, same}) : same;
    }
    return all.value();
  }

  // Arrays that lag. They do so only from an even iteration to the next, and the leader marks no odd one.

  void begin_lag(NodeId trusting) {
    const auto truth = [&](bool value) { return copier_.constant(DType::boolean, value ? 1 : 0); };
    const NodeId is_even = add_branch(body_, {ForecastBranch::Kind::odd, 50, 1}, truth(true), add_arms(),
                                      {Values{truth(true)}, Values{truth(false)}}, {schedule_.judge})[0];
    graph_.branches.back().period = 2;
    lags_ = judged(Op::bit_and, {trusting, is_even});
    has_lagged_ = add_param({DType::boolean, {}}, schedule_.judge);
    for (const NodeId scalar : schedule_.lag->scalars)
      earlier_scalars_[scalar] = add_param(Type(graph_[scalar].type), schedule_.judge);
  }

  /// Gives `make(region, lags)`, for whichever holds in this iteration.
  Values by_lag(RegionId region, const std::vector<Rank>& ranks, const std::function<Values(RegionId, bool)>& make) {
    if (!schedule_.lag) return make(region, false);
    const RegionId first = add_arms();
    const std::array arms{make(first, false), make(first + 1, true)};
    return add_branch(region, {ForecastBranch::Kind::lagging, 50, ranks.size()}, lags_, first, arms, ranks);
  }

  /// The true value of a param that may have lagged.
  NodeId caught_up(NodeId param, RegionId region) {
    const Lag& lag = schedule_.lag.value();
    Copies update{region, [&](NodeId value, Rank) -> std::optional<NodeId> {
                    if (lag.current.contains(value)) return lag.current.at(value);
                    if (lag.scalars.contains(value)) return earlier_scalars_.at(value);
                    return survey_.role_of(value).kind == Kind::field ? std::nullopt : std::optional(value);
                  }};
    const NodeId updated = copy(update, survey_.next_of(param), schedule_.judge);
    Node chosen = graph_[updated];
    chosen.op = Op::where, chosen.operands = {has_lagged_, updated, param}, chosen.attrs = {};
    return add_once(region, std::move(chosen));
  }

  /// The body tests the next condition itself, so that a loop's last state is always whole.
  void end_lag() {
    const Lag& lag = schedule_.lag.value();
    Copies test{body_, [&](NodeId value, Rank) -> std::optional<NodeId> {
                  const Kind kind = survey_.role_of(value).kind;
                  if (kind == Kind::condition) return std::nullopt;
                  return kind == Kind::param ? in_body(survey_.next_of(value)) : value;
                }};
    const NodeId goes_on = copy(test, predicate_of(graph_, survey_.loop()), schedule_.judge);
    const RegionId first = add_arms();
    Copies update{first + 1, [&](NodeId value, Rank) -> std::optional<NodeId> {
                    const Role role = survey_.role_of(value);
                    if (role.kind == Kind::field && !lag.current.contains(value)) return std::nullopt;
                    return in_body(role.kind == Kind::param && role.is_array ? survey_.next_of(value) : value);
                  }};
    std::array<Values, 2> arms;
    for (const NodeId next : lag.lagging | std::views::keys) {
      arms[0].push_back(in_body(next));
      arms[1].push_back(copy(update, next, schedule_.judge));
    }
    const NodeId ends = judged(Op::bit_and, {lags_, judged(Op::bit_not, {goes_on})});
    const Values results = add_branch(body_, {ForecastBranch::Kind::ending, 0, arms[0].size()}, ends, first, arms,
                                      std::vector<Rank>(arms[0].size(), schedule_.judge));
    for (size_t index = 0; const NodeId next : lag.lagging | std::views::keys) in_body_[next] = results[index++];
    for (const NodeId scalar : lag.scalars) copier_.carry(earlier_scalars_.at(scalar), in_body(scalar));
    copier_.carry(has_lagged_, lags_);
  }

  // The parts of an iteration.

  Values results_of(Copies& copies, const std::set<NodeId>& values, bool lags) {
    Values results;
    for (const NodeId value : values) {
      const bool stays = lags && schedule_.lag->lagging.contains(value);
      results.push_back(stays ? schedule_.lag->lagging.at(value) : copy(copies, value, graph_[value].rank));
    }
    return results;
  }

  /// Gives what is held, for the state that `state(param)` gives.
  Values head_in(RegionId region, const std::function<NodeId(NodeId)>& state) {
    Copies head{region, [&](NodeId value, Rank) -> std::optional<NodeId> {
                  const Role role = survey_.role_of(value);
                  if (role.is_in_body()) return std::nullopt;
                  return role.kind == Kind::param ? state(value) : value;
                }};
    Values results;
    for (const auto& [value, rank] : held_) {
      const NodeId made = copy(head, value, graph_[value].rank);
      results.push_back(rank == graph_[value].rank ? made : halo_apart(made, region));
    }
    return results;
  }

  /// Gives the tail's results, and then the next head's. `earlier(value, reader)` gives all else.
  Values tail_and_head(RegionId region, const std::function<NodeId(NodeId, Rank)>& earlier, bool lags) {
    Copies tail{region, [&](NodeId value, Rank reader) {
                  return survey_.role_of(value).is(Kind::field, 2) ? std::nullopt
                                                                   : std::optional(earlier(value, reader));
                }};
    Values results = results_of(tail, schedule_.from_tail, lags);
    const auto next_state = [&](NodeId param) { return copy(tail, survey_.next_of(param), graph_[param].rank); };
    std::ranges::copy(head_in(region, next_state), std::back_inserter(results));
    return results;
  }

  /// Values of the types that `tail_and_head` gives. Nothing reads them.
  Values stand_ins(RegionId region) {
    absl::flat_hash_map<NodeId, NodeId> becomes;
    for (const NodeId param : params_) becomes[survey_.next_of(param)] = param;
    Values values;
    for (const NodeId value : schedule_.from_tail) {
      const auto param = becomes.find(value);
      const bool fits = param != becomes.end() && graph_[param->second].rank == graph_[value].rank;
      values.push_back(fits ? param->second
                            : zeros({graph_[value].rank, region, {}, source_}, Type(graph_[value].type)));
    }
    for (const Holding& holding : held_) values.push_back(holdings_.at(holding));
    return values;
  }

  /// An iteration that `lags` is even, so its state is whole.
  std::optional<NodeId> before_middle(NodeId value, Rank reader, RegionId region, bool lags) {
    if (const auto held = holdings_.find({value, reader}); held != holdings_.end()) return held->second;
    const Role role = survey_.role_of(value);
    if (role.kind == Kind::field || role.is(Kind::total, 2)) return std::nullopt;
    const bool may_be_behind =
        schedule_.lag && !lags && role.kind == Kind::param && schedule_.lag->lagging.contains(survey_.next_of(value));
    return may_be_behind ? caught_up(value, region) : in_body(value);
  }

  /// A halo that was cut from a field would have all of that stored. So it is worked out by itself.
  NodeId halo_apart(NodeId halo, RegionId region) {
    if (schedule_.stores_fields) return halo;
    const Node last = graph_[halo];
    const NodeId cut = last.op == Op::reshape ? last.operands[0] : halo;
    const auto is_repeated = [&](NodeId id) {
      const Node& node = graph_[id];
      return node.region == region && node.rank == last.rank && node.type.elements() > 1;
    };
    if (graph_[cut].op != Op::slice) return halo;
    const auto derivation = Derivation::of(graph_, cut, Box::whole(graph_[cut].type.shape), is_repeated, kMostTraced);
    if (!derivation) return halo;
    const Copier::Place place{last.rank, region, {}, last.source};
    const NodeId apart = copier_.make(place, *derivation);
    return cut == halo ? apart : copier_.repeat(place, halo, {apart});
  }

  // Copying.

  NodeId in_body(NodeId old) {
    if (const auto known = in_body_.find(old); known != in_body_.end()) return known->second;
    const Role role = survey_.role_of(old);
    if (!role.is_in_body()) return old;
    if (role.is(Kind::total, 1)) return holdings_.at({old, graph_[old].rank});
    ensure(role.kind == Kind::scalar || role.kind == Kind::late, "%{} is read outside its branch", old);
    Node node = graph_[old];
    for (NodeId& operand : node.operands) operand = in_body(operand);
    return in_body_[old] = editor_.append(body_, std::move(node));
  }

  NodeId copy(Copies& copies, NodeId old, Rank reader) {
    if (const std::optional<NodeId> given = copies.given(old, reader)) return *given;
    if (const auto known = copies.made.find(old); known != copies.made.end()) return known->second;
    Node node = graph_[old];
    for (NodeId& operand : node.operands) {
      const bool is_array = survey_.role_of(operand).is_array;
      operand = copy(copies, operand, node.rank);
      if (!is_array && survey_.role_of(old).is_array) operand = at_hand(operand, node.rank);
    }
    // The head may need the same sum unrounded, as a coefficient.
    if (schedule_.foretold.contains(old)) {
      const auto shape_of = [&](NodeId id) { return graph_[id].type.shape; };
      if (const auto form = unrounded_form(node, shape_of(node.operands.front()), shape_of(node.operands.back()))) {
        Node partial = node;
        std::tie(partial.op, partial.attrs) = *form;
        partial.type = infer_type(graph_, partial.op, partial.operands, partial.attrs);
        node.op = Op::round_sum;
        node.attrs = {static_cast<int64_t>(node.type.dtype)};
        node.operands = {add_once(copies.region, std::move(partial))};
      }
    }
    const NodeId made = add_once(copies.region, std::move(node));
    return copies.made[old] = schedule_.lag && survey_.role_of(old).is_array && is_row_of_stack(made)
                                  ? halo_apart(made, copies.region)
                                  : made;
  }

  /// As the rows at a stack's two ends read it. With a lag, the stack isn't stored.
  bool is_row_of_stack(NodeId id) const {
    const Node& row = graph_[id];
    if (row.op != Op::reshape || graph_[row.operands[0]].op != Op::slice) return false;
    const Node& stack = graph_[graph_[row.operands[0]].operands[0]];
    return stack.region == row.region && kLeastSaving * row.type.elements() <= stack.type.elements();
  }

  NodeId add_once(RegionId region, Node node) {
    OperationKey key{node.op, node.attrs, node.operands, node.rank};
    if (node.op == Op::mul) std::ranges::sort(std::get<Operands>(key));
    const auto [entry, is_new] = added_.try_emplace({region, std::move(key)});
    return is_new ? entry->second = editor_.append(region, std::move(node)) : entry->second;
  }

  /// A scalar arrives before the branch. To wait for it within an arm would cut the pass in two.
  NodeId at_hand(NodeId scalar, Rank reader) {
    const Node& node = graph_[scalar];
    if (node.rank == reader || !is_directly_in(node, survey_.loop())) return scalar;
    return add_once(body_, relay_of(graph_, scalar, reader));
  }

  // Structure.

  /// Returns the false one. The true one follows it.
  RegionId add_arms() {
    graph_.regions.resize(graph_.regions.size() + 2);
    return graph_.regions.size() - 2;
  }

  Values add_branch(RegionId region, const ForecastBranch& form, NodeId predicate, RegionId first,
                    const std::array<Values, 2>& arms, const std::vector<Rank>& ranks) {
    const Type nothing = graph_[survey_.loop().node].type;
    const NodeId branch = editor_.append(region, {Op::branch,
                                                  kUnplaced,
                                                  kUnpinned,
                                                  region,
                                                  source_,
                                                  nothing,
                                                  {predicate},
                                                  form.attrs(std::ssize(graph_.branches))});
    graph_.branches.push_back({branch, {first, first + 1}});
    for (const RegionId side : {0, 1}) graph_.regions[first + side] = {.results = arms[side], .owner = branch};
    Values results;
    for (const NodeId value : arms[0]) {
      results.push_back(editor_.append(region, {Op::result,
                                                ranks[results.size()],
                                                kUnpinned,
                                                region,
                                                source_,
                                                graph_[value].type,
                                                {branch},
                                                {std::ssize(results)}}));
    }
    return results;
  }

  std::vector<Rank> ranks_of(const std::set<NodeId>& values) const {
    const auto ranks = values | std::views::transform([&](NodeId value) { return graph_[value].rank; });
    return {ranks.begin(), ranks.end()};
  }
  std::vector<Rank> ranks_of_held() const {
    const auto ranks = held_ | std::views::values;
    return {ranks.begin(), ranks.end()};
  }
  std::vector<Rank> ranks_ahead() const {
    std::vector<Rank> ranks = ranks_of(schedule_.from_tail);
    std::ranges::copy(ranks_of_held(), std::back_inserter(ranks));
    return ranks;
  }

  NodeId zeros(const Copier::Place& place, const Type& type) {
    return copier_.add(place, Op::broadcast, {copier_.constant(type.dtype, 0)},
                       Attrs(type.shape.begin(), type.shape.end()));
  }

  /// It starts as zeros, as it does after a restart.
  NodeId add_param(const Type& type, Rank rank) {
    return copier_.unsaved_param(survey_.loop_id(), zeros(copier_.before(survey_.loop().node, rank), type));
  }

  NodeId judged(Op op, Operands operands, Attrs attrs = {}) {
    return copier_.add({schedule_.judge, body_, {}, source_}, op, std::move(operands), std::move(attrs));
  }

  NodeId number(double value) { return copier_.constant(DType::float64, std::bit_cast<int64_t>(value)); }

  Graph& graph_;
  const Survey& survey_;
  const Schedule& schedule_;
  Editor editor_;
  Copier copier_;
  RegionId body_;
  uint32_t source_;
  Values params_;  ///< Those that the loop had.
  std::vector<Holding> held_;
  absl::flat_hash_map<Holding, NodeId> holdings_;  ///< The results of the first branch.
  absl::flat_hash_map<NodeId, NodeId> in_body_;    ///< What stands for an old node, outside the arms.
  absl::flat_hash_map<std::pair<RegionId, OperationKey>, NodeId> added_;
  NodeId lags_ = 0, has_lagged_ = 0;  ///< Whether this iteration leaves arrays behind, and whether the last did.
  absl::flat_hash_map<NodeId, NodeId> earlier_scalars_;
};

}  // namespace

void rewrite(Graph& graph, const Survey& survey, const Schedule& schedule) { Rewriter(graph, survey, schedule).run(); }

}  // namespace loomsplit::partition::forecast
