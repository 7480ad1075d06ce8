#include "worker/depot.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/time.h"
#include "store/digest.h"

namespace loomsplit::worker {
namespace {

constexpr uint64_t kRingBytes = 256 << 20;
constexpr uint64_t kIndexBytes = 1 << 20;
constexpr size_t kEntries = 1 << 15;
/// Fewer than a load has threads, so that the workers share the fetching among their connections.
constexpr ptrdiff_t kFetchesAtOnce = 6;
constexpr Duration kLookEvery = std::chrono::milliseconds(2);
/// The worker that is fetching may be paused.
constexpr Duration kLongestWait = std::chrono::seconds(5);
/// Every load holds a shared lock on this byte. A chunk's lock is on a byte that its digest picks.
constexpr off_t kUsersByte = 0;

uint64_t tag_of(const store::ChunkRef& chunk) {
  uint64_t tag = 0;
  std::memcpy(&tag, chunk.digest.data(), sizeof tag);
  return (tag >> 2) + 1;
}

/// Locks belong to the opening of a file, and not to its descriptor.
Descriptor open_again(const Descriptor& file) { return open_file(fmt::format("/proc/self/fd/{}", file.get()), O_RDWR); }

bool try_lock(const Descriptor& file, short type, off_t byte) {
  const flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

/// A chunk may reach past the ring's end.
off_t place_of(uint64_t position) { return static_cast<off_t>(kIndexBytes + position % kRingBytes); }

}  // namespace

/// All zeros at first. Positions count all bytes that were ever offered.
struct Depot::Index {
  struct Entry {
    std::atomic<uint64_t> tag;
    std::atomic<uint64_t> position;
  };

  std::atomic<uint64_t> head;
  Entry entries[kEntries];
};

Descriptor Depot::make_memory() {
  Descriptor memory(memfd_create("loomsplit-depot", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), kIndexBytes) != 0) fail_on_file("make", "shared memory");
  return memory;
}

Depot::Depot(const Descriptor& memory)
    : file_(open_again(memory)),
      index_(static_cast<Index*>(mmap(nullptr, sizeof(Index), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0))),
      fetches_(kFetchesAtOnce) {
  static_assert(sizeof(Index) <= kIndexBytes);
  if (index_ == MAP_FAILED) fail_on_file("map", "shared memory");
  try_lock(file_, F_RDLCK, kUsersByte);
}

Depot::~Depot() {
  munmap(index_, sizeof(Index));
  try_lock(file_, F_UNLCK, kUsersByte);
  if (!try_lock(file_, F_WRLCK, kUsersByte)) return;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
            kIndexBytes + kRingBytes + store::kMaxChunkBytes);
}

void Depot::read(const store::ChunkRef& chunk, std::span<char> out, const std::function<void()>& fetch,
                 const std::function<void()>& check) {
  const Descriptor lock = open_again(file_);
  for (std::optional<Instant> give_up; !take(chunk, out); std::this_thread::sleep_for(kLookEvery)) {
    fetches_.acquire();
    const absl::Cleanup release = [this] { fetches_.release(); };
    check();
    if (!give_up) give_up = Clock::now() + kLongestWait;
    if (!try_lock(lock, F_WRLCK, static_cast<off_t>(tag_of(chunk))) && Clock::now() < *give_up) continue;
    if (take(chunk, out)) return;
    fetch();
    return offer(chunk, out);
  }
}

bool Depot::take(const store::ChunkRef& chunk, std::span<char> out) const {
  Index::Entry& entry = index_->entries[tag_of(chunk) % kEntries];
  if (entry.tag != tag_of(chunk)) return false;
  const uint64_t position = entry.position;
  if (index_->head - position <= kRingBytes &&
      std::cmp_equal(pread(file_.get(), out.data(), out.size(), place_of(position)), out.size()) &&
      store::digest_of({out.data(), out.size()}) == chunk.digest) {
    return true;
  }
  entry.tag = 0;
  return false;
}

void Depot::offer(const store::ChunkRef& chunk, std::span<const char> bytes) {
  const uint64_t position = index_->head.fetch_add(bytes.size());
  if (std::cmp_not_equal(pwrite(file_.get(), bytes.data(), bytes.size(), place_of(position)), bytes.size())) return;
  Index::Entry& entry = index_->entries[tag_of(chunk) % kEntries];
  entry.position = position;
  entry.tag = tag_of(chunk);
}

}  // namespace loomsplit::worker
