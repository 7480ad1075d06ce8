#include "coordinator/scheduler/detail_keeper.h"

#include "coordinator/scheduler/log_order.h"

namespace loomsplit::coordinator {
namespace {

/// The log's tail is written again with each save, until it is this large.
constexpr uint64_t kMaxTailBytes = 128 << 10;
constexpr uint64_t kMaxSegmentBytes = 2 << 20;
constexpr Duration kBetweenLazySaves = std::chrono::milliseconds(500);

/// How many of the first entries to move into a segment.
size_t entries_to_seal(const std::vector<LogEntry>& tail) {
  uint64_t bytes = 0;
  size_t count = 0;
  while (count < tail.size() && bytes < kMaxSegmentBytes) bytes += footprint_of(tail[count++]);
  return bytes > kMaxTailBytes ? count : 0;
}

}  // namespace

void DetailKeeper::save(std::function<void(bool)> done) {
  changed_ = true;
  if (done) waiting_.push_back(std::move(done));
  if (!saving_) write();
}

void DetailKeeper::tick() {
  if (saving_ || context_.now() < next_try_) return;
  if (changed_ || detail_.log.entries > context_.registry.at(run_).logged) save();
}

void DetailKeeper::write() {
  saving_ = true;
  const size_t entries = entries_to_seal(detail_.log.tail);
  return entries > 0 ? seal_segment(entries) : write_detail();
}

void DetailKeeper::seal_segment(size_t entries) {
  const auto first = detail_.log.tail.begin();
  const std::vector<LogEntry> segment(first, first + static_cast<ptrdiff_t>(entries));
  context_.host.save(to_stored(segment), [this, self = shared_from_this(), entries](const Result<store::Blob>& result) {
    const auto* blob = std::get_if<store::Blob>(&result);
    if (blob == nullptr) return finish(result, std::exchange(waiting_, {}));
    Log& log = detail_.log;
    log.segments.push_back({*blob, entries});
    log.tail.erase(log.tail.begin(), log.tail.begin() + static_cast<ptrdiff_t>(entries));
    // Only a full segment is worth another at once: a fast logger must not keep the detail itself from being saved.
    const size_t next = entries_to_seal(log.tail);
    return next > 0 && next < log.tail.size() ? seal_segment(next) : write_detail();
  });
}

void DetailKeeper::write_detail() {
  changed_ = false;
  context_.host.save(to_stored(detail_), [this, self = shared_from_this(), logged = detail_.log.entries,
                                          waiting = std::exchange(waiting_, {})](const Result<store::Blob>& result) {
    if (const auto* blob = std::get_if<store::Blob>(&result)) {
      RunRecord& record = context_.registry.edit(run_);
      record.detail = Document::whole(*blob);
      record.detail.text.shrink_to_fit();
      record.logged = logged;
    }
    finish(result, waiting);
  });
}

void DetailKeeper::finish(const Result<store::Blob>& result, const Waiting& waiting) {
  const auto* problem = std::get_if<Problem>(&result);
  trouble_ = problem != nullptr ? problem->message : "";
  changed_ = changed_ || problem != nullptr;
  next_try_ = context_.now() + kBetweenLazySaves;
  context_.touched.insert(run_);
  for (const auto& done : waiting) done(problem == nullptr);
  saving_ = false;
  if (changed_ && problem == nullptr) write();
}

}  // namespace loomsplit::coordinator
