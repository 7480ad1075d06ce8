#include "partition/forecast/schedule.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "partition/common/rank_set.h"
#include "partition/common/structure.h"
#include "partition/forecast/polynomials.h"

namespace loomsplit::partition::forecast {
namespace {

class Scheduler {
 public:
  explicit Scheduler(Survey& survey) : survey_(survey), equals_(survey), foreteller_(survey, equals_) {}

  std::optional<Schedule> run() && {
    for (const NodeId id : survey_.body().nodes) {
      const Role role = survey_.role_of(id);
      if (!role.is(Kind::total, 1) && !role.is(Kind::field, 0)) note_reads(id);
    }
    for (const NodeId param : survey_.loop().params) note_read_outside_passes(survey_.next_of(param));
    while (!pending_.empty() && !failed_) {
      const NodeId id = pending_.back();
      pending_.pop_back();
      add_to_head(id);
    }
    if (failed_ || schedule_.guesses.empty()) return std::nullopt;
    schedule_.foretold = foreteller_.foretold();
    choose_checks();
    return std::move(schedule_);
  }

 private:
  /// For an operation outside the head.
  void note_reads(NodeId id) {
    if (!visited_.insert(id).second) return;
    const Role own = survey_.role_of(id);
    const Rank rank = survey_[id].rank;
    for (const NodeId operand : Operands(survey_[id].operands)) {
      const Role read = survey_.role_of(operand);
      if (own.kind == Kind::scalar || own.kind == Kind::late) {
        note_read_outside_passes(operand);
      } else if (read.is_array) {
        note_array(operand, rank, own.is(Kind::field, 2));
      } else {
        if (own.kind == Kind::field || read.level < 2) note_read_outside_passes(operand);
        if (own.kind == Kind::field && read.level == 2) foretell(operand);
      }
    }
  }

  void note_array(NodeId array, Rank reader, bool is_for_tail) {
    const Role role = survey_.role_of(array);
    if (role.kind != Kind::param && role.kind != Kind::field) return;
    if (survey_[array].rank != reader && role.level == 0) return hold(array, reader);
    schedule_.has_exchange_within |= survey_[array].rank != reader;
    if (is_for_tail && role.is(Kind::field, 1)) schedule_.from_middle.insert(array);
    if (!role.is(Kind::field, 0)) return;
    if (is_view(survey_[array]) || !is_made_by_head(array)) return note_reads(array);
    schedule_.passed.insert(array);
    pending_.push_back(array);
  }

  /// Whether a first sum of the program needs it.
  bool is_made_by_head(NodeId field) {
    if (before_first_sums_.empty()) {
      for (const NodeId id : survey_.body().nodes | std::views::reverse) {
        if (!survey_.role_of(id).is(Kind::total, 1) && !before_first_sums_.contains(id)) continue;
        before_first_sums_.insert(survey_[id].operands.begin(), survey_[id].operands.end());
      }
    }
    return before_first_sums_.contains(field);
  }

  /// The value must exist in the body itself.
  void note_read_outside_passes(NodeId value) {
    const Role role = survey_.role_of(value);
    if (role.is(Kind::total, 1)) {
      hold(value, survey_[value].rank);
    } else if (role.is(Kind::field, 2)) {
      schedule_.from_tail.insert(value);
    } else if (role.kind == Kind::field || role.kind == Kind::total) {
      schedule_.from_middle.insert(value);
      if (role.level == 0) note_array(value, survey_[value].rank, false);
    } else if (role.kind == Kind::scalar) {
      note_reads(value);
    }
  }

  void hold(NodeId value, Rank rank) {
    if (schedule_.held.emplace(value, rank).second) pending_.push_back(value);
  }

  void foretell(NodeId value) {
    const std::optional<NodeId> guess = foreteller_.guess(value);
    failed_ |= !guess;
    if (guess && schedule_.guesses.emplace(value, *guess).second) note_read_outside_passes(*guess);
  }

  void add_to_head(NodeId id) {
    if (!schedule_.head.insert(id).second) return;
    const Role role = survey_.role_of(id);
    failed_ |= role.kind == Kind::condition;
    if (role.kind == Kind::param) note_state_of_head(id);
    if (!role.is_in_body()) return;
    for (const NodeId operand : survey_[id].operands) {
      pending_.push_back(operand);
      note_crossing(operand, survey_[id].rank);
    }
  }

  void note_state_of_head(NodeId param) {
    const NodeId next = survey_.next_of(param);
    const Role role = survey_.role_of(next);
    failed_ |= role.kind == Kind::late;
    note_crossing(next, survey_[param].rank);
    if (role.level == 2 && !role.is_array) foretell(next);
  }

  void note_crossing(NodeId value, Rank reader) {
    const Role role = survey_.role_of(value);
    schedule_.has_exchange_within |= role.is_array && role.kind != Kind::outside && survey_[value].rank != reader;
  }

  /// Of the hubs' copies of a value and its guess, the leader needs to compare only its own.
  void choose_checks() {
    const Node& predicate = survey_[predicate_of(survey_.graph(), survey_.loop())];
    const bool leads = predicate.region == survey_.loop().condition;
    schedule_.judge = leads ? predicate.rank : survey_[schedule_.guesses.begin()->first].rank;
    std::map<std::pair<uint32_t, uint32_t>, NodeId> chosen;
    for (const auto& [value, guess] : schedule_.guesses) {
      NodeId& one = chosen.try_emplace({equals_.number_of(value), equals_.number_of(guess)}, value).first->second;
      if (survey_[value].rank == schedule_.judge) one = value;
    }
    std::ranges::copy(chosen | std::views::values, std::back_inserter(schedule_.checked));
    // Accumulators are merged before anything is foretold from them. Rounded sums are added up only afterwards.
    absl::flat_hash_map<uint32_t, RankSet> homes;
    RankSet all;
    for (const NodeId total : schedule_.foretold) {
      homes[equals_.number_of(total)].set(survey_[total].rank);
      all.set(survey_[total].rank);
    }
    schedule_.guess_travels = std::ranges::any_of(homes, [&](const auto& home) { return home.second != all; });
  }

  Survey& survey_;
  Equals equals_;
  Foreteller foreteller_;
  Schedule schedule_;
  std::vector<NodeId> pending_;  ///< For the head.
  absl::flat_hash_set<NodeId> visited_, before_first_sums_;
  bool failed_ = false;
};

}  // namespace

bool is_view(const Node& node) {
  if (node.op == Op::slice) return box_of_slice(node).has_value();
  return node.op == Op::pad || node.op == Op::concatenate || node.op == Op::reshape || node.op == Op::broadcast;
}

std::optional<Schedule> Schedule::of(Survey& survey) { return Scheduler(survey).run(); }

}  // namespace loomsplit::partition::forecast
