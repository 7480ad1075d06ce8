#pragma once

#include <cstdint>
#include <thread>
#include <vector>

namespace loomsplit::coordinator::compiler {

/// Has other cores touch the heap's next pages while this thread goes on. On a virtual machine a first touch can cost
/// 4 ns a byte, which is a third of a large graph's compile. The threads end by themselves.
[[nodiscard]] std::vector<std::jthread> warm_heap(uint64_t bytes);

}  // namespace loomsplit::coordinator::compiler
