// Lets the workers of one machine fetch a chunk that several of them need only once.
#pragma once

#include <functional>
#include <semaphore>
#include <span>

#include "base/file.h"
#include "store/blob.h"

namespace loomsplit::worker {

/// One load's use of a ring of the latest chunks, in a file in memory. Thread-safe.
///
/// Workers that need the same arrays read them at the same time and in the same order, so a small ring is enough. Each
/// checks the digest of what it takes, so no race, pause or crash of another can give it wrong bytes. The locks are the
/// kernel's, and go with a process that dies. The last load to end frees the memory.
class Depot {
 public:
  /// For all workers of one machine.
  static Descriptor make_memory();

  explicit Depot(const Descriptor& memory);
  Depot(const Depot&) = delete;
  ~Depot();

  /// Fills `out` with the whole chunk, through `fetch` unless another worker has it or is fetching it. `check` is
  /// called while it waits, and may throw.
  void read(const store::ChunkRef& chunk, std::span<char> out, const std::function<void()>& fetch,
            const std::function<void()>& check);

 private:
  struct Index;

  bool take(const store::ChunkRef& chunk, std::span<char> out) const;
  void offer(const store::ChunkRef& chunk, std::span<const char> bytes);

  const Descriptor file_;
  Index* index_;
  std::counting_semaphore<> fetches_;
};

}  // namespace loomsplit::worker
