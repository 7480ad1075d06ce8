#pragma once

#include <memory>

#include "coordinator/scheduler/records/context.h"

namespace loomsplit::coordinator {

/// Keeps the latest few.
void add_note(std::vector<CheckpointNote>& notes, CheckpointNote note);

/// Holds a run's detail in memory, and writes it behind: first to the store, and then its name into the run's record.
class DetailKeeper : public std::enable_shared_from_this<DetailKeeper> {
 public:
  DetailKeeper(RecordsContext& context, RunId run, RunDetail detail);

  RunDetail& get() { return detail_; }
  const RunDetail& get() const { return detail_; }

  /// Saves at once. `done` is told whether the record now names a detail that has all changes up to this call, so that
  /// what it changes in the record is committed with it. After a failure the save is repeated regardless.
  void save(std::function<void(bool saved)> done = {});
  /// Of a checkpoint that is being recorded. The status lists it only afterwards, but it is saved with the checkpoint.
  void expect(store::Claim claim, CheckpointNote note) { expected_.emplace_back(claim, std::move(note)); }
  void stop_expecting(store::Claim claim);
  /// Of one whose save has just failed. No other scheduler would know of it, so it is listed once a save succeeds.
  void list_once_saved(CheckpointNote note);
  bool lacks_durable_one() const { return std::ranges::any_of(unlisted_, &CheckpointNote::durable); }
  /// The loop's quick checkpoints are gone.
  void unlist_quick(const std::string& loop);
  /// Saves if a log has grown, or a save failed, and the last try isn't too recent.
  void tick();
  uint64_t times_written() const { return times_written_; }
  /// Whether the record names a log that has come this far.
  bool has_saved(uint64_t entries, bool truncated) const {
    return context_.registry.at(run_).logged + saves_written_ >= entries && (saved_truncated_ || !truncated);
  }
  /// The run is being deleted, so a save that fails isn't repeated.
  void give_up();
  uint64_t unsaved_log_bytes() const { return detail_.log.bytes - std::min(detail_.log.bytes, saved_log_bytes_); }
  /// Workers keep these, until they get a receipt.
  uint64_t unreceipted_log_bytes() const {
    return detail_.log.bytes - std::min(detail_.log.bytes, receipted_log_bytes_);
  }
  void begin_receipt() { log_bytes_of_receipt_ = detail_.log.bytes; }
  /// Once the record is committed, the log counts as receipted up to the last `begin_receipt`.
  void end_receipt();
  bool at_rest() const { return !saving_ && !changed_; }
  /// Why the last save failed, if it did.
  const std::string& trouble() const { return trouble_; }
  /// Those of saved values that have left the tail for a segment which no stored detail names yet.
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  using Waiting = std::vector<std::function<void(bool)>>;

  void write();
  /// Seals the front of a log's tail if that has more than `bytes`, and goes on to write the detail.
  void seal_or_write(uint64_t bytes);
  void seal_segment(Log& log, size_t entries);
  void write_segment(EarlyValues& early, const Shared<std::vector<EarlyValue>>& values);
  void write_parts(const Shared<std::vector<protocol::SavedPieces>>& parts);
  void write_detail();
  void finish(const Result<store::Blob>& result, const Waiting& waiting);

  RecordsContext& context_;
  RunId run_;
  RunDetail detail_;
  uint64_t saves_written_;
  std::vector<store::ChunkRef> sealed_chunks_;
  std::vector<std::pair<store::Claim, CheckpointNote>> expected_;
  std::vector<CheckpointNote> unlisted_;
  Waiting waiting_;
  bool changed_ = false;
  uint64_t times_written_ = 0;
  bool saving_ = false;
  bool given_up_ = false;
  bool saved_truncated_ = detail_.log.truncated;
  uint64_t saved_log_bytes_ = detail_.log.bytes;
  uint64_t receipted_log_bytes_ = saved_log_bytes_, log_bytes_of_receipt_ = saved_log_bytes_;
  uint64_t saved_samples_ = detail_.log_samples.seen;
  Instant next_try_;
  std::string trouble_;
};

}  // namespace loomsplit::coordinator
