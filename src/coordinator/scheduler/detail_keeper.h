#pragma once

#include <memory>

#include "coordinator/scheduler/context.h"

namespace loomsplit::coordinator {

/// Holds a run's detail in memory, and writes it behind: first to the store, and then its name into the run's record.
class DetailKeeper : public std::enable_shared_from_this<DetailKeeper> {
 public:
  DetailKeeper(Context& context, RunId run, RunDetail detail)
      : context_(context), run_(run), detail_(std::move(detail)) {}

  RunDetail& get() { return detail_; }
  const RunDetail& get() const { return detail_; }

  /// Saves at once. `done` is told whether the record now names a detail that has all changes up to this call, so that
  /// what it changes in the record is committed with it. After a failure the save is repeated regardless.
  void save(std::function<void(bool saved)> done = {});
  /// Saves if the log has grown, or a save failed, and the last try isn't too recent.
  void tick();
  /// Whether the record names a log that has come this far.
  bool has_saved(uint64_t entries, bool truncated) const {
    return context_.registry.at(run_).logged >= entries && (saved_truncated_ || !truncated);
  }
  bool at_rest() const { return !saving_ && !changed_; }
  /// Why the last save failed, if it did.
  const std::string& trouble() const { return trouble_; }

 private:
  using Waiting = std::vector<std::function<void(bool)>>;

  void write();
  void seal_segment(size_t entries);
  void write_detail();
  void finish(const Result<store::Blob>& result, const Waiting& waiting);

  Context& context_;
  RunId run_;
  RunDetail detail_;
  Waiting waiting_;
  bool changed_ = false;
  bool saving_ = false;
  bool saved_truncated_ = detail_.log.truncated;
  Instant next_try_;
  std::string trouble_;
};

}  // namespace loomsplit::coordinator
