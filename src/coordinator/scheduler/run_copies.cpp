// What a run does about the copies of its checkpoints in workers' memory, which outlast attempts and schedulers.
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

void Run::receive(const Worker& sender, protocol::CopySpread spread) {
  if (detail_) checkpoints_->hear(sender, std::move(spread));
}

/// Until the detail is read and the attempt is adopted, any copy may be of use.
bool Run::wants(const protocol::CopyId& id, const HeldCopy& copy) const {
  return !detail_ || in<phase::Adopting>() || checkpoints_->wants(id, copy);
}

bool Run::evacuate() {
  if (!detail_ || in<phase::Adopting>()) return true;
  return checkpoints_->evacuate() || (in<phase::Attempting>() && attempt().may_read_copies());
}

/// Its booking stays meanwhile, so the others' next checkpoints find no room at partners, and go to the store.
void Run::start_if_clear() {
  const auto* compiling = in<phase::Compiling>();
  if (compiling == nullptr || !compiling->plan) return;
  std::set<RunId> in_the_way;
  bool is_short = false, lacks_room = false;
  for (const Worker* worker : compiling->booking.workers()) {
    in_the_way.merge(runs_without_room(*worker, id_));
    if (worker->planned_bytes() <= worker->hello.memory_bytes) continue;
    is_short = true;
    lacks_room |= worker->has_copies_that_await_store();
  }
  // That may take hours, so others get its place meanwhile.
  if (lacks_room) return wait_again();
  bool is_storing = !in_the_way.contains(id_) && checkpoints_->has_unreachable() && evacuate();
  for (const RunId run : in_the_way) is_storing |= context_.evacuate(run);
  if (is_storing) return;
  if (std::ranges::any_of(in_the_way, context_.hold_room)) return start_if_clear();
  if (!is_short) begin_attempt();
}

bool Run::awaits_holders() const {
  if (!record().may_have_checkpoints()) return false;
  const auto is_out_of_reach = [&](const QuickCheckpoint& quick) {
    // An attempt's last checkpoint has had no partners.
    return (quick.counts || !is_working()) && !covers(detail_->get().checkpoints, quick.name) &&
           !find_holders(context_, id_, quick);
  };
  return (!detail_ || std::ranges::any_of(detail_->get().quick_checkpoints, is_out_of_reach)) &&
         context_.pool.is_unsettled(context_.now());
}

bool Run::store_before_holder_leaves(const protocol::CopyId& id, bool awaits_store) {
  if (!record().may_execute()) return false;
  if (!detail_)
    return has_new_copies_ && (awaits_store || !(in<phase::Preparing>() && in<phase::Preparing>()->not_before));
  if (has_ended(record().state) && unstored() != Unstored::nothing) return true;
  const bool may_be_stored = awaits_store || detail_->trouble().empty();
  // The detail lists a checkpoint before that is on record.
  if (covers(detail_->get().checkpoints, id.name)) return !checkpoints_->is_on_record(id.name) && may_be_stored;
  return (checkpoints_->evacuate() || awaits_holders() || (awaits_store && checkpoints_->insist())) && may_be_stored;
}

Unstored Run::unstored() const {
  if (is_winding_down()) return Unstored::values;
  if (!in<phase::Ended>() && !(in<phase::Waiting>() && record().takes_turns()) && !is_being_set_aside())
    return Unstored::nothing;
  if (detail_ && !detail_->trouble().empty()) return Unstored::nothing;
  if (detail_ && !detail_->at_rest()) return Unstored::values;
  return has_new_copies_ || (detail_ && checkpoints_->is_storing()) ? Unstored::checkpoint : Unstored::nothing;
}

void Run::preserve_checkpoints() {
  has_new_copies_ = false;
  checkpoints_->preserve();
}

/// No attempt is about to use them, and an earlier scheduler may have died before they were in the store.
void Run::tend_new_copies() {
  if (!has_new_copies_) return;
  const auto* waiting = in<phase::Waiting>();
  if (detail_) {
    if (in<phase::Ended>() || (waiting && record().takes_turns())) preserve_checkpoints();
  } else if (in<phase::Ended>()) {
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
    const auto* problem = std::get_if<Problem>(&result);
    if (problem == nullptr) return keep_detail(std::get<RunDetail>(result));
    in<phase::Ended>()->next_fetch = context_.now() + kRetryFetchAfter;
    if (problem->kind != ErrorKind::unavailable) give_up();
  });
  // If it was set apart, and kills this scheduler too, the next must find that it has ended.
  context_.registry.when_durable(in_this_phase([this, keep] { context_.host.load_detail(record().detail, keep); }));
}

}  // namespace loomsplit::coordinator
