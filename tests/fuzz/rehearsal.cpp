#include "fuzz/rehearsal.h"

#include "partition/partition.h"
#include "partition/verify.h"
#include "sim/loads.h"

namespace loomsplit::fuzz {

Split::Split(const Graph& graph) {
  const plan::Plan plan = partition::partition(graph, {.machines = {0, 0, 1}});
  partition::verify(plan);
  planned = plan.graph;
  for (const plan::WorkerPlan& worker : plan.workers) workers.push_back(runtime::link(worker));
}

class Rehearsal::Player : public runtime::Host {
 public:
  Player(Rehearsal& rehearsal, plan::Rank rank) : rehearsal_(rehearsal), rank_(rank) {}

  void send(runtime::Packets packets) override {
    for (const auto& [peer, packet] : packets) rehearsal_.in_flight.push_back({rank_, peer, Bytes(packet)});
  }
  Instant now() override { return now_ += std::chrono::milliseconds(1); }
  void save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) override {
    Checkpoint& checkpoint = rehearsal_.checkpoints.try_emplace(name, Checkpoint{name}).first->second;
    checkpoint.pieces.push_back({part.position, part.box, checkpoint.bytes.size(), data.size()});
    checkpoint.bytes += data;
  }
  void checkpoint_reached(const runtime::CheckpointName& /*name*/) override {}
  void emit(NodeId /*node*/, const Path& /*path*/, ByteView /*data*/) override {}
  void failed(const runtime::Fault& /*fault*/) override {}

  std::optional<runtime::Executor> executor;

 private:
  Rehearsal& rehearsal_;
  plan::Rank rank_;
  Instant now_;
};

Rehearsal::Rehearsal(const Split& split, const std::vector<Bytes>& inputs, const Checkpoint* checkpoint) {
  for (const auto& linked : split.workers) {
    const plan::WorkerPlan& plan = runtime::plan_of(*linked);
    runtime::Start start{.checkpoint_every = std::chrono::milliseconds(3)};
    if (checkpoint != nullptr) {
      runtime::Resume& resume = start.resumes.emplace_back(runtime::Resume{checkpoint->name});
      for (const runtime::BoxCopy& copy : runtime::prepare_resume(plan, {&checkpoint->pieces, 1}, resume)) {
        copy.runs.copy(ByteView(checkpoint->bytes).substr(std::min(copy.offset, checkpoint->bytes.size())), 0, copy.to);
      }
    }
    for (const plan::ArrayRange& range : plan.inputs) {
      const Constant* constant = plan::constant_in(split.planned, range.array);
      const ByteView whole = constant ? constant->bytes() : inputs.at(range.array);
      start.inputs.push_back(inputs_.emplace_back(sim::load(range, whole.substr(range.offset))));
    }
    Player& player = *players_.emplace_back(std::make_unique<Player>(*this, plan.rank));
    player.executor.emplace(linked, std::move(start), player);
  }
}

Rehearsal::~Rehearsal() = default;

bool Rehearsal::play(size_t rounds) {
  for (; rounds > 0; --rounds) {
    for (const Packet& packet : std::exchange(in_flight, {})) deliver(packet);
    bool finished = true;
    bool busy = false;
    for (const auto& player : players_) {
      busy |= player->executor->run(Duration::zero());
      finished &= player->executor->finished();
    }
    if (finished || (!busy && in_flight.empty())) return finished;
  }
  return false;
}

void Rehearsal::deliver(const Packet& packet) {
  players_[packet.to % players_.size()]->executor->receive(packet.from, packet.bytes);
}

runtime::Executor& Rehearsal::executor(plan::Rank rank) { return *players_.at(rank)->executor; }

}  // namespace loomsplit::fuzz
