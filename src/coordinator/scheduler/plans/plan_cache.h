#pragma once

#include <algorithm>
#include <list>

#include "coordinator/scheduler/records/host.h"

namespace loomsplit::coordinator {

/// Makes each value once however many wait for it, and keeps the most recently used within a budget.
template <class Key, class Pointer>
class OnceCache {
 public:
  OnceCache(Host& host, uint64_t budget_bytes) : host_(host), budget_bytes_(budget_bytes) {}

  /// Calls `done` before it returns if the value is there. Failures aren't kept.
  void get(const Key& key, const Requester& requester, Done<Pointer> done,
           const std::function<void(Requester, Done<Pointer>)>& make) {
    auto entry = std::ranges::find(entries_, key, &Entry::key);
    const bool is_new = entry == entries_.end();
    if (is_new) entry = entries_.insert(entries_.begin(), Entry{key});
    entries_.splice(entries_.begin(), entries_, entry);
    if (entry->value) return done(entry->value);
    entry->waiting.push_back({requester.stop, std::move(done)});
    if (!is_new) return;
    const std::stop_token stop = entry->cancel_scope.token();
    make({requester.user, stop, requester.is_restart}, [this, entry, stop](const Result<Pointer>& result) {
      if (!stop.stop_requested()) fill(entry, result);
    });
  }

  /// Stops making what nobody waits for any more.
  void abandon_unwanted() {
    for (Entry& entry : entries_) {
      std::erase_if(entry.waiting, [](const Waiter& waiter) { return waiter.stop.stop_requested(); });
    }
    entries_.remove_if([](const Entry& entry) { return !entry.value && entry.waiting.empty(); });
  }

  void forget(const Pointer& value) {
    entries_.remove_if([&](const Entry& entry) { return entry.value == value; });
  }

  /// The most recently used that `suits`, and one that has its value before one that awaits it.
  const Key* find_key(const auto& suits) const {
    const Key* awaited = nullptr;
    for (const Entry& entry : entries_) {
      if (!suits(entry.key)) continue;
      if (entry.value) return &entry.key;
      if (awaited == nullptr) awaited = &entry.key;
    }
    return awaited;
  }

  std::vector<Pointer> find_all(const auto& suits) const {
    std::vector<Pointer> values;
    for (const Entry& entry : entries_) {
      if (entry.value && suits(entry.key)) values.push_back(entry.value);
    }
    return values;
  }

  /// Null unless it is there.
  Pointer find(const Key& key) const {
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    return entry == entries_.end() ? nullptr : entry->value;
  }
  void note_use(const Pointer& value) {
    const auto entry = std::ranges::find(entries_, value, &Entry::value);
    if (entry != entries_.end()) entries_.splice(entries_.begin(), entries_, entry);
  }

  void for_each(const auto& visit) const {
    for (const Entry& entry : entries_) {
      if (entry.value) visit(*entry.value);
    }
  }

 private:
  static constexpr size_t kMaxEntries = 1024;

  struct Waiter {
    std::stop_token stop;
    Done<Pointer> done;
  };
  struct Entry {
    Key key;
    Pointer value;
    std::vector<Waiter> waiting;
    CancelScope cancel_scope;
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
    for (const Waiter& waiter : waiting) {
      if (!waiter.stop.stop_requested()) waiter.done(result);
    }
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

/// Whether the two differ only in what was measured of the links, and by too little to be worth waiting for a new plan.
bool has_only_drifted(const partition::Target& before, const partition::Target& now);

class PlanCache {
 public:
  PlanCache(Host& host, uint64_t budget_bytes)
      : host_(host), surveys_(host, kSmallBudget), plans_(host, budget_bytes), forecasts_(host, kSmallBudget) {}

  /// These three may call `done` before they return, and don't once the request is stopped.
  void survey(const store::Blob& graph, const Requester& requester, Done<SurveyPtr> done);
  void plan(const Source& source, const partition::Target& target, const Requester& requester, Done<PlanPtr> done);
  /// Compiles the plans that `partition::CandidateSearch` asks for. `cluster` is cut to the graph's `most_workers`.
  void forecast(const Source& source, const partition::Target& cluster, const Requester& requester,
                Done<ForecastPtr> done);
  /// `cluster`, or one from which it `has_only_drifted`, and whose forecast is there or under way.
  partition::Target forecast_like(const Source& source, const partition::Target& cluster) const;
  /// The same for a plan, whose machines may be of other speeds too.
  partition::Target plan_like(const Source& source, const partition::Target& target) const;
  PlanPtr find_plan(const Source& source, const partition::Target& target) const {
    return plans_.find({source, target});
  }
  ForecastPtr find_forecast(const Source& source, const partition::Target& cluster) const {
    return forecasts_.find({source, cluster});
  }
  /// Of one that was found.
  void note_use(const PlanPtr& plan) { plans_.note_use(plan); }
  std::vector<PlanPtr> plans_of(const Source& source) const {
    return plans_.find_all([&](const auto& key) { return key.first == source; });
  }
  void abandon_unwanted();

  /// Begins to store a plan that was slow to compile. Empty until then, and kept for as long as the plan is.
  store::Blob stored_form(const PlanPtr& plan);
  /// Takes in the plan that an earlier scheduler stored there. If that fails, `plan` compiles it as usual.
  void load(const Source& source, const store::Blob& blob, const Requester& requester, std::function<void()> done);

  /// Its annex may be lost, and compiling again replaces that.
  void doubt(const PlanPtr& plan);
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

  uint64_t compiles() const { return compiles_; }

 private:
  static constexpr uint64_t kSmallBudget = 16 << 20;

  struct StoredForm {
    store::Blob blob;
    Instant next_try;
  };

  struct Search;
  void advance(const std::shared_ptr<Search>& search);

  Host& host_;
  OnceCache<store::Blob, SurveyPtr> surveys_;
  OnceCache<std::pair<Source, partition::Target>, PlanPtr> plans_;
  OnceCache<std::pair<Source, partition::Target>, ForecastPtr> forecasts_;
  std::map<std::weak_ptr<const CompiledPlan>, StoredForm, std::owner_less<>> stored_;
  uint64_t compiles_ = 0;
};

}  // namespace loomsplit::coordinator
