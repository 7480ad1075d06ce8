#pragma once

#include <span>

namespace loomsplit {

/// For memory that is about to be freed. While the system takes pages back, no other thread can map or unmap, and
/// gigabytes on a busy core take seconds. So this gives most of them back beforehand, in short steps.
void give_back_pages(std::span<char> memory);

}  // namespace loomsplit
