#pragma once

#include <span>

namespace loomsplit {

constexpr size_t kHugePageBytes = 2 << 20;

/// Fresh memory for `munmap`, in huge pages where the system has them. Its end is in small ones, so it never takes more
/// than its size. Throws `std::bad_alloc`.
char* map_huge_pages(size_t bytes);

/// For memory that is about to be freed. While the system takes pages back, no other thread can map or unmap, and
/// gigabytes on a busy core take seconds. So this gives most of them back beforehand, in short steps.
void give_back_pages(std::span<char> memory);

}  // namespace loomsplit
