#include "coordinator/compiler/warm_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>

#include "base/system.h"

namespace loomsplit::coordinator::compiler {

std::vector<std::jthread> warm_heap(uint64_t bytes) {
  constexpr uint64_t kStep = 2 << 20, kMostThreads = 4;
  // The allocator keeps what is freed here, and hands it out next. Populating a page changes nothing in it.
  std::vector<std::unique_ptr<char[]>> blocks(bytes / kStep);
  std::vector<char*> starts;
  starts.reserve(blocks.size());
  for (auto& block : blocks) {
    block = std::make_unique_for_overwrite<char[]>(kStep);
    starts.push_back(block.get() - reinterpret_cast<uintptr_t>(block.get()) % kStep);
  }
  std::vector<std::jthread> threads(std::min<size_t>({kMostThreads, processor_count() - 1, starts.size()}));
  for (size_t first = 0; first < threads.size(); ++first) {
    threads[first] = std::jthread([starts, first, stride = threads.size()] {
      for (size_t i = first; i < starts.size(); i += stride) madvise(starts[i], kStep, MADV_POPULATE_WRITE);
    });
  }
  return threads;
}

}  // namespace loomsplit::coordinator::compiler
