// Values share counted buffers, and let go of them after their last use. So passing an array into or out of a loop or
// branch copies nothing, and an operation can overwrite an array that nothing else holds.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdlib>
#include <deque>
#include <memory>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::reference {

using Memory = std::unique_ptr<char, decltype(&std::free)>;

/// Aligned for any kernel. Throws `ErrorKind::run_failed` if there isn't enough.
Memory allocate(size_t bytes);

struct Buffer {
  Memory memory;
  std::vector<Buffer*>& unused;  ///< Where it waits for the next value of its size.
  size_t holders = 0;
};

class Buffers {
 public:
  /// The unused buffers of one size.
  using Shelf = std::vector<Buffer*>;

  Shelf& shelf(size_t bytes) { return shelves_[bytes]; }

  Buffer* take(Shelf& shelf, size_t bytes) {
    if (shelf.empty()) return share(grow(shelf, bytes));
    Buffer* buffer = shelf.back();
    shelf.pop_back();
    return share(buffer);
  }

  static Buffer* share(Buffer* buffer) {
    ++buffer->holders;
    return buffer;
  }

  static void release(Buffer* buffer) {
    if (--buffer->holders == 0) buffer->unused.push_back(buffer);
  }

 private:
  Buffer* grow(Shelf& shelf, size_t bytes);

  size_t bytes_ = 0;
  absl::node_hash_map<size_t, Shelf> shelves_;
  std::deque<Buffer> buffers_;
};

/// Where each value is used for the last time. Inputs, constants and outputs last to the end.
struct LastUses {
  using Values = absl::InlinedVector<NodeId, 2>;

  std::vector<Values> after_node;
  /// By region. Before an arm or a body: what only the other way on needed. Before a condition: initial values, which
  /// go once, as the loop is entered.
  std::vector<Values> before_region;
  std::vector<Values> after_results;  ///< By region. A condition's are what it kept for the body, and go at the exit.
};

LastUses find_last_uses(const Graph& graph);

}  // namespace loomsplit::reference
