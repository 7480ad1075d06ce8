// What a run does about the copies of its checkpoints in workers' memory, which outlast attempts and schedulers.
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// One that has failed for good has its checkpoints only to show, and its readers wait meanwhile.
constexpr Duration kTriesForAFailedRun = std::chrono::seconds(10);
/// Or else the run stays, and its checkpoints are stored after all.
constexpr Duration kDeletionRepeatedWithin = std::chrono::seconds(30);

/// A loop is under way only once all its workers have told of an iteration, but the status shows the leader's at once.
bool has_just_entered_a_loop(const Attempt& attempt) {
  const auto is_in_its_first_instance = [](const LoopReport& loop) {
    return loop.leader.iterations > 0 && loop.leader.instances == 0;
  };
  return std::ranges::any_of(*attempt.report(/*is_final=*/false).loops, is_in_its_first_instance);
}

}  // namespace

void Run::receive(const Worker& sender, protocol::CopySpread spread) {
  if (detail_) checkpoints_->hear(sender, std::move(spread));
}

/// Until the detail is read and the attempt is adopted, any copy may be of use.
bool Run::wants(const protocol::CopyId& id, const HeldCopy& copy) const {
  return !detail_ || in<phase::Adopting>() || checkpoints_->wants(id, copy);
}

bool Run::is_parked() const {
  if (deleted_at_) return false;
  if (!in<phase::Ended>()) return record().takes_turns() && (in<phase::Waiting>() || in<phase::Compiling>());
  if (record().state == RunState::failed && context_.now() - known_since_ <= kTriesForAFailedRun) return true;
  const Duration kept_for = record().resumable ? context_.policy.retention : kTriesForAFailedRun;
  return context_.registry.age() - record().ended_age <= to_seconds(kept_for);
}

/// One that has ended for good isn't at rest between tries to store its checkpoint, since its readers take that as
/// final.
bool Run::at_rest() const {
  if (!in<phase::Ended>() || has_new_copies_) return false;
  if (!detail_) return true;
  if (!detail_->at_rest() || checkpoints_->has_transfers()) return false;
  return deleted_at_ || (!checkpoints_->is_storing() && (record().may_execute() || !checkpoints_->has_unstored()));
}

bool Run::may_have_left_copies(const Context& context, const RunRecord& record) {
  return record.state == RunState::failed && !record.resumable && record.attempts > 0 &&
         context.registry.age() - record.ended_age < to_seconds(kLongestWaitForStore);
}

void Run::tend_checkpoints() {
  if (deleted_at_) {
    if (context_.now() - *deleted_at_ < kDeletionRepeatedWithin) return;
    deleted_at_.reset();
    detail_ ? detail_->save() : hear_of_copy();
  }
  if (!detail_) return;
  if (const auto age = is_working() && attempt().plan().users_loops() > 1 ? attempt().age() : std::nullopt)
    checkpoints_->note_under_way(attempt().loops_under_way(), *age);
  if (is_working() && in<phase::Working>()->stint->has_iterated())
    checkpoints_->note_iteration(in<phase::Working>()->stint->iteration());
  checkpoints_->tick();
  if (!record().may_execute() && !checkpoints_->is_preserving() && !checkpoints_->has_transfers())
    checkpoints_->give_up_unstored("the run had failed, and the store didn't take it");
}

bool Run::take_from(Worker& holder, const protocol::CopyId& id, const SaveRequest& request, std::string_view reason) {
  if (!detail_ || in<phase::Adopting>()) {
    if (context_.now() - request.since < terms_of(Asker::start).patience) return false;
  } else if (checkpoints_->ask(request) == Saved::not_yet || (in<phase::Attempting>() && attempt().may_read_copies())) {
    return false;
  }
  drop_copies(context_, holder, [&](const protocol::CopyId& other, const HeldCopy& /*copy*/) { return other == id; });
  note_drop(id, reason);
  return true;
}

bool Run::make_room(Context& context, const Room& room, RunId starting, Instant since) {
  if (!room.is_overfull()) return true;
  const Asker asker = starting != 0 ? Asker::start : Asker::room;
  if (room.is_being_freed() && context.now() - since < terms_of(asker).patience) return false;
  struct Held {
    Worker* holder;
    protocol::CopyId id;
    HeldCopy copy;
  };
  std::vector<Held> copies;
  uint64_t unused = 0;
  for (Worker* worker : room.workers()) {
    drop_copies(context, *worker,
                [&](const auto& id, const auto& /*copy*/) { return !context.find_run(id.attempt.run); });
    for (const auto& [id, copy] : worker->copies) copies.push_back({worker, id, copy});
    for (const auto& [run, assignment] : worker->assignments) {
      if (run != starting && context.find_run(run)->is_about_to_start()) unused += assignment.bytes;
    }
  }
  std::ranges::stable_sort(
      copies, {}, [&](const Held& held) { return std::pair(!held.copy.is_stored, held.id.attempt.run == starting); });
  uint64_t needed = room.used_bytes() - unused;
  const uint64_t memory_bytes = room.memory_bytes();
  bool has_room = true;
  for (const auto& [holder, id, copy] : copies) {
    if (!room.is_spare(copy) || needed <= memory_bytes) continue;
    needed -= copy.bytes;
    Run& owner = *context.find_run(id.attempt.run);
    has_room &=
        owner.take_from(*holder, id, {asker, since, id.name}, "its memory was needed, and the store didn't take it");
  }
  return has_room;
}

/// Its booking stays meanwhile, so the others' next checkpoints find no room at partners, and go to the store.
void Run::start_if_clear() {
  const auto* compiling = in<phase::Compiling>();
  if (compiling == nullptr || !compiling->plan) return;
  bool is_clear = checkpoints_->settle_unreachable(compiling->planned_at);
  for (const Room& room : Room::around(compiling->booking.workers()))
    is_clear &= make_room(context_, room, id_, compiling->planned_at);
  // The copies that made room may have been the only ones within reach.
  is_clear = is_clear && checkpoints_->settle_unreachable(compiling->planned_at);
  if (is_clear && !checkpoints_->is_discarding()) begin_attempt();
}

bool Run::awaits_holders() const {
  if (!record().may_have_checkpoints() && !may_have_left_copies(context_, record())) return false;
  const auto is_out_of_reach = [&](const QuickCheckpoint& quick) {
    // An attempt's last checkpoint has had no partners.
    return (quick.counts || !is_working()) && !covers(detail_->get().checkpoints, quick.name) &&
           !find_holders(context_, id_, quick);
  };
  return (!detail_ || std::ranges::any_of(detail_->get().quick_checkpoints, is_out_of_reach)) &&
         context_.pool.is_unsettled(context_.now());
}

bool Run::holds_up_leaver(const SaveRequest& request) {
  if (!record().may_execute() && !may_have_left_copies(context_, record())) return false;
  if (!detail_) return has_new_copies_ && context_.now() - request.since < terms_of(request.asker).patience;
  return checkpoints_->ask(request) == Saved::not_yet ||
         (has_ended(record().state) && unstored() != Unstored::nothing) || awaits_holders();
}

bool Run::saves_work_until(Instant since, std::optional<Instant>& deadline) {
  const Instant now = context_.now();
  if (may_heed_notice(now - since)) return true;
  if (deadline && in<phase::Storing>()) return now < *deadline;
  if (!heeds_notice()) return false;
  if (in<phase::Stopping>() && in<phase::Working>()->has_notice) return true;
  if (!attempt().age()) return attempt().was_adopted() && now - since < protocol::kSilenceTimeout;
  const Duration age_then = *attempt().age() - (now - since);
  const UnderWay under_way = attempt().loops_under_way();
  // It has only just begun, or is between loops, where it can take no checkpoint.
  if (under_way.since.empty() && !deadline && (age_then < kShortestStint || attempt().reading().all_iterations > 0) &&
      !has_just_entered_a_loop(attempt()))
    return false;
  if (age_then < Duration{}) return false;
  // Nothing tells how long a first iteration takes, so until it ends, only the leaver's own limit ends this wait.
  const Stint& stint = *in<phase::Working>()->stint;
  const SaveRequest::Until until{
      age_then - protocol::kHeartbeatPeriod, under_way,
      deadline && stint.has_iterated() ? *deadline : now + time_for_a_fresh_one(stint.iteration())};
  const Saved saved = checkpoints_->ask({Asker::stopping_service, since, until});
  if (saved != Saved::yes) deadline = until.deadline;
  return saved == Saved::not_yet;
}

Unstored Run::unstored() const {
  if (is_winding_down()) return Unstored::values;
  if (!in<phase::Ended>() && !(in<phase::Waiting>() && record().takes_turns())) return Unstored::nothing;
  if (detail_ && !detail_->trouble().empty()) return Unstored::nothing;
  if (detail_ && !detail_->at_rest()) return Unstored::values;
  return has_new_copies_ || (detail_ && checkpoints_->is_storing()) ? Unstored::checkpoint : Unstored::nothing;
}

/// No attempt is about to use them, and an earlier scheduler may have died before they were in the store.
void Run::tend_new_copies() {
  if (!has_new_copies_) return;
  const auto* waiting = in<phase::Waiting>();
  if (in<phase::Ended>()) {
    fetch_ended_detail();
  } else if (waiting && waiting->is_ready()) {
    fetch_detail();
  }
}

void Run::fetch_ended_detail() {
  const auto give_up = [this] {
    has_new_copies_ = false;
    context_.touched.insert(id_);
  };
  if (record().detail.is_inline()) return give_up();  // It has never been saved, so it lists no checkpoint.
  if (context_.now() < in<phase::Ended>()->next_fetch) return;
  in<phase::Ended>()->next_fetch = Instant::max();
  const auto keep = in_this_phase([this, give_up](const Result<RunDetail>& result) {
    if (const auto* detail = std::get_if<RunDetail>(&result))
      return record().may_execute() || (detail->keeps_state && detail->build == protocol::this_build())
                 ? keep_detail(*detail)
                 : give_up();
    in<phase::Ended>()->next_fetch = context_.now() + kRetryFetchAfter;
    if (std::get<Problem>(result).kind != ErrorKind::unavailable) give_up();
  });
  // If it was set apart, and kills this scheduler too, the next must find that it has ended.
  context_.registry.when_durable(in_this_phase([this, keep] { context_.host.load_detail(record().detail, keep); }));
}

}  // namespace loomsplit::coordinator
