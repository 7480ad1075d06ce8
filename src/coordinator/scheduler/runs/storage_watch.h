// Who reaches the storage that has failed a run's attempt: a user's folder, S3, or a chunk in the store.
//
// Further attempts would find that out too, but they take workers from other runs, and may compute for long before they
// write. So each machine is asked to try it, and the run waits, or goes on without the machines that can't.
#pragma once

#include "coordinator/scheduler/runs/context.h"

namespace loomsplit::coordinator {

class StorageWatch {
 public:
  StorageWatch(Context& context, RunId run, files::Access access)
      : context_(context), run_(run), access_(std::move(access)) {}
  StorageWatch(const StorageWatch&) = delete;

  /// Earlier failures no longer count if one of the run's `checkpoints` is new.
  void note_failure(const std::string& machine, const protocol::AttemptFailed& failed,
                    std::set<runtime::CheckpointName> checkpoints);
  void hear(const std::string& machine, const protocol::StorageTried& answer);
  /// Asks those that are due, and has the run avoid those that fail.
  void tick();

  bool holds_run_up() const { return is_waiting_; }
  /// It has done so for that long: in one piece, or by failing one attempt after another.
  bool has_lasted(Duration time) const;

  /// "<storage>: <what went wrong>"
  std::string trouble() const { return fmt::format("{}: {}", storage_.name, message_); }
  /// For `health`. They name no file.
  void add_warnings(std::set<std::string>& warnings) const;

 private:
  /// A machine. For a chunk it is the scheduler itself, without a name, since the storage nodes read for any machine.
  struct Witness {
    std::optional<Instant> reaches_since;
    uint32_t failed_attempts = 0;  ///< Since it last said that it doesn't reach the storage.
    Instant next_question;
    uint64_t awaited = 0;  ///< The number of the question that it has yet to answer.
  };
  /// Each usable machine's workers.
  using Witnesses = std::map<std::string, std::vector<const Worker*>>;

  Witnesses present();
  void ask(Witness& witness, std::span<const Worker* const> workers);
  void judge(const Witnesses& present);

  Context& context_;
  const RunId run_;
  const files::Access access_;
  protocol::Storage storage_;
  std::string message_;
  std::map<std::string, Witness> witnesses_;
  bool is_waiting_ = false;
  std::set<std::string> avoided_;
  WorkerIds avoided_workers_;
  std::set<std::string> needed_;  ///< An attempt has failed there though they were avoided, so it fits nowhere else.
  std::set<runtime::CheckpointName> checkpoints_;
  uint32_t failures_ = 0;  ///< Since the last of those.
  Instant first_failure_, last_failure_, not_before_, next_tick_;
  CancelScope cancel_scope_;
};

}  // namespace loomsplit::coordinator
