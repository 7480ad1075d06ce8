// A worker's background work. Each chore waits for as long as it would take, and is then done in an instant.
#include "sim/checkpoints.h"
#include "sim/cluster/direct_call.h"
#include "sim/cluster/node.h"
#include "sim/loads.h"
#include "sim/seeded_team.h"

namespace loomsplit::sim::cluster {

using worker::Chore;

constexpr Duration kTimeToGiveUpOnTheStore = 4s;

void Node::in_background(Chore chore, worker::Job job) {
  // Saves are slow enough for checkpoints and frontiers to come while a piece is on its way.
  Duration delay = stage_.world.delay(chore == Chore::store_saves ? 200ms : 5ms);
  if (chore == Chore::copy_to_partner || chore == Chore::copy_to_store) {
    stage_.spreading = party_;
    delay += cost_of(std::get<protocol::SpreadCopy>(*order_));
  }
  if (chore == Chore::copy_to_store && stage_.cut_from_store.contains(party_)) delay += kTimeToGiveUpOnTheStore;
  after(delay, [this, chore, job = std::move(job)] {
    writing_ = chore == Chore::copy_to_partner;
    job();
  });
}

Duration Node::cost_of(const protocol::SpreadCopy& order) const {
  const Job& job = stage_.job_of(order.copy.attempt.run);
  return order.partner ? job.quick_cost : job.durable_cost;
}

bool Node::reaches_store() const {
  return stage_.store.outages == 0 && stage_.talk(party_, kCoordinators) && !stage_.cut_from_store.contains(party_);
}

void Node::need_store() const {
  if (!reaches_store()) fail(ErrorKind::unavailable, "no store answers");
}

std::shared_ptr<worker::CheckpointCopy> Node::allocate(uint64_t bytes) {
  return std::make_shared<worker::CheckpointCopy>(memory_, bytes);
}

std::shared_ptr<void> Node::lend_memory(uint64_t bytes) {
  lent_bytes_ += bytes;
  return {this, [bytes](Node* lender) { lender->lent_bytes_ -= bytes; }};
}

std::shared_ptr<const runtime::LinkedPlan> Node::load_plan(const protocol::StartAttempt& order) {
  if (order.stored_plan) need_store();
  if (order.stored_plan && stage_.store.was_collected(order.stored_plan->blob)) {
    // A deposed scheduler's order may come so late that its successor has collected the plan.
    expect(stage_.epochs.at(order.attempt.whole()) != stage_.etcd.fence, "chunks: a plan has been collected");
  }
  const store::Digest key = protocol::key_of_linked(order.plan_key, order.team);
  if (order.stored_plan || !order.plan.empty()) {
    plan::WorkerPlan plan =
        plan::decode_worker_plan(order.stored_plan ? stage_.store.read(*order.stored_plan) : order.plan);
    if (stage_.job_of(order.attempt.run).iteration_time > 0s) weigh_heavy_tasks(plan);
    const auto team = order.team > 1 ? std::make_shared<SeededTeam>(order.team, stage_.seed) : nullptr;
    return plans_[key] = runtime::link(std::move(plan), {.team = team});
  }
  if (plans_.contains(key) && stage_.random.chance(0.9)) return plans_.at(key);
  stage_.coverage.note(Feature::plan_forgotten);
  return nullptr;
}

worker::LoadedInputs Node::load_inputs(const plan::WorkerPlan& plan, const protocol::StartAttempt& order,
                                       const std::atomic<bool>& /*abandoned*/, const worker::Job& /*has_room*/) {
  watch_loans(plan, order);
  need_store();
  worker::LoadedInputs inputs;
  for (const plan::ArrayRange& range : plan.inputs) {
    const store::Excerpt array = range.bytes > 0 ? order.inputs.at(range.array) : store::Excerpt{.from = range.offset};
    const Bytes rest = stage_.store.read(array).substr(range.offset - array.from);
    inputs.views.emplace_back(inputs_.emplace_back(sim::load(range, rest)));
  }
  for (const protocol::ResumePoint& point : order.resumes) {
    std::vector<std::vector<runtime::SavedPiece>> pieces;
    for (const protocol::SavedPieces& part : point.parts) pieces.push_back(part.pieces);
    for (const protocol::HeldPieces& part : point.held) pieces.push_back(part.pieces);
    runtime::Resume resume{point.name};
    expect_to_resume(plan, pieces, resume);
    stage_.coverage.note(point.name.path.empty() ? Feature::restarted : Feature::restarted_nested);
    stage_.coverage.note(Feature::restarted_quick, !point.held.empty());
  }
  return inputs;
}

runtime::Resume Node::load_checkpoint(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                                      const std::atomic<bool>& /*abandoned*/) {
  need_store();
  runtime::Resume resume{point.name};
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  for (const protocol::SavedPieces& part : point.parts) pieces.push_back(part.pieces);
  for (const runtime::BoxCopy& copy : runtime::prepare_resume(plan, pieces, resume)) {
    copy.runs.copy(stage_.store.read(point.parts[copy.source].blob).substr(copy.offset), 0, copy.to);
  }
  return resume;
}

std::vector<store::Blob> Node::put(protocol::AttemptId /*attempt*/, std::span<const ByteView> values,
                                   const std::atomic<bool>& /*abandoned*/) {
  need_store();
  std::vector<store::Blob> blobs;
  for (const ByteView value : values) blobs.push_back(stage_.store.put(value));
  return blobs;
}

store::Blob Node::put_checkpoint(ByteView pieces, store::Claim claim, const std::function<void()>& before_chunk) {
  before_chunk();
  need_store();
  if (stage_.store.refuses_pieces) fail(ErrorKind::refused, "the disk is full");
  return stage_.store.put(pieces, Store::Use::piece, claim);
}

/// Reads come from several threads at once, so they change nothing.
Duration Node::call_shelf(const protocol::ShelfPass& shelf, const net::BulkRequest& request,
                          const net::StillWanted& /*check*/) {
  Node& other = *stage_.nodes[shelf.address.port];
  if (writing_ && stage_.requests_stray && stage_.random.chance(0.01)) fail(ErrorKind::unavailable, "it hung up");
  if (!other.alive() || other.paused() || !stage_.talk(party_, other.party_)) {
    fail(ErrorKind::unavailable, "the shelf doesn't answer");
  }
  DirectCall call(request);
  other.worker_->serve_shelf(call);
  return {};
}

}  // namespace loomsplit::sim::cluster
