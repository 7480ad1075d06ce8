#include "partition/layout/dealing.h"

#include <algorithm>

namespace loomsplit::partition {
namespace {

/// How many times fewer rows must be sent, to repay picking them one by one.
constexpr double kLeastSaving = 1.4;

/// The order in which a breadth-first search meets the rows. In a mesh, a stretch of it is a band with short borders.
std::vector<int32_t> breadth_first(const Pattern& pattern, auto targets) {
  constexpr size_t kRowsAhead = 8;  // Each row lies anywhere in memory.
  std::vector<int32_t> order;
  order.reserve(pattern.rows());
  std::vector<bool> met(pattern.rows());
  const auto meet = [&](int64_t row) {
    if (!met[row]) met[row] = true, order.push_back(static_cast<int32_t>(row));
  };
  const auto entries_at = [&](size_t place) { return pattern.entries_of({order[place], order[place] + 1}); };
  size_t next = 0;
  for (int64_t seed = 0; seed < pattern.rows(); ++seed) {
    for (meet(seed); next < order.size(); ++next) {
      if (next + kRowsAhead < order.size()) __builtin_prefetch(targets.data() + entries_at(next + kRowsAhead).begin);
      const Run entries = entries_at(next);
      std::ranges::for_each(targets.subspan(entries.begin, entries.size()), meet);
    }
  }
  return order;
}

/// Of the rows that the parts read from one another. A part that is half read is sent whole.
double rows_sent_in_place(const Pattern& pattern, const Cuts& cuts) {
  const size_t parts = cuts.size() - 1, middle = parts / 2;
  std::vector<int64_t> read(parts);
  size_t part = 0;
  for (Run run : pattern.targets_of({cuts[middle], cuts[middle + 1]})) {
    for (; run.size() > 0; run.begin = std::min(run.end, cuts[part + 1])) {
      while (cuts[part + 1] <= run.begin) ++part;
      read[part] += std::min(run.end, cuts[part + 1]) - run.begin;
    }
  }
  int64_t sent = 0;
  for (part = 0; part < parts; ++part) {
    const int64_t size = cuts[part + 1] - cuts[part];
    if (part != middle) sent += 2 * read[part] >= size ? size : read[part];
  }
  return static_cast<double>(sent) * static_cast<double>(parts);
}

}  // namespace

std::optional<Dealing> deal_rows(const Pattern& pattern, const Cuts& cuts) {
  const int64_t rows = pattern.rows(), hands = std::ssize(cuts) - 1, work = rows + pattern.entries();
  const double most_sent = rows_sent_in_place(pattern, cuts) / kLeastSaving;
  if (work > INT32_MAX || static_cast<double>(2 * rows) > most_sent) return std::nullopt;

  std::vector<Rank> holders(rows);
  int64_t before = 0;
  for (const int32_t row :
       std::visit([&](auto targets) { return breadth_first(pattern, targets); }, pattern.targets())) {
    holders[row] = before * hands / work;
    before += 1 + pattern.entries_of({row, row + 1}).size();
  }
  Dealing dealing(hands);
  for (int64_t row = 0; row < rows; ++row) {
    append(dealing[holders[row]].rows, {row, row + 1});
    append(dealing[holders[row]].entries, pattern.entries_of({row, row + 1}));
  }
  int64_t sent = rows;
  for (Hand& hand : dealing) {
    hand.targets = pattern.targets_of_entries(hand.entries);
    sent += size_of(hand.targets);
    if (hand.entries.empty() || static_cast<double>(sent) > most_sent) return std::nullopt;
  }
  return dealing;
}

}  // namespace loomsplit::partition
