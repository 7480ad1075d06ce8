#include "coordinator/scheduler/records/detail_keeper.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// The log's tail is written again with each save, until it is this large.
constexpr uint64_t kMaxTailBytes = 128 << 10;
constexpr uint64_t kMaxSegmentBytes = 2 << 20;
/// What never changes is written with each save too, unless it takes more than this.
constexpr uint64_t kMaxRepeatedBytes = 64 << 10;
constexpr Duration kBetweenLazySaves = std::chrono::milliseconds(500);

/// The first entries, up to a full segment.
struct Front {
  size_t entries = 0;
  uint64_t bytes = 0;
};

Front front_of(const std::deque<LogEntry>& tail) {
  Front front;
  while (front.entries < tail.size() && front.bytes < kMaxSegmentBytes)
    front.bytes += footprint_of(tail[front.entries++]);
  return front;
}

uint64_t stored_bytes(const std::vector<protocol::SavedPieces>& parts) {
  constexpr uint64_t kBytesAnItem = 40;
  uint64_t items = 0;
  for (const protocol::SavedPieces& part : parts) items += part.blob.chunks.size() + part.pieces.size();
  return kBytesAnItem * items;
}

RunDetail without_what_is_stored_apart(RunDetail detail) {
  if (detail.submitted.bytes > 0) detail.submission = {};
  for (Checkpoint& checkpoint : detail.checkpoints) {
    if (!checkpoint.stored_parts.chunks.empty()) checkpoint.parts = {};
  }
  return detail;
}

}  // namespace

void add_note(std::vector<CheckpointNote>& notes, CheckpointNote note) {
  constexpr size_t kNotesKept = 8;
  notes.push_back(std::move(note));
  if (notes.size() <= kNotesKept) return;
  const bool first_is_last_durable = notes[0].durable && std::ranges::count(notes, true, &CheckpointNote::durable) == 1;
  notes.erase(notes.begin() + (first_is_last_durable ? 1 : 0));
}

DetailKeeper::DetailKeeper(RecordsContext& context, RunId run, RunDetail detail)
    : context_(context), run_(run), detail_(std::move(detail)), saves_written_(detail_.saved.entries) {
  // Before any attempt, a detail has little but the submission.
  const RunRecord& record = context_.registry.at(run_);
  if (record.attempts == 0 && record.detail.bytes > kMaxRepeatedBytes && detail_.submitted.bytes == 0)
    detail_.submitted = record.detail;
}

void DetailKeeper::stop_expecting(store::Claim claim) {
  std::erase_if(expected_, [&](const auto& entry) { return entry.first == claim; });
}

void DetailKeeper::list_once_saved(CheckpointNote note) { add_note(unlisted_, std::move(note)); }

void DetailKeeper::unlist_quick(const std::string& loop) {
  for (auto* notes : {&detail_.report.activity.checkpoints, &unlisted_})
    std::erase_if(*notes, [&](const CheckpointNote& note) { return !note.durable && note.point.loop == loop; });
}

void DetailKeeper::give_up() {
  given_up_ = true;
  changed_ = changed_ && trouble_.empty();
  context_.touched.insert(run_);
}

void DetailKeeper::save(std::function<void(bool)> done) {
  given_up_ = false;
  changed_ = true;
  if (done) waiting_.push_back(std::move(done));
  if (!saving_) write();
}

void DetailKeeper::tick() {
  if (given_up_ && !saving_) {
    for (const auto& done : std::exchange(waiting_, {})) done(false);  // No write will answer them.
  }
  if (saving_ || given_up_ || context_.now() < next_try_) return;
  const bool has_new_samples = saved_samples_ < detail_.log_samples.seen;
  if (changed_ || has_new_samples || !has_saved(detail_.entries(), detail_.log.truncated)) save();
}

void DetailKeeper::end_receipt() {
  if (log_bytes_of_receipt_ == receipted_log_bytes_) return;
  context_.registry.when_durable(
      [self = shared_from_this(), bytes = log_bytes_of_receipt_] { self->receipted_log_bytes_ = bytes; });
}

void DetailKeeper::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  chunks.insert(chunks.end(), sealed_chunks_.begin(), sealed_chunks_.end());
}

void DetailKeeper::write() {
  saving_ = true;
  // Another build's log may yet start again, and a segment that is on its way would end up in the new one.
  detail_.build == protocol::this_build() ? seal_or_write(kMaxTailBytes) : write_detail();
}

void DetailKeeper::seal_or_write(uint64_t bytes) {
  for (Log* log : {&detail_.saved, &detail_.log}) {
    if (const Front front = front_of(log->tail); front.bytes > bytes) return seal_segment(*log, front.entries);
  }
  for (EarlyValues* early : {&detail_.early_saves, &detail_.early_values}) {
    for (const auto& [values, blob] : early->segments) {
      if (blob.chunks.empty()) return write_segment(*early, values);
    }
  }
  for (const Checkpoint& checkpoint : detail_.checkpoints) {
    if (checkpoint.stored_parts.chunks.empty() && stored_bytes(*checkpoint.parts) > kMaxRepeatedBytes)
      return write_parts(checkpoint.parts);
  }
  write_detail();
}

void DetailKeeper::write_parts(const Shared<std::vector<protocol::SavedPieces>>& parts) {
  context_.host.save([parts] { return to_stored(*parts); },
                     [this, self = shared_from_this(), parts](const Result<store::Blob>& result) {
                       const auto* blob = std::get_if<store::Blob>(&result);
                       if (blob == nullptr) return finish(result, std::exchange(waiting_, {}));
                       for (Checkpoint& checkpoint : detail_.checkpoints) {
                         if (&*checkpoint.parts == &*parts) checkpoint.stored_parts = *blob;
                       }
                       seal_or_write(kMaxSegmentBytes - 1);
                     });
}

void DetailKeeper::write_segment(EarlyValues& early, const Shared<std::vector<EarlyValue>>& values) {
  context_.host.save([values] { return to_stored(*values); },
                     [this, self = shared_from_this(), values, &early](const Result<store::Blob>& result) {
                       const auto* blob = std::get_if<store::Blob>(&result);
                       if (blob == nullptr) return finish(result, std::exchange(waiting_, {}));
                       for (EarlyValues::Segment& segment : early.segments) {
                         if (&*segment.values == &*values) segment.blob = *blob;
                       }
                       seal_or_write(kMaxSegmentBytes - 1);
                     });
}

/// The entries are out of the detail meanwhile, which is not written then.
void DetailKeeper::seal_segment(Log& log, size_t entries) {
  std::deque<LogEntry>& tail = log.tail;
  const auto end = tail.begin() + static_cast<ptrdiff_t>(entries);
  auto segment = std::make_shared<std::vector<LogEntry>>(std::move_iterator(tail.begin()), std::move_iterator(end));
  tail.erase(tail.begin(), end);
  const size_t sealed_before = sealed_chunks_.size();
  if (&log == &detail_.saved) {
    for (const LogEntry& entry : *segment) append_tile_chunks(entry.data, sealed_chunks_);
  }
  context_.host.save(
      [segment] { return to_stored(*segment); },
      [this, self = shared_from_this(), segment, &log, sealed_before](const Result<store::Blob>& result) mutable {
        const auto* blob = std::get_if<store::Blob>(&result);
        if (blob == nullptr) {
          sealed_chunks_.resize(sealed_before);
          log.tail.insert(log.tail.begin(), std::move_iterator(segment->begin()), std::move_iterator(segment->end()));
          return finish(result, std::exchange(waiting_, {}));
        }
        log.segments.push_back({*blob, segment->size()});
        context_.host.discard(std::move(segment));
        // Only a full segment is worth another at once: a fast logger must not keep the detail itself
        // from being saved.
        seal_or_write(kMaxSegmentBytes - 1);
      });
}

void DetailKeeper::write_detail() {
  changed_ = false;
  RunDetail detail = without_what_is_stored_apart(detail_);
  for (const CheckpointNote& note : unlisted_) add_note(detail.report.activity.checkpoints, note);
  for (const auto& [claim, note] : expected_) add_note(detail.report.activity.checkpoints, note);
  context_.host.save([detail = std::move(detail)] { return to_stored(detail); },
                     [this, self = shared_from_this(), logged = detail_.log.entries, saves = detail_.saved.entries,
                      truncated = detail_.log.truncated, bytes = detail_.log.bytes, samples = detail_.log_samples.seen,
                      waiting = std::exchange(waiting_, {})](const Result<store::Blob>& result) {
                       if (const auto* blob = std::get_if<store::Blob>(&result)) {
                         RunRecord& record = context_.registry.edit(run_);
                         record.detail = Document::whole(*blob);
                         record.detail.text.shrink_to_fit();
                         record.logged = logged;
                         saved_truncated_ = truncated;
                         saved_log_bytes_ = bytes;
                         saved_samples_ = samples;
                         saves_written_ = saves;
                         ++times_written_;
                         sealed_chunks_.clear();
                         for (const CheckpointNote& note : std::exchange(unlisted_, {}))
                           add_note(detail_.report.activity.checkpoints, note);
                       }
                       finish(result, waiting);
                     });
}

void DetailKeeper::finish(const Result<store::Blob>& result, const Waiting& waiting) {
  const auto* problem = std::get_if<Problem>(&result);
  trouble_ = problem != nullptr ? problem->message : "";
  changed_ = problem != nullptr ? !given_up_ : changed_;
  next_try_ = context_.now() + kBetweenLazySaves;
  context_.touched.insert(run_);
  for (const auto& done : waiting) done(problem == nullptr);
  saving_ = false;
  if (changed_ && problem == nullptr) write();
}

}  // namespace loomsplit::coordinator
