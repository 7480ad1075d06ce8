#include "coordinator/service/janitor.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/parallel.h"
#include "base/sleep.h"
#include "coordinator/coordinators_health.h"
#include "coordinator/service/documents.h"

namespace loomsplit::coordinator {
namespace {

/// A compaction goes through all keys, however little it frees.
constexpr state::Revision kLeastToCompact = 500;
/// A large store is passed over less often, so that passes take a small part of the time.
constexpr int kRestPerWork = 10;
constexpr Duration kLongestRest = std::chrono::minutes(5);
/// A new scheduler reads every run's detail before it can repair anything.
constexpr size_t kDetailsAtOnce = 8;
constexpr Duration kLookEvery = std::chrono::milliseconds(500);
/// Restarting runs go first, and a pass that failed isn't repeated at once.
constexpr Duration kShortRest = std::chrono::seconds(2);
constexpr int kUrgentTries = 3;
constexpr size_t kMostHoldersNamed = 50;

}  // namespace

Duration rest_after(Duration pass, const std::optional<store::MaintenanceReport>& report) {
  const bool is_rebuilding = report && report->copies_made > 0 && report->short_of_copies > report->lost.size();
  return is_rebuilding ? Duration{} : std::min(kRestPerWork * pass, kLongestRest);
}

void Janitor::set_extra_roots(UsersLiveChunks roots, NameHolders name_holders) {
  const std::lock_guard lock(roots_mutex_);
  extra_roots_ = std::move(roots);
  name_holders_ = std::move(name_holders);
}

std::optional<store::MaintenanceReport> Janitor::last_report() const {
  const std::lock_guard lock(report_mutex_);
  return router_.leader() == reported_by_ ? last_report_ : std::nullopt;
}

void Janitor::check_room_in_etcd() const {
  if (etcd_bytes_ < options_.max_etcd_bytes) return;
  fail(ErrorKind::unavailable,
       "the cluster's records take over {} MiB, so it takes no runs until ended ones are deleted or expire",
       options_.max_etcd_bytes >> 20);
}

/// Each compaction goes up to where the last one looked. Before etcd 3.4.32, a crash in a compaction of the newest
/// revision can set revisions back.
void Janitor::compact(const std::stop_token& stop) {
  std::optional<state::Revision> seen;
  state::Revision compacted = 0;
  while (sleep_for(options_.compact_every, stop)) {
    const std::optional<state::Revision> old = std::exchange(seen, std::nullopt);
    // Records that stay lie among the buffers of past requests, and the allocator keeps the holes unless it is asked.
    malloc_trim(0);
    try {
      etcd_bytes_ = etcd_.size().used_bytes;
      if (!router_.elected()) continue;
      seen = etcd_.revision();
      if (!old || *old - compacted < kLeastToCompact) continue;
      compacted = *old;
      etcd_.compact(compacted);
    } catch (const Error& error) {
      if (router_.elected()) spdlog::warn("etcd's history wasn't compacted this time: {}", error.what());
    }
  }
}

/// A storage node's return, or a new term in which one may have gone unseen, calls for a pass soon. A return also
/// interrupts a routine pass, but no other, so that a node which comes and goes can't keep all from ending.
void Janitor::maintain(const std::stop_token& stop) {
  Instant next_pass;
  int urgent_tries = 0;
  std::stop_token returned = options_.next_return();
  for (std::optional<state::ElectedMember> last_leader;
       sleep_for(std::min(options_.maintain_every, kLookEvery), stop);) {
    const std::optional<state::ElectedMember> leader = router_.leader();
    const Duration short_rest = std::min(options_.maintain_every, kShortRest);
    if (std::exchange(last_leader, leader) != leader) {
      next_pass = Clock::now() + short_rest;
      urgent_tries = kUrgentTries;
    } else if (returned.stop_requested() && urgent_tries == 0) {
      urgent_tries = kUrgentTries;
      next_pass = Clock::now();
    }
    if (!router_.elected()) {
      known_.clear();
    } else if (const Instant began = Clock::now(); began >= next_pass) {
      returned = options_.next_return();
      const bool done = pass(leader, stop, urgent_tries > 0 ? std::stop_token() : returned);
      const Duration rest = rest_after(Clock::now() - began, last_report());
      urgent_tries = done ? 0 : std::max(0, urgent_tries - 1);
      const bool hurry = urgent_tries > 0 || (done && rest == Duration{});
      next_pass = hurry ? Clock::now() + short_rest : std::max(Clock::now() + rest, began + options_.maintain_every);
      if (!short_of_room().empty()) next_pass = Clock::now() + std::max(kLookEvery, Clock::now() - began);
    }
  }
}

bool Janitor::pass(const std::optional<state::ElectedMember>& leader, const std::stop_token& stop,
                   const std::stop_token& interrupt) {
  std::stop_source either;
  const auto end = [&] { either.request_stop(); };
  const std::stop_callback on_stop(stop, end), on_interrupt(interrupt, end);
  try {
    store::MaintenanceReport report =
        store::Maintenance(store_, options_.check_store, options_.site(), recovery_grace_.lasts())
            .run([&] { return live_chunks(either.get_token()); }, either.get_token(), [this] { return may_collect(); },
                 std::bind_front(&Janitor::describe_loss, this), [this] { return attempts_; },
                 [this] { return roots_are_partial_; }, [this] { return has_other_records_; });
    if (either.stop_requested()) return false;
    if (!report.loss.empty()) spdlog::error("{}", report.loss);
    const std::lock_guard lock(report_mutex_);
    last_report_ = std::move(report);
    reported_by_ = leader;
    return !roots_are_partial_;
  } catch (const std::exception& error) {
    spdlog::warn("the store wasn't repaired and collected this time: {}", error.what());
    return false;
  }
}

std::string Janitor::describe_loss(const std::vector<store::ChunkRef>& lost) {
  const auto is_lost = [&](const store::ChunkRef& chunk) { return std::ranges::binary_search(lost, chunk); };
  const std::lock_guard lock(roots_mutex_);
  std::vector<std::string> holders = name_holders_ ? name_holders_(lost) : std::vector<std::string>();
  for (const auto& [run, known] : known_) {
    if (std::ranges::any_of(known.chunks, is_lost))
      holders.push_back(fmt::format("run {} of user '{}'", run, known.user));
  }
  if (holders.empty()) return "plans, or what running runs have yet to record";
  const size_t more = holders.size() - std::min(holders.size(), kMostHoldersNamed);
  holders.resize(holders.size() - more);
  return fmt::format("{}{}", fmt::join(holders, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

std::vector<store::ChunkRef> Janitor::live_chunks(const std::stop_token& stop) {
  const bool hurried = !short_of_room().empty();
  Roots roots = router_.call({.admin = true}, call::FindRoots{hurried});
  attempts_ = std::move(roots.attempts);
  roots_are_partial_ = roots.partial;
  for (const Shared<Submission>& submission : roots.submissions) append_chunks(*submission, roots.chunks);
  std::erase_if(known_, [&](const auto& entry) {
    return !std::ranges::binary_search(roots.documents, entry.first, {}, &RootDocument::run);
  });
  std::vector<std::pair<Known*, const RootDocument*>> changed;
  for (const RootDocument& root : roots.documents) {
    if (Known& known = known_[root.run]; known.root != root) changed.emplace_back(&known, &root);
  }
  parallel_for(changed.size(), kDetailsAtOnce, [&](size_t i) {
    if (stop.stop_requested()) fail(ErrorKind::unavailable, "the coordinator is stopping");
    *changed[i].first = read(*changed[i].second);
  });

  auto [by_user, unreadable] = uploaded_chunks();
  doubts_.clear();
  for (const std::string& array : unreadable) {
    doubts_.push_back(
        fmt::format("the record api/arrays/{} is of an upload that is lost; its owner must delete it", array));
  }
  for (const RootDocument& root : roots.documents) {
    if (known_.at(root.run).root != root) doubts_.push_back(fmt::format("the run {} is lost; delete it", root.run));
    std::ranges::copy(known_.at(root.run).chunks, std::back_inserter(by_user[root.user]));
  }
  for (const auto& [user, chunks] : roots.saved) std::ranges::copy(chunks, std::back_inserter(by_user[user]));
  call::ReportStorage usage{.obstacle = doubts_.empty() ? "" : doubts_.front()};
  for (auto& [user, chunks] : by_user) {
    std::ranges::sort(chunks);
    chunks.erase(std::unique(chunks.begin(), chunks.end()), chunks.end());
    for (const store::ChunkRef& chunk : chunks) usage.bytes[user] += disk_bytes(chunk);
    usage.chunks.emplace(user, chunks);
    std::ranges::copy(std::exchange(chunks, {}), std::back_inserter(roots.chunks));
  }
  router_.call({.admin = true}, std::move(usage));
  return std::move(roots.chunks);
}

/// What a root refers to must outlast a doubt about it, since the root may yet be restored.
bool Janitor::may_collect() {
  // A damaged key hides its record. A lone member has no other to contradict it, and one member can pass it to another.
  for (const Bytes& key : etcd_.damaged_keys()) {
    doubts_.push_back(fmt::format("the record {} is damaged", absl::CEscape(key)));
  }
  const auto holds = etcd_.range(state::KeyRange::with_prefix(kCollectionHolds));
  has_other_records_ = !holds.empty();
  for (const state::Entry& hold : holds) {
    doubts_.push_back(fmt::format("the coordinator {} has records that differ, or is being recovered",
                                  hold.key.substr(std::strlen(kCollectionHolds))));
  }
  if (!doubts_.empty()) spdlog::error("nothing is collected: {} ({} such in all)", doubts_.front(), doubts_.size());
  return doubts_.empty() && !roots_are_partial_;
}

UploadedChunks Janitor::uploaded_chunks() {
  const std::lock_guard lock(roots_mutex_);
  if (!extra_roots_) fail(ErrorKind::unavailable, "the API hasn't said which uploads to keep");
  return extra_roots_();
}

Janitor::Known Janitor::read(RootDocument root) {
  Known known{.user = root.user};
  append_chunks(root.document.blob, known.chunks);
  try {
    const RunDetail detail = read_detail(store_, root.document);
    append_chunks(detail, root.may_execute, known.chunks);
    append_sealed_chunks(
        detail, [&](const store::Blob& blob) { return store_.read(blob); }, known.chunks);
    known.root = std::move(root);
  } catch (const Error& error) {
    // One lost detail must not stop the repair of everything else. It is tried again in the next pass.
    if (error.kind() != ErrorKind::not_found) throw;
  }
  return known;
}

}  // namespace loomsplit::coordinator
