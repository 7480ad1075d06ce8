// Quick checkpoints that must not stay as they are: the run has left its workers, or their copies are in danger.
#include <algorithm>

#include "coordinator/scheduler/checkpoint_keeper.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kFirstPause = std::chrono::milliseconds(500);
constexpr uint32_t kMostDoublings = 6;
/// For a worker that is paused or cut off, and alone holds a piece.
constexpr Duration kWaitForHolders = std::chrono::minutes(10);
/// One that has failed for good has its checkpoints only to show, and its readers wait meanwhile.
constexpr Duration kTriesForAFailedRun = std::chrono::seconds(10);
/// A restart loads first, and its next checkpoint may come sooner.
constexpr Duration kWeakenedFor = std::chrono::seconds(3);
constexpr Duration kStoreWeakenedEvery = std::chrono::seconds(10);
/// After this, a run that needs the memory gives up its booking, and a process that is stopping leaves.
constexpr Duration kOutageAwaitedFor = std::chrono::minutes(2);

}  // namespace

void CheckpointKeeper::secure(Level level, std::function<void(bool)> done) {
  securing_ = {level, std::move(done), context_.now()};
  carry_on();
}

void CheckpointKeeper::preserve() { secure(Level::durable, nullptr); }

/// After a transfer has ended, and when a round is due.
void CheckpointKeeper::carry_on() {
  context_.touched.insert(run_);
  if (attempt_ && budget_) promote_if_due();
  if (!securing_ || context_.now() < securing_->next_round) return;
  securing_->next_round = {};
  bool all_count = true;
  bool busy = false;
  for (const QuickCheckpoint& quick : latest_quick()) {
    if (covers(detail().checkpoints, quick.name) || (securing_->level == Level::quick && quick.counts)) continue;
    all_count = false;
    if (!is_in_transfer(copy_id(run_, quick, 0)) && securing_->tried.insert(quick.name).second) {
      if (securing_->level == Level::durable || !start(quick, Level::quick)) start(quick, Level::durable);
    }
    busy = busy || is_in_transfer(copy_id(run_, quick, 0));
  }
  securing_->has_work = !all_count;
  const auto is_being_recorded = [](const auto& entry) { return entry.second.awaited.empty(); };
  if (!busy && std::ranges::none_of(transfers_, is_being_recorded)) end_round(all_count);
  review_room();
}

void CheckpointKeeper::end_round(bool all_count) {
  if (!is_preserving()) return std::exchange(securing_, std::nullopt)->done(all_count);
  const RunRecord& record = context_.registry.at(run_);
  const Instant now = context_.now();
  const auto is_durable = [&](const QuickCheckpoint& quick) { return covers(detail().checkpoints, quick.name); };
  const bool awaits_holders = record.may_execute() && now - securing_->began < kWaitForHolders &&
                              !std::ranges::all_of(detail().quick_checkpoints, is_durable);
  const Duration patience = record.resumable ? context_.policy.retention : kTriesForAFailedRun;
  const bool has_expired = has_ended(record.state) && context_.registry.age() - record.ended_age > to_seconds(patience);
  if (has_expired || (all_count && !awaits_holders)) return securing_.reset();

  securing_->tried.clear();
  const uint32_t failed = securing_->failed_rounds = all_count ? 0 : securing_->failed_rounds + 1;
  if (failed == 1) return carry_on();  // Other holders may do better.
  securing_->next_round = now + kFirstPause * (1 << std::min(failed / 2, kMostDoublings));
}

/// All together, as in `promote_if_due`.
void CheckpointKeeper::store_if_weakened() {
  std::vector<QuickCheckpoint> due;
  std::ranges::copy_if(detail().quick_checkpoints, std::back_inserter(due), [&](const QuickCheckpoint& quick) {
    const bool is_inherited = attempt_ && quick.attempt != attempt_->number;
    return (quick.counts || is_inherited) && !covers(detail().checkpoints, quick.name);
  });
  const Weakened weak = due.empty() ? Weakened() : weakened();
  if (std::ranges::none_of(due, [&](const QuickCheckpoint& quick) { return weak.contains(quick.name); }))
    return store_weakened_at_.reset();
  if (!store_weakened_at_) store_weakened_at_ = context_.now() + kWeakenedFor;
  if (context_.now() < *store_weakened_at_) return;
  store_weakened_at_ = context_.now() + kStoreWeakenedEvery;
  start_storing(due);
}

bool CheckpointKeeper::evacuate() {
  constexpr int kTries = 3;
  if (context_.now() < next_evacuation_) return true;
  std::map<runtime::CheckpointName, int> tries;
  for (const QuickCheckpoint& quick : std::vector(detail().quick_checkpoints)) {
    if (covers(detail().checkpoints, quick.name) || (attempt_ && !quick.counts)) continue;
    int& tried = tries[quick.name] = evacuations_[quick.name];
    if (tried < kTries && !is_in_transfer(copy_id(run_, quick, 0)) && start(quick, Level::durable)) ++tried;
  }
  evacuations_ = std::move(tries);
  // One that goes straight to the store has its room in its own plan, and another may always follow it.
  return std::ranges::any_of(
      transfers_, [](const auto& entry) { return entry.second.level == Level::quick || !entry.second.open; });
}

/// A try has failed. If the scheduler can't write either, that says nothing of the holders, and the tries start again.
void CheckpointKeeper::look_for_outage() {
  if (std::exchange(next_evacuation_, Instant::max()) == Instant::max()) return;
  detail_->save([this, weak = weak_from_this()](bool saved) {
    if (weak.expired()) return;
    next_evacuation_ = context_.now();
    context_.admission_due = true;
    if (saved) return outage_since_.reset();
    if (!outage_since_) outage_since_ = context_.now();
    if (context_.now() - *outage_since_ > kOutageAwaitedFor) return;
    next_evacuation_ += kFirstPause;
    evacuations_.clear();
  });
}

/// The quick checkpoints that a restart could use, and that the store lacks.
std::vector<QuickCheckpoint> CheckpointKeeper::irreplaceable() const {
  std::vector<QuickCheckpoint> found;
  if (!context_.registry.at(run_).may_execute()) return found;
  std::ranges::copy_if(detail().quick_checkpoints, std::back_inserter(found), [&](const QuickCheckpoint& quick) {
    const bool is_settled = quick.counts || !attempt_ || quick.attempt != attempt_->number;
    return is_settled && !covers(detail().checkpoints, quick.name) &&
           (find_holders(context_, run_, quick) || context_.pool.is_unsettled(context_.now()));
  });
  return found;
}

void CheckpointKeeper::start_storing(const std::vector<QuickCheckpoint>& due) {
  for (const QuickCheckpoint& quick : due) {
    if (!is_in_transfer(copy_id(run_, quick, 0))) start(quick, Level::durable);
  }
}

bool CheckpointKeeper::insist() {
  const std::vector<QuickCheckpoint> due = irreplaceable();
  if (due.empty()) return false;
  if (context_.now() < next_insistence_) return true;
  next_insistence_ = context_.now() + kFirstPause;
  start_storing(due);
  return true;
}

bool CheckpointKeeper::hold_room() {
  if (irreplaceable().empty()) return false;
  if (!hold_) hold_ = Hold{};
  return review_room();
}

void CheckpointKeeper::tend_hold() {
  const std::vector<QuickCheckpoint> due = irreplaceable();
  if (due.empty()) hold_.reset();
  review_room();
  if (!hold_ || securing_ || context_.now() < hold_->next_try) return;
  hold_->next_try = context_.now() + kFirstPause * (1 << std::min(hold_->tries++, kMostDoublings));
  start_storing(due);
}

bool CheckpointKeeper::review_room() {
  const bool keeps_all = is_preserving() && securing_->has_work;
  std::set<protocol::CopyId> held;  // Without their ranks.
  if (hold_) {
    for (const QuickCheckpoint& quick : irreplaceable()) held.insert(copy_id(run_, quick, 0));
  }
  bool takes_more = false;
  for (auto& [name, worker] : context_.pool.all()) {
    for (auto& [id, copy] : worker.copies) {
      if (id.attempt.run != run_) continue;
      const bool was_spare = copy.spare();
      copy.awaits_store = keeps_all || held.contains({id.attempt, id.name, 0});
      copy.was_refused = copy.awaits_store && (hold_ || is_in_trouble());
      copy.spreading = copy.spreading && is_in_transfer(id);
      takes_more |= was_spare && !copy.spare();
      context_.admission_due |= !was_spare && copy.spare();
    }
  }
  return takes_more;
}

}  // namespace loomsplit::coordinator
