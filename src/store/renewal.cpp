#include "store/renewal.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"
#include "store/batches.h"
#include "store/replicas.h"

namespace loomsplit::store {

Renewal::Renewal(NodeSet& nodes, Grace grace, Claim claim, std::vector<ChunkRef> chunks, bool in_background)
    : chunks_(std::move(chunks)) {
  if (!in_background) return;
  thread_ = std::jthread([this, &nodes, grace, claim](const std::stop_token& stop) {
    while (sleep_for(nodes.options().renew_every, stop)) {
      try {
        for_each_batch<ChunkRef>(this->chunks(),
                                 [&](std::span<const ChunkRef> batch) { keep_copies(nodes, batch, grace, claim); });
      } catch (const std::exception& error) {
        spdlog::warn("the chunks of a long write weren't renewed this time: {}", error.what());
      }
    }
  });
}

void Renewal::add(const ChunkRef& chunk) {
  const std::lock_guard lock(mutex_);
  chunks_.push_back(chunk);
}

std::vector<ChunkRef> Renewal::finish() {
  thread_ = {};
  return std::move(chunks_);
}

std::vector<ChunkRef> Renewal::chunks() {
  const std::lock_guard lock(mutex_);
  return chunks_;
}

}  // namespace loomsplit::store
