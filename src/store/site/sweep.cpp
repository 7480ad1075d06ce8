#include "store/site/sweep.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "store/batches.h"
#include "store/site/repair.h"

namespace loomsplit::store {
namespace {

constexpr size_t kDeletionsAtOnce = 32;
constexpr size_t kHashesAtOnce = 8;
/// For hashing, and again for deleting. The rest is left to the next pass, so that repair goes on.
constexpr Duration kStepTime = std::chrono::seconds(30);

class Sweeper {
 public:
  Sweeper(Site& site, NodeSet& nodes, const SiteSweep& sweep, const std::stop_token& stop)
      : site_(site), nodes_(nodes), sweep_(sweep), stop_(stop), needs_(sweep.sweeps.size()) {}

  SweptSite run() {
    listed_ = site_.list(stop_, &swept_.whole);
    std::ranges::sort(listed_, {}, &SiteObject::chunk);
    std::ranges::sort(swept_.whole);
    for (const SiteObject& object : listed_) swept_.bytes += object.chunk.bytes;
    ask_nodes();
    for (size_t next = 0; next < listed_.size();) next = sort_out_chunk(next);
    std::ranges::partition(rivalries_, [](const Rivals& rivals) { return !rivals.unwanted.empty(); });
    for_a_while(rivalries_.size(), kHashesAtOnce, [this](size_t i) { decide(rivalries_[i]); });
    for_a_while(garbage_.size(), kDeletionsAtOnce, [this](size_t i) { remove(listed_[garbage_[i]]); });
    return std::move(swept_);
  }

 private:
  /// One chunk's objects, by their places in the listing.
  struct Rivals {
    std::vector<size_t> pointed_to, unwanted;
  };

  void ask_nodes() {
    // A node that points to another object than it is asked about looks whether its own is there.
    std::vector<SiteObject> asked = listed_;
    for (const ChunkRef& chunk : sweep_.live) {
      if (chunk.bytes >= kLargeBytes && !std::ranges::binary_search(swept_.whole, chunk)) asked.push_back({chunk});
    }
    parallel_for(needs_.size(), needs_.size(), [&](size_t node) {
      if (const std::optional<uint64_t> id = sweep_.sweeps[node]) ask(node, *id, asked);
    });
  }

  void ask(size_t node, uint64_t id, std::span<const SiteObject> objects) {
    try {
      Bytes needs;
      for_each_batch(objects, [&](std::span<const SiteObject> batch) {
        needs += call(nodes_, node, encode_request(ObjectsRequest{id, {batch.begin(), batch.end()}}), stop_);
      });
      require(needs.size() == objects.size(), "storage node {} left objects out", nodes_.refs()[node].name);
      needs_[node] = std::move(needs);
    } catch (const Error& error) {
      if (stop_.stop_requested()) throw;
      spdlog::warn("nothing is deleted from the site's store: {}", error.what());
      const std::lock_guard lock(mutex_);
      swept_.failures[node] = error.what();
    }
  }

  Need need_of(size_t node, size_t object) const {
    return needs_[node].empty() ? Need::spared : static_cast<Need>(needs_[node][object]);
  }

  size_t count(size_t object, Need need) const {
    size_t nodes = 0;
    for (size_t node = 0; node < needs_.size(); ++node) nodes += need_of(node, object) == need ? 1 : 0;
    return nodes;
  }

  bool is_unwanted(size_t object) const {
    const size_t namers = count(object, Need::none);
    return namers + count(object, Need::unheard_of) == needs_.size() && (namers > 0 || !sweep_.follows_recovery);
  }

  /// Takes the place of a chunk's first object, and gives the next chunk's.
  size_t sort_out_chunk(size_t object) {
    const ChunkRef& chunk = listed_[object].chunk;
    Rivals rivals;
    for (; object < listed_.size() && listed_[object].chunk == chunk; ++object) {
      if (count(object, Need::pointed_to) > 0) rivals.pointed_to.push_back(object);
      if (sweep_.may_collect && is_unwanted(object)) rivals.unwanted.push_back(object);
    }
    if (rivals.pointed_to.empty()) {
      if (!std::ranges::binary_search(sweep_.live, chunk))
        std::ranges::copy(rivals.unwanted, std::back_inserter(garbage_));
    } else if (rivals.pointed_to.size() + rivals.unwanted.size() > 1) {
      rivalries_.push_back(std::move(rivals));
    }
    return object;
  }

  /// Each node that points to a bad object learns that here, so repair then gives it a good one.
  void decide(const Rivals& rivals) {
    const Scrutiny scrutiny = rivals.unwanted.empty() ? Scrutiny::if_changed : Scrutiny::afresh;
    const auto is_good = [&](size_t object) {
      for (size_t node = 0; node < needs_.size(); ++node) {
        if (need_of(node, object) == Need::pointed_to && vouches_for(nodes_, node, listed_[object], scrutiny, stop_))
          return true;
      }
      return false;
    };
    if (std::ranges::count_if(rivals.pointed_to, is_good) == 0) return;
    const std::lock_guard lock(mutex_);
    std::ranges::copy(rivals.unwanted, std::back_inserter(garbage_));
  }

  void remove(const SiteObject& object) {
    site_.remove(object);
    const std::lock_guard lock(mutex_);
    swept_.bytes -= object.chunk.bytes;
  }

  void for_a_while(size_t count, size_t threads, const std::function<void(size_t)>& work) const {
    const Instant deadline = Clock::now() + kStepTime;
    parallel_for(count, threads, [&](size_t i) {
      if (!stop_.stop_requested() && Clock::now() < deadline) work(i);
    });
  }

  Site& site_;
  NodeSet& nodes_;
  const SiteSweep& sweep_;
  const std::stop_token& stop_;
  std::vector<SiteObject> listed_;  ///< By chunk.
  std::vector<Bytes> needs_;        ///< By node: a `Need` for each object, or nothing if it hasn't answered.
  std::vector<Rivals> rivalries_;
  std::mutex mutex_;
  std::vector<size_t> garbage_;
  SweptSite swept_;
};

}  // namespace

SweptSite sweep_site(Site& site, NodeSet& nodes, const SiteSweep& sweep, const std::stop_token& stop) {
  return Sweeper(site, nodes, sweep, stop).run();
}

}  // namespace loomsplit::store
