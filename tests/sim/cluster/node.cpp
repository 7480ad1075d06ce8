#include "sim/cluster/node.h"

#include <algorithm>

#include "sim/cluster/lookouts.h"

namespace loomsplit::sim::cluster {
namespace {

using protocol::AttemptId;

constexpr Duration kCallPeriod = 200ms;
constexpr int kPeriodsUntilSearch = 3;
constexpr int kPeriodsUntilOrphaned = protocol::kOrphanTimeout / protocol::kHeartbeatPeriod;

/// The attempt that a message belongs to, if any.
std::optional<AttemptId> attempt_of(const protocol::ToScheduler& message) {
  return std::visit(
      [](const auto& content) -> std::optional<AttemptId> {
        if constexpr (requires { content.attempt; }) return content.attempt;
        return std::nullopt;
      },
      message);
}

}  // namespace

Node::Node(Stage& stage, Party party, std::string machine)
    : stage_(stage),
      party_(party),
      hello_{.id = fmt::format("{}/{}", machine, party),
             .incarnation = stage.random.below(SIZE_MAX),
             .machine = machine,
             .address = {.port = static_cast<uint16_t>(party)},
             .memory_bytes = uint64_t{1} << 32,
             .shelf = {.port = static_cast<uint16_t>(party)}} {
  after(stage.world.delay(10ms), [this] { search(); });
  after(from_seconds(stage.random.fraction() / 2), [this] { beat(); });
}

void Node::after(Duration delay, Action action) {
  stage_.world.after(delay, [this, action = std::move(action)]() mutable {
    if (paused()) return after(kCallPeriod, std::move(action));
    if (alive_) action();
  });
}

bool Node::reaches_store() const {
  return stage_.store.outages == 0 && stage_.reaches(party_, kCoordinators) && stage_.reaches(kCoordinators, party_);
}

void Node::crash() {
  if (!std::exchange(alive_, false)) return;
  lose_scheduler();
  end_all_but({});
  for (const Channel* channel : std::exchange(calling_, {})) hang_up(*channel);
  for (Node* peer : stage_.nodes) {
    peer->after(stage_.world.delay(300us), [peer] {
      for (const auto& [id, part] : peer->parts_) part->notice_closed_peers();
    });
  }
}

void Node::pause(Duration duration) {
  ++pauses_;
  stage_.world.after(duration, [this] { --pauses_; });
}

void Node::stall(Duration duration) {
  ++stalls_;
  stage_.world.after(duration, [this] { --stalls_; });
}

void Node::beat() {
  after(protocol::kHeartbeatPeriod, [this] { beat(); });
  if (++silent_periods_ > kSilentPeriods) lose_scheduler();
  if (scheduler_ == nullptr && ++periods_alone_ == kPeriodsUntilOrphaned) {
    stage_.coverage.note(Feature::let_go, !parts_.empty());
    end_all_but({});
  }
  stalled_periods_ = stuck() ? stalled_periods_ + 1 : 0;
  protocol::WorkerHeartbeat heartbeat{.stuck = stalled_periods_ > kSilentPeriods,
                                      .round_trip_us = stage_.round_trip_us};
  for (const auto& [id, part] : parts_) {
    part->count_silence();
    part->send_frontier();
    heartbeat.attempts.push_back(part->pulse());
  }
  tell(std::move(heartbeat));
}

void Node::search() {
  after(kCallPeriod, [this] { search(); });
  if (scheduler_ != nullptr && silent_periods_ < kPeriodsUntilSearch) return;
  if (!stage_.reaches(party_, kCoordinators) || !stage_.reaches(kCoordinators, party_)) return;
  if (stage_.lookouts != nullptr) stage_.lookouts->call_all(party_, hello_);
  for (Term* term : stage_.terms) {
    const bool known = (scheduler_ && scheduler_->term == term) || std::ranges::count(calling_, term, &Channel::term);
    if (known || !term->alive() || !stage_.talk(party_, coordinator_party(term->seat()))) continue;
    const Channel& channel = *calling_.emplace_back(&term->accept(*this));
    protocol::Hello hello = hello_;
    for (const auto& [id, line] : lines_) hello.claims.push_back(line.recap.claim());
    channel.up->send([&channel, hello] { channel.term->receive(channel, hello); });
  }
}

void Node::hang_up(const Channel& channel) {
  channel.up->send([&channel] { channel.term->closed(channel); });
}

void Node::lose_scheduler() {
  if (scheduler_ != nullptr) hang_up(*std::exchange(scheduler_, nullptr));
  for (auto& [id, line] : lines_) line.attached = false;
}

void Node::end_all_but(const std::vector<AttemptId>& kept) {
  for (const auto& [id, part] : std::map(parts_)) {
    if (std::ranges::count(kept, id) == 0) end(id);
  }
}

bool Node::holds_back(AttemptId attempt) const {
  const Line& line = lines_.at(attempt);
  const bool holds = !line.attached && line.recap.is_full();
  stage_.coverage.note(Feature::log_held_back, holds);
  return holds;
}

void Node::hand_over(AttemptId attempt) {
  if (!lines_.contains(attempt))
    return transmit(protocol::AttemptFailed{attempt, protocol::FailureKind::not_adoptable});
  Line& line = lines_.at(attempt);
  expect(!std::exchange(line.attached, true), "fence: a scheduler adopts what it already has");
  stage_.write(fmt::format("term {} adopts run {} attempt {} on {}", epoch_, attempt.run, attempt.number, hello_.id));
  Coverage& coverage = stage_.coverage;
  coverage.note(Feature::adopted);
  coverage.note(Feature::adopted_again, ++line.adoptions > 1);
  coverage.note(Feature::adopted_in_term, std::exchange(line.epoch, epoch_) == epoch_);
  coverage.note(Feature::adopted_resumed, !line.recap.claim().charter.resumed.empty());
  for (protocol::ToScheduler& message : line.recap.replay()) {
    coverage.note(Feature::adopted_finished, std::holds_alternative<protocol::AttemptFinished>(message));
    coverage.note(Feature::adopted_fault, std::holds_alternative<protocol::OperationFailed>(message));
    coverage.note(Feature::adopted_checkpoint, std::holds_alternative<protocol::CheckpointPart>(message));
    transmit(std::move(message));
  }
}

void Node::closed(const Channel& channel) {
  std::erase(calling_, &channel);
  if (&channel == scheduler_) lose_scheduler();
}

void Node::tell(protocol::ToScheduler message) {
  if (const auto line = lines_.find(attempt_of(message).value_or(AttemptId{})); line != lines_.end()) {
    protocol::Recap& recap = line->second.recap;
    recap.said(message);
    if (std::holds_alternative<protocol::Logged>(message))
      stage_.coverage.note(Feature::log_dropped, recap.claim().broken);
    if (!line->second.attached) return;
  }
  transmit(std::move(message));
}

void Node::transmit(protocol::ToScheduler message) {
  if (scheduler_ == nullptr) return;
  if (attempt_of(message)) said_.push_back(message);
  scheduler_->up->send([channel = scheduler_, message = std::move(message)]() mutable {
    channel->term->receive(*channel, std::move(message));
  });
}

void Node::repeat_old_messages() {
  for (protocol::ToScheduler& message : std::exchange(said_, {})) {
    const AttemptId attempt = *attempt_of(message);
    if (!ended_.contains(attempt)) continue;
    const auto is_successor = [&](const auto& entry) { return entry.first.run == attempt.run; };
    stage_.coverage.note(Feature::late_message, std::ranges::any_of(parts_, is_successor));
    tell(std::move(message));
  }
  said_.clear();
}

void Node::receive(const Channel& channel, const protocol::ToWorker& message) {
  if (const auto* welcome = std::get_if<protocol::Welcome>(&message); welcome && std::erase(calling_, &channel) > 0) {
    if (scheduler_ != nullptr && welcome->epoch <= epoch_) return hang_up(channel);
    stage_.coverage.note(Feature::rejoined, welcome->epoch == epoch_);
    lose_scheduler();
    scheduler_ = &channel;
    epoch_ = welcome->epoch;
    shelf_.announce_all();
    periods_alone_ = 0;
    end_all_but(welcome->kept);
  }
  if (&channel != scheduler_) return;
  silent_periods_ = 0;
  if (const auto* order = std::get_if<protocol::StartAttempt>(&message)) start(*order);
  if (const auto* order = std::get_if<protocol::EndAttempt>(&message)) {
    stage_.coverage.note(Feature::not_adopted, lines_.contains(order->attempt) && !lines_.at(order->attempt).attached);
    end(order->attempt);
    tell(protocol::AttemptGone{order->attempt});
  }
  if (const auto* order = std::get_if<protocol::Adopt>(&message)) hand_over(order->attempt);
  if (const auto* order = std::get_if<protocol::LogSaved>(&message); order && lines_.contains(order->attempt)) {
    lines_.at(order->attempt).recap.heard(*order);
  }
  if (const auto* order = std::get_if<protocol::CheckpointSettled>(&message)) {
    if (lines_.contains(order->attempt)) lines_.at(order->attempt).recap.heard(*order);
    take(order->attempt, [order = *order](Part& part) { part.checkpoint_settled(order.loop, order.interval); });
  }
  if (const auto* order = std::get_if<protocol::CheckpointsWanted>(&message))
    take(order->attempt, &Part::want_checkpoints);
  if (const auto* order = std::get_if<protocol::SpreadCopy>(&message)) shelf_.spread(*order);
  if (const auto* order = std::get_if<protocol::DropCopy>(&message)) shelf_.drop(order->copy);
  if (const auto* order = std::get_if<protocol::FailureFound>(&message)) {
    take(order->attempt, [moment = order->moment](Part& part) { part.failure_found(moment); });
  }
}

void Node::start(const protocol::StartAttempt& order) {
  expect(!ended_.contains(order.attempt) && !parts_.contains(order.attempt),
         "fence: {} gets attempt {} of run {} twice", hello_.id, order.attempt.number, order.attempt.run);
  // A deposed scheduler's order may come so late that its successor has collected the plan.
  const bool is_late = epoch_ != stage_.etcd.fence;
  if (order.stored_plan && (!reaches_store() || (is_late && stage_.store.was_collected(order.stored_plan->blob)))) {
    return tell(protocol::AttemptFailed{.attempt = order.attempt, .kind = protocol::FailureKind::store});
  }
  if (order.stored_plan || !order.plan.empty()) {
    plan::WorkerPlan plan =
        plan::decode_worker_plan(order.stored_plan ? stage_.store.read(*order.stored_plan) : order.plan);
    if (stage_.job_of(order.attempt.run).iteration_time > 0s) weigh_heavy_tasks(plan);
    plans_[order.plan_key] = runtime::link(std::move(plan));
  } else if (!plans_.contains(order.plan_key) || stage_.random.chance(0.1)) {
    stage_.coverage.note(Feature::plan_forgotten);
    return tell(protocol::NeedPlan{order.attempt});
  }
  stage_.coverage.note(Feature::shared_worker, !parts_.empty());
  lines_.emplace(order.attempt, Line{protocol::Recap(order, stage_.max_recap_bytes), epoch_});
  parts_[order.attempt] =
      all_parts_.emplace_back(std::make_unique<Part>(stage_, *this, order, plans_.at(order.plan_key))).get();
  for (auto& arrive : std::exchange(early_[order.attempt], {})) take(order.attempt, std::move(arrive));
}

void Node::end(AttemptId attempt) {
  ended_.insert(attempt);
  early_.erase(attempt);
  lines_.erase(attempt);
  if (const auto entry = parts_.extract(attempt)) entry.mapped()->end();
}

void Node::send(Node& peer, AttemptId attempt, std::function<void(Part&)> arrive) {
  std::shared_ptr<Wire>& wire = wires_[&peer];
  if (!wire) {
    wire = std::make_shared<Wire>(stage_.world,
                                  [this, &peer] { return stage_.reaches(party_, peer.party_) && !peer.paused(); });
  }
  wire->send([&peer, attempt, arrive = std::move(arrive)]() mutable { peer.take(attempt, std::move(arrive)); });
}

void Node::take(AttemptId attempt, std::function<void(Part&)> arrive) {
  if (!alive_) return;
  if (ended_.contains(attempt)) return stage_.coverage.note(Feature::late_packet);
  const auto found = parts_.find(attempt);
  found != parts_.end() ? arrive(*found->second) : early_[attempt].push_back(std::move(arrive));
}

}  // namespace loomsplit::sim::cluster
