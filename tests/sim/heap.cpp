#include "sim/heap.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <new>
#include <utility>

namespace loomsplit::sim {
namespace {

thread_local HeapAccount* current = nullptr;

/// Lies just before each allocation.
struct Header {
  HeapAccount* account;
  uint32_t bytes;
  uint32_t offset;
};

/// A worker's memory is filled when it is taken and when it is freed, so that a stale read changes the result.
constexpr int kPoison = 0xA5;

[[maybe_unused]] void* allocate(size_t bytes, size_t alignment = sizeof(Header)) noexcept {
  const size_t offset = std::max(alignment, sizeof(Header));
  void* block = nullptr;
  if (bytes > UINT32_MAX || posix_memalign(&block, offset, offset + bytes) != 0) return nullptr;
  char* data = static_cast<char*>(block) + offset;
  reinterpret_cast<Header*>(data)[-1] = {current, static_cast<uint32_t>(bytes), static_cast<uint32_t>(offset)};
  if (current) {
    current->bytes += bytes;
    current->peak = std::max(current->peak, current->bytes);
    std::memset(data, kPoison, bytes);
  }
  return data;
}

[[maybe_unused]] void* or_throw(void* data) { return data ? data : throw std::bad_alloc(); }

[[maybe_unused]] void release(void* data) noexcept {
  if (!data) return;
  const Header header = static_cast<Header*>(data)[-1];
  if (header.account) {
    header.account->bytes -= header.bytes;
    explicit_bzero(data, header.bytes);
  }
  std::free(static_cast<char*>(data) - header.offset);
}

}  // namespace

ChargeTo::ChargeTo(HeapAccount* account) : previous_(std::exchange(current, account)) {}
ChargeTo::~ChargeTo() { current = previous_; }

}  // namespace loomsplit::sim

// The standard library's other forms call these. A sanitizer's don't, so its own heap is left in place.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace sim = loomsplit::sim;
void* operator new(size_t bytes) { return sim::or_throw(sim::allocate(bytes)); }
void* operator new(size_t bytes, std::align_val_t to) { return sim::or_throw(sim::allocate(bytes, size_t(to))); }
void operator delete(void* data) noexcept { sim::release(data); }
void operator delete(void* data, size_t) noexcept { sim::release(data); }
void operator delete(void* data, std::align_val_t) noexcept { sim::release(data); }
void operator delete(void* data, size_t, std::align_val_t) noexcept { sim::release(data); }
#endif
