// Integers that rise or fall evenly along each of some loops, as the places of a box with strides do.
#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// The elements of an array in row-major order, whatever its shape: `base`, plus each digit's index times its stride,
/// plus each term.
struct Lattice {
  struct Digit {
    int64_t count = 1;
    int64_t stride = 0;
  };
  /// A computed int64 scalar from 0 to `most`.
  struct Term {
    NodeId value = 0;
    int64_t most = 0;
    int64_t stride = 0;
  };
  using Digits = absl::InlinedVector<Digit, 4>;

  int64_t base = 0;
  Digits digits;  ///< Outermost first. Each counts to 2 or more, and no two neighbours could be one.
  absl::InlinedVector<Term, 1> terms;

  void append(Digit digit);
  int64_t least() const;
  int64_t greatest() const;
  std::optional<int64_t> constant() const { return least() == greatest() ? std::optional(base) : std::nullopt; }
};

/// Of an integer or boolean value with elements, if the operations that make it show that it is one. It reads no input.
std::optional<Lattice> lattice_of(const Graph& graph, NodeId value);

}  // namespace loomsplit::partition
