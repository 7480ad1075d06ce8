// Lets the workers of one machine fetch a chunk that several of them need only once, and mostly hold it only once.
#pragma once

#include <functional>
#include <memory>
#include <semaphore>
#include <span>

#include "base/file.h"
#include "store/blob.h"

namespace loomsplit::worker {

/// One load's use of the latest chunks, in a file in memory. Thread-safe.
///
/// Workers that need the same arrays read them at the same time and in the same order, so the last few are enough. A
/// worker locks what it takes, and then checks its digest; and whoever writes or frees pages must get a lock on them
/// too. So no race, pause or crash of another can give it wrong bytes. The locks are the kernel's, and last as long as
/// a worker has the pages mapped. The last load to end frees all the others.
class SharedChunks {
 public:
  /// For all workers of one machine.
  static Descriptor make_memory();
  /// A buffer in which `read` may put the shared cache's own pages in place of a copy. Those can't be written.
  static std::shared_ptr<char[]> make_buffer(std::shared_ptr<const Descriptor> memory, uint64_t bytes);
  /// Frees what no worker has mapped, but for the latest chunks if a load is under way.
  static void tidy(const Descriptor& memory);

  explicit SharedChunks(const Descriptor& memory);
  SharedChunks(const SharedChunks&) = delete;
  ~SharedChunks();

  /// Fills `out` with the whole chunk, through `fetch` unless another worker has it or is fetching it. `check` is
  /// called while it waits, and may throw. `may_map` says that `out` lies in a buffer from `make_buffer`.
  void read(const store::ChunkRef& chunk, std::span<char> out, bool may_map, const std::function<void()>& fetch,
            const std::function<void()>& check);

 private:
  struct Index;

  bool take(const store::ChunkRef& chunk, std::span<char> out, bool may_map) const;
  void offer(const store::ChunkRef& chunk, std::span<const char> bytes);

  const Descriptor file_;
  Index* index_;
  std::counting_semaphore<> fetches_;
};

}  // namespace loomsplit::worker
