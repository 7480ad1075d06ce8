#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "store/client.h"

namespace loomsplit::worker {

/// Reads one attempt's inputs. Blocking and thread-safe.
///
/// A storage node sends with one thread, for which all workers would queue. So a whole chunk comes straight from a
/// node's file, if that is on this machine, is in the system's cache and has the right digest. No disk is waited for:
/// anything else is asked of the nodes, with their deadlines and repairs.
class InputReader {
 public:
  /// Once `abandoned` is set, reads throw `unavailable`.
  InputReader(store::Client& store, const std::atomic<bool>& abandoned) : store_(store), abandoned_(abandoned) {}

  /// Fills `out`, from `offset` in the first chunk. Every chunk must have a part in it.
  void read(std::span<const store::ChunkRef> chunks, uint64_t offset, std::span<char> out);

 private:
  bool read_nearby(const store::ChunkRef& chunk, std::span<char> out);

  store::Client& store_;
  const std::atomic<bool>& abandoned_;
  std::once_flag asked_;
  std::vector<std::string> directories_;
};

}  // namespace loomsplit::worker
