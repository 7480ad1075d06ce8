#include "sim/worker.h"

#include "sim/findings.h"

namespace loomsplit::sim {

using namespace std::chrono_literals;

Worker::Worker(World& world, Surroundings& surroundings, const plan::WorkerPlan& plan, runtime::Start start,
               bool watched, bool sluggish)
    : world_(world),
      surroundings_(surroundings),
      rank_(plan.rank),
      slowness_(world.random().among<Duration>({1us, 1us, 10us, 300us})),
      budget_(world.random().among<Duration>({0ns, 0ns, 300ns, 5us, 1s})),
      clock_offset_(world.random().between(0, 1000) * 1s),
      keeps_listening_(world.random().chance(0.3)) {
  Random of_team(clock_offset_.count() + rank_);
  tape::Engine engine{.cache_bytes = rank_ % 2 == 0 ? 0 : INT64_MAX};
  if (of_team.chance(plan.peers.empty() ? 0.7 : 0.3)) {
    engine.team = team_ = std::make_shared<SeededTeam>(of_team.between(2, 5), clock_offset_.count());
    engine.least_shared_work = of_team.among({1, 300});
    engine.tile_bytes = of_team.among<int64_t>({1, 32, tape::kTileBytes});
  }
  const auto linked = runtime::link(plan::decode_worker_plan(plan::encode(plan)), engine);
  plan_ = &runtime::plan_of(*linked);
  if (sluggish) {
    slowness_ = 300us;
    budget_ = std::min<Duration>(budget_, 300ns);
  }
  start.cutoff = &cutoff_;
  if (world.random().chance(0.5)) start.long_block = 0s;
  if (watched) start.observer = this;
  const ChargeTo charge(&heap_);
  executor_ = std::make_unique<runtime::Executor>(linked, std::move(start), static_cast<Host&>(*this));
}

void Worker::wake() {
  if (std::exchange(awake_, true)) return;
  world_.after(world_.delay(slowness_), [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->run();
  });
}

void Worker::run() {
  awake_ = false;
  if (!listens()) return;
  if (team_ && team_->stolen_tiles() > 0) surroundings_.stole_tiles();
  bool more = false;
  try {
    const ChargeTo charge(&heap_);
    more = executor_->run(budget_);
  } catch (const std::exception& error) {
    throw Violation(error.what());  // A copy, since the original is on an account that is about to end.
  }
  expect(executor_->finished() || !finished_, "end: worker {} had finished, and no longer has", rank_);
  finished_ = executor_->finished();
  surroundings_.passed(rank_, executor_->frontier());
  if (more) wake();
  if (executor_->has_long_block() && !std::exchange(in_long_block_, true)) compute_long_block();
}

/// Packets arrive both before the work and between it and its end.
void Worker::compute_long_block() {
  world_.after(world_.delay(10 * slowness_), [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->executor_->compute_long_block();
    self->finish_long_block();
  });
}

void Worker::finish_long_block() {
  world_.after(world_.delay(slowness_), [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->in_long_block_ = false;
    self->wake();
    const ChargeTo charge(&self->heap_);
    self->executor_->finish_long_block();
  });
}

void Worker::failure_found(const plan::Moment& moment) { executor_->skip_from(moment); }

void Worker::failed(const runtime::Fault& fault) {
  const ChargeTo nobody(nullptr);
  surroundings_.failed(fault);
}

void Worker::receive(plan::Rank from, ByteView packet) {
  if (!listens()) return;
  try {
    const ChargeTo charge(&heap_);
    executor_->receive(from, packet);
  } catch (const std::exception& error) {
    throw Violation(error.what());
  }
  wake();
}

void Worker::checkpoint_settled(LoopId loop) {
  if (!listens()) return;
  executor_->checkpoint_settled(loop);
  wake();
}

void Worker::send(runtime::Packets packets) {
  const ChargeTo nobody(nullptr);
  for (const auto& [peer, packet] : packets) surroundings_.send(rank_, peer, packet);
}

void Worker::save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) {
  const ChargeTo nobody(nullptr);
  surroundings_.save_piece(rank_, name, part, data);
}

void Worker::checkpoint_reached(const runtime::CheckpointName& name) {
  const ChargeTo nobody(nullptr);
  surroundings_.checkpoint_reached(rank_, name);
}

void Worker::emit(NodeId node, const Path& path, ByteView data) {
  const ChargeTo nobody(nullptr);
  surroundings_.emit(node, path, data);
}

void Worker::block_started(plan::FrameId frame, plan::TaskId task, const Path& path) {
  const ChargeTo nobody(nullptr);
  surroundings_.block_started(rank_, frame, task, path);
}

void Worker::stay_started(plan::FrameId /*frame*/, plan::TaskId /*body*/, const Path& path) {
  const ChargeTo nobody(nullptr);
  stays_.push_back(path);
}

void Worker::stay_ended(int64_t rounds) {
  const ChargeTo nobody(nullptr);
  Path stay = std::move(stays_.back());
  stays_.pop_back();
  const plan::Frame& frame = *std::ranges::find(plan_->frames, plan::frame_of(stay.back().loop), &plan::Frame::id);
  const auto report = [&](plan::ScopeId scope) {
    for (plan::TaskId id = 0; id < frame.tasks.size(); ++id) {
      if (frame.tasks[id].kind == plan::TaskKind::compute && frame.tasks[id].scope == scope)
        block_started(frame.id, id, stay);
    }
  };
  for (int64_t round = 0; round < rounds; ++round) {
    report(plan::kBodyScope);
    ++stay.back().iteration;
    report(plan::kOpeningScope);
  }
  surroundings_.stayed(rounds);
}

}  // namespace loomsplit::sim
