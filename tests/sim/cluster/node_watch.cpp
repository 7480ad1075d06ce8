// What the simulation notes of a worker's orders and messages.
#include <algorithm>

#include "sim/cluster/node.h"

namespace loomsplit::sim::cluster {

using namespace protocol;

void Node::watch_loans(const plan::WorkerPlan& plan, const StartAttempt& order) {
  const auto& loans = stage_.loans[{order.attempt, plan.rank}];
  expect(loans.size() + 1 == order.team, "loan: a team of {} has {} lenders", order.team, loans.size());
  stage_.coverage.note(Feature::shrunk_team, order.team < plan.team);
  uint64_t bytes = order.charter.memory_bytes;
  for (const auto& [lender, lent] : loans) {
    expect(lender->machine() == machine(), "loan: worker {} lends to another machine", lender->party());
    expect(!lender->parts_.contains(order.attempt), "loan: worker {} both lends and runs a rank", lender->party());
    bytes += lent;
  }
  expect(bytes >= plan.memory.total(), "loan: a team has {} of its {} bytes", bytes, plan.memory.total());
}

void Node::watch_order(Call& call, const ToWorker& message) {
  Coverage& coverage = stage_.coverage;
  if (const auto* welcome = std::get_if<Welcome>(&message)) {
    call.epoch = welcome->epoch;
    coverage.note(Feature::rejoined, scheduler_ && scheduler_->epoch == call.epoch);
  }
  if (const auto* order = std::get_if<SpreadCopy>(&message)) {
    spreads_[{order->claim, order->copy}] = *order;
    expect(!order->partner || order->partner->address != hello_.shelf, "partner: worker {} is its own", party_);
  }
  const std::optional<AttemptId> attempt = attempt_of(message);
  if (!attempt || !parts_.contains(*attempt)) return;
  Part& part = *parts_.at(*attempt);
  if (std::holds_alternative<CheckpointsWanted>(message)) ++stage_.stops;
  if (std::holds_alternative<EndAttempt>(message)) coverage.note(Feature::not_adopted, part.line.get() != &call);
  if (const auto* order = std::get_if<CheckpointSettled>(&message)) {
    std::optional<Path>& unsettled = stage_.job_of(attempt->run).unsettled;
    if (attempt->number == 1 && unsettled && unsettled->back().loop == order->loop) unsettled.reset();
  }
  if (std::holds_alternative<Adopt>(message)) {
    expect(part.line.get() != &call, "fence: a scheduler adopts what it already has");
    stage_.write(
        fmt::format("term {} adopts run {} attempt {} on {}", call.epoch, attempt->run, attempt->number, hello_.id));
    coverage.note(Feature::adopted);
    coverage.note(Feature::adopted_again, ++part.adoptions > 1);
    coverage.note(Feature::adopted_in_term, part.line->epoch == call.epoch);
    coverage.note(Feature::adopted_resumed, part.resumed);
    part.line = call.shared_from_this();
  }
}

void Node::watch_message(const Call& call, ToScheduler& message) {
  Coverage& coverage = stage_.coverage;
  // The worker catches what its calls throw.
  const auto violate = [&](std::string what) { stage_.world.after(0s, [what] { throw Violation(what); }); };
  const std::optional<AttemptId> attempt = attempt_of(message);
  if (attempt && parts_.contains(*attempt) && parts_.at(*attempt)->line.get() != &call) {
    violate("fence: a scheduler hears of an attempt that it hasn't adopted");
  }
  if (order_ != nullptr && std::holds_alternative<Adopt>(*order_)) {
    coverage.note(Feature::adopted_finished, std::holds_alternative<AttemptFinished>(message));
    coverage.note(Feature::adopted_fault, std::holds_alternative<OperationFailed>(message));
    coverage.note(Feature::adopted_checkpoint, std::holds_alternative<CheckpointPart>(message));
  }
  if (const auto* logged = std::get_if<protocol::Logged>(&message)) {
    coverage.note(Feature::logged_in_pieces, std::ranges::any_of(logged->values, &LoggedValue::offset));
  }
  if (const auto* failed = std::get_if<AttemptFailed>(&message)) {
    coverage.note(Feature::damaged_checkpoint, failed->kind == FailureKind::checkpoint_unreadable);
    coverage.note(Feature::log_dropped, failed->kind == FailureKind::not_adoptable && parts_.contains(*attempt));
    if (failed->kind == FailureKind::internal) violate(failed->message);
  }
  if (auto* spread = std::get_if<CopySpread>(&message)) {
    const SpreadCopy& order = spreads_.at({spread->claim, spread->copy});
    spread->cost = cost_of(order);  // Its time passed before it began.
    const bool done = spread->outcome == CopySpread::Outcome::done;
    coverage.note(order.partner ? Feature::partner_lost : Feature::piece_not_saved, !done);
    coverage.note(Feature::partner_elsewhere,
                  done && order.partner && stage_.nodes[order.partner->address.port]->machine() != machine());
  }
}

}  // namespace loomsplit::sim::cluster
