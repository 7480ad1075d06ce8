#pragma once

#include <algorithm>

#include "graph/box.h"

namespace loomsplit::partition {

/// The boxes of one value that travel to one worker. Two go as one unless that is larger than both together.
class SentBoxes {
 public:
  void add(Box box) {
    const auto joins = [&](const Box& other) {
      return hull(box, other).elements() <= box.elements() + other.elements();
    };
    for (auto* other = std::ranges::find_if(boxes_, joins); other != end();
         other = std::ranges::find_if(boxes_, joins)) {
      box = hull(box, *other);
      boxes_.erase(other);
    }
    boxes_.push_back(std::move(box));
  }

  /// The one that holds this box, or else the box itself.
  Box around(const Box& box) const {
    const auto* found = std::ranges::find_if(boxes_, [&](const Box& joined) { return hull(joined, box) == joined; });
    return found == end() ? box : *found;
  }

  const Box* begin() const { return boxes_.begin(); }
  const Box* end() const { return boxes_.end(); }

 private:
  absl::InlinedVector<Box, 1> boxes_;
};

}  // namespace loomsplit::partition
