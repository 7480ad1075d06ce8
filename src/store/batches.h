#pragma once

#include <algorithm>
#include <span>

#include "store/requests.h"

namespace loomsplit::store {

/// Calls `work` with successive runs of at most `kBatchChunks` items.
template <class T>
void for_each_batch(std::span<const T> items, const auto& work) {
  for (size_t first = 0; first < items.size(); first += kBatchChunks) {
    work(items.subspan(first, std::min(kBatchChunks, items.size() - first)));
  }
}

}  // namespace loomsplit::store
