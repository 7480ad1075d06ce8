#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

namespace loomsplit::api {

/// Keeps the most recently used results of a pure function. Thread-safe.
template <class Key, class Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  std::shared_ptr<const Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->value;
  }

  /// `cost` is in the unit of the capacity.
  std::shared_ptr<const Value> insert(const Key& key, Value value, size_t cost) {
    auto shared = std::make_shared<const Value>(std::move(value));
    const std::lock_guard lock(mutex_);
    if (index_.contains(key)) return shared;
    index_[key] = entries_.insert(entries_.begin(), {key, shared, cost});
    for (used_ += cost; used_ > capacity_; entries_.pop_back()) {
      used_ -= entries_.back().cost;
      index_.erase(entries_.back().key);
    }
    return shared;
  }

 private:
  struct Entry {
    Key key;
    std::shared_ptr<const Value> value;
    size_t cost;
  };

  const size_t capacity_;
  std::mutex mutex_;
  size_t used_ = 0;
  std::list<Entry> entries_;  ///< The most recently used is first.
  std::map<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace loomsplit::api
