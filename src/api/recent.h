#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace loomsplit::api {

constexpr Duration kRecently = std::chrono::seconds(2);

/// What the cluster said a moment ago, which the next requests of a burst or of a download needn't ask again. An entry
/// lasts for `lifetime` however often it is used, so it is never staler than a slow request's own answers would be.
/// Thread-safe.
template <class Key, class Value>
class Recent {
 public:
  static constexpr size_t kMaxEntries = 16'384;

  explicit Recent(Duration lifetime = kRecently) : lifetime_(lifetime) {}

  std::optional<Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    forget_old();
    const auto found = values_.find(key);
    return found == values_.end() ? std::nullopt : std::optional(found->second);
  }

  /// Does nothing if the key is there already. Its lifetime counts from `since`.
  void add(Key key, Value value, Instant since = Clock::now()) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = values_.try_emplace(std::move(key), std::move(value));
    if (is_new) by_age_.emplace(since + lifetime_, entry);
    forget_old();
  }

 private:
  void forget_old() {
    const Instant now = Clock::now();
    while (!by_age_.empty() && (by_age_.begin()->first <= now || by_age_.size() > kMaxEntries)) {
      values_.erase(by_age_.begin()->second);
      by_age_.erase(by_age_.begin());
    }
  }

  const Duration lifetime_;
  std::mutex mutex_;
  std::map<Key, Value> values_;
  std::multimap<Instant, typename std::map<Key, Value>::iterator> by_age_;  ///< By the time of their end.
};

}  // namespace loomsplit::api
