// A scheduler with scripted workers, an etcd and a store in memory, and a clock that the test moves.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "coordinator/scheduler/scheduler.h"
#include "store/digest.h"

namespace loomsplit::coordinator {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr LoopId kOuter = 0;
constexpr LoopId kInner = 1;
constexpr LoopId kRounds = 2;
/// A new scheduler waits less long than this for workers that might still have an attempt.
constexpr Duration kForClaims = 700ms;
constexpr uint64_t kWorkerMemory = 1000 << 20;

inline store::Blob blob_of(ByteView bytes) { return {{{store::digest_of(bytes), bytes.size()}}}; }

/// Every graph is two nested loops that all ranks take part in, with one logged value and one output.
struct Job {
  uint32_t devices = 2;
  uint64_t bytes = 0;  ///< Split among the workers.
  /// Of an iteration, which also waits for a round trip. Without it, the job asks for all the workers it can use.
  std::optional<double> work_us;
  std::string user = "ann";
  RunOptions options;
  std::string key;
  double loading = 0;  ///< In seconds on one machine, for a large input. More machines share that.
  bool is_slow_to_tune = false;
  double hasty_slowdown = 1;          ///< Of a plan that isn't tuned.
  bool gathers = false;               ///< On several workers it takes twice its `bytes` on each.
  uint64_t bytes_if_roomy = 0;        ///< What a plan takes on each worker, where those have that much.
  uint32_t rounds_from = UINT32_MAX;  ///< A plan with so many ranks also has the compiler's loop `kRounds`.
  bool loops_are_side_by_side = false;
  bool is_undivided = false;  ///< Each team takes all its `bytes`.
  double seconds_to_compile = 0;
  /// Its plans say what each rank has to do, which goes by the machines' paces unless the cuts are `fixed`.
  enum class Cuts : uint8_t { unknown, fine, fixed, with_exchanges, bound_by_links } cuts = Cuts::unknown;
  double working_bytes = 0;
};

struct FakeWorker {
  protocol::Hello hello;
  ChannelId channel = 0;
  bool beating = true;
  bool is_cut = false;  ///< Nothing that the scheduler sends is confirmed.
  uint32_t delivered = 0;
  bool working = true;
  bool stuck = false;
  std::vector<uint64_t> quiet_peers, lossy_peers;
  float starved = 0;
  bool lets_go = true;  ///< It answers `EndAttempt` at once.
  bool spreads = true;  ///< And `SpreadCopy`.
  std::map<RunId, protocol::StartAttempt> attempts;
  std::map<protocol::AttemptId, protocol::StartAttempt> guests;  ///< Its further ranks of those.
  std::map<RunId, protocol::Lend> loans;
  uint64_t room_left = 0;
  bool spares_running_heads = true;
  std::set<int32_t> killed;  ///< The processes that it was told to kill. Each worker's is its number.
  std::vector<LoopId> settled;
  Duration interval{};  ///< From the last of those.
  std::set<protocol::CopyId> copies;
  std::set<protocol::AttemptId> paused;
  std::vector<protocol::SpreadCopy> unanswered;
  std::set<RunId> stopping;                                      ///< Those that want a last checkpoint.
  std::map<protocol::AttemptId, protocol::AttemptPulse> pulses;  ///< What it reports, if not just that it works.
  int heartbeats = 0;                                            ///< From the scheduler.
  int log_answers = 0;
  bool is_missed = false;
  bool is_needed = true;  ///< From the last `LeaveAnswer`.
  std::optional<protocol::TimeRoutes> trial;
  bool probed = false;
  size_t probed_bytes = 0;  ///< Of the probe that it has yet to answer.
};

class World : public Host {
 public:
  explicit World(size_t worker_count, Policy rules = {}, size_t per_machine = 1024);
  /// With so many workers on each machine.
  World(const std::vector<size_t>& machines, Policy rules);

  /// The scheduler dies, with all that it had under way, and another starts from what is durable.
  void replace_scheduler();
  void join(size_t worker);
  void crash(size_t worker);
  void hang_up(size_t worker);
  void say(size_t worker, protocol::ToScheduler message);
  void note_transfer(size_t worker, bool from_worker) {
    scheduler_->note_transfer(workers[worker].channel, from_worker);
  }
  /// Finishes all work that isn't held, without moving the clock.
  void settle();
  void pass(Duration duration);
  void set_date_error(Duration error) { date_error_ = error; }
  void pause_scheduler(Duration duration) { now_ += duration; }

  std::shared_ptr<std::optional<Reply>> start_call(Request request);
  template <class Call>
  typename Call::Answer ask(Call call, const Caller& caller = {"root", true}) {
    const Reply reply = start_call({caller, std::move(call)})->value();
    if (const auto* problem = std::get_if<Problem>(&reply)) throw Error(problem->kind, problem->message);
    return std::get<typename Call::Answer>(reply);
  }

  Request submission(const Job& job);
  Receipt try_submit(const Job& job);
  RunId submit(const Job& job = {});
  RunView view(RunId run) { return ask(call::Watch{run}); }
  RunRecord record(RunId run) { return view(run).record; }
  Document put(const Bytes& text);
  RunDetail durable_detail(RunId run) { return detail_of(records.at(run).detail); }

  /// The workers that execute the run, by rank, without their lenders. One may have several ranks.
  std::vector<size_t> crew(RunId run) const;
  bool executing(RunId run) const { return !crew(run).empty(); }
  const protocol::StartAttempt& order(RunId run) const { return workers[crew(run).at(0)].attempts.at(run); }
  protocol::AttemptFinished result_of(RunId run, size_t rank) const;
  void finish(RunId run);
  void take_part(RunId run, size_t rank, const runtime::CheckpointName& name);
  void checkpoint(RunId run, const runtime::CheckpointName& name);
  /// Answers the orders of the workers that don't spread at once.
  void finish_writes();
  void complain(RunId run, size_t reporter, size_t accused,
                protocol::FailureKind kind = protocol::FailureKind::peer_silent);

  Policy policy;
  std::vector<FakeWorker> workers;
  ClusterRecord cluster;
  std::map<RunId, RunRecord> records;
  std::map<RequestId, RequestRecord> requests;
  std::vector<partition::Target> compiled;
  std::vector<Requester> requesters;  ///< Of those.
  std::set<RunId> fatal_runs;         ///< For the next scheduler.
  size_t commits = 0;
  std::vector<size_t> saved_bytes;  ///< Of each write to the store.
  double round_trip_us = 0;         ///< What heartbeats report.
  bool hold_commits = false;
  bool hold_compiles = false;
  bool hold_saves = false;
  bool replays_end = true;
  std::optional<ErrorKind> compile_error;
  bool store_down = false;
  std::set<ChannelId> cut_from_store;
  std::set<std::string> cut_from_files;  ///< Machines.
  bool chunks_unreadable = false;
  std::set<std::string> parted;      ///< Machines that roll calls find cut from all others.
  bool links_are_only_full = false;  ///< Otherwise a complaint of silence comes from a cut, which lasts for a second.
  size_t roll_calls = 0;
  size_t dials = 0;
  bool partners_refuse = false;
  bool store_slow = false;  ///< Checkpoints get there only with `finish_writes`.
  bool store_full = false;  ///< For checkpoints.
  uint64_t copy_bytes = 1;  ///< Of each worker's pieces of a checkpoint.
  size_t chunks_a_copy = 1;
  Duration entered{};  ///< When, in its attempt, a checkpoint's instance began.
  Duration quick_cost{}, durable_cost{};
  std::set<store::Claim> claims;  ///< Those that have chunks in the store.
  bool compiler_broken = false;
  bool compiler_confused = false;  ///< Its plans assume inputs that it wasn't given.

 private:
  Instant now() override { return now_; }
  double date() override { return to_seconds(now_.time_since_epoch() + date_error_); }
  void send(ChannelId channel, protocol::ToWorker message) override;
  void disconnect(ChannelId channel) override;
  Outflow outflow(ChannelId channel, uint16_t port) override;
  void commit(Changes changes, std::function<void()> done) override;
  void save(std::function<Bytes()> encode, Done<store::Blob> done) override;
  void try_chunk(const store::ChunkRef& chunk, const Done<std::monostate>& done) override;
  void load_detail(Document document, Done<RunDetail> done) override;
  void load_plan(const store::Blob& blob, const Done<PlanPtr>& done) override;
  void survey(store::Blob graph, Requester requester, Done<SurveyPtr> done) override;
  void compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) override;
  void release(store::Claim claim) override { claims.erase(claim); }
  void call_roll(const FakeWorker& worker, const protocol::CallRoll& order);
  void spread(ChannelId channel, const protocol::SpreadCopy& order);
  RunDetail detail_of(const Document& document) const;

  uint32_t team() const { return std::max(1U, policy.team); }
  Duration age_of(const protocol::AttemptId& attempt) const { return now_ - began_.at(attempt); }

  using Queue = std::deque<std::function<void()>>;

  Instant now_ = Instant() + 1h;
  Duration date_error_{};
  std::map<protocol::AttemptId, Instant> began_;
  std::map<std::set<std::string>, Instant> cut_until_;  ///< By pair of machines.
  ChannelId last_channel_ = 0;
  uint64_t terms_ = 0;
  std::map<store::Digest, Bytes> blobs_;
  std::map<store::Digest, Job> jobs_;
  Queue commits_, compiles_, held_saves_, others_;
  std::optional<Scheduler> scheduler_;
};

inline ErrorKind kind_thrown(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.kind();
  }
  ADD_FAILURE() << "nothing was thrown";
  return ErrorKind::internal;
}

/// With one slot a worker and no express lane, the order of starts is plain to see.
inline Policy exclusive() { return {.runs_per_worker = 1, .express_workers = 0}; }

/// `loss` is logged in the inner loop, by the node `kLoss`. Then comes `kTake`, which can fail.
std::shared_ptr<CompiledPlan> fake_plan(size_t ranks, uint64_t bytes);
constexpr NodeId kTake = 0;
constexpr NodeId kLoss = 1;
plan::Moment moment_of(NodeId node, int64_t outer, int64_t inner);

}  // namespace loomsplit::coordinator
