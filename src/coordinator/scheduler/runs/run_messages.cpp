// What a run does with the messages of its current attempt.
#include <algorithm>

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// A bug is likely to repeat itself, so it uses up a third of the attempts at once.
uint32_t strikes_for_a_bug(const Policy& policy) { return (policy.max_fruitless_attempts + 2) / 3; }

const Setback kNotAdoptable{.cause = "the scheduler changed", .strikes = 0};

}  // namespace

void Run::receive(plan::Rank rank, const protocol::AttemptPulse& pulse) {
  planner_->longest_map_stall = std::max(planner_->longest_map_stall, pulse.longest_map_stall);
  attempt().pulse(rank, pulse);
}

void Run::receive(plan::Rank rank, const protocol::NeedPlan& /*request*/) {
  if (attempt().was_adopted()) return set_back(kNotAdoptable);
  attempt().send_start(rank, /*with_plan=*/true);
}

void Run::receive(plan::Rank /*rank*/, const protocol::ChunksStored& stored) { attempt().expect(stored.chunks); }

void Run::receive(plan::Rank rank, protocol::Logged logged) {
  if (const uint64_t saved = attempt().add_logged(rank, std::move(logged)); saved > 0) {
    const std::string& user = record().user;
    const uint64_t quota = context_.limits_of(user).max_bytes.value();
    if ((context_.stored_bytes[user] += saved) > quota && is_executing()) {
      return end(
          RunState::failed,
          fmt::format("{} of user '{}', {}: make room, and resume it", kFilledTheQuota, user, in_mebibytes(quota)),
          /*resumable=*/true);
    }
  }
  draw_conclusions();
}

void Run::receive(plan::Rank /*rank*/, protocol::OperationFailed failed) {
  attempt().add_fault(std::move(failed.fault));
  checkpoints_->discard([this](const runtime::CheckpointName& name) { return attempt().follows_fault(name); });
}

void Run::receive(plan::Rank rank, const protocol::ReplayDone& /*done*/) {
  attempt().end_replay(rank);
  draw_conclusions();
}

void Run::receive(plan::Rank rank, protocol::CheckpointPart part) {
  if (attempt().was_adopted() && !attempt().has_dismissed(part.name)) checkpoints_->mark_planned(rank, part.name);
  attempt().add_part(rank, std::move(part));
  draw_conclusions();
}

void Run::receive(plan::Rank /*rank*/, const protocol::SettledBefore& settled) {
  attempt().dismiss_checkpoint(settled.name);
  checkpoints_->unmark_planned(settled.name);
}

void Run::acknowledge_log() {
  std::optional<protocol::LogSaved>& pending = in<phase::Working>()->log_receipt;
  if (!pending) {
    pending = attempt().log_receipt();
    detail_->begin_receipt();
  }
  if (!pending) return detail_->end_receipt();  // Any bytes without one are an earlier attempt's.
  if (!detail_->has_saved(pending->entries, pending->truncated)) {
    const bool is_urgent = detail_->unreceipted_log_bytes() > attempt().plan().target.log_backlog_bytes() / 2;
    if (is_urgent && detail_->at_rest()) detail_->save();
    return;
  }
  context_.registry.when_durable(
      in_this_phase([this, receipt = *std::exchange(pending, {})] { attempt().send_log_receipt(receipt); }));
  detail_->end_receipt();
}

void Run::draw_conclusions() {
  checkpoints_->clear_doubts([this](const runtime::CheckpointName& name) { return attempt().vouches_for(name); });
  if (attempt().must_save_again())
    return set_back(
        {.cause = "more logged or saved values waited for an earlier loop than the scheduler holds", .strikes = 0});
  if (std::optional<std::string> error = attempt().error()) return store_outcome(RunState::failed, std::move(*error));
  while (auto gathered = attempt().take_checkpoint()) {
    const bool is_last = weigh_checkpoint(*gathered);
    checkpoints_->add(std::move(*gathered), is_last);
    if (is_last) return stop_at_checkpoint();
  }
}

void Run::receive(plan::Rank rank, protocol::AttemptFinished finished) {
  if (!attempt().finish(rank, std::move(finished)) || attempt().error() || attempt().must_save_again())
    return draw_conclusions();
  if (is_winding_down()) return let_go();
  try {
    attempt().collect_result();
  } catch (const Error& error) {
    // This attempt's checkpoints can't be trusted either, so there is no second try.
    return end(RunState::failed, fmt::format("internal error: {}", error.what()), /*resumable=*/false);
  }
  note_progress(Duration::max());
  note_timing();
  store_outcome(RunState::succeeded, "");
}

void Run::receive(plan::Rank rank, const protocol::AttemptFailed& failed) {
  using protocol::FailureKind;
  const Worker& worker = *in<phase::Attempting>()->booking.teams()[rank].front();
  const protocol::WorkerId reporter = worker.hello.id;
  const std::string machine = worker.hello.machine;
  const Duration age = attempt().age().value_or(Duration{});
  switch (failed.kind) {
    case FailureKind::peer_closed:
    case FailureKind::peer_silent:
      attempt().complain(rank, failed.peer, failed.kind == FailureKind::peer_closed);
      if (const std::optional<Setback> setback = attempt().judge()) set_back(*setback);
      return;
    case FailureKind::checkpoint_unreadable:
      return do_without(failed.checkpoint, {reporter, "couldn't read a checkpoint: " + failed.message});
    case FailureKind::store:
      attempt().doubt_plan();
      if (!attempt().plan().annex.chunks.empty()) planner_->comeback.forget();
      if (failed.is_lost) return set_back({.cause = "an input or a plan is lost: " + failed.message});
      context_.roll_call.confirm(context_.now());
      set_back({reporter, "couldn't use the store: " + failed.message});
      // The store may have been down for just a moment.
      return if_store_works(failed, [this, hello = worker.hello, age] {
        note_mishap(hello, {"keeps failing to use the store", /*excused=*/1, age});
      });
    case FailureKind::storage:
      set_back({.cause = fmt::format("on the machine {}, {}", machine, failed.message), .strikes = 0});
      return await_storage(machine, failed);
    case FailureKind::file:
      if (is_winding_down()) return let_go();
      wait_again();  // No last checkpoint can come.
      return end(RunState::failed, fmt::format("{:.5000} (on the machine {})", failed.message, machine),
                 /*resumable=*/true);
    case FailureKind::store_full:
      return set_back({.cause = failed.message});
    case FailureKind::not_adoptable:
      return set_back(kNotAdoptable);
    case FailureKind::out_of_memory:
      return set_back({reporter, "ran out of memory",
                       note_mishap(worker.hello, {"was refused memory", /*excused=*/0, age})
                           ? 1
                           : strikes_for_a_bug(context_.policy)});
    default:
      note_mishap(worker.hello, {.attempt_age = age});
      return set_back({reporter, "had an internal error: " + failed.message, strikes_for_a_bug(context_.policy)});
  }
}

bool Run::note_mishap(const protocol::Hello& worker, Mishap mishap) {
  return context_.pool.evidence().note_mishap(id_, worker, std::move(mishap), context_.now());
}

void Run::note_progress(Duration age) {
  const auto uses = [this](const protocol::WorkerId& id) {
    return std::ranges::count(crew(), context_.pool.find(id)) > 0;
  };
  context_.pool.evidence().note_progress(id_, age, uses, context_.now());
}

void Run::do_without(const runtime::CheckpointName& name, const Setback& setback) {
  const bool is_known = !attempt().was_adopted(), is_quick = attempt().resumes_from_memory(name);
  set_back(setback);
  if (is_quick) return checkpoints_->mark_unreachable(name);
  if (is_known) if_store_works({}, [this, name] { checkpoints_->forget_durable(name); });
}

}  // namespace loomsplit::coordinator
