#include "store/renewal.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"

namespace loomsplit::store {

Renewal::Renewal(Client& client, Grace grace, Claim claim, std::vector<ChunkRef> chunks, std::optional<Duration> period)
    : chunks_(std::move(chunks)) {
  if (!period) return;
  thread_ = std::jthread([=, this, &client](const std::stop_token& stop) {
    while (sleep_for(*period, stop)) {
      try {
        client.missing(this->chunks(), grace, claim);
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
