// Running out of memory leaves a queue as it was.
#include <atomic>
#include <cstdlib>

#include "net/event_loop.h"
#include "net/framing.h"
#include "unit/net/helpers.h"

// A sanitizer's heap is left in place.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {

thread_local int64_t allocations_until_failure = -1;

}  // namespace

[[gnu::noinline]] void* operator new(size_t bytes) {
  void* memory = allocations_until_failure-- == 0 ? nullptr : std::malloc(bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept { std::free(memory); }

namespace loomsplit::net {
namespace {

bool survives_failure_after(int allocations, const auto& action) {
  allocations_until_failure = allocations;
  try {
    action();
  } catch (const std::bad_alloc&) {
    return false;
  }
  allocations_until_failure = -1;
  return true;
}

TEST(NoMemory, LeavesNoHeaderWithoutItsMessage) {
  SendQueue queue;
  std::vector<Bytes> added, received;
  for (size_t number = 0; number < 200; ++number) {
    const Bytes message(number % 3 == 0 ? 100'000 : 100 + number, static_cast<char>(number));
    Bytes copy = message;
    if (survives_failure_after(number % 2, [&] { queue.add(std::move(copy)); })) added.push_back(message);
  }
  ASSERT_LT(added.size(), 200);
  Inbox inbox;
  for (size_t piece = 0; piece < 1000 && received.size() < added.size(); ++piece) {
    ByteView bytes = queue.front();
    const size_t count = bytes.size();
    while (!bytes.empty()) {
      if (auto message = inbox.feed(bytes, 1 << 20)) received.push_back(std::move(*message));
    }
    queue.consume(count);
  }
  EXPECT_TRUE(received == added);
  EXPECT_EQ(queue.bytes(), 0);
}

TEST(NoMemory, LeavesNoTaskWithoutItsTurn) {
  static std::atomic<int> done = 0;
  loop::run_and_wait([] {});
  int posted = 0;
  for (int number = 0; number < 100; ++number)
    posted += survives_failure_after(number % 3, [] { loop::post([] { ++done; }); }) ? 1 : 0;
  ASSERT_LT(posted, 100);
  static std::atomic<bool> last = false;
  loop::post([] { last = true; });
  EXPECT_TRUE(eventually([] { return last.load(); }));
  EXPECT_EQ(done, posted);
}

}  // namespace
}  // namespace loomsplit::net

#endif
