// A real coordinator, etcd and store, with 1,024 workers that speak the protocol over real channels and compute
// nothing. The workers share the coordinator's process, so its processor time and memory are upper bounds.
//
// usage: scheduler_bench [RUNS]
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <atomic>
#include <thread>

#include "coordinator/coordinator.h"
#include "graph/builder.h"
#include "graph/file.h"
#include "net/channel.h"
#include "protocol/encoding.h"
#include "unit/state/etcd_server.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkers = 1024;
constexpr uint32_t kWorkersPerMachine = 16;

/// Finishes an attempt at once, unless it has checkpoints on: then it never does.
class IdleWorker {
 public:
  IdleWorker(uint32_t index, const net::Address& scheduler, const net::Credentials& credentials, store::Blob output)
      : output_(std::move(output)) {
    const std::lock_guard lock(mutex_);
    channel_ =
        net::Channel::connect(scheduler, credentials,
                              {[this](const Bytes& bytes) { obey(protocol::decode_to_worker(bytes)); }, [](auto&) {}});
    const std::string machine = std::to_string(index / kWorkersPerMachine);
    tell(protocol::Hello{.id = fmt::format("{}/{}", machine, index), .machine = machine, .memory_bytes = 1UL << 32});
  }
  ~IdleWorker() { channel_->close_and_wait(); }

  void beat(int64_t count) {
    const std::lock_guard lock(mutex_);
    protocol::WorkerHeartbeat heartbeat;
    for (const auto& [attempt, rank] : attempts_) {
      heartbeat.attempts.push_back({attempt, true, {.loops = {{}}}});
      if (count % 4 != 0) continue;
      const protocol::CopyId copy{attempt, {0, {}, count}, rank};
      tell(protocol::CopyHeld{copy, sizeof(double), protocol::CopyHeld::State::taken});
      tell(protocol::CheckpointPart{attempt, copy.name, {{}}});
    }
    tell(heartbeat);
  }

 private:
  void tell(const protocol::ToScheduler& message) { channel_->send(protocol::encode(message)); }

  void obey(const protocol::ToWorker& order) {
    const std::lock_guard lock(mutex_);
    if (const auto* end = std::get_if<protocol::EndAttempt>(&order)) {
      attempts_.erase(end->attempt);
      tell(protocol::AttemptGone{end->attempt});
    }
    if (const auto* spread = std::get_if<protocol::SpreadCopy>(&order)) {
      tell(protocol::CopySpread{spread->copy, spread->claim, protocol::CopySpread::Outcome::done, output_});
    }
    const auto* start = std::get_if<protocol::StartAttempt>(&order);
    if (start == nullptr) return;
    if (!start->plan.empty()) plans_[start->plan_key] = plan::decode_worker_plan(start->plan);
    const plan::WorkerPlan& plan = plans_.at(start->plan_key);
    if (start->checkpoint_every) {
      attempts_.emplace(start->attempt, plan.rank);
    } else {
      tell(protocol::AttemptFinished{start->attempt, std::vector(plan.outputs.size(), output_)});
    }
  }

  const store::Blob output_;
  std::mutex mutex_;
  std::shared_ptr<net::Channel> channel_;
  std::map<protocol::AttemptId, plan::Rank> attempts_;
  std::map<store::Digest, plan::WorkerPlan> plans_;
};

/// A loop in which each device doubles a number, and the sum of those numbers.
Bytes graph_for(int devices) {
  GraphBuilder builder;
  auto state = builder.begin_loop(GraphBuilder::Values(devices, builder.scalar(1.0)));
  builder.begin_body(builder.op(Op::less, {state[0], builder.scalar(9.0)}));
  for (int device = 0; device < devices; ++device) {
    builder.set_device(device);
    state[device] = builder.op(Op::add, {state[device], state[device]});
  }
  const auto results = builder.end_loop(state);
  builder.output("sum", builder.op(Op::add_n, Operands(results.begin(), results.end())));
  return save_graph(builder.finish());
}

double processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double heap_mebibytes() {
  const auto heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / (1 << 20);
}

void in_parallel(int threads, const std::function<void(int)>& work) {
  std::vector<std::jthread> running;
  for (int i = 0; i < threads; ++i) running.emplace_back(work, i);
}

void steady_state(RunService& runs, const store::Blob& graph) {
  const auto receipts = runs.submit_batch({{"ann"}}, std::vector<Submission>(16, {.graph = graph}));
  std::this_thread::sleep_for(2s);
  const double before = processor_seconds();
  std::this_thread::sleep_for(10s);
  fmt::print("16 runs of 64 workers, with checkpoints: {:.3f} cores\n", (processor_seconds() - before) / 10);
  for (const Receipt& receipt : receipts) runs.cancel({{"ann"}}, receipt.run);
}

void burst(RunService& runs, const Submission& wide, const Submission& small) {
  constexpr int kThreads = 50;
  std::vector<double> waits(1000);
  double small_seconds = 0;
  std::atomic<RunId> last;
  in_parallel(kThreads + 1, [&](int thread) {
    for (size_t i = thread; i < waits.size() && thread < kThreads; i += kThreads) {
      const Instant start = Clock::now();
      last = runs.submit({{"ann"}}, wide);
      waits[i] = to_seconds(Clock::now() - start);
    }
    for (int i = 0; i < 10 && thread == kThreads; ++i) {
      const Instant start = Clock::now();
      runs.status({"bob"}, runs.submit({{"bob"}}, small), kMaxWait);
      small_seconds = std::max(small_seconds, to_seconds(Clock::now() - start));
    }
  });
  std::ranges::sort(waits);
  fmt::print(
      "burst of 1,000: acknowledged in {:.1f} ms (p50), {:.1f} ms (p99); another user's run ends within {:.0f} ms\n",
      1e3 * waits[500], 1e3 * waits[990], 1e3 * small_seconds);
  runs.status({{"ann"}}, last, kMaxWait);
}

void traffic(RunService& runs, const Submission& submission, int count) {
  constexpr int kClients = 250;
  for (int quarter = 1; quarter <= 4; ++quarter) {
    const Instant start = Clock::now();
    in_parallel(kClients, [&](int client) {
      for (int i = client; i < count / 4; i += kClients) {
        const Caller user{fmt::format("user{}", i % 3000)};
        const RunId run = runs.submit({user}, submission);
        runs.status(user, run, kMaxWait);
        runs.outputs(user, run);
      }
    });
    fmt::print("{} runs from 3,000 users: {:.0f} runs/s, {:.0f} MiB of heap in use\n", quarter * count / 4,
               count / 4.0 / to_seconds(Clock::now() - start), heap_mebibytes());
  }
}

void bench(int count) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  const state::EtcdServer etcd;
  const store::TestCluster storage(1);
  Coordinator coordinator({.credentials = storage.credentials,
                           .etcd = etcd.options(),
                           .storage_nodes = storage.refs,
                           .policy = {.expected_workers = kWorkers},
                           .compiler = {LOOMSPLIT_PROGRAM, {"loomsplit", "process", "compiler"}}});
  coordinator.set_extra_roots([] { return UploadedChunks(); });
  RunService& runs = coordinator.runs();
  runs.workers({});

  const store::Blob output = coordinator.store().put(Bytes(sizeof(double), '\0'));
  std::deque<IdleWorker> workers;
  for (uint32_t i = 0; i < kWorkers; ++i) workers.emplace_back(i, coordinator.address(), storage.credentials, output);
  const std::jthread heart([&](const std::stop_token& stop) {
    for (int64_t count = 1; !stop.stop_requested(); ++count) {
      for (IdleWorker& worker : workers) worker.beat(count);
      std::this_thread::sleep_for(protocol::kHeartbeatPeriod);
    }
  });

  const Submission wide{.graph = coordinator.store().put(graph_for(64)), .options = {.checkpoint_every = 0}};
  const Submission small{.graph = coordinator.store().put(graph_for(4)), .options = wide.options};
  steady_state(runs, wide.graph);
  burst(runs, wide, small);
  traffic(runs, small, count);
  spdlog::set_level(spdlog::level::off);
}

}  // namespace
}  // namespace loomsplit::coordinator

int main(int argc, char** argv) { loomsplit::coordinator::bench(argc > 1 ? std::stoi(argv[1]) : 20'000); }
