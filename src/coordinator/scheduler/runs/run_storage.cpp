// How a run waits for storage: the storage nodes, the site's store, and its user's folders and buckets.
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {

using Awaited = phase::Preparing::Awaited;

constexpr char kStoreIsUnavailable[] = "the store is unavailable";

/// An outage of the store says nothing against one checkpoint or one worker, and further attempts would only be used
/// up. So the next waits to know, and for the outage's end.
void Run::if_store_works(const protocol::AttemptFailed& failed, std::function<void()> action) {
  if (!in<phase::Waiting>()) return;
  in<phase::Waiting>()->awaited = Awaited::store_check;
  const auto forgive = [this] { context_.registry.edit(id_).strikes -= std::min(1U, record().strikes); };
  const auto unless_unreadable = [=, this, action = std::move(action)](const Result<std::monostate>& read) {
    if (const auto* problem = std::get_if<Problem>(&read); problem && problem->kind == ErrorKind::unavailable) {
      forgive();
      return await_storage("", failed);
    }
    action();
    if (!context_.roll_call.is_awaited(context_.now())) return end_fetch();
    await(Awaited::roll_call, "the machines are checking whether they reach the store");
  };
  detail_->save(in_this_phase([=, this, chunk = failed.storage.chunk](bool saved) {
    if (!saved || context_.store_lacks_nodes) {
      forgive();
      return await(Awaited::store, kStoreIsUnavailable);
    }
    chunk ? context_.host.try_chunk(*chunk, in_this_phase(unless_unreadable)) : unless_unreadable({});
  }));
}

void Run::await_storage(const std::string& machine, const protocol::AttemptFailed& failed) {
  if (!in<phase::Waiting>()) return;
  const RunDetail& detail = detail_->get();
  std::set<runtime::CheckpointName> checkpoints;
  for (const Checkpoint& checkpoint : detail.checkpoints) checkpoints.insert(checkpoint.name);
  for (const QuickCheckpoint& checkpoint : detail.quick_checkpoints) checkpoints.insert(checkpoint.name);
  if (!storage_) storage_.emplace(context_, id_, detail.submission->files.access);
  storage_->note_failure(machine, failed, std::move(checkpoints));
  const std::string reason = "it waits for " + storage_->trouble();
  await(Awaited::storage, failed.storage.chunk ? fmt::format("{}: {}", kStoreIsUnavailable, reason) : reason);
}

bool Run::awaits_storage() const {
  const auto* waiting = in<phase::Waiting>();
  return waiting != nullptr && waiting->awaited == Awaited::storage;
}

void Run::tend_storage() {
  if (storage_) storage_->tick();
  if (awaits_storage()) {
    if (storage_->has_lasted(kLongestOutage)) return give_up_waiting("it can't use " + storage_->trouble());
    if (storage_->holds_run_up()) return;
    lost_workers_at_ = context_.now();
    end_fetch();
  } else if (in<phase::Waiting>() && in<phase::Waiting>()->awaited == Awaited::store) {
    if (detail_->trouble().empty() && !context_.store_lacks_nodes) return end_fetch();
    gives_up_waiting(kStoreIsUnavailable);
  } else if (const std::string reason = in<phase::Storing>() ? reason_for_waiting() : ""; !reason.empty()) {
    const Duration waited = context_.now() - in<phase::Storing>()->since;
    if (waited >= kLongestOutage) return give_up_waiting(reason);
    // It may have finished in its overtime, so the limit counts afresh.
    if (in<phase::Storing>()->is_publishing && to_seconds(waited) > record().time_limit)
      end(RunState::failed, "it reached its time limit, as " + reason, /*resumable=*/true);
  }
}

/// Call it again and again while the run can't go on. An outage is over once that has ceased for a while.
bool Run::gives_up_waiting(const std::string& cause) {
  constexpr Duration kOverAfter = std::chrono::minutes(2);
  const Instant now = context_.now();
  outage_ = {outage_ && now - outage_->last < kOverAfter ? outage_->first : now, now};
  if (outage_->lasted() < kLongestOutage || is_winding_down()) return false;
  give_up_waiting(cause);
  return true;
}

void Run::give_up_waiting(const std::string& cause) {
  end(RunState::failed, fmt::format("it has waited for {:g} s: {}", to_seconds(kLongestOutage), cause),
      /*resumable=*/true);
}

void Run::add_storage_warnings(std::set<std::string>& warnings) const {
  if (storage_) storage_->add_warnings(warnings);
  if (const auto* storing = in<phase::Storing>(); storing && !storing->publishing_trouble.empty())
    warnings.insert("finished runs wait for the storage of their output files");
}

}  // namespace loomsplit::coordinator
