#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "base/codec.h"
#include "base/parallel.h"
#include "graph/builder.h"
#include "graph/prune.h"
#include "net/bulk.h"
#include "unit/net/tunnel.h"
#include "unit/worker/stage.h"

namespace loomsplit::worker {
namespace {

using namespace protocol;

constexpr int64_t kEndless = int64_t{1} << 60;

/// Counts up to its input, adding 1 to a total on each of the devices in every iteration.
Graph counting_graph(int devices, bool logs = false) {
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  const NodeId zero = b.scalar(int64_t{0});
  const NodeId one = b.scalar(int64_t{1});
  b.set_device(0);
  const auto state = b.begin_loop({zero, zero});
  b.begin_body(b.op(Op::less, {state[0], limit}));
  const NodeId count = b.op(Op::add, {state[0], one});
  if (logs) b.emit("count", count);
  NodeId total = state[1];
  for (int device = 0; device < devices; ++device) {
    b.set_device(device);
    total = b.op(Op::add, {total, one});
  }
  b.output("total", b.end_loop({count, total})[1]);
  return prune(b.finish());
}

class Workers : public Stage {
 protected:
  using Change = std::function<void(StartAttempt&)>;

  void start(const plan::Plan& plan, AttemptId id, int64_t limit, const Change& change = {}) {
    const store::Blob input = store_.put({reinterpret_cast<const char*>(&limit), sizeof limit});
    for (const plan::WorkerPlan& part : plan.workers) {
      StartAttempt order = order_for(part, id);
      order.inputs[0] = store::Excerpt::whole(input);
      if (change) change(order);
      lines_[part.rank]->say(order);
    }
  }

  /// Waits for all workers to finish.
  int64_t total() {
    int64_t value = -1;
    for (const auto& line : lines_) {
      results_.push_back(line->next<AttemptFinished>());
      for (const store::Blob& output : results_.back().outputs) {
        store_.read(output, 0, {reinterpret_cast<char*>(&value), sizeof value});
      }
    }
    return value;
  }

  static void await_iterations(Line& line) {
    while (true) {
      const auto pulses = line.next<WorkerHeartbeat>().attempts;
      if (!pulses.empty() && !pulses[0].stats.loops.empty() && pulses[0].stats.loops[0].iterations > 0) return;
    }
  }

  std::vector<AttemptFinished> results_;
};

TEST_F(Workers, RunALoopOverSharedMemoryAndTcpAtOnce) {
  add_workers(2);
  add_workers(1, /*shared_memory=*/false);
  start(plan_for(counting_graph(3)), {1, 1}, 200);
  EXPECT_EQ(total(), 600);
}

/// Outputs are named only after the saved values, and until then nothing would repair them.
TEST_F(Workers, StoreTheirOutputsAfterTheirSavedValues) {
  constexpr int64_t kChunks = 16;
  add_workers(1);
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  b.save("large", b.op(Op::add, {b.op(Op::iota, {}, {kChunks * store::kMaxChunkBytes / 8}), limit}));
  b.output("total", b.op(Op::add, {limit, limit}));
  const plan::Plan plan = plan_for(prune(b.finish()));
  start(plan, {1, 1}, 5, [&](StartAttempt& order) {
    for (NodeId node = 0; node < plan.graph.nodes.size(); ++node) {
      if (plan.graph[node].op == Op::emit) order.saves.insert(node);
    }
  });
  const int64_t sum = 10;
  const store::ChunkRef output = store::chunk_of({reinterpret_cast<const char*>(&sum), sizeof sum});
  ASSERT_TRUE(eventually([&] { return store_.missing({&output, 1}).empty(); }));
  const auto files = std::filesystem::recursive_directory_iterator(directory_.path() / "chunks");
  EXPECT_EQ(std::ranges::count_if(files, [](const auto& file) { return file.is_regular_file(); }), kChunks + 2);
  EXPECT_EQ(total(), sum);
}

TEST_F(Workers, AskForAPlanOnlyIfTheyLackIt) {
  add_workers(1);
  const plan::Plan plan = plan_for(counting_graph(1));
  const Change without_plan = [](StartAttempt& order) { order.plan.clear(); };
  start(plan, {1, 1}, 5, without_plan);
  EXPECT_EQ(lines_[0]->next<NeedPlan>().attempt.run, 1);
  start(plan, {1, 1}, 5);
  EXPECT_EQ(total(), 5);
  start(plan, {2, 1}, 6, without_plan);
  EXPECT_EQ(total(), 6);
}

TEST_F(Workers, ShareTheirTimeWithAnEndlessRunAndForgetItWhenTold) {
  add_workers(1);
  const plan::Plan plan = plan_for(counting_graph(1));
  start(plan, {1, 1}, kEndless);
  await_iterations(*lines_[0]);
  start(plan, {2, 1}, 100'000);
  EXPECT_EQ(total(), 100'000);
  for (const uint64_t run : {1, 2}) lines_[0]->say(EndAttempt{{run, 1}});
  while (!lines_[0]->next<WorkerHeartbeat>().attempts.empty()) {
  }
}

TEST_F(Workers, SayAtOnceThatARestartedRunIterates) {
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 2}, kEndless);
  EXPECT_GT(lines_[0]->next<AttemptPulse>().stats.loops.at(0).iterations, 0);
}

TEST_F(Workers, RunManyAttemptsAtOnceOverTcp) {
  constexpr uint64_t kRuns = 12;
  add_workers(3, /*shared_memory=*/false);
  const plan::Plan plan = plan_for(counting_graph(3));
  for (uint64_t run = 1; run <= kRuns; ++run) start(plan, {run, 1}, 500);
  std::vector<store::Blob> outputs;
  for (const auto& line : lines_) {
    for (uint64_t run = 1; run <= kRuns; ++run) {
      std::ranges::copy(line->next<AttemptFinished>().outputs, std::back_inserter(outputs));
    }
  }
  const int64_t expected = 1500;
  const store::Blob right = store_.put({reinterpret_cast<const char*>(&expected), sizeof expected});
  EXPECT_EQ(outputs, std::vector(kRuns, right));
}

TEST_F(Workers, ResumeFromTheCheckpointThatTheySaved) {
  add_workers(2);
  const plan::Plan plan = plan_for(counting_graph(2));
  start(plan, {1, 1}, kEndless, [](StartAttempt& order) { order.checkpoint_every = 20ms; });
  ResumePoint point;
  for (plan::Rank rank = 0; rank < 2; ++rank) {
    const auto part = lines_[rank]->next<CheckpointPart>();
    point.name = part.name;
    point.parts.push_back({lines_[rank]->spread(part, rank).blob, part.pieces});
  }
  lines_[plan.loops[0].leader]->say(CheckpointSettled{{1, 1}, 0});
  EXPECT_GT(lines_[0]->next<CheckpointPart>().name, point.name);
  for (const auto& line : lines_) line->say(EndAttempt{{1, 1}});

  start(plan, {1, 2}, point.name.iteration + 10, [&](StartAttempt& order) { order.resumes = {point}; });
  EXPECT_EQ(total(), 2 * (point.name.iteration + 10));
  EXPECT_EQ(results_[0].stats.loops.at(0).iterations, 10);

  for (SavedPieces& part : point.parts) part.blob.chunks = {{store::digest_of("lost"), 1000}};
  start(plan, {1, 3}, kEndless, [&](StartAttempt& order) { order.resumes = {point}; });
  const auto failed = lines_[0]->next<AttemptFailed>();
  EXPECT_EQ(failed.kind, FailureKind::checkpoint_unreadable);
  EXPECT_EQ(failed.checkpoint, point.name);
}

TEST_F(Workers, BlameTheStoreAndNotTheCheckpointIfNoNodeAnswers) {
  add_workers(1);
  const plan::Plan plan = plan_for(counting_graph(1));
  const int64_t limit = kEndless;
  const store::Blob input = store_.put({reinterpret_cast<const char*>(&limit), sizeof limit});
  start(plan, {1, 1}, limit, [](StartAttempt& order) { order.checkpoint_every = 20ms; });
  const auto part = lines_[0]->next<CheckpointPart>();
  StartAttempt order = order_for(plan.workers[0], {1, 2});
  order.inputs[0] = store::Excerpt::whole(input);
  order.resumes = {{part.name, {{lines_[0]->spread(part, 0).blob, part.pieces}}}};
  node_.reset();
  lines_[0]->say(order);
  const auto failed = lines_[0]->next<AttemptFailed>();
  EXPECT_THAT(failed.message, testing::HasSubstr(store::to_hex(order.resumes[0].parts[0].blob.chunks.at(0).digest)));
  EXPECT_EQ(failed.kind, FailureKind::store);
}

TEST_F(Workers, KeepTheirInputsForARestartThoughTheCacheHasNoRoom) {
  add_workers(1);
  lines_[0]->say(LeaveRoom{lines_[0]->hello.memory_bytes});
  StartAttempt again;
  start(plan_for(counting_graph(1)), {1, 1}, kEndless, [&](const StartAttempt& order) { again = order; });
  await_iterations(*lines_[0]);
  node_.reset();
  again.attempt = {1, 2};
  again.checkpoint_every = 20ms;
  lines_[0]->say(EndAttempt{{1, 1}, /*restarts=*/true});
  lines_[0]->next<AttemptGone>();
  lines_[0]->say(again);
  EXPECT_EQ(lines_[0]->next<CheckpointPart>().attempt, again.attempt);
}

TEST_F(Workers, CountAPieceOfACopyOnceThoughTwoSendersWriteIt) {
  constexpr uint64_t kPiece = 4 << 20;
  add_workers(1);
  const Hello& keeper = lines_[0]->hello;
  std::array<net::BulkClient, 2> senders{{{credentials(), kPatience}, {credentials(), kPatience}}};
  for (int64_t iteration = 0; iteration < 20; ++iteration) {
    const CopyId copy{{1, 1}, {.iteration = iteration}};
    const auto write = [&](size_t sender, uint64_t offset) {
      const Bytes call = codec::encode(ShelfUse::write) + codec::encode(copy) + codec::encode(offset) +
                         codec::encode(3 * kPiece) + codec::encode(pass_to(keeper, ShelfUse::write, copy).seal) +
                         codec::encode(/*team*/ uint32_t{1});
      senders[sender].call(keeper.shelf, keeper.holder, {call, Bytes(kPiece, 'x')});
    };
    write(0, 0);
    std::atomic<int> taken = 0;
    parallel_for(2, 2, [&](size_t sender) {
      error_of([&] {
        write(sender, kPiece);
        ++taken;
      });
    });
    ASSERT_EQ(taken, 1);
    lines_[0]->say(DropCopy{copy});
  }
}

TEST_F(Workers, ResumeFromAPartnerWithoutTheStoreHavingThePieces) {
  add_workers(2);
  const plan::Plan plan = plan_for(counting_graph(2));
  start(plan, {1, 1}, kEndless, [](StartAttempt& order) { order.checkpoint_every = 1h; });
  lines_[plan.loops[0].leader]->say(CheckpointsWanted{{1, 1}});
  ResumePoint point;
  for (plan::Rank rank = 0; rank < 2; ++rank) {
    const auto held = lines_[rank]->next<CopyHeld>();
    const auto part = lines_[rank]->next<CheckpointPart>();
    point.name = part.name;
    const auto pass = [&](int keeper) { return pass_to(lines_[keeper]->hello, ShelfUse::read, held.copy); };
    point.held.push_back({held.copy, held.bytes, {pass(rank), pass(1 - rank)}, part.pieces});
  }
  for (plan::Rank rank = 0; rank < 2; ++rank) {
    EXPECT_EQ(lines_[rank]->spread({{1, 1}, point.name}, rank, *lines_[1 - rank]).outcome, CopySpread::Outcome::done);
    lines_[rank]->say(DropCopy{point.held[rank].copy});
  }
  for (const auto& line : lines_) line->say(EndAttempt{{1, 1}});
  start(plan, {1, 2}, point.name.iteration + 10, [&](StartAttempt& order) { order.resumes = {point}; });
  EXPECT_EQ(total(), 2 * (point.name.iteration + 10));
  EXPECT_EQ(results_[0].stats.loops.at(0).iterations, 10);

  point.held[0].shelves.pop_back();
  start(plan, {1, 3}, kEndless, [&](StartAttempt& order) { order.resumes = {point}; });
  EXPECT_EQ(lines_[0]->next<AttemptFailed>().kind, FailureKind::checkpoint_unreadable);
}

TEST_F(Workers, UseAnotherShelfOnlyAsTheirPassAllows) {
  add_workers(1);
  const plan::Plan plan = plan_for(counting_graph(1));
  start(plan, {1, 1}, kEndless, [](StartAttempt& order) { order.checkpoint_every = 20ms; });
  const auto held = lines_[0]->next<CopyHeld>();
  const auto part = lines_[0]->next<CheckpointPart>();
  add_workers(1);
  CopyId other = held.copy;
  ++other.name.iteration;
  const auto wrong_passes = [&](const Hello& keeper, const Hello& stranger, ShelfUse use, ShelfUse other_use) {
    return std::vector<ShelfPass>{{keeper.shelf},
                                  pass_to(keeper, other_use, held.copy),
                                  pass_to(keeper, use, other),
                                  {keeper.shelf, "", pass_to(stranger, use, held.copy).seal}};
  };
  const Hello &owner = lines_[0]->hello, &partner = lines_[1]->hello;
  for (const ShelfPass& pass : wrong_passes(partner, owner, ShelfUse::write, ShelfUse::read)) {
    lines_[0]->say(SpreadCopy{held.copy, store::kNoClaim, pass});
    EXPECT_EQ(lines_[0]->next<CopySpread>().outcome, CopySpread::Outcome::failed);
  }
  std::swap(lines_[0], lines_[1]);
  uint32_t number = 1;
  for (const ShelfPass& pass : wrong_passes(owner, partner, ShelfUse::read, ShelfUse::write)) {
    const ResumePoint point{.name = part.name, .held = {{held.copy, held.bytes, {pass}, part.pieces}}};
    start(plan, {1, ++number}, kEndless, [&](StartAttempt& order) { order.resumes = {point}; });
    EXPECT_THAT(lines_[0]->next<AttemptFailed>().message, testing::HasSubstr("hasn't allowed"));
  }
}

TEST_F(Workers, KeepIteratingWhenTheStoreFails) {
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 1}, kEndless, [](StartAttempt& order) { order.checkpoint_every = 20ms; });
  const auto part = lines_[0]->next<CheckpointPart>();
  node_.reset();
  EXPECT_EQ(lines_[0]->spread(part, 0).outcome, CopySpread::Outcome::failed);
  await_iterations(*lines_[0]);
}

TEST_F(Workers, SendEveryLoggedValueBeforeTheyFinish) {
  constexpr size_t kCount = 200'000;
  add_workers(1);
  start(plan_for(counting_graph(1, /*logs=*/true)), {1, 1}, kCount);
  EXPECT_EQ(total(), kCount);
  size_t values = 0;
  for (const ToScheduler& message : lines_[0]->skipped) {
    if (const auto* logged = std::get_if<Logged>(&message)) values += logged->values.size();
  }
  EXPECT_EQ(values, kCount);
  EXPECT_LT(lines_[0]->skipped.size(), kCount / 100);
}

/// Logs one array of that many bytes.
Graph large_log(int64_t bytes) {
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  b.emit("large", b.op(Op::broadcast, {limit}, {bytes / 8}));
  b.output("limit", limit);
  return prune(b.finish());
}

TEST_F(Workers, SendALargeValueInPiecesAsTheSchedulerHearsThem) {
  constexpr size_t kBytes = 20 * kLogPieceBytes;
  add_workers(1);
  first_.deaf_to_logs = true;
  start(plan_for(large_log(kBytes)), {1, 1}, 1);
  const Logged first = lines_[0]->next<Logged>();
  start(plan_for(counting_graph(1)), {2, 1}, 5);
  EXPECT_EQ(lines_[0]->next<AttemptFinished>().attempt.run, 2);
  const auto bytes_heard = [&] {
    size_t bytes = logged_bytes(first);
    for (const ToScheduler& message : lines_[0]->skipped) bytes += logged_bytes(message);
    return bytes;
  };
  EXPECT_LT(bytes_heard(), 3 * kLogPieceBytes);
  first_.deaf_to_logs = false;
  lines_[0]->say(LogHeard{{1, 1}, 3 * kLogPieceBytes});
  EXPECT_EQ(lines_[0]->next<AttemptFinished>().attempt.run, 1);
  EXPECT_GT(bytes_heard(), kBytes);
}

TEST_F(Workers, NameTheirOutputsAheadOfALogThatIsNotHeard) {
  add_workers(1);
  first_.deaf_to_logs = true;
  start(plan_for(large_log(20 * kLogPieceBytes)), {1, 1}, 1);
  const store::Blob named = lines_[0]->next<ChunksStored>().chunks;
  first_.deaf_to_logs = false;
  lines_[0]->say(LogHeard{{1, 1}, 3 * kLogPieceBytes});
  EXPECT_EQ(lines_[0]->next<AttemptFinished>().outputs, std::vector{named});
}

TEST_F(Workers, LeaveOutAValueThatIsLargerThanTheWholeLog) {
  add_workers(1);
  start(plan_for(large_log(1000)), {1, 1}, 1, [](StartAttempt& order) { order.max_logged_bytes = 999; });
  const LoggedValue value = lines_[0]->next<Logged>().values.at(0);
  EXPECT_TRUE(value.left_out && value.data.empty());
}

TEST_F(Workers, RecordABoundedTimeline) {
  add_workers(2);
  start(plan_for(counting_graph(2)), {1, 1}, 25'000, [](StartAttempt& order) {
    order.timeline = {{"count"}, {"", ""}};
  });
  total();
  Bytes text = "[" + store_.read(results_[1].timeline);
  text.back() = ']';
  const auto events = nlohmann::json::parse(text);
  std::set<std::string> categories;
  for (const auto& event : events) categories.insert(event.value("cat", "metadata"));
  EXPECT_THAT(categories, testing::ElementsAre("block", "message", "metadata", "wait"));
  EXPECT_EQ(events.size(), 20'001);
  EXPECT_EQ(events[1]["pid"], 1);
  EXPECT_NEAR(events[1]["ts"].get<double>() / 1e6, static_cast<double>(std::time(nullptr)), 600);
}

TEST_F(Workers, FailOnlyTheAttemptThatHasABadPlanOrInputOrNoMemory) {
  add_workers(1);
  const plan::Plan plan = plan_for(counting_graph(1));
  start(plan, {1, 1}, 1, [](StartAttempt& order) { order.plan.resize(10); });
  EXPECT_EQ(lines_[0]->next<AttemptFailed>().kind, FailureKind::internal);
  start(plan, {2, 1}, 1, [](StartAttempt& order) { order.inputs[0].blob.chunks[0].digest = {}; });
  const auto lost = lines_[0]->next<AttemptFailed>();
  EXPECT_EQ(lost.kind, FailureKind::store);
  EXPECT_TRUE(lost.is_lost);
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // These abort instead of throwing.
  plan::Plan vast = plan;
  vast.workers[0].inputs[0].bytes = kEndless;
  start(vast, {3, 1}, 1,
        [](StartAttempt& order) { order.inputs[0].bytes = order.inputs[0].blob.chunks[0].bytes = kEndless; });
  EXPECT_EQ(lines_[0]->next<AttemptFailed>().kind, protocol::FailureKind::out_of_memory);
#endif
  start(plan, {4, 1}, 3);
  EXPECT_EQ(total(), 3);
}

TEST_F(Workers, ReportAFailedOperation) {
  add_workers(1);
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  b.check(b.op(Op::less, {limit, b.scalar(int64_t{0})}), "too large");
  b.output("limit", limit);
  start(plan_for(prune(b.finish())), {1, 1}, 1);
  const runtime::Fault fault = lines_[0]->next<OperationFailed>().fault;
  EXPECT_GT(lines_[0]->next<Logged>().frontier, fault.moment);
}

/// One kernel call that would take minutes, on little memory.
NodeId long_product(GraphBuilder& b, NodeId limit) {
  const NodeId seed = b.op(Op::cast, {limit}, {static_cast<int64_t>(DType::int32)});
  const NodeId left = b.op(Op::broadcast, {seed}, {400, 1, 4, 50'000});
  const NodeId right = b.op(Op::broadcast, {seed}, {1, 400, 50'000, 4});
  return b.op(Op::max, {b.op(Op::matmul, {left, right})}, {0, 1, 2, 3});
}

class LongKernels : public Workers {
 protected:
#ifdef __SANITIZE_THREAD__
  void SetUp() override { GTEST_SKIP() << "this sanitizer holds signals back until a kernel is over"; }
#endif

  static void await_work(Line& line) {
    while (std::ranges::none_of(line.next<WorkerHeartbeat>().attempts,
                                [](const AttemptPulse& pulse) { return pulse.effort.computing > 0.3; })) {
    }
  }
};

TEST_F(LongKernels, LetOtherAttemptsRunAndStopWhenTheirsEnds) {
  sigset_t all, usual;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &usual);  // As a program that starts a cluster may have done.
  add_workers(1);
  pthread_sigmask(SIG_SETMASK, &usual, nullptr);
  GraphBuilder b;
  b.output("product", long_product(b, b.input("limit", {DType::int64})));
  start(plan_for(prune(b.finish())), {1, 1}, 1);
  await_work(*lines_[0]);
  start(plan_for(counting_graph(1)), {2, 1}, 5);
  EXPECT_EQ(lines_[0]->next<AttemptFinished>().attempt.run, 2);
  lines_[0]->say(EndAttempt{{1, 1}});
  EXPECT_EQ(lines_[0]->next<AttemptGone>().attempt.run, 1);
}

TEST_F(LongKernels, AreDroppedOnceTheRunIsKnownToFailBeforeThem) {
  add_workers(1);
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  b.emit("product", long_product(b, limit));
  b.output("limit", limit);
  start(plan_for(prune(b.finish())), {1, 1}, 1);
  await_work(*lines_[0]);
  lines_[0]->say(FailureFound{{1, 1}, {1}});
  lines_[0]->next<Logged>();
  EXPECT_TRUE(eventually([&] { return !lines_[0]->next<WorkerHeartbeat>().attempts.at(0).working; }));
}

/// Counts to the limit, with a product of that size in each iteration, and fails in the last one.
NodeId failing_loop(GraphBuilder& b, NodeId limit, int64_t size) {
  const NodeId counter = b.begin_loop({b.scalar(int64_t{0})})[0];
  b.begin_body(b.op(Op::less, {counter, limit}));
  const NodeId next = b.op(Op::add, {counter, b.scalar(int64_t{1})});
  const NodeId square = b.op(Op::broadcast, {next}, {size, size});
  b.check(b.op(Op::less, {next, limit}), "the last");
  b.check(b.op(Op::less, {counter, b.op(Op::max, {b.op(Op::matmul, {square, square})}, {0, 1})}), "never");
  return b.end_loop({next})[0];
}

TEST_F(LongKernels, HoldUpNoErrorOfAnEarlierLoop) {
  add_workers(1);
  for (const auto& [size, trips] : {std::pair(1, 100'000), {600, 3}}) {
    GraphBuilder b;
    const NodeId limit = b.input("limit", {DType::int64});
    b.output("count", failing_loop(b, limit, size));
    b.output("product", long_product(b, limit));
    const AttemptId id{static_cast<uint64_t>(size), 1};
    start(plan_for(prune(b.finish())), id, trips);
    const runtime::Fault fault = lines_[0]->next<OperationFailed>().fault;
    EXPECT_GT(lines_[0]->next<Logged>().frontier, fault.moment);
    lines_[0]->say(EndAttempt{id});
  }
}

TEST_F(LongKernels, HoldUpNoValueThatIsLoggedBeforeThem) {
  add_workers(1);
  GraphBuilder b;
  const NodeId limit = b.input("limit", {DType::int64});
  const NodeId twice = b.op(Op::add, {limit, limit});
  b.emit("twice", twice);
  b.output("product", long_product(b, twice));
  start(plan_for(prune(b.finish())), {1, 1}, 1, [](StartAttempt& order) { order.logs = true; });
  while (lines_[0]->next<Logged>().values.empty()) continue;
  EXPECT_EQ(std::ranges::count(lines_[0]->next<WorkerHeartbeat>().attempts, true, &AttemptPulse::working), 1);
}

TEST_F(Workers, ReportAPeerThatHasGone) {
  add_workers(2);
  start(plan_for(counting_graph(2)), {1, 1}, kEndless);
  await_iterations(*lines_[0]);
  workers_.pop_back();
  const auto failed = lines_[0]->next<AttemptFailed>();
  EXPECT_EQ(failed.kind, FailureKind::peer_closed);
  EXPECT_EQ(failed.peer, 1);
}

TEST_F(Workers, EndTheAttemptsThatANewSchedulerDoesNotKeep) {
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 1}, kEndless);
  await_iterations(*lines_[0]);
  first_.silent = true;
  second_.epoch = 2;
  const auto line = second_.joined.take();
  EXPECT_EQ(line->hello.incarnation, lines_[0]->hello.incarnation);
  EXPECT_TRUE(eventually([&] { return lines_[0]->closed.load(); }));
  line->next<WorkerHeartbeat>();
  const auto heartbeat = line->next<WorkerHeartbeat>();
  EXPECT_TRUE(heartbeat.attempts.empty());
  EXPECT_GT(heartbeat.round_trip_us, 0);
}

TEST_F(Workers, RepeatAResultToASchedulerThatAdoptsIt) {
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 1}, 10);
  const auto outputs = lines_[0]->next<protocol::AttemptFinished>().outputs;
  first_.silent = second_.adopts = true;
  second_.epoch = 2;
  const auto line = second_.joined.take();
  ASSERT_EQ(line->hello.claims.size(), 1);
  line->say(protocol::Adopt{line->hello.claims[0].attempt});
  EXPECT_EQ(line->next<protocol::AttemptFinished>().outputs, outputs);
}

TEST_F(Workers, ComputeNothingInAPauseWhichAdoptionEnds) {
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 1}, kEndless, [](StartAttempt& order) { order.checkpoint_every = 1h; });
  await_iterations(*lines_[0]);
  lines_[0]->say(PauseAttempt{{1, 1}});
  const auto pulse = [&] { return lines_[0]->next<WorkerHeartbeat>().attempts.at(0); };
  ASSERT_TRUE(eventually([&] { return pulse().stats.tasks == pulse().stats.tasks; }));
  EXPECT_EQ(pulse().age, pulse().age);
  EXPECT_TRUE(pulse().working) << "or it would seem to have stalled";
  first_.silent = second_.adopts = true;
  second_.epoch = 2;
  const auto line = second_.joined.take();
  line->say(protocol::Adopt{{1, 1}});
  line->say(CheckpointsSpaced{{1, 1}, 0, 1ms});
  EXPECT_GT(line->next<CheckpointPart>().name.iteration, 0);
}

TEST_F(Workers, DoNotGoBackToADeposedScheduler) {
  first_.epoch = 2;
  add_workers(1);
  start(plan_for(counting_graph(1)), {1, 1}, kEndless);
  await_iterations(*lines_[0]);
  first_.epoch = 0;
  second_.epoch = 1;
  EXPECT_TRUE(eventually([&] { return lines_[0]->closed.load(); }));
  const auto deposed = second_.joined.take();
  EXPECT_TRUE(eventually([&] { return deposed->closed.load(); }));
  first_.adopts = true;
  first_.epoch = 3;
  EXPECT_EQ(first_.joined.take()->hello.claims.size(), 1);
}

TEST_F(Workers, HangUpOnASilentSchedulerAndCallAgain) {
  add_workers(1);
  first_.silent = true;
  EXPECT_TRUE(eventually([&] { return lines_[0]->closed.load(); }));
  first_.silent = false;
  EXPECT_EQ(first_.joined.take()->hello.id, lines_[0]->hello.id);
}

TEST_F(Workers, TakeASlowOrderForASignOfLife) {
  net::Tunnel tunnel(first_.address());
  way_to_first_ = tunnel.address();
  add_workers(1);
  tunnel.backward_bytes = 200;
  lines_[0]->say(protocol::LinkProbe{Bytes(1 << 20, 0)});
  lines_[0]->next<protocol::ProbeHeard>();
}

TEST_F(Workers, CallOtherCoordinatorsIfTheSchedulerMissesThem) {
  add_workers(1);
  second_.epoch = 2;
  first_.misses_workers = true;
  EXPECT_EQ(second_.joined.take()->hello.id, lines_[0]->hello.id);
}

}  // namespace
}  // namespace loomsplit::worker
