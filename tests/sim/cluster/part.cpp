#include "sim/cluster/part.h"

#include <algorithm>

#include "sim/checkpoints.h"
#include "sim/cluster/node.h"
#include "sim/loads.h"

namespace loomsplit::sim::cluster {

using protocol::FailureKind;
using runtime::CheckpointName;

Part::Part(Stage& stage, Node& node, protocol::StartAttempt order, std::shared_ptr<const runtime::LinkedPlan> linked)
    : stage_(stage),
      node_(node),
      job_(stage.job_of(order.attempt.run)),
      order_(std::move(order)),
      linked_(std::move(linked)),
      plan_(runtime::plan_of(*linked_)),
      saves_(order_.attempt, [this](const protocol::ToScheduler& message) { node_.tell(message); }) {
  for (const protocol::Peer& peer : order_.peers) {
    Node* process = stage.nodes[peer.address.port];
    peers_[peer.rank] = {process->incarnation() == peer.incarnation ? process : nullptr};
    if (peer.machine == node.machine()) continue;
    stage.coverage.note(Feature::spans_machines);
    stage.coverage.note(Feature::spans_after_restart, order_.attempt.number > 1);
    stage.coverage.note(Feature::spans_shared_workers, !node.parts().empty());
  }
  use_store([this](bool reached) { reached ? load() : give_up({.kind = FailureKind::store}); });
}

void Part::use_store(std::function<void(bool)> work) {
  node_.after(stage_.world.delay(5ms), [this, work = std::move(work)] {
    if (!over_) work(node_.reaches_store());
  });
}

void Part::load() {
  runtime::Start start{.checkpoint_every = order_.checkpoint_every, .observer = this};
  protocol::AttemptFailed failure{.kind = FailureKind::store};
  try {
    for (const plan::ArrayRange& range : plan_.inputs) {
      const store::Excerpt array =
          range.bytes > 0 ? order_.inputs.at(range.array) : store::Excerpt{.from = range.offset};
      inputs_.push_back(sim::load(range, stage_.store.read(array).substr(range.offset - array.from)));
    }
    for (const protocol::ResumePoint& point : order_.resumes) {
      failure = {.kind = FailureKind::checkpoint_unreadable, .checkpoint = point.name};
      start.resumes.push_back(read(point));
      stage_.coverage.note(point.name.path.empty() ? Feature::restarted : Feature::restarted_nested);
    }
  } catch (const Error&) {
    stage_.coverage.note(Feature::damaged_checkpoint, failure.kind == FailureKind::checkpoint_unreadable);
    return give_up(failure);
  }
  start.inputs.assign(inputs_.begin(), inputs_.end());
  executor_ = std::make_unique<runtime::Executor>(linked_, std::move(start), static_cast<Host&>(*this));
  for (const auto& [loop, interval] : order_.intervals) executor_->space_checkpoints(loop, interval);
  const auto [run_id, number] = order_.attempt;
  const coordinator::RunRecord& record = stage_.etcd.runs.at(run_id);
  if (++job_.workers_begun[number] == record.workers && record.attempts == number) {
    job_.iterating = number;
    stage_.write(fmt::format("run {} attempt {} iterates on {} workers", run_id, number, record.workers));
  }
  run();
}

runtime::Resume Part::read(const protocol::ResumePoint& point) const {
  runtime::Resume resume{point.name};
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  for (const protocol::SavedPieces& part : point.parts) pieces.push_back(part.pieces);
  for (const protocol::HeldPieces& part : point.held) pieces.push_back(part.pieces);
  for (const runtime::BoxCopy& copy : expect_to_resume(plan_, pieces, resume)) {
    const Bytes source = point.held.empty() ? stage_.store.read(point.parts[copy.source].blob)
                                            : node_.shelf().read(point.held[copy.source]);
    copy.runs.copy(source.substr(copy.offset), 0, copy.to);
  }
  return resume;
}

void Part::wake() {
  if (!std::exchange(awake_, true)) node_.after(0s, [this] { run(); });
}

void Part::run() {
  if (!running()) return;
  if (node_.stuck() || saves_.is_full() || node_.holds_back(order_.attempt))
    return node_.after(100ms, [this] { run(); });
  for (const Action& event : std::exchange(inbox_, {})) event();
  ran_ = stage_.world.now();
  const bool more = executor_->run(0s);
  node_.after(busy_, [this, more] {
    computed_ += std::exchange(busy_, {});
    take_effect();
    if (over_) return;
    frontier_ = executor_->frontier();
    const bool passed_failure = failure_ && frontier_sent_ <= *failure_ && *failure_ < frontier_;
    if (std::exchange(frontier_due_, false) || passed_failure) send_frontier();
    if (executor_->finished()) return finish();
    awake_ = false;
    if (more || !inbox_.empty()) wake();
  });
}

void Part::take_effect() {
  for (const Action& effect : std::exchange(effects_, {})) {
    if (!over_) effect();
  }
}

void Part::block_started(plan::FrameId id, plan::TaskId task, const Path& path) {
  take_effect();
  const plan::Frame& frame = *std::ranges::find(plan_.frames, id, &plan::Frame::id);
  const bool heavy = job_.iteration_time > 0s && is_heavy(frame, frame.tasks[task]) && charged_.insert(path).second;
  const int64_t parts = stage_.work_divides ? std::ssize(peers_) + 1 : 1;
  busy_ += heavy ? job_.iteration_time * stage_.slowdown(node_.machine()) / parts
                 : from_seconds(to_seconds(job_.task_time) * stage_.random.fraction());
}

void Part::send(runtime::Packets packets) {
  for (const auto& [peer, bytes] : packets) {
    Node* node = peers_.at(peer).node;
    if (node == nullptr) continue;
    effects_.emplace_back([this, node, packet = Bytes(bytes)] {
      node_.send(*node, order_.attempt, [from = plan_.rank, packet](Part& to) {
        to.inbox_.emplace_back([&to, from, packet] { to.executor_->receive(from, packet); });
        to.wake();
      });
    });
  }
}

void Part::checkpoint_settled(LoopId loop, Duration interval) {
  if (order_.attempt.number == 1 && job_.unsettled && job_.unsettled->back().loop == loop) job_.unsettled.reset();
  inbox_.emplace_back([this, loop, interval] {
    executor_->space_checkpoints(loop, interval);
    executor_->checkpoint_settled(loop);
  });
  wake();
}

void Part::want_checkpoints() {
  ++stage_.stops;
  inbox_.emplace_back([this] { executor_->want_checkpoints(); });
  wake();
}

void Part::failed(const runtime::Fault& fault) {
  failure_ = fault.moment;
  effects_.emplace_back([this, fault] { node_.tell(protocol::OperationFailed{order_.attempt, fault}); });
}

void Part::failure_found(const plan::Moment& moment) {
  failure_ = std::min(moment, failure_.value_or(moment));
  send_frontier();
  inbox_.emplace_back([this, moment] { executor_->skip_from(moment); });
  wake();
}

void Part::send_frontier() {
  if (over_ || !(order_.logs || failure_) || std::exchange(frontier_sent_, frontier_) == frontier_) return;
  saves_.tell(protocol::Logged{order_.attempt, {}, frontier_});
}

void Part::emit(NodeId node, const Path& path, ByteView data) {
  effects_.emplace_back([this, value = protocol::LoggedValue{node, path, Bytes(data)}] {
    if (order_.saves.contains(value.node)) return saves_.add(value) ? store_saves() : void();
    if (job_.iteration_time > 0s && !job_.first_done.try_emplace(value.path, stage_.world.now()).second) {
      job_.redone.push_back(value.path);
    }
    saves_.tell(protocol::Logged{order_.attempt, {value}});
  });
}

/// Slow enough for checkpoints and frontiers to come while a piece is on its way.
void Part::store_saves() {
  node_.after(stage_.world.delay(200ms), [this] {
    if (over_) return;
    if (!node_.reaches_store()) return give_up({.kind = FailureKind::store});
    const bool more = saves_.store_next([&](std::span<const ByteView> pieces) {
      std::vector<store::Blob> blobs;
      for (const ByteView piece : pieces) blobs.push_back(stage_.store.put(piece));
      return blobs;
    });
    if (more) store_saves();
  });
}

void Part::save_piece(const CheckpointName& name, const StatePart& part, ByteView data) {
  auto& [bytes, ranges] = checkpoints_[name];
  ranges.push_back({part.position, part.box, bytes.size(), data.size()});
  bytes.append(data);
}

void Part::checkpoint_reached(const CheckpointName& name) {
  frontier_due_ = true;
  effects_.emplace_back([this, name] {
    if (order_.attempt.number == 1) job_.unsettled.emplace(name.path).push_back({name.loop, name.iteration});
    stage_.last_taken[order_.attempt.run] = name;
    auto [bytes, pieces] = std::exchange(checkpoints_[name], {});
    if (bytes.empty()) return saves_.tell(protocol::CheckpointPart{order_.attempt, name});
    node_.shelf().add({order_.attempt, name, plan_.rank}, std::move(bytes), protocol::CopyHeld::State::taken);
    saves_.tell(protocol::CheckpointPart{order_.attempt, name, std::move(pieces)});
  });
}

void Part::finish() {
  finished_ = true;
  for (const auto& [rank, peer] : peers_) {
    if (peer.node == nullptr) continue;
    node_.send(*peer.node, order_.attempt, [from = plan_.rank](Part& to) { to.peers_.at(from).said_goodbye = true; });
  }
  send_frontier();
  if (failure_) return;
  use_store([this](bool reached) {
    if (!reached) return give_up({.kind = FailureKind::store});
    protocol::AttemptFinished result{.attempt = order_.attempt, .stats = executor_->stats()};
    for (const ByteView output : executor_->outputs()) result.outputs.push_back(stage_.store.put(Bytes(output)));
    saves_.tell(std::move(result));
  });
}

void Part::give_up(protocol::AttemptFailed failure) {
  failure.attempt = order_.attempt;
  if (!std::exchange(over_, true)) node_.tell(std::move(failure));
}

void Part::notice_closed_peers() {
  for (const auto& [rank, peer] : peers_) {
    const bool closed = !peer.node || (!peer.node->alive() && stage_.reaches(peer.node->party(), node_.party()));
    if (running() && closed && !peer.said_goodbye) give_up({.kind = FailureKind::peer_closed, .peer = rank});
  }
}

void Part::count_silence() {
  notice_closed_peers();
  for (auto& [rank, peer] : peers_) {
    if (!running() || peer.said_goodbye) continue;
    const bool heard = !peer.node->paused() && stage_.reaches(peer.node->party(), node_.party());
    peer.silent_periods = heard ? 0 : peer.silent_periods + 1;
    if (peer.silent_periods > kSilentPeriods) give_up({.kind = FailureKind::peer_silent, .peer = rank});
  }
}

protocol::AttemptPulse Part::pulse() const {
  const Instant now = stage_.world.now();
  return {order_.attempt,
          !over_ && (busy_ > 0s || !saves_.is_empty()) && !node_.stuck(),
          executor_ ? executor_->stats() : runtime::Stats{},
          {to_seconds(computed_ + std::min(busy_, now - ran_)), to_seconds(now - began_)}};
}

}  // namespace loomsplit::sim::cluster
