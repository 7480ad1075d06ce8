#pragma once

#include <algorithm>
#include <list>

#include "coordinator/scheduler/host.h"

namespace loomsplit::coordinator {

/// Makes each value once however many wait for it, and keeps the most recently used within a budget.
template <class Key, class Pointer>
class OnceCache {
 public:
  explicit OnceCache(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  /// Calls `done` before it returns if the value is there. Failures aren't kept.
  void get(const Key& key, Done<Pointer> done, const std::function<void(Done<Pointer>)>& make) {
    auto entry = std::ranges::find(entries_, key, &Entry::key);
    const bool is_new = entry == entries_.end();
    if (is_new) entry = entries_.insert(entries_.begin(), Entry{key});
    entries_.splice(entries_.begin(), entries_, entry);
    if (entry->value) return done(entry->value);
    entry->waiting.push_back(std::move(done));
    if (is_new) make([this, entry](const Result<Pointer>& result) { fill(entry, result); });
  }

 private:
  static constexpr size_t kMaxEntries = 1024;

  struct Entry {
    Key key;
    Pointer value;
    std::vector<Done<Pointer>> waiting;
  };

  void fill(typename std::list<Entry>::iterator entry, const Result<Pointer>& result) {
    const auto waiting = std::exchange(entry->waiting, {});
    if (const auto* value = std::get_if<Pointer>(&result)) {
      entry->value = *value;
      entries_.splice(entries_.begin(), entries_, entry);
      evict();
    } else {
      entries_.erase(entry);
    }
    for (const auto& done : waiting) done(result);
  }

  void evict() {
    uint64_t bytes = 0;
    size_t count = 0;
    entries_.remove_if([&](const Entry& entry) {
      if (!entry.value) return false;
      bytes += entry.value->footprint;
      return ++count > 1 && (bytes > budget_bytes_ || count > kMaxEntries);
    });
  }

  uint64_t budget_bytes_;
  std::list<Entry> entries_;
};

class PlanCache {
 public:
  PlanCache(Host& host, uint64_t budget_bytes)
      : host_(host), graphs_(budget_bytes / 4), plans_(budget_bytes - budget_bytes / 4) {}

  /// Both may call `done` before they return.
  void graph(const store::Blob& blob, Done<GraphPtr> done);
  void plan(const store::Blob& blob, const partition::Target& target, Done<PlanPtr> done);

  uint64_t compiles() const { return compiles_; }

 private:
  Host& host_;
  OnceCache<store::Blob, GraphPtr> graphs_;
  OnceCache<std::pair<store::Blob, partition::Target>, PlanPtr> plans_;
  uint64_t compiles_ = 0;
};

}  // namespace loomsplit::coordinator
