#include "base/pages.h"

#include <sys/mman.h>

#include <memory>

namespace loomsplit {

void give_back_pages(std::span<char> memory) {
  constexpr size_t kStepBytes = 16 << 20;
  void* step = memory.data();
  for (size_t left = memory.size(); std::align(kStepBytes, kStepBytes, step, left) != nullptr; left -= kStepBytes) {
    madvise(step, kStepBytes, MADV_DONTNEED);
    step = static_cast<char*>(step) + kStepBytes;
  }
}

}  // namespace loomsplit
