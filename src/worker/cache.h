#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

namespace loomsplit::worker {

/// Keeps the most recently used values, up to a total size. Thread-safe.
template <class Key, class Value>
class Cache {
 public:
  explicit Cache(size_t capacity) : capacity_(capacity) {}

  /// Null if it isn't there.
  std::shared_ptr<const Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->value;
  }

  void insert(const Key& key, std::shared_ptr<const Value> value, size_t size) {
    const std::lock_guard lock(mutex_);
    if (size > capacity_ || index_.contains(key)) return;
    entries_.push_front({key, std::move(value), size});
    index_.emplace(key, entries_.begin());
    for (size_ += size; size_ > capacity_; entries_.pop_back()) {
      size_ -= entries_.back().size;
      index_.erase(entries_.back().key);
    }
  }

 private:
  struct Entry {
    Key key;
    std::shared_ptr<const Value> value;
    size_t size = 0;
  };

  const size_t capacity_;
  std::mutex mutex_;
  std::list<Entry> entries_;  ///< Most recently used first.
  std::map<Key, typename std::list<Entry>::iterator> index_;
  size_t size_ = 0;
};

}  // namespace loomsplit::worker
