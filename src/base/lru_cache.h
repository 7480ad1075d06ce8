#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

namespace loomsplit {

/// Keeps the most recently used values, up to a total size. Thread-safe.
template <class Key, class Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  /// Null if it isn't there.
  std::shared_ptr<const Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->value;
  }

  /// Returns `value`, whether or not it is kept. `size` is in the unit of the capacity.
  std::shared_ptr<const Value> insert(const Key& key, std::shared_ptr<const Value> value, size_t size) {
    const std::lock_guard lock(mutex_);
    if (size > capacity_ || index_.contains(key)) return value;
    entries_.push_front({key, value, size});
    index_.emplace(key, entries_.begin());
    size_ += size;
    while (size_ > capacity_) drop(std::prev(entries_.end()));
    return value;
  }

  /// Returns whether that dropped anything.
  bool set_capacity(size_t capacity) {
    const std::lock_guard lock(mutex_);
    const size_t before = size_;
    capacity_ = capacity;
    while (size_ > capacity_) drop(std::prev(entries_.end()));
    return size_ < before;
  }

  void erase(const Key& key) {
    const std::lock_guard lock(mutex_);
    if (const auto found = index_.find(key); found != index_.end()) drop(found->second);
  }

 private:
  struct Entry {
    Key key;
    std::shared_ptr<const Value> value;
    size_t size = 0;
  };
  using Position = typename std::list<Entry>::iterator;

  void drop(Position entry) {
    size_ -= entry->size;
    index_.erase(entry->key);
    entries_.erase(entry);
  }

  size_t capacity_;
  std::mutex mutex_;
  std::list<Entry> entries_;  ///< Most recently used first.
  std::map<Key, Position> index_;
  size_t size_ = 0;
};

}  // namespace loomsplit
