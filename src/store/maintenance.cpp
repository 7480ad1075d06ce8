#include "store/maintenance.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "store/batches.h"
#include "store/placement.h"
#include "store/replicas.h"
#include "store/site/copies.h"
#include "store/site/repair.h"
#include "store/site/sweep.h"

namespace loomsplit::store {
namespace {

/// A node that takes longer to begin its sweep is left out of the pass.
constexpr auto kRollCallTime = std::chrono::seconds(3);
/// Repair then gives way to the next pass, so that collection goes on during a long rebuild.
constexpr auto kRepairTime = std::chrono::seconds(30);
constexpr size_t kRepairsAtOnce = 4;

/// One pass. A node's error only takes that node out of it.
class Pass {
 public:
  Pass(NodeSet& nodes, Site* site, bool follows_recovery, SiteCopies& site_copies, std::stop_token stop)
      : nodes_(nodes),
        site_(site),
        follows_recovery_(follows_recovery),
        site_copies_(site_copies),
        stop_(std::move(stop)),
        views_(nodes.refs().size()) {}

  MaintenanceReport run(const CheckStore& check, const LiveChunks& live_chunks,
                        const std::function<bool()>& may_collect, const DescribeLoss& describe, const Hurry& hurry,
                        const std::function<bool()>& awaits_names, const std::function<bool()>& has_other_records) {
    // The order matters: see `SweepGuard`.
    begin_sweeps();
    if (check) on_each_node(check);  // A sweep is good only for the store that it began on.
    live_ = live_chunks();
    std::ranges::sort(live_);
    live_.erase(std::unique(live_.begin(), live_.end()), live_.end());

    const bool is_partial = awaits_names && awaits_names();
    const bool collect = may_collect();
    repairs_unnamed_ = !collect && has_other_records && has_other_records();
    const std::optional<std::vector<Claim>> attempts = collect && hurry ? hurry() : std::nullopt;
    // First, so that no pointer to a lost object is listed as a copy.
    if (site_ != nullptr) go_through_site(collect);
    on_each_node([&](size_t node) {
      if (attempts) call(nodes_, node, encode_request(HurryRequest{views_[node].sweep, *attempts}), stop_);
      go_through(node, collect);
    });
    survey();
    if (std::ranges::any_of(shortages_, std::bind_front(&Pass::lacks_only_pointers, this)))
      forget_released(live_chunks());
    if (nodes_.copies() > kLeastCopies) forgo_copies_that_crowd();
    repair();
    repair_unnamed();
    on_each_node([this](size_t node) { remove_strays(node); });

    for (size_t node = 0; node < views_.size(); ++node) {
      if (!views_[node].reachable) report_.unreachable_nodes.push_back(nodes_.refs()[node].name);
      if (views_[node].reachable && swept_.failures.contains(node)) report_.site_failure = swept_.failures.at(node);
    }
    if (!report_.lost.empty()) overlook_released(live_chunks());
    if (!report_.lost.empty()) {
      overlook_stored_again();
      overlook_released(live_chunks());
    }
    tell_of(report_.lost, "the store has no copy left of", describe);
    tell_of(report_.withheld, "the site's store has, but fails to give just now,", describe);
    if (is_partial || (awaits_names && awaits_names())) return std::move(report_);
    // No amount of waiting brings back a lost chunk.
    if (report_.site_failure.empty() && report_.unreachable_nodes.empty() && !has_more_to_repair()) {
      on_each_node([this](size_t node) {
        call(nodes_, node, encode_request(RepairedRequest{views_[node].sweep, report_.loss}), stop_);
      });
    }
    return std::move(report_);
  }

 private:
  struct View {
    std::atomic<bool> reachable = false;
    std::atomic<bool> full = false;
    std::atomic<bool> lacks_site = false;
    uint64_t sweep = 0;
    std::vector<Digest> digests;   ///< Of the live chunks that are here. Sorted.
    std::vector<Digest> unnamed;   ///< The others, if they are to be repaired. Sorted.
    std::vector<ChunkRef> strays;  ///< Live chunks that are here, and also on all their homes.
  };

  struct Shortage {
    ChunkRef chunk;
    size_t copies = 0;
    std::vector<size_t> lacking_homes;
  };

  bool has_more_to_repair() const { return report_.short_of_copies > report_.lost.size() + report_.withheld.size(); }

  void tell_of(std::vector<ChunkRef>& chunks, std::string_view fate, const DescribeLoss& describe) {
    if (chunks.empty()) return;
    std::ranges::sort(chunks);
    report_.loss +=
        fmt::format("{}{} {} chunks that are in use", report_.loss.empty() ? "" : "; ", fate, chunks.size());
    if (describe) report_.loss += ": " + describe(chunks);
  }

  /// A checkpoint that was replaced during the pass is gone, and no loss.
  void overlook_released(std::vector<ChunkRef> still_live) {
    std::ranges::sort(still_live);
    report_.short_of_copies -= std::erase_if(
        report_.lost, [&](const ChunkRef& chunk) { return !std::ranges::binary_search(still_live, chunk); });
  }

  /// Nor is it worth storing again, though its objects are still there.
  void forget_released(std::vector<ChunkRef> still_live) {
    std::ranges::sort(still_live);
    std::erase_if(shortages_, [&](const Shortage& one) {
      return one.copies == 0 && !std::ranges::binary_search(still_live, one.chunk);
    });
  }

  /// A later checkpoint may have the same bytes.
  void overlook_stored_again() {
    report_.short_of_copies -= std::erase_if(report_.lost, [&](const ChunkRef& chunk) {
      try {
        read_any_copy(nodes_, chunk, 0, 0, stop_);
        return true;
      } catch (const Error&) {
        if (stop_.stop_requested()) throw;
        return false;
      }
    });
  }

  void begin_sweeps() {
    const Bytes request = encode_request(BeginSweepRequest{});
    Inquiry inquiry(nodes_, stop_);
    for (size_t node = 0; node < views_.size(); ++node) inquiry.ask(node, request);
    const Instant deadline = Clock::now() + kRollCallTime;
    std::vector<Answer> begun;
    while (const std::optional<Answer> answer = inquiry.next(deadline)) {
      if (!answer->error) begun.push_back(*answer);
      inquiry.take_replaced(begun);
    }
    for (const Answer& answer : begun) {
      views_[answer.node].sweep = codec::decode<uint64_t>(answer.reply);
      views_[answer.node].reachable = true;
    }
  }

  void on_each_node(const std::function<void(size_t node)>& work) {
    parallel_for(views_.size(), views_.size(), [&](size_t node) {
      try {
        if (views_[node].reachable) work(node);
      } catch (const Error& error) {
        leave_out(node, error);
      }
    });
  }

  void leave_out(size_t node, const Error& error) {
    if (stop_.stop_requested()) throw error;
    spdlog::warn("store maintenance: {}", error.what());
    if (error.kind() == ErrorKind::refused) {
      views_[node].full = true;
    } else {
      views_[node].reachable = false;
    }
  }

  void go_through_site(bool collect) {
    SiteSweep sweep{.live = live_, .may_collect = collect, .follows_recovery = follows_recovery_};
    for (const View& view : views_) sweep.sweeps.push_back(view.reachable ? std::optional(view.sweep) : std::nullopt);
    try {
      swept_ = sweep_site(*site_, nodes_, sweep, stop_);
      report_.site_bytes = swept_.bytes;
    } catch (const Error& error) {
      if (stop_.stop_requested()) throw;
      spdlog::warn("store maintenance: {}", error.what());
      report_.site_failure = error.what();
    }
  }

  /// A page at a time: most of a busy node's chunks are only waiting for their grace to end.
  void go_through(size_t node, bool collect) {
    for (uint32_t shard = 0; shard < kShards;) {
      const auto listing = codec::decode<ChunkListing>(call(nodes_, node, encode_request(ListRequest{shard}), stop_));
      std::vector<Digest> garbage;
      std::ranges::partition_copy(
          listing.digests, std::back_inserter(views_[node].digests), std::back_inserter(garbage),
          [this](const Digest& digest) { return std::ranges::binary_search(live_, digest, {}, &ChunkRef::digest); });
      if (collect) remove(node, garbage);
      if (repairs_unnamed_) std::ranges::copy(garbage, std::back_inserter(views_[node].unnamed));
      shard = listing.next_shard;
    }
  }

  void remove(size_t node, std::span<const Digest> digests) {
    for_each_batch(digests, [&](std::span<const Digest> batch) {
      const Bytes request = encode_request(RemoveRequest{views_[node].sweep, {batch.begin(), batch.end()}});
      count(report_.copies_removed, codec::decode<uint64_t>(call(nodes_, node, request, stop_)));
    });
  }

  bool holds(size_t node, const ChunkRef& chunk) const {
    return views_[node].reachable && std::ranges::binary_search(views_[node].digests, chunk.digest);
  }

  void survey() {
    for (const ChunkRef& chunk : live_) {
      ++report_.live_chunks;
      report_.live_bytes += chunk.bytes;
      const std::vector<size_t> homes = nodes_.homes(chunk.digest);
      Shortage shortage{chunk};
      std::ranges::copy_if(homes, std::back_inserter(shortage.lacking_homes),
                           [&](size_t home) { return !holds(home, chunk); });
      for (size_t node = 0; node < views_.size(); ++node) {
        if (!holds(node, chunk)) continue;
        ++shortage.copies;
        if (shortage.lacking_homes.empty() && std::ranges::count(homes, node) == 0)
          views_[node].strays.push_back(chunk);
      }
      if (!shortage.lacking_homes.empty()) shortages_.push_back(std::move(shortage));
    }
  }

  /// Three copies outlast any two nodes. So repair adds further ones only while a node keeps room for half as much
  /// again as it must hold. Otherwise a store that was filled with three copies would leave none for new data.
  void forgo_copies_that_crowd() {
    std::vector<int64_t> room(views_.size());
    on_each_node([&](size_t node) {
      try {
        room[node] =
            static_cast<int64_t>(codec::decode<uint64_t>(call(nodes_, node, encode_request(RoomRequest{}), stop_)));
      } catch (const Error& error) {
        if (error.kind() != ErrorKind::invalid) throw;  // Release 0.4.0 doesn't say.
      }
    });
    const auto cost_of = [this](const ChunkRef& chunk) {
      return is_in_site(chunk.digest) ? 0 : static_cast<int64_t>(chunk.bytes);
    };
    for (const ChunkRef& chunk : live_) {
      for (size_t rank = 0; const size_t home : nodes_.homes(chunk.digest)) {
        if (rank++ < kLeastCopies) room[home] -= cost_of(chunk) / 2 + (holds(home, chunk) ? 0 : cost_of(chunk));
      }
    }
    for (Shortage& shortage : shortages_) {
      const std::vector<size_t> homes = nodes_.homes(shortage.chunk.digest);
      const int64_t cost = cost_of(shortage.chunk);
      for (const size_t home : std::span(homes).subspan(kLeastCopies)) {
        if (cost == 0 || !views_[home].reachable || holds(home, shortage.chunk)) continue;
        if ((room[home] -= cost) < 0) std::erase(shortage.lacking_homes, home);
      }
    }
    std::erase_if(shortages_, [](const Shortage& shortage) { return shortage.lacking_homes.empty(); });
  }

  void repair() {
    std::ranges::stable_sort(shortages_, {}, &Shortage::copies);
    const Instant deadline = Clock::now() + kRepairTime;
    parallel_for(shortages_.size(), kRepairsAtOnce, [&](size_t i) {
      const size_t made = Clock::now() < deadline ? copy_home(shortages_[i]) : 0;
      count(report_.copies_made, made);
      count(report_.short_of_copies, made < shortages_[i].lacking_homes.size() ? 1 : 0);
    });
  }

  /// Returns how many copies it made.
  size_t copy_home(const Shortage& shortage) {
    std::vector<size_t> homes = shortage.lacking_homes;
    const size_t pointers = shortage.chunk.bytes < kLargeBytes ? 0 : point_from(homes, shortage.chunk.digest);
    const std::optional<Bytes> bytes = any_can_take(homes) ? fetch(shortage) : std::nullopt;
    if (!bytes) return pointers;
    // An object that nobody points to may be what a failed write has left in a cache, so it is written anew.
    if (lacks_only_pointers(shortage) && site_copies_.write(*bytes, Grace::brief, kNoClaim)) return nodes_.majority();
    return pointers + put_on(homes, shortage.chunk.digest, *bytes);
  }

  bool is_in_site(const Digest& digest) const {
    return std::ranges::binary_search(swept_.whole, digest, {}, &ChunkRef::digest);
  }

  bool lacks_only_pointers(const Shortage& shortage) const {
    return shortage.copies == 0 && is_in_site(shortage.chunk.digest);
  }

  /// Returns how many pointers it made, and leaves in `homes` those that need the bytes.
  size_t point_from(std::vector<size_t>& homes, const Digest& digest) {
    std::vector<size_t> holders;
    for (size_t node = 0; node < views_.size(); ++node) {
      if (holds(node, {digest}) || holds_unnamed(node, digest)) holders.push_back(node);
    }
    if (site_ == nullptr || holders.empty()) return 0;
    size_t made = 0;
    for (const size_t home : std::exchange(homes, {})) {
      try {
        if (!can_take(home) || (views_[home].lacks_site && is_in_site(digest))) continue;
        const PointerCopy outcome = copy_pointer(nodes_, digest, home, holders, stop_);
        if (outcome == PointerCopy::made) ++made;
        if (outcome == PointerCopy::needs_bytes) homes.push_back(home);
        if (outcome == PointerCopy::lacks_site) views_[home].lacks_site = true;
      } catch (const Error& error) {
        leave_out(home, error);
      }
    }
    return made;
  }

  /// Named chunks go first, in this pass and in the nodes' room.
  void repair_unnamed() {
    if (has_more_to_repair()) return;
    std::vector<Digest> digests;
    for (const View& view : views_) std::ranges::copy(view.unnamed, std::back_inserter(digests));
    std::ranges::sort(digests);
    digests.erase(std::unique(digests.begin(), digests.end()), digests.end());
    const Instant deadline = Clock::now() + kRepairTime;
    parallel_for(digests.size(), kRepairsAtOnce, [&](size_t i) {
      std::vector<size_t> lacking = nodes_.homes(digests[i]);
      std::erase_if(lacking, [&](size_t home) { return holds_unnamed(home, digests[i]); });
      if (lacking.empty()) return;
      const bool is_done = Clock::now() < deadline && any_can_take(lacking) && copy_unnamed(digests[i], lacking);
      count(report_.short_of_copies, is_done ? 0 : 1);
    });
  }

  bool holds_unnamed(size_t node, const Digest& digest) const {
    return std::ranges::binary_search(views_[node].unnamed, digest);
  }

  /// Returns whether nothing is left to do. That the chunk has gone meanwhile is no loss.
  bool copy_unnamed(const Digest& digest, const std::vector<size_t>& lacking) {
    std::vector<size_t> homes = lacking;
    const size_t pointers = point_from(homes, digest);
    count(report_.copies_made, pointers);
    if (homes.empty()) return pointers == lacking.size();
    bool is_gone = true;
    for (const size_t node : nodes_.read_order(digest)) {
      if (!holds_unnamed(node, digest)) continue;
      try {
        const size_t made = put_on(homes, digest, call(nodes_, node, encode_request(ReadWholeRequest{digest}), stop_));
        count(report_.copies_made, made);
        return pointers + made == lacking.size();
      } catch (const Error& error) {
        if (stop_.stop_requested()) throw;
        is_gone &= error.kind() == ErrorKind::not_found;
      }
    }
    return is_gone;
  }

  bool can_take(size_t node) const { return views_[node].reachable && !views_[node].full; }

  bool any_can_take(const std::vector<size_t>& homes) const {
    return std::ranges::any_of(homes, [this](size_t node) { return can_take(node); });
  }

  size_t put_on(const std::vector<size_t>& homes, const Digest& digest, ByteView bytes) {
    const Bytes request = encode_request(PutRequest{digest, Grace::brief}, bytes);
    size_t made = 0;
    for (const size_t home : homes) {
      try {
        if (!can_take(home)) continue;
        call(nodes_, home, request, stop_);
        ++made;
      } catch (const Error& error) {
        leave_out(home, error);
      }
    }
    return made;
  }

  std::optional<Bytes> fetch(const Shortage& shortage) {
    const bool all_reachable = std::ranges::all_of(views_, [](const View& view) { return view.reachable.load(); });
    if (shortage.copies == 0 && !all_reachable) return std::nullopt;
    try {
      return read_any_copy(nodes_, shortage.chunk, 0, shortage.chunk.bytes, stop_);
    } catch (const Error& error) {
      if (stop_.stop_requested()) throw;
      const std::lock_guard lock(mutex_);
      if (error.kind() == ErrorKind::not_found) {
        report_.lost.push_back(shortage.chunk);
      } else if (lacks_only_pointers(shortage) && swept_.failures.empty()) {
        // It may be throttled. But a store with checksums refuses a damaged object in the same way, so it is named.
        report_.withheld.push_back(shortage.chunk);
      }
      return std::nullopt;
    }
  }

  /// Each home first verifies and protects its copy. So a stray is never the last good copy, and two passes with
  /// different lists of nodes can't remove each other's homes.
  void remove_strays(size_t node) {
    const Instant deadline = Clock::now() + kRepairTime;
    for (const ChunkRef& chunk : views_[node].strays) {
      if (Clock::now() >= deadline) return;
      const auto vouches = [&](size_t home) { return secures(home, chunk); };
      if (std::ranges::all_of(nodes_.homes(chunk.digest), vouches)) remove(node, {&chunk.digest, 1});
    }
  }

  bool secures(size_t home, const ChunkRef& chunk) {
    try {
      if (!views_[home].reachable) return false;
      call(nodes_, home, encode_request(ReadRequest{chunk}), stop_);
      return call(nodes_, home, encode_request(KeepRequest{{chunk}, Grace::brief}), stop_) == "\1";
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::not_found) leave_out(home, error);
      return false;
    }
  }

  void count(uint64_t& total, uint64_t amount) {
    const std::lock_guard lock(mutex_);
    total += amount;
  }

  NodeSet& nodes_;
  Site* const site_;
  const bool follows_recovery_;
  SiteCopies& site_copies_;
  const std::stop_token stop_;
  std::vector<View> views_;
  std::vector<ChunkRef> live_;  ///< Sorted.
  std::vector<Shortage> shortages_;
  SweptSite swept_;
  bool repairs_unnamed_ = false;
  std::mutex mutex_;
  MaintenanceReport report_;
};

}  // namespace

MaintenanceReport Maintenance::run(const LiveChunks& live, const std::stop_token& stop,
                                   const std::function<bool()>& may_collect, const DescribeLoss& describe,
                                   const Hurry& hurry, const std::function<bool()>& awaits_names,
                                   const std::function<bool()>& has_other_records) {
  try {
    return Pass(*client_.nodes_, site_, follows_recovery_, *client_.site_, stop)
        .run(check_, live, may_collect, describe, hurry, awaits_names, has_other_records);
  } catch (const Error&) {
    if (stop.stop_requested()) return {};
    throw;
  }
}

void Maintenance::compare_sites() { expect_one_location(*client_.nodes_); }

void Maintenance::hold(uint32_t seconds) {
  const Bytes request = encode_request(HoldRequest{seconds});
  Inquiry inquiry(*client_.nodes_);
  for (size_t node = 0; node < client_.nodes().size(); ++node) inquiry.ask(node, request);
  std::optional<Error> failure;
  while (const std::optional<Answer> answer = inquiry.next()) {
    if (answer->error) failure = answer->error;
  }
  if (failure) throw *failure;
}

double Maintenance::scrub(size_t node, Instant deadline) {
  std::optional<Digest> next = Digest{};
  do {
    next = codec::decode<std::optional<Digest>>(call(*client_.nodes_, node, encode_request(ScrubRequest{*next}), {}));
  } while (next && Clock::now() < deadline);
  return next ? static_cast<double>(next->front()) / kShards : 1;
}

void Maintenance::want_repair(size_t node) { call(*client_.nodes_, node, encode_request(WantRepairRequest{}), {}); }

std::optional<std::string> Maintenance::loss_after_repair(size_t node) {
  return codec::decode<std::optional<std::string>>(
      call(*client_.nodes_, node, encode_request(WasRepairedRequest{}), {}));
}

}  // namespace loomsplit::store
