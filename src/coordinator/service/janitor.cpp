#include "coordinator/service/janitor.h"

#include <absl/strings/escaping.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/sleep.h"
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

}  // namespace

Duration rest_after(Duration pass, const std::optional<store::MaintenanceReport>& report) {
  const bool is_rebuilding = report && report->copies_made > 0 && report->short_of_copies > report->lost.size();
  return is_rebuilding ? Duration{} : std::min(kRestPerWork * pass, kLongestRest);
}

void Janitor::set_extra_roots(UsersLiveChunks roots) {
  const std::lock_guard lock(roots_mutex_);
  extra_roots_ = std::move(roots);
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

void Janitor::maintain(const std::stop_token& stop) {
  Instant next_pass;
  for (std::optional<state::Leader> last_leader; sleep_for(options_.maintain_every, stop);) {
    const std::optional<state::Leader> leader = router_.leader();
    const bool is_new_term = std::exchange(last_leader, leader) != leader;
    if (!router_.elected()) {
      known_.clear();
    } else if (const Instant began = Clock::now(); is_new_term || began >= next_pass) {
      pass(leader, stop);
      next_pass = Clock::now() + rest_after(Clock::now() - began, last_report());
    }
  }
}

void Janitor::pass(const std::optional<state::Leader>& leader, const std::stop_token& stop) {
  try {
    store::MaintenanceReport report =
        store::Maintenance(store_).run([&] { return live_chunks(stop); }, stop, [this] { return may_collect(); });
    if (!report.lost.empty()) spdlog::error("the store has lost {} chunks that are in use", report.lost.size());
    const std::lock_guard lock(report_mutex_);
    last_report_ = std::move(report);
    reported_by_ = leader;
  } catch (const std::exception& error) {
    spdlog::warn("the store wasn't repaired and collected this time: {}", error.what());
  }
}

std::vector<store::ChunkRef> Janitor::live_chunks(const std::stop_token& stop) {
  Roots roots = router_.call({.admin = true}, call::FindRoots{});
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
  for (const std::string& array : unreadable) doubts_.push_back(fmt::format("the array {} is lost; delete it", array));
  for (const RootDocument& root : roots.documents) {
    if (known_.at(root.run).root != root) doubts_.push_back(fmt::format("the run {} is lost; delete it", root.run));
    std::ranges::copy(known_.at(root.run).chunks, std::back_inserter(by_user[root.user]));
  }
  call::ReportStorage usage;
  for (auto& [user, chunks] : by_user) {
    std::ranges::sort(chunks);
    chunks.erase(std::unique(chunks.begin(), chunks.end()), chunks.end());
    const store::Blob distinct{std::move(chunks)};
    usage.bytes[user] = distinct.bytes();
    append_chunks(distinct, roots.chunks);
  }
  router_.call({.admin = true}, std::move(usage));
  return std::move(roots.chunks);
}

/// What a root refers to must outlast a doubt about it, since the root may yet be restored.
bool Janitor::may_collect() {
  // A damaged key hides its record, and a lone member has no other to contradict it.
  if (etcd_.options().endpoints.size() == 1 && !records_are_sound_) {
    const std::vector<Bytes> damaged = etcd_.damaged_keys();
    records_are_sound_ = damaged.empty();
    for (const Bytes& key : damaged) doubts_.push_back(fmt::format("the record {} is damaged", absl::CEscape(key)));
  }
  if (!doubts_.empty()) spdlog::error("nothing is collected: {} ({} such in all)", doubts_.front(), doubts_.size());
  return doubts_.empty();
}

UploadedChunks Janitor::uploaded_chunks() {
  const std::lock_guard lock(roots_mutex_);
  if (!extra_roots_) fail(ErrorKind::unavailable, "the API hasn't said which uploads to keep");
  return extra_roots_();
}

Janitor::Known Janitor::read(RootDocument root) {
  Known known;
  append_chunks(root.document.blob, known.chunks);
  try {
    append_chunks(read_detail(store_, root.document), root.may_execute, known.chunks);
    known.root = std::move(root);
  } catch (const Error& error) {
    // One lost detail must not stop the repair of everything else. It is tried again in the next pass.
    if (error.kind() != ErrorKind::not_found) throw;
  }
  return known;
}

}  // namespace loomsplit::coordinator
