#pragma once

#include <map>
#include <ranges>

#include "tape/footprint.h"

namespace loomsplit::tape {

/// Something for each byte of a buffer, kept once for bytes that no touch has parted.
template <class Each>
class Stretches {
 public:
  void for_each(const Touch& touch, auto visit) {
    auto stretch = std::prev(by_first_byte_.upper_bound(touch.begin));
    if (stretch->first < touch.begin) stretch = end_by(stretch, touch.begin);
    while (stretch->first < touch.end) {
      const auto next = end_by(stretch, touch.end);
      visit(stretch->second, next->first - stretch->first);
      stretch = next;
    }
  }

  /// If more than `most` lie within the touch, they become the one that `join` makes of them.
  void join_if_many(const Touch& touch, int most, auto join) {
    const auto first = by_first_byte_.lower_bound(touch.begin), end = std::prev(by_first_byte_.upper_bound(touch.end));
    if (end->first <= touch.begin || std::ranges::next(first, most, end) == end) return;
    first->second = join(std::ranges::subrange(first, end) | std::views::values);
    by_first_byte_.erase(std::next(first), end);
  }

 private:
  /// Parts the stretch if it goes further. Gives the next.
  auto end_by(auto stretch, int64_t end) {
    const auto next = std::next(stretch);
    if (next != by_first_byte_.end() && next->first <= end) return next;
    return by_first_byte_.emplace_hint(next, end, stretch->second);
  }

  std::map<int64_t, Each> by_first_byte_{{INT64_MIN, {}}};
};

}  // namespace loomsplit::tape
