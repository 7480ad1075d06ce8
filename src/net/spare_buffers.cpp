#include "net/spare_buffers.h"

#include <mutex>
#include <vector>

#include "net/event_loop.h"

namespace loomsplit::net {
namespace {

constexpr size_t kMostSpares = 16;
constexpr Duration kKeptFor = std::chrono::seconds(2);

struct Spares {
  std::mutex mutex;
  std::vector<Bytes> buffers;
  bool will_expire = false;
  std::optional<loop::Timer> expiry;  ///< Used on the event loop only.
};

/// Never destroyed, like the event loop.
Spares& spares() {
  static Spares& instance = *new Spares;
  return instance;
}

void expire() {
  std::vector<Bytes> freed_after_unlocking;
  const std::lock_guard lock(spares().mutex);
  freed_after_unlocking.swap(spares().buffers);
  spares().will_expire = false;
}

}  // namespace

Bytes take_buffer(size_t bytes) {
  Bytes buffer;
  if (bytes > kSpareBufferBytes / 4 * 3 && bytes <= kSpareBufferBytes) {
    bytes = kSpareBufferBytes;
    const std::lock_guard lock(spares().mutex);
    if (!spares().buffers.empty()) {
      buffer = std::move(spares().buffers.back());
      spares().buffers.pop_back();
    }
  }
  buffer.reserve(bytes);
  return buffer;
}

void give_back(Bytes buffer) {
  if (buffer.capacity() != kSpareBufferBytes) return;
  buffer.clear();
  const std::lock_guard lock(spares().mutex);
  if (spares().buffers.size() < kMostSpares) spares().buffers.push_back(std::move(buffer));
  if (!std::exchange(spares().will_expire, true)) loop::post([] { spares().expiry.emplace(kKeptFor, expire); });
}

}  // namespace loomsplit::net
