// The real host of a `Worker`. Its threads, besides the transport's and the channels':
//
//   compute      runs executors, and moves their packets
//   long block   one for each attempt that is in a long block
//   link         finds the scheduler, sends heartbeats, and watches the compute thread
//   orders       starts and ends attempts, in the scheduler's order
//   background   loads and stores
//   stream       one at each end of a call to a shelf
#include "worker/process.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>

#include "base/system.h"
#include "base/ticks.h"
#include "files/launcher.h"
#include "files/source.h"
#include "protocol/encoding.h"
#include "transport/handshake.h"
#include "transport/ring.h"
#include "transport/system.h"
#include "worker/compute_loop.h"
#include "worker/connections.h"
#include "worker/file_desk.h"
#include "worker/file_writer.h"
#include "worker/freeze_watch.h"
#include "worker/input_reader.h"
#include "worker/machine_link.h"
#include "worker/reading_budget.h"
#include "worker/roll_call.h"
#include "worker/route_trial.h"
#include "worker/siblings.h"
#include "worker/spare_copies.h"
#include "worker/speed.h"
#include "worker/worker.h"

namespace loomsplit::worker {
namespace {

constexpr Duration kExpiryPeriod = std::chrono::minutes(1);
static_assert(2 * sizeof(transport::Ring) <= plan::kBytesANearPeer);

template <class T>
T drawn_at_random() {
  T value{};
  net::random_bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

class MeshAttemptHost final : public AttemptHost {
 public:
  /// `freed` is set when it goes, with its attempt.
  MeshAttemptHost(std::unique_ptr<transport::Communicator> communicator, ComputeLoop& compute, std::atomic<bool>& freed)
      : communicator_(std::move(communicator)), compute_(compute), freed_(freed) {}
  ~MeshAttemptHost() override { freed_ = true; }

  std::unique_ptr<runtime::Executor> make_executor(std::shared_ptr<const runtime::LinkedPlan> plan,
                                                   runtime::Start start, runtime::Host& attempt) override {
    static_assert(transport::kEveryone == plan::kEveryone);
    const plan::WorkerPlan& part = runtime::plan_of(*plan);
    if (part.bulletin_members > 0) communicator_->open_bulletin(part.rank, part.bulletin_members);
    start.long_block = BlockThread::kShortest;
    start.times_statements = true;
    return std::make_unique<runtime::Executor>(std::move(plan), std::move(start), attempt);
  }
  std::unique_ptr<LongBlock> compute_aside(Job block) override {
    return std::make_unique<BlockThread>(
        std::move(block), [&compute = compute_] { compute.interrupt(); }, compute_.waiter().has_own_work());
  }
  void start(transport::Receiver& receiver) override { communicator_->start(receiver); }
  void send(runtime::Packets packets) override { communicator_->send(packets); }
  void finish() override { communicator_->finish(); }
  void close() override { communicator_->close(); }
  bool receiving() const override { return communicator_->receiving(); }
  bool spans_machines() const override { return communicator_->spans_machines(); }

 private:
  const std::unique_ptr<transport::Communicator> communicator_;
  ComputeLoop& compute_;
  std::atomic<bool>& freed_;
};

files::Machine with_lanes(files::Machine machine) {
  machine.lanes = std::make_shared<files::Lanes>();
  machine.launcher = std::make_shared<files::Launcher>(machine.program);
  return machine;
}

class Process final : Host {
 public:
  Process(const Options& options, const partition::MachineSpeed& speed)
      : options_(options),
        scoreboard_(options.scoreboard, options.index),
        mesh_({.incarnation = incarnation_,
               .credentials = options.credentials,
               .listen = options.listen,
               .shared_memory = options.shared_memory,
               .silence_timeout = protocol::kSilenceTimeout,
               .on_shared_packet = [this](uint32_t place) { scoreboard_.note_work_for(place); },
               .early_packet_bytes = options.memory_bytes,
               .on_long_delivery = [this](bool begins) { vitals_.set_computing(begins); },
               .key = key_}),
        // A run's workers all read at the same moment.
        store_(options.storage_nodes, options.credentials,
               {.max_awaited_bytes = 2 * store::kMaxChunkBytes, .max_bulk_bytes = 32 * store::kMaxChunkBytes}),
        relay_(store_, options.listen.host, options.credentials),
        inputs_(options.memory_bytes, of_each_worker(scoreboard_.bytes_in_use()), options.index),
        loader_(store_, inputs_, options.shared_chunks, machine_for_files(), &relay_),
        file_desk_(machine_for_files(), store_, options.listen.host, options.credentials),
        shelves_(options.credentials, protocol::kSilenceTimeout),
        compute_(mesh_, scoreboard_, loader_.teams(), vitals_, *background_) {
    require(!options.coordinators.empty(), "a worker needs at least one coordinator");
    if (options.supervisor == 0)
      own_link_.emplace(options.machine, options.coordinators, options.credentials).listen(link_keeper_);
    shelf_server_.emplace(net::Address{options.listen.host, /*any port*/ 0}, options.credentials,
                          std::bind_front(&Process::serve_shelf, this));
    worker_.emplace(
        static_cast<Host&>(*this),
        protocol::Hello{options.id, incarnation_, options.machine, getpid(), mesh_.address(), options.memory_bytes,
                        options.shared_memory ? transport::local_domain() : 0, options.index, speed,
                        protocol::this_build(), shelf_server_->address(), options.credentials.own_name(),
                        drawn_at_random<store::Digest>(), options.supervisor, file_desk_.address(), options.rack},
        options.coordinators.size());
    serving_ = true;
  }

  /// Each thread ends before what it uses.
  ~Process() override {
    is_ending_ = true;
    for (const auto& channel : channels_) {
      if (channel) channel->close_and_wait();
    }
    orders_.reset();
    roll_calls_.reset();
    worker_->end_all();
    transfers_.reset();
    background_.reset();
    shelf_server_.reset();
  }

  void run(const AwaitEnd& await_end, const std::function<bool()>& is_deserted) {
    std::stop_source stop;
    // It can't be woken, and the process ends at once if the compute thread throws.
    std::thread([this, await_end, is_deserted, stop]() mutable {
      await_end([&] { return worker_->may_leave(is_deserted); });
      stop.request_stop();
    }).detach();
    const std::jthread link(std::bind_front(&Process::keep_link, this));
    compute_.run(stop.get_token());
  }

 private:
  void keep_link(const std::stop_token& stop) {
    for (FreezeWatch watch; !stop.stop_requested();) {
      const Instant next_tick = worker_->tick(), due = watch.next_wake(Clock::now(), next_tick);
      std::unique_lock lock(tick_mutex_);
      tick_wanted_.wait_until(lock, stop, due, [this] { return std::exchange(ticks_soon_, false); });
      lock.unlock();
      const Instant woken = Clock::now();
      const Duration frozen = watch.frozen_between(due, woken);
      for (const auto& [id, attempt] : worker_->attempts()) attempt->effort().count_frozen(frozen, woken);
    }
  }

  void serve_shelf(net::BulkCall& call) {
    if (!serving_) fail(ErrorKind::unavailable, "the worker is starting");
    worker_->serve_shelf(call);
  }

  Instant now() override { return Clock::now(); }
  Instant next_beat() override { return next_tick(now(), protocol::kHeartbeatPeriod); }

  std::shared_ptr<Channel> call(size_t coordinator) override {
    mesh_.doubt_links();  // Only a worker that misses its scheduler calls.
    channels_[coordinator] = call_through(
        link_keeper_, coordinator, options_.credentials,
        {.on_order = [=, this](ByteView order) { worker_->receive(coordinator, protocol::decode_to_worker(order)); },
         .on_life = [=, this] { worker_->hear(coordinator); },
         .on_round_trip = [=, this](Duration round_trip) { round_trips_[coordinator] = round_trip; },
         .on_close = [=, this](const Error& why) { worker_->closed(coordinator, why); }});
    return std::make_shared<CoordinatorChannel>(channels_[coordinator]);
  }

  template <class T>
  std::span<T> of_each_worker(std::span<T> by_place) const {
    return by_place.first(std::min<size_t>(by_place.size(), options_.count));
  }

  std::span<cores::Contact> contacts() override { return of_each_worker(scoreboard_.contacts()); }

  void tick_soon() override {
    const std::lock_guard lock(tick_mutex_);
    ticks_soon_ = true;
    tick_wanted_.notify_all();
  }

  std::unique_ptr<transport::Communicator> open_communicator(protocol::AttemptId id,
                                                             const std::vector<protocol::Peer>& named,
                                                             transport::FailureHandler failed) {
    std::vector<transport::Peer> peers;
    for (const protocol::Peer& peer : named) {
      peers.push_back(
          {peer.rank, peer.incarnation, peer.address, peer.machine == options_.machine, peer.place, peer.berth});
    }
    return mesh_.open({id.run, id.number, id.berth}, peers, std::move(failed));
  }

  std::shared_ptr<AttemptHost> open(const protocol::StartAttempt& order, transport::FailureHandler failed) override {
    return std::make_shared<MeshAttemptHost>(open_communicator(order.attempt, order.peers, std::move(failed)), compute_,
                                             attempt_freed_);
  }

  void time_routes(const protocol::TimeRoutes& order, RouteTrial::Done done) override {
    trial_expiry_ = Clock::now() + protocol::kLongestRouteTrial;
    compute_.post([this, order, done = std::move(done)] {
      if (order.routes.empty()) return route_trial_.reset();
      route_trial_.emplace(open_communicator(order.trial, order.peers, nullptr), order.routes, done);
    });
  }

  void call_roll(const protocol::CallRoll& order, std::function<void(protocol::RollCalled)> done) override {
    // The scheduler does without the answer of a worker that is short of memory or threads.
    const auto if_possible = [](const auto& work) {
      try {
        work();
      } catch (const std::exception& error) {
        spdlog::warn("can't call the roll: {}", error.what());
      }
    };
    const auto call = [=, this] { done(worker::call_roll(order, options_.storage_nodes)); };
    if_possible([&] { roll_calls_->submit(std::bind_front(if_possible, call)); });
  }

  void expire_route_trial() {
    if (Instant due = trial_expiry_; Clock::now() >= due && trial_expiry_.compare_exchange_strong(due, Instant::max()))
      compute_.post([this] { route_trial_.reset(); });
  }

  std::shared_ptr<CheckpointCopy> allocate(uint64_t bytes) override { return spares_.allocate(bytes); }

  std::shared_ptr<void> lend_memory(uint64_t bytes) override {
    auto lease = std::make_shared<InputCache::Lease>(inputs_, bytes, std::vector<InputCache::Key>());
    // A team's head is asked for room whenever one of its own copies comes or goes.
    spares_.are_a_teams() ? tend_spares() : spares_.clear(/*keeping=*/!worker_->attempts().empty());
    return lease;
  }

  void copy(ByteView from, char* to, uint32_t team) override {
    tape::copy_in_team(loader_.teams().of(team).get(), from, to);
  }

  bool kill_neighbour(const protocol::KillHead& order) override {
    return kill_sibling(order.pid, order.only_if_paused);
  }

  bool has_threads() const override { return true; }
  void in_turn(Job job) override { orders_->submit(std::move(job)); }

  void in_background(Chore chore, Job job) override {
    if (chore != Chore::copy_to_partner && chore != Chore::copy_to_store) return transfers_->submit(std::move(job));
    background_->submit([this, job = std::move(job)] {
      compute_.waiter().begin_own_work();
      job();
      compute_.waiter().end_own_work();
    });
  }

  void on_compute_thread(Job job) override { compute_.post(std::move(job)); }
  void compute(std::shared_ptr<Attempt> attempt) override { compute_.adopt(std::move(attempt)); }
  void wake() override { compute_.interrupt(); }

  WorkerHealth check_health() override {
    const Watchdog::Verdict verdict = watchdog_.judge(vitals_.sample());
    if (verdict == Watchdog::Verdict::hopeless) {
      spdlog::critical("the compute thread is stuck, so this worker is exiting");
      std::_Exit(EXIT_FAILURE);
    }
    return_memory();
    expire_inputs();
    expire_route_trial();
    return {verdict, mesh_.link_times(), watchdog_.falters(), mesh_.troubles(), watchdog_.starved()};
  }

  /// Once an attempt is gone, and again a heartbeat later, when the links have freed their buffers too.
  void return_memory() {
    const bool freed = attempt_freed_.exchange(false);
    const bool trims = std::exchange(just_freed_, freed) || freed || spares_await_restart_;
    if (!trims && !spares_.are_a_teams()) return;
    background_->submit([this, trims] {
      tend_spares();
      if (trims) malloc_trim(0);
    });
  }

  /// A team's lenders may be given other work.
  void tend_spares() {
    const std::optional<SpareCopies::Heir> heir = spares_.heir();
    const bool is_idle = worker_->attempts().empty();
    const bool stay = heir && worker_->serves_only(heir->run) && !spares_.are_in_the_way();
    spares_await_restart_ = stay && is_idle;
    if (!stay) spares_.clear(/*keeping=*/!is_idle);
  }

  files::Machine machine_for_files() const {
    files::Machine machine = files_;
    machine.take_memory = std::bind_front(&ReadingBudget::take, reading_budget_);
    return machine;
  }

  void expire_inputs() {
    if (reading_budget_.is_short()) background_->submit([this] { inputs_.give_way(); });
    if (Clock::now() < next_expiry_ && !inputs_.borrows()) return;
    next_expiry_ = Clock::now() + kExpiryPeriod;
    background_->submit([this] {
      if (inputs_.expire(Clock::now())) malloc_trim(0);
    });
  }

  Duration measure_round_trip(size_t coordinator) override { return round_trips_[coordinator]; }

  std::shared_ptr<const runtime::LinkedPlan> load_plan(const protocol::StartAttempt& order) override {
    return loader_.plan(order);
  }

  LoadedInputs load_inputs(const plan::WorkerPlan& plan, const protocol::StartAttempt& order,
                           const std::atomic<bool>& abandoned, const Job& has_room) override {
    const SpareCopies::Heir heir{order.attempt.run, order.plan_key, order.team};
    spares_.pass_to(worker_->serves_only(heir.run) ? std::optional(heir) : std::nullopt);
    return loader_.inputs(plan, order.inputs, abandoned, order.files, has_room);
  }

  runtime::Resume load_checkpoint(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                                  const std::atomic<bool>& abandoned) override {
    return loader_.resume(plan, point, abandoned);
  }

  std::vector<store::Blob> put(protocol::AttemptId attempt, std::span<const ByteView> values,
                               const std::atomic<bool>& abandoned) override {
    return store_.put_all(values, store::Grace::of_attempt, store::holder_for(attempt.run, attempt.number),
                          [&] { stop_if(abandoned); });
  }

  void try_storage(const files::Access& access, const protocol::Storage& storage) override {
    files::try_storage(files_, access, storage.path, [this] { stop_if(is_ending_); });
  }

  std::map<uint32_t, files::BlockChecksums> write_files(const files::WorkerFiles& files, uint32_t attempt,
                                                        const plan::WorkerPlan& plan, std::span<ByteView> values,
                                                        const std::atomic<bool>& abandoned) override {
    return worker::write_files(files_, files, attempt, plan, values, abandoned);
  }

  store::Blob put_checkpoint(ByteView pieces, store::Claim claim, const std::function<void()>& before_chunk) override {
    return std::move(store_.put_all({&pieces, 1}, store::Grace::brief, claim, before_chunk).front());
  }

  Duration call_shelf(const protocol::ShelfPass& shelf, const net::BulkRequest& request,
                      const net::StillWanted& check) override {
    return shelves_.call(shelf.address, shelf.holder, request, check);
  }

  const Options& options_;
  const files::Machine files_ = with_lanes(options_.files);
  const transport::ProcessKey key_;
  const uint64_t incarnation_ = transport::incarnation_for(options_.credentials, key_);
  cores::Scoreboard scoreboard_;
  const ReadingBudget reading_budget_{scoreboard_, options_.count, options_.memory_bytes, {}};
  transport::Mesh mesh_;
  store::Client store_;
  store::Relay relay_;
  InputCache inputs_;
  SpareCopies spares_{inputs_};
  Loader loader_;
  FileDesk file_desk_;
  net::BulkClient shelves_;
  Vitals vitals_;
  Watchdog watchdog_;

  std::atomic<bool> attempt_freed_ = false, spares_await_restart_ = false;
  bool just_freed_ = false;
  Instant next_expiry_ = Clock::now() + kExpiryPeriod;
  std::mutex tick_mutex_;
  std::condition_variable_any tick_wanted_;
  bool ticks_soon_ = false;
  std::atomic<bool> serving_ = false, is_ending_ = false;

  const uint64_t link_keeper_ = options_.supervisor != 0 ? options_.supervisor : drawn_at_random<uint64_t>();
  std::optional<MachineLink> own_link_;
  std::vector<std::atomic<Duration>> round_trips_{options_.coordinators.size()};
  std::vector<std::shared_ptr<net::Channel>> channels_{options_.coordinators.size()};  ///< The latest to each.
  std::optional<Background> background_{std::in_place};
  /// An attempt takes at most two, so those whose storage hangs leave enough for the others.
  std::optional<Background> transfers_{std::in_place, 1024};
  std::optional<net::ThreadPool> orders_{1};
  std::optional<net::ThreadPool> roll_calls_{1};  ///< The background's threads may all be waiting for the store.
  std::optional<net::BulkServer> shelf_server_;
  std::optional<Worker> worker_;
  std::optional<RouteTrial> route_trial_;
  std::atomic<Instant> trial_expiry_ = Instant::max();
  ComputeLoop compute_;
};

}  // namespace

void run(const Options& options, const AwaitEnd& await_end) {
  mallopt(M_ARENA_MAX, 1);        // `malloc_trim` leaves the free tops of any further arenas alone.
  std::signal(SIGXFSZ, SIG_IGN);  // The shared cache is a file, and does without what a limit on files' sizes refuses.
  const partition::MachineSpeed unmeasured{.cores = processor_count()};
  Process(options, options.index == 0 ? measure_speed(options.count) : unmeasured).run(await_end, options.is_deserted);
}

}  // namespace loomsplit::worker
