// rehearse: runs one graph's executors on a steady network, in virtual time, and counts its hops and packets.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "arrays/inputs.h"
#include "base/file.h"
#include "graph/file.h"
#include "graph/prune.h"
#include "partition/partition.h"
#include "runtime/executor.h"
#include "runtime/wire.h"
#include "sim/loads.h"
#include "sim/world.h"

namespace loomsplit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHop = 1ms;

std::string describe(const runtime::wire::Value& value, const std::string& loop) {
  return fmt::format("value {}.{}.{}", loop, value.instance, value.iteration);
}

/// By the last step that it decides.
std::string describe(const runtime::wire::Decision& decision, const std::string& loop) {
  if (decision.closed != 0) return fmt::format("exit {}.{}.{}", loop, decision.instance, decision.released);
  return fmt::format("go {}.{}.{}", loop, decision.instance, decision.released - 1);
}

std::string describe(const runtime::wire::Progress& progress, const std::string& loop) {
  return fmt::format("progress {} {}", loop, progress.finished);
}

/// A machine's way out. Each connection keeps its packets in order, and the connections take turns.
class Port {
 public:
  Port(World& world, double byte_ns) : world_(world), byte_ns_(byte_ns) {}

  void send(std::pair<Rank, Rank> connection, size_t bytes, std::function<void()> when_sent) {
    if (byte_ns_ == 0) return when_sent();
    std::deque<Packet>& queue = queues_[connection];
    queue.push_back({bytes, std::move(when_sent)});
    if (queue.size() > 1) return;
    turns_.push_back(&queue);
    if (turns_.size() == 1) take_turn();
  }

 private:
  static constexpr size_t kSegmentBytes = 1500;

  struct Packet {
    size_t unsent = 0;
    std::function<void()> when_sent;
  };

  void take_turn() {
    const size_t bytes = std::min(turns_.front()->front().unsent, kSegmentBytes);
    world_.after(from_seconds(1e-9 * byte_ns_ * static_cast<double>(bytes)), [this, bytes] {
      std::deque<Packet>& queue = *turns_.front();
      turns_.pop_front();
      if ((queue.front().unsent -= bytes) == 0) queue.front().when_sent(), queue.pop_front();
      if (!queue.empty()) turns_.push_back(&queue);
      if (!turns_.empty()) take_turn();
    });
  }

  World& world_;
  double byte_ns_;
  std::map<std::pair<Rank, Rank>, std::deque<Packet>> queues_;
  std::deque<std::deque<Packet>*> turns_;
};

class Player final : runtime::Host, runtime::Observer {
 public:
  using Players = std::vector<std::unique_ptr<Player>>;

  Player(World& world, Port& port, const Players& players, const partition::Target& target, const plan::Plan& plan,
         Rank rank, const arrays::Arrays& inputs, bool lists_packets)
      : world_(world),
        port_(port),
        players_(players),
        target_(target),
        graph_(plan.graph),
        plan_(plan.workers[rank]),
        lists_packets_(lists_packets) {
    runtime::Start start{.checkpoint_every = 1h, .observer = this};
    for (const plan::ArrayRange& range : plan_.inputs) {
      const Constant* constant = plan::constant_in(plan.graph, range.array);
      const ByteView whole = constant ? constant->bytes() : inputs.at(plan.graph.inputs[range.array].name).data;
      start.inputs.push_back(inputs_.emplace_back(load(range, whole.substr(range.offset))));
    }
    executor_.emplace(runtime::link(plan_), std::move(start), static_cast<Host&>(*this));
    wake();
  }

  const runtime::Executor& executor() const { return *executor_; }
  uint64_t sent_afar() const { return sent_afar_; }

 private:
  void wake() {
    if (std::exchange(awake_, true)) return;
    world_.after(now() - world_.now(), [this] {
      awake_ = false;
      if (executor_->run(100us)) wake();
    });
  }

  void send(runtime::Packets packets) override {
    for (const auto& [peer, packet] : packets) {
      const bool is_far = target_.machines[peer] != target_.machines[plan_.rank];
      const partition::LinkCost& link = is_far ? target_.between_machines : target_.within_machine;
      sent_afar_ += is_far ? 1 : 0;
      if (lists_packets_) list(peer, packet);
      const auto deliver = [&to = *players_[peer], from = plan_.rank, bytes = Bytes(packet)] {
        to.executor_->receive(from, bytes);
        to.wake();
      };
      const auto fly = [this, deliver, hop = from_seconds(link.latency_us * 1e-6)] { world_.after(hop, deliver); };
      world_.after(now() - world_.now(), [this, fly, is_far, to = peer, bytes = packet.size()] {
        is_far ? port_.send({plan_.rank, to}, bytes, fly) : fly();
      });
    }
  }

  void list(Rank peer, ByteView packet) {
    std::vector<std::string> records;
    runtime::wire::parse(packet, [&](const auto& record, auto... /*data*/) {
      const bool is_root = record.frame == plan::kRootFrame;
      records.push_back(describe(record, is_root ? "root" : graph_.loops[plan::loop_of(record.frame)].name));
    });
    fmt::print("{:9.3f} {} > {}: {}\n", to_seconds(now() - Instant()) / to_seconds(kHop), plan_.rank, peer,
               fmt::join(records, ", "));
  }

  Instant now() override { return std::max(world_.now(), busy_until_); }

  void block_started(plan::FrameId frame, plan::TaskId task, const Path& /*path*/) override {
    const plan::Frame& part = *std::ranges::find(plan_.frames, frame, &plan::Frame::id);
    busy_until_ = now() + std::chrono::nanoseconds(part.tasks[task].nanoseconds / plan_.team);
  }

  void block_ended() override {}
  void save_piece(const runtime::CheckpointName& /*name*/, const StatePart& /*part*/, ByteView /*data*/) override {}
  void checkpoint_reached(const runtime::CheckpointName& /*name*/) override {}
  void emit(NodeId /*node*/, const Path& /*path*/, ByteView /*data*/) override {}
  void failed(const runtime::Fault& fault) override { fail(ErrorKind::invalid, "{}", fault.cause); }

  World& world_;
  Port& port_;
  const Players& players_;
  const partition::Target& target_;
  const Graph& graph_;
  const plan::WorkerPlan& plan_;
  const bool lists_packets_;
  std::deque<Bytes> inputs_;
  std::optional<runtime::Executor> executor_;
  Instant busy_until_;
  bool awake_ = false;
  uint64_t sent_afar_ = 0;
};

void rehearse(const Graph& graph, const arrays::Arrays& inputs, const partition::Target& target, double byte_ns,
              bool lists_packets) {
  partition::KnownInputs known;
  for (const uint32_t input : partition::inputs_worth_knowing(graph))
    known.emplace(input, inputs.at(graph.inputs[input].name).data);
  const plan::Plan plan = partition::partition(graph, target, known);
  const partition::Target ranks = in_teams(target, plan.largest_team());
  World world(0);
  Player::Players players;
  std::deque ports(ranks.machine_count(), Port(world, byte_ns));
  for (const plan::WorkerPlan& worker : plan.workers)
    players.push_back(std::make_unique<Player>(world, ports[ranks.machines[worker.rank]], players, ranks, plan,
                                               worker.rank, inputs, lists_packets));
  while (world.step()) {
  }
  uint64_t data = 0, control = 0, afar = 0, iterations = 0;
  for (const auto& player : players) {
    ensure(player->executor().finished(), "a worker never finished");
    const runtime::Stats stats = player->executor().stats();
    data += stats.data_messages;
    control += stats.control_messages;
    afar += player->sent_afar();
    for (const runtime::LoopStats& loop : stats.loops) iterations = std::max(iterations, loop.iterations);
  }
  fmt::print(R"({{"iterations": {}, "hops": {:.2f}, "data": {}, "control": {}, "between_machines": {}}})"
             "\n",
             iterations, to_seconds(world.now() - Instant()) / to_seconds(kHop), data, control, afar);
}

}  // namespace
}  // namespace loomsplit::sim

int main(int argc, char** argv) try {
  using namespace loomsplit;
  std::filesystem::path graph_file, inputs_file;
  uint32_t machines = 1, workers = 1;
  bool lists_packets = false;
  std::optional<double> bandwidth;
  std::optional<partition::Route> route;
  partition::Target target{
      .between_machines{.latency_us = 1e6 * to_seconds(sim::kHop), .message_us = 20, .byte_ns = 8}};
  CLI::App app("Runs a graph on a steady network in virtual time, and prints its hops and packets as JSON.");
  app.add_option("graph", graph_file)->required();
  app.add_option("inputs", inputs_file, "An archive of arrays")->required();
  app.add_option("--machines", machines)->check(CLI::PositiveNumber);
  app.add_option("--workers", workers, "Over all machines")->check(CLI::PositiveNumber);
  app.add_option("--team", target.team, "The most workers of one rank")->check(CLI::PositiveNumber);
  app.add_option("--spare-bytes", target.spare_bytes, "With fewer, small arrays are planned as large ones would be");
  const auto set_route = [&](const std::pair<uint32_t, uint32_t>& given) { route = {given.first, given.second}; };
  app.add_option_function<std::pair<uint32_t, uint32_t>>("--route", set_route, "Machines for each hub, and the radix");
  app.add_option("--bandwidth", bandwidth, "Of each machine's way out, in MB/s. By default bytes take no time")
      ->check(CLI::PositiveNumber);
  app.add_flag("--packets", lists_packets, "List each: its time in hops, its ends and its records' tags");
  CLI11_PARSE(app, argc, argv);
  if (route) target.routes[std::bit_ceil(machines)] = *route;
  if (bandwidth) target.between_machines.byte_ns = 1000 / *bandwidth;
  target.machines.resize(workers);
  for (uint32_t rank = 0; rank < workers; ++rank) target.machines[rank] = rank * machines / workers;
  const Graph graph = load_graph(read_file(graph_file));
  sim::rehearse(prune(graph), arrays::read_inputs(inputs_file, std::nullopt, arrays::signature_of(graph)), target,
                bandwidth ? 1000 / *bandwidth : 0, lists_packets);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
