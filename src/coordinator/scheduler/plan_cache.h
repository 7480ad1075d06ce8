#pragma once

#include <algorithm>
#include <list>

#include "coordinator/scheduler/host.h"

namespace loomsplit::coordinator {

/// Makes each value once however many wait for it, and keeps the most recently used within a budget.
template <class Key, class Pointer>
class OnceCache {
 public:
  OnceCache(Host& host, uint64_t budget_bytes) : host_(host), budget_bytes_(budget_bytes) {}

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

  void forget(const Pointer& value) {
    entries_.remove_if([&](const Entry& entry) { return entry.value == value; });
  }

  void for_each(const auto& visit) const {
    for (const Entry& entry : entries_) {
      if (entry.value) visit(*entry.value);
    }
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

  /// The latest stays whatever its size. One that could never fit drives out no others.
  void evict() {
    uint64_t bytes = 0;
    size_t count = 0;
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      const bool fits = !entry->value || entry->value->footprint <= budget_bytes_;
      if (entry->value && fits) bytes += entry->value->footprint;
      if (entry->value && ++count > 1 && (!fits || bytes > budget_bytes_ || count > kMaxEntries)) {
        host_.discard(std::move(entry->value));
        entry = entries_.erase(entry);
      } else {
        ++entry;
      }
    }
  }

  Host& host_;
  uint64_t budget_bytes_;
  std::list<Entry> entries_;
};

/// How long a graph would take with each placement that a cluster offers.
struct Forecast {
  std::vector<partition::Candidate> candidates;
  uint64_t footprint = 0;
};

using ForecastPtr = std::shared_ptr<const Forecast>;

/// All of a submission that its plans depend on.
struct Source {
  store::Blob graph;
  IndexInputs indices;

  static Source of(const Submission& submission, const PreparedGraph& prepared);
  bool operator==(const Source&) const = default;
};

class PlanCache {
 public:
  PlanCache(Host& host, uint64_t budget_bytes)
      : host_(host),
        graphs_(host, budget_bytes / 4),
        indices_(host, budget_bytes / 4),
        plans_(host, budget_bytes / 2),
        forecasts_(host, kForecastBytes) {}

  /// These three may call `done` before they return.
  void graph(const store::Blob& blob, Done<GraphPtr> done);
  void plan(const Source& source, const partition::Target& target, Done<PlanPtr> done);
  /// Compiles the plans that `partition::CandidateSearch` asks for. `cluster` is cut to the graph's `most_workers`.
  void forecast(const Source& source, const partition::Target& cluster, Done<ForecastPtr> done);

  /// Its annex may be lost, and compiling again replaces that.
  void doubt(const PlanPtr& plan);
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

  uint64_t compiles() const { return compiles_; }

 private:
  static constexpr uint64_t kForecastBytes = 16 << 20;

  struct Search;
  void compile(const GraphPtr& graph, const IndexInputs& indices, const partition::Target& target,
               const Done<PlanPtr>& done);
  void advance(const std::shared_ptr<Search>& search);

  Host& host_;
  OnceCache<store::Blob, GraphPtr> graphs_;
  OnceCache<IndexInputs, IndexDataPtr> indices_;
  OnceCache<std::pair<Source, partition::Target>, PlanPtr> plans_;
  OnceCache<std::pair<Source, partition::Target>, ForecastPtr> forecasts_;
  uint64_t compiles_ = 0;
};

}  // namespace loomsplit::coordinator
