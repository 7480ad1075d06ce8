#pragma once

#include <optional>

#include "base/lru_cache.h"
#include "store/digest.h"

namespace loomsplit::api {

/// The bodies of large requests that only lacked a fresh lease. Their repeats name them, and so arrive within a round
/// trip, before another of the user's processes can void that lease too. Thread-safe.
class KeptBodies {
 public:
  /// Gives the body's name, unless it is quicker to send again.
  std::optional<std::string> keep(const std::string& account, const Bytes& body) {
    if (body.size() < kLeastBytes) return std::nullopt;
    std::string name = store::to_hex(store::digest_of(body));
    bodies_.insert({account, name}, std::make_shared<Bytes>(body), body.size());
    return name;
  }

  /// Null if it is gone.
  std::shared_ptr<const Bytes> take(const std::string& account, const std::string& name) {
    auto body = bodies_.find({account, name});
    bodies_.erase({account, name});
    return body;
  }

 private:
  static constexpr size_t kLeastBytes = 16 << 10;
  static constexpr size_t kMostBytesInAll = 64 << 20;

  LruCache<std::pair<std::string, std::string>, Bytes> bodies_{kMostBytesInAll};
};

}  // namespace loomsplit::api
