#include "worker/input_reader.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "store/chunk_files.h"

namespace loomsplit::worker {
namespace {

/// A run's workers all read at the same moment, and a node holds each answer until the network has taken it.
constexpr size_t kChunksAtOnce = 2;
/// Less than this doesn't repay asking for the nodes' directories.
constexpr uint64_t kLeastNearbyBytes = 1 << 20;

/// Fails rather than wait for a disk.
bool read_cached(const std::filesystem::path& path, std::span<char> out) {
  open_how how{.flags = O_RDONLY | O_CLOEXEC | O_NONBLOCK, .resolve = RESOLVE_CACHED};
  const Descriptor file(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  const iovec into{out.data(), out.size()};
  return file && std::cmp_equal(preadv2(file.get(), &into, 1, 0, RWF_NOWAIT), out.size());
}

}  // namespace

void InputReader::read(std::span<const store::ChunkRef> chunks, uint64_t offset, std::span<char> out) {
  std::vector<std::span<char>> parts;
  for (const store::ChunkRef& chunk : chunks) {
    parts.push_back(out.first(std::min<uint64_t>(out.size(), chunk.bytes - (parts.empty() ? offset : 0))));
    out = out.subspan(parts.back().size());
  }
  parallel_for(chunks.size(), kChunksAtOnce, [&](size_t index) {
    if (abandoned_) fail(ErrorKind::unavailable, "the attempt has ended");
    if (!read_nearby(chunks[index], parts[index]))
      store_.read({{chunks[index]}}, index == 0 ? offset : 0, parts[index]);
  });
}

bool InputReader::read_nearby(const store::ChunkRef& chunk, std::span<char> out) {
  if (out.size() < std::max(chunk.bytes, kLeastNearbyBytes)) return false;
  std::call_once(asked_, [this] { directories_ = store_.directories(); });
  return std::ranges::any_of(directories_, [&](const std::string& directory) {
    return read_cached(store::chunk_path(directory, chunk.digest), out) &&
           store::digest_of({out.data(), out.size()}) == chunk.digest;
  });
}

}  // namespace loomsplit::worker
