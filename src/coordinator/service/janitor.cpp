#include "coordinator/service/janitor.h"

#include <spdlog/spdlog.h>

#include "coordinator/service/documents.h"
#include "coordinator/service/record_table.h"
#include "coordinator/service/sleep.h"

namespace loomsplit::coordinator {
namespace {

/// Each compaction goes up to where the last one looked, so a paged read has this long to finish.
constexpr Duration kCompactEvery = std::chrono::seconds(30);
constexpr Duration kMaintainEvery = std::chrono::seconds(15);
/// A large store is passed over less often, so that passes take a small part of the time.
constexpr int kRestPerWork = 10;
constexpr Duration kLongestRest = std::chrono::minutes(5);

}  // namespace

void Janitor::set_extra_roots(store::LiveChunks roots) {
  const std::lock_guard lock(roots_mutex_);
  extra_roots_ = std::move(roots);
}

std::optional<store::MaintenanceReport> Janitor::last_report() const {
  const std::lock_guard lock(report_mutex_);
  return last_report_;
}

void Janitor::compact(const std::stop_token& stop) {
  std::optional<state::Revision> seen;
  while (sleep_for(kCompactEvery, stop)) {
    const std::optional<state::Revision> old = std::exchange(seen, std::nullopt);
    if (!router_.elected()) continue;
    try {
      seen = current_revision(etcd_);
      if (old) etcd_.compact(*old);
    } catch (const Error& error) {
      spdlog::warn("etcd's history wasn't compacted this time: {}", error.what());
    }
  }
}

void Janitor::maintain(const std::stop_token& stop) {
  for (Duration rest = kMaintainEvery; sleep_for(rest, stop);) {
    if (!router_.elected()) {
      known_.clear();
      continue;
    }
    const Instant began = Clock::now();
    try {
      store::MaintenanceReport report = store::Maintenance(store_).run([&] { return live_chunks(stop); }, stop);
      if (!report.lost.empty()) spdlog::error("the store has lost {} chunks that are in use", report.lost.size());
      const std::lock_guard lock(report_mutex_);
      last_report_ = std::move(report);
    } catch (const std::exception& error) {
      spdlog::warn("the store wasn't repaired and collected this time: {}", error.what());
    }
    rest = std::clamp(kRestPerWork * (Clock::now() - began), kMaintainEvery, kLongestRest);
  }
}

std::vector<store::ChunkRef> Janitor::live_chunks(const std::stop_token& stop) {
  Roots roots = router_.call({.admin = true}, call::FindRoots{});
  std::erase_if(known_, [&](const auto& entry) {
    return !std::ranges::binary_search(roots.documents, entry.first, {}, &RootDocument::run);
  });
  for (RootDocument& root : roots.documents) {
    if (stop.stop_requested()) fail(ErrorKind::unavailable, "the coordinator is stopping");
    Known& known = known_[root.run];
    if (known.root != root) known = read(std::move(root));
    roots.chunks.insert(roots.chunks.end(), known.chunks.begin(), known.chunks.end());
  }
  const std::lock_guard lock(roots_mutex_);
  if (!extra_roots_) fail(ErrorKind::unavailable, "the API hasn't said which uploads to keep");
  append_chunks(store::Blob{extra_roots_()}, roots.chunks);
  return std::move(roots.chunks);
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
