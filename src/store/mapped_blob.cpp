#include "store/mapped_blob.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/parallel.h"
#include "store/chunk_files.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

constexpr size_t kChunksAtOnce = 8;

char* map_memory(char* at, uint64_t bytes) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0);
  void* const start = mmap(at, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (start == MAP_FAILED) fail_with_errno("make room for a stored array");
  return static_cast<char*>(start);
}

/// A file never changes, and its pages outlast its removal.
bool map_file(const std::filesystem::path& directory, const ChunkRef& chunk, char* at) {
  const Descriptor file(::open(chunk_path(directory, chunk.digest).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0 || std::cmp_not_equal(status.st_size, chunk.bytes)) return false;
  // Touching a page that the disk can't read would end the process.
  if (mmap(at, chunk.bytes, PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0) != MAP_FAILED &&
      madvise(at, chunk.bytes, MADV_POPULATE_READ) == 0 && digest_of({at, chunk.bytes}) == chunk.digest)
    return true;
  map_memory(at, chunk.bytes);
  return false;
}

}  // namespace

MappedBlob::MappedBlob(Client& client, const Blob& blob) : size_(blob.bytes()) {
  if (size_ == 0) return;
  start_.reset(map_memory(nullptr, size_), [size = size_](char* start) { munmap(start, size); });
  std::vector<uint64_t> offsets{0};
  for (const ChunkRef& chunk : blob.chunks) offsets.push_back(offsets.back() + chunk.bytes);
  const std::optional<std::string> directory = size_ >= kLargeBytes ? client.near_directory() : std::nullopt;
  const auto page = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  std::atomic<uint64_t> copied = 0;
  parallel_for(blob.chunks.size(), kChunksAtOnce, [&](size_t i) {
    const ChunkRef& chunk = blob.chunks[i];
    char* const at = start_.get() + offsets[i];
    const bool has_own_pages = offsets[i] % page == 0 && (chunk.bytes % page == 0 || offsets[i + 1] == size_);
    const bool may_map = directory && has_own_pages && chunk.bytes >= kLargeBytes;
    if (may_map && map_file(*directory, chunk, at)) return;
    const Bytes bytes = client.read_chunk(chunk);
    if (may_map && client.give_to_near_node(chunk.digest, bytes) && map_file(*directory, chunk, at)) return;
    copied += bytes.copy(at, chunk.bytes);
  });
  copied_bytes_ = copied;
}

}  // namespace loomsplit::store
