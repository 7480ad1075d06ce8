#include "sim/cluster/node.h"

#include <algorithm>

#include "store/digest.h"

namespace loomsplit::sim::cluster {

using protocol::AttemptId;

Node::Node(Stage& stage, Party party, std::string machine, uint32_t place)
    : stage_(stage),
      party_(party),
      hello_{.id = fmt::format("{}/{}", machine, party),
             .incarnation = stage.random.below(SIZE_MAX),
             .machine = machine,
             .address = {.port = static_cast<uint16_t>(party)},
             .memory_bytes = stage.worker_memory_bytes,
             .place = place,
             .shelf = {.port = static_cast<uint16_t>(party)},
             .shelf_secret = store::digest_of(std::to_string(stage.random.below(SIZE_MAX))),
             .rack = stage.racks.empty() ? "" : stage.racks[party]} {
  worker_.emplace(static_cast<worker::Host&>(*this), hello_, kCoordinatorCount, stage.limits);
  tick_at(stage.world.now() + stage.world.delay(10ms));
}

Node::~Node() { shut_down(); }

void Node::shut_down() {
  alive_ = false;
  pending_.clear();
  posted_.clear();
  orders_.clear();
  for (const auto& part : all_parts_) part->let_go();
  worker_.reset();
}

void Node::crash() {
  if (!alive_) return;
  for (const auto& call : calls_) {
    if (call) call->hang_up();
  }
  shut_down();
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

void Node::after(Duration delay, Action action) {
  if (!alive_) return;
  stage_.world.after(delay, [this, entry = pending_.insert(pending_.end(), std::move(action))] {
    if (!alive_) return;
    Action due = std::move(*entry);
    pending_.erase(entry);
    paused() ? after(200ms, std::move(due)) : due();
  });
}

void Node::after_computing(Duration delay, Action action) {
  after(delay, [this, action = std::move(action)]() mutable {
    stalls_ > 0 ? after_computing(100ms, std::move(action)) : action();
  });
}

void Node::tick_at(Instant due) {
  if (due >= next_tick_) return;
  next_tick_ = due;
  after(due - now(), [this, due] {
    if (due != next_tick_) return;
    next_tick_ = Instant::max();
    tick_at(worker_->tick());
    const size_t parts = parts_.size();
    carry_out_orders();
    stage_.coverage.note(Feature::let_go, parts_.size() < parts);
  });
}

void Node::carry_out_orders() {
  for (; !orders_.empty(); orders_.pop_front()) orders_.front()();
}

void Node::on_compute_thread(worker::Job job) {
  posted_.push_back(std::move(job));
  after_computing(0s, [this] {
    for (const worker::Job& posted : std::exchange(posted_, {})) posted();
    wake();
  });
}

void Node::compute(std::shared_ptr<worker::Attempt> attempt) {
  on_compute_thread([this, attempt = std::move(attempt)] {
    if (const auto part = parts_.find(attempt->id()); part != parts_.end()) part->second->compute(attempt);
  });
}

void Node::wake() {
  for (const auto& part : all_parts_) part->wake();
}

worker::WorkerHealth Node::check_health() {
  for (const auto& [id, part] : parts_) part->count_silence();
  vitals_.computing = std::ranges::any_of(parts_, [](const auto& entry) { return entry.second->is_busy(); });
  if (stalls_ == 0) vitals_.processor_time += 1ms;
  if (stalls_ == 0 && !vitals_.computing) ++vitals_.beats;
  worker::WorkerHealth health{watchdog_.judge(vitals_), {.round_trip = from_seconds(stage_.round_trip_us / 1e6)}};
  health.troubles.is_swamped = health.troubles.is_crowded = !stage_.jams.empty() && !parts_.empty();
  for (const auto& [id, part] : parts_) {
    for (const auto& [rank, peer] : part->peers()) {
      if (peer.silence && peer.silence->is_ominous()) health.troubles.quiet_peers.push_back(peer.node->incarnation());
    }
  }
  return health;
}

void Node::call_roll(const protocol::CallRoll& order, std::function<void(protocol::RollCalled)> done) {
  const auto answer = [this, order] {
    protocol::RollCalled called{.number = order.number, .reaches_store = reaches_store()};
    for (uint32_t index = 0; index < order.machines.size(); ++index) {
      const Node& other = *stage_.nodes[order.machines[index].port];
      if (!other.alive() || !stage_.talk(party_, other.party_)) called.unreached.insert(index);
    }
    return called;
  };
  const bool reaches_all = answer().unreached.empty() && reaches_store();
  after(reaches_all ? Duration(1ms) : protocol::kRollCallTime, [answer, done = std::move(done)] { done(answer()); });
}

std::shared_ptr<worker::Channel> Node::call(size_t coordinator) {
  const auto& call = calls_[coordinator] = std::make_shared<Call>(stage_, *this, coordinator);
  after(stage_.world.delay(300us), [call] { call->connect(); });
  return call;
}

void Node::say(const std::shared_ptr<Call>& call, protocol::ToScheduler message) {
  if (!alive_) return;
  watch_message(*call, message);
  if (std::holds_alternative<protocol::WorkerHeartbeat>(message)) scheduler_ = call;
  const std::optional<AttemptId> attempt = protocol::attempt_of(message);
  if (attempt) said_.push_back(message);
  const bool is_urgent = std::holds_alternative<protocol::AttemptFailed>(message);
  if (!attempt || !parts_.contains(*attempt) || is_urgent) return call->transmit(std::move(message));
  parts_.at(*attempt)->say(call, std::move(message));
}

void Node::repeat_old_messages() {
  for (protocol::ToScheduler& message : std::exchange(said_, {})) {
    const AttemptId attempt = protocol::attempt_of(message).value();
    if (!ended_.contains(attempt) || !scheduler_) continue;
    const auto is_successor = [&](const auto& entry) { return entry.first.run == attempt.run; };
    stage_.coverage.note(Feature::late_message, std::ranges::any_of(parts_, is_successor));
    scheduler_->transmit(std::move(message));
  }
}

void Node::receive(const Channel& channel, const protocol::ToWorker& message) {
  Call& call = *calls_[channel.term->coordinator_id()];
  if (!alive_ || call.channel() != &channel || !call.is_open()) return;
  watch_order(call, message);
  order_ = &message;
  orderer_ = &call;
  worker_->receive(call.coordinator_id(), message);
  carry_out_orders();
  order_ = nullptr;
}

void Node::closed(const Channel& channel) {
  Call& call = *calls_[channel.term->coordinator_id()];
  if (alive_ && call.channel() == &channel) call.close();
}

void Node::closed(int coordinator_id) {
  worker_->closed(coordinator_id, Error(ErrorKind::unavailable, "it closed"));
  carry_out_orders();
}

std::shared_ptr<worker::AttemptHost> Node::open(const protocol::StartAttempt& order, transport::FailureHandler failed) {
  expect(!ended_.contains(order.attempt) && !parts_.contains(order.attempt),
         "fence: {} gets attempt {} of run {} twice", hello_.id, order.attempt.number, order.attempt.run);
  stage_.coverage.note(Feature::shared_worker, !parts_.empty());
  const auto& part = all_parts_.emplace_back(std::make_shared<Part>(stage_, *this, order, std::move(failed)));
  part->line = orderer_->shared_from_this();
  parts_[order.attempt] = part.get();
  for (auto& arrive : std::exchange(early_[order.attempt], {})) arrive(*part);
  return part;
}

void Node::forget(AttemptId attempt) {
  ended_.insert(attempt);
  early_.erase(attempt);
  parts_.erase(attempt);
}

void Node::send(Node& peer, AttemptId attempt, std::function<void(Part&)> arrive) {
  std::shared_ptr<Wire>& wire = wires_[&peer];
  if (!wire) {
    wire = std::make_shared<Wire>(stage_.world,
                                  [this, &peer] { return stage_.flows(party_, peer.party_) && !peer.paused(); });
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
