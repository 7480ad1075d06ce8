// A `map` calls a graph of its own, its body, for each row of some arrays.
#pragma once

#include <span>

#include "graph/graph.h"

namespace loomsplit {

/// Its attributes are `mapped`, `lanes`, the size of the body's file, and that file in words.
class MapForm {
 public:
  static constexpr int64_t kMostWords = 1 << 17;

  /// These two throw `ErrorKind::invalid`. The attributes must outlive it.
  explicit MapForm(std::span<const int64_t> attrs);
  /// It has an input for each operand, one output, and no `emit`.
  Graph body() const;

  static Attrs attrs_for(const Graph& body, size_t mapped, int64_t rows);

  size_t mapped = 1;  ///< So many operands have a row for each call.
  /// So many calls go through the body together. That decides which fails first, so pieces start at its multiples.
  int64_t lanes = 1;

 private:
  ByteView file_;
};

}  // namespace loomsplit
