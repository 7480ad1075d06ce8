#include "worker/shared_chunks.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <optional>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/rounding.h"
#include "base/system.h"
#include "base/time.h"
#include "store/digest.h"

namespace loomsplit::worker {
namespace {

/// Of the latest chunks. Older ones stay only while a worker has them mapped. No plan counts them, and a full control
/// group ends a process where it could have refused the pages.
uint64_t kept_bytes() {
  static const uint64_t bytes = std::bit_floor(std::min<uint64_t>(256 << 20, memory_limit() / 16));
  return bytes;
}
constexpr uint64_t kIndexBytes = 1 << 20;
/// A mapping replaces whole pages, which on ARM may have 16 or 64 KiB.
const auto kPageBytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
constexpr size_t kEntries = 1 << 15;
/// Fewer than a load has threads, so that the workers share the fetching among their connections.
constexpr ptrdiff_t kFetchesAtOnce = 6;
constexpr Duration kLookEvery = std::chrono::milliseconds(2);
/// The worker that is fetching may be paused. This counts from when it began, so it is over by the time that the pause
/// is noticed, and the run restarts on the others.
constexpr Duration kLongestWait = std::chrono::seconds(3);

struct Range {
  off_t start = 0;
  off_t bytes = 1;

  off_t end() const { return start + bytes; }
};

/// Every load holds a shared lock on this byte. Who fetches a chunk locks a byte that its digest picks, past all pages.
constexpr Range kUsers;
constexpr off_t kPastAllPages = off_t{1} << 62;

uint64_t fingerprint_of(const store::ChunkRef& chunk) {
  uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, chunk.digest.data(), sizeof fingerprint);
  return (fingerprint >> 2) | kPastAllPages;
}

Range pages_at(uint64_t position, uint64_t bytes) {
  return {static_cast<off_t>(kIndexBytes + position), static_cast<off_t>(round_up(bytes, kPageBytes))};
}

/// Locks belong to the opening of a file, and not to its descriptor. If this fails, so do they.
Descriptor open_again(const Descriptor& file) {
  return Descriptor(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDWR | O_CLOEXEC));
}

flock lock_on(short type, Range range) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.bytes};
}

bool try_lock(const Descriptor& file, short type, Range range) {
  const flock lock = lock_on(type, range);
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

void free_pages(const Descriptor& file, Range range) {
  fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.start, range.bytes);
}

/// Frees the pages that nobody has locked, and returns whether that was all of them.
bool free_unused(const Descriptor& memory, Range whole) {
  const Descriptor file = open_again(memory);
  bool is_all = true;
  for (std::vector<Range> pending{whole}; !pending.empty();) {
    const Range range = pending.back();
    pending.pop_back();
    if (range.bytes <= 0) continue;
    if (try_lock(file, F_WRLCK, range)) {
      free_pages(file, range);
      continue;
    }
    is_all = false;
    flock held = lock_on(F_WRLCK, range);
    if (fcntl(file.get(), F_OFD_GETLK, &held) != 0 || held.l_type == F_UNLCK) continue;
    pending.push_back({range.start, held.l_start - range.start});
    pending.push_back({held.l_start + held.l_len, range.end() - held.l_start - held.l_len});
  }
  return is_all;
}

bool copy_pages(const Descriptor& file, off_t start, const store::ChunkRef& chunk, std::span<char> out) {
  return std::cmp_equal(pread(file.get(), out.data(), out.size(), start), out.size()) &&
         store::digest_of({out.data(), out.size()}) == chunk.digest;
}

/// The mapping keeps the file open, and so its lock.
bool map_pages(const Descriptor& file, off_t start, const store::ChunkRef& chunk, std::span<char> out) {
  void* const pages = mmap(nullptr, out.size(), PROT_READ, MAP_SHARED, file.get(), start);
  if (pages == MAP_FAILED) return false;
  const bool is_in_place =
      madvise(pages, out.size(), MADV_POPULATE_READ) == 0 &&
      store::digest_of({static_cast<char*>(pages), out.size()}) == chunk.digest &&
      mremap(pages, out.size(), out.size(), MREMAP_MAYMOVE | MREMAP_FIXED, out.data()) != MAP_FAILED;
  if (!is_in_place) munmap(pages, out.size());
  return is_in_place;
}

/// Through a mapping: `pwrite` locks the whole file while it finds new pages, so a machine's loads would take turns.
bool write_pages(const Descriptor& memory, Range range, std::span<const char> bytes) {
  const Descriptor file = open_again(memory);
  if (!try_lock(file, F_WRLCK, range) || fallocate(file.get(), 0, range.end() - 1, 1) != 0) return false;
  void* const pages = mmap(nullptr, range.bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), range.start);
  if (pages == MAP_FAILED) return false;
  const bool has_memory = madvise(pages, range.bytes, MADV_POPULATE_WRITE) == 0;
  if (has_memory) std::memcpy(pages, bytes.data(), bytes.size());
  munmap(pages, range.bytes);
  return has_memory;
}

}  // namespace

/// All zeros at first, and again whenever the shared cache is empty. Positions count all bytes that were offered since.
struct SharedChunks::Index {
  struct Entry {
    std::atomic<uint64_t> fingerprint;
    std::atomic<uint64_t> position;
    std::atomic<Instant> fetched_since;  ///< Zero unless a fetch is under way, or its worker died. Only a hint.
  };

  std::atomic<uint64_t> head;  ///< First, where `tidy` reads it.
  Entry entries[kEntries];
};

Descriptor SharedChunks::make_memory() {
  Descriptor memory(memfd_create("loomsplit-chunks", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), kIndexBytes) != 0) fail_on_file("make", "shared memory");
  return memory;
}

std::shared_ptr<char[]> SharedChunks::make_buffer(std::shared_ptr<const Descriptor> memory, uint64_t bytes) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<char*>(start), [memory = std::move(memory), bytes](char* unused) {
            munmap(unused, bytes);
            tidy(*memory);
          }};
}

void SharedChunks::tidy(const Descriptor& memory) {
  const Descriptor file = open_again(memory);
  const bool is_idle = try_lock(file, F_WRLCK, kUsers);
  uint64_t head = 0;
  if (pread(file.get(), &head, sizeof head, 0) != sizeof head) return;
  if (free_unused(file, pages_at(0, is_idle ? head : head - std::min(head, kept_bytes()))) && is_idle) {
    free_pages(file, {0, kIndexBytes});
  }
}

SharedChunks::SharedChunks(const Descriptor& memory)
    : file_(open_again(memory)),
      index_(static_cast<Index*>(mmap(nullptr, sizeof(Index), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0))),
      fetches_(kFetchesAtOnce) {
  static_assert(sizeof(Index) <= kIndexBytes && std::atomic<Instant>::is_always_lock_free);
  if (index_ == MAP_FAILED) fail_on_file("map", "shared memory");
  try_lock(file_, F_RDLCK, kUsers);
}

SharedChunks::~SharedChunks() {
  munmap(index_, sizeof(Index));
  try_lock(file_, F_UNLCK, kUsers);
  tidy(file_);
}

void SharedChunks::read(const store::ChunkRef& chunk, std::span<char> out, bool may_map,
                        const std::function<void()>& fetch, const std::function<void()>& check) {
  const Descriptor lock = open_again(file_);
  std::atomic<Instant>& fetched_since = index_->entries[fingerprint_of(chunk) % kEntries].fetched_since;
  for (std::optional<Instant> give_up; !take(chunk, out, may_map); std::this_thread::sleep_for(kLookEvery)) {
    fetches_.acquire();
    const absl::Cleanup release = [this] { fetches_.release(); };
    check();
    if (!give_up) give_up = Clock::now() + kLongestWait;
    const bool has_lock = try_lock(lock, F_WRLCK, {static_cast<off_t>(fingerprint_of(chunk))});
    if (has_lock) fetched_since = Clock::now();
    if (const Instant since = fetched_since; since != Instant()) give_up = std::min(*give_up, since + kLongestWait);
    if (!has_lock && Clock::now() < *give_up) continue;
    const absl::Cleanup done = [&] {
      if (has_lock) fetched_since = Instant();
    };
    if (take(chunk, out, may_map)) return;
    fetch();
    return offer(chunk, out);
  }
}

bool SharedChunks::take(const store::ChunkRef& chunk, std::span<char> out, bool may_map) const {
  Index::Entry& entry = index_->entries[fingerprint_of(chunk) % kEntries];
  if (entry.fingerprint != fingerprint_of(chunk)) return false;
  const Range range = pages_at(entry.position, out.size());
  const Descriptor file = open_again(file_);
  const bool maps = may_map && (reinterpret_cast<uintptr_t>(out.data()) | out.size()) % kPageBytes == 0;
  // Mapping pages that have been freed would make new ones.
  if (try_lock(file, F_RDLCK, range) && lseek(file.get(), range.start, SEEK_DATA) == range.start &&
      (maps ? map_pages : copy_pages)(file, range.start, chunk, out))
    return true;
  entry.fingerprint = 0;
  return false;
}

void SharedChunks::offer(const store::ChunkRef& chunk, std::span<const char> bytes) {
  const uint64_t size = pages_at(0, bytes.size()).bytes, position = index_->head.fetch_add(size);
  if (position >= kept_bytes()) free_unused(file_, pages_at(position - kept_bytes(), size));
  if (!write_pages(file_, pages_at(position, size), bytes)) return;
  Index::Entry& entry = index_->entries[fingerprint_of(chunk) % kEntries];
  entry.position = position;
  entry.fingerprint = fingerprint_of(chunk);
}

}  // namespace loomsplit::worker
