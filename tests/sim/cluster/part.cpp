#include "sim/cluster/part.h"

#include <algorithm>

#include "sim/cluster/node.h"

namespace loomsplit::sim::cluster {

namespace {

constexpr int64_t kTicksPerPeriod =
    transport::kTicksPerTimeout * protocol::kHeartbeatPeriod / protocol::kSilenceTimeout;
constexpr double kKnocksLostInACrowd = 0.3;

struct TimedBlock final : worker::LongBlock {
  bool done() const override { return *finished; }
  bool has_moved() override { return true; }

  std::shared_ptr<bool> finished = std::make_shared<bool>(false);
};

}  // namespace

Part::Part(Stage& stage, Node& node, const protocol::StartAttempt& order, transport::FailureHandler failed)
    : resumed(!order.resumes.empty()),
      stage_(stage),
      node_(node),
      job_(stage.job_of(order.attempt.run)),
      id_(order.attempt),
      rank_(order.charter.rank),
      on_failure_(std::move(failed)) {
  for (const protocol::Peer& peer : order.peers) {
    Node* process = stage.nodes[peer.address.port];
    peers_[peer.rank] = {process->incarnation() == peer.incarnation ? process : nullptr,
                         {id_.run, id_.number, peer.berth}};
    if (peer.machine == node.machine()) continue;
    stage.coverage.note(Feature::spans_machines);
    stage.coverage.note(Feature::spans_after_restart, id_.number > 1);
    stage.coverage.note(Feature::spans_shared_workers, !node.parts().empty());
  }
}

std::unique_ptr<runtime::Executor> Part::make_executor(std::shared_ptr<const runtime::LinkedPlan> plan,
                                                       runtime::Start start, runtime::Host& attempt) {
  plan_ = std::move(plan);
  watched_ = &attempt;
  start.observer = this;
  start.long_block = {};  // So every heavy task is one.
  return std::make_unique<runtime::Executor>(plan_, std::move(start), static_cast<runtime::Host&>(*this));
}

std::unique_ptr<worker::LongBlock> Part::compute_aside(worker::Job block) {
  auto timed = std::make_unique<TimedBlock>();
  node_.after(std::exchange(heavy_time_, {}), [this, block = std::move(block), weak = std::weak_ptr(timed->finished)] {
    const std::shared_ptr<bool> finished = weak.lock();
    if (!finished) return;
    block();
    *finished = true;
    wake();
  });
  return timed;
}

void Part::compute(std::shared_ptr<worker::Attempt> attempt) {
  attempt_ = std::move(attempt);
  attempt_->start();
  const coordinator::RunRecord& record = stage_.etcd.runs.at(id_.run);
  if (id_.berth == 0 && (job_.workers_begun[id_.number] += attempt_->team()) == record.workers &&
      record.attempts == id_.number) {
    job_.iterating = id_.number;
    stage_.write(fmt::format("run {} attempt {} iterates on {} workers", id_.run, id_.number, record.workers));
  }
  report();
  wake();
}

void Part::report() {
  if (attempt_ && attempt_->running()) node_.after_computing(attempt_->report(), [this] { report(); });
}

void Part::wake() {
  if (attempt_ && !std::exchange(awake_, true)) node_.after_computing(0s, [this] { run(); });
}

void Part::run() {
  awake_ = false;
  if (!attempt_->running()) return attempt_.reset();
  for (const auto& [from, packet] : std::exchange(inbox_, {})) receiver_->receive(from, packet);
  stage_.coverage.note(Feature::log_held_back, attempt_->line().is_behind());
  if (!attempt_->ready()) return;
  awake_ = in_task_ = true;
  if (!attempt_->in_long_block()) attempt_->effort().resume(stage_.world.now());
  attempt_->run(0s);
  in_task_ = false;
  node_.after(busy_, [this] {
    busy_ = {};
    if (!attempt_->in_long_block()) attempt_->effort().pause(stage_.world.now());
    take_effect();
    awake_ = false;
    wake();
  });
}

void Part::take_effect() {
  for (const Action& effect : std::exchange(effects_, {})) effect();
}

void Part::say(const std::shared_ptr<Call>& call, protocol::ToScheduler message) {
  if (!in_task_ && effects_.empty()) return call->transmit(std::move(message));
  effects_.emplace_back([call, message = std::move(message)] { call->transmit(message); });
}

void Part::block_started(plan::FrameId id, plan::TaskId task, const Path& path) {
  take_effect();
  const plan::Frame& frame = *std::ranges::find(runtime::plan_of(*plan_).frames, id, &plan::Frame::id);
  const bool heavy = job_.iteration_time > 0s && is_heavy(frame, frame.tasks[task]) && charged_.insert(path).second;
  const int64_t parts = stage_.work_divides ? std::ssize(peers_) + 1 : 1;
  if (heavy) heavy_time_ = job_.iteration_time * stage_.slowdown(node_.machine()) / parts;
  if (!heavy) busy_ += from_seconds(to_seconds(job_.task_time) * stage_.random.fraction());
}

void Part::send(runtime::Packets packets) {
  for (const auto& [peer, bytes] : packets) {
    effects_.emplace_back([this, peer, packet = Bytes(bytes)] {
      peer == plan::kEveryone ? post(rank_, packet) : pass(rank_, peer, packet);
    });
  }
}

void Part::pass(plan::Rank from, plan::Rank peer, const Bytes& packet) {
  Node* node = peers_.at(peer).node;
  if (node != nullptr) node_.send(*node, peers_.at(peer).part, [from, packet](Part& to) { to.take(from, packet); });
}

// Only rank 0 knows all the members, so it stands for their shared memory.
void Part::post(plan::Rank from, const Bytes& packet) {
  if (rank_ != 0) {
    Node* node = peers_.at(0).node;
    if (node != nullptr) node_.send(*node, id_, [from, packet](Part& to) { to.post(from, packet); });
    return;
  }
  if (from != 0) take(from, packet);
  for (const auto& [rank, peer] : peers_) {
    if (rank != from) pass(from, rank, packet);
  }
}

void Part::take(plan::Rank from, const Bytes& packet) {
  inbox_.emplace_back(from, packet);
  wake();
}

void Part::emit(NodeId node, const Path& path, ByteView data) {
  if (job_.iteration_time > 0s && !job_.first_done.try_emplace(path, now()).second) job_.redone.push_back(path);
  watched_->emit(node, path, data);
}

void Part::checkpoint_reached(const runtime::CheckpointName& name) {
  effects_.emplace_back([this, name] {
    if (id_.number == 1) job_.unsettled.emplace(name.path).push_back({name.loop, name.iteration});
    stage_.last_taken[id_.run] = name;
  });
  watched_->checkpoint_reached(name);
}

void Part::finish() {
  for (const auto& [rank, peer] : peers_) {
    if (peer.node == nullptr) continue;
    effects_.emplace_back([this, node = peer.node, part = peer.part] {
      node_.send(*node, part, [from = rank_](Part& to) { to.peers_.at(from).said_goodbye = true; });
    });
  }
}

void Part::close() {
  if (std::exchange(closed_, true)) return;
  on_failure_ = nullptr;
  effects_.clear();
  node_.forget(id_);
}

void Part::lose(plan::Rank peer, bool silent) {
  if (const transport::FailureHandler handler = std::exchange(on_failure_, nullptr)) handler({peer, silent});
}

void Part::notice_closed_peers() {
  for (const auto& [rank, peer] : peers_) {
    const bool closed = !peer.node || (!peer.node->alive() && stage_.reaches(peer.node->party(), node_.party()));
    if (closed && !peer.said_goodbye) lose(rank, /*silent=*/false);
  }
}

bool Part::receiving() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second.silence && !entry.second.said_goodbye; });
}

void Part::count_silence() {
  notice_closed_peers();
  for (auto& [rank, peer] : peers_) {
    if (!peer.node || peer.said_goodbye) continue;
    const Party other = peer.node->party();
    if (!peer.node->paused() && stage_.flows(other, node_.party())) {
      peer.silence.reset();
    } else if (!peer.silence) {
      peer.silence.emplace();  // It may have only just begun.
    } else {
      for (int tick = 0; tick < kTicksPerPeriod; ++tick)
        peer.silence->count(signs_of(other, peer.silence->knocks_due()));
      if (peer.silence->verdict() != transport::Silence::Verdict::none) lose(rank, /*silent=*/true);
    }
  }
}

transport::Silence::Signs Part::signs_of(Party peer, int knocks) {
  transport::Silence::Signs signs{.is_held_up = !stage_.jams.empty()};
  for (; signs.is_held_up && knocks > 0; --knocks)
    signs.is_reached |= stage_.talk(node_.party(), peer) && !stage_.random.chance(kKnocksLostInACrowd);
  return signs;
}

}  // namespace loomsplit::sim::cluster
