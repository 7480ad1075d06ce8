#include "coordinator/service/scheduler_host.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/shortage.h"
#include "base/sleep.h"
#include "coordinator/service/documents.h"
#include "coordinator/service/file_errands.h"
#include "protocol/encoding.h"
#include "protocol/sealed_blobs.h"

namespace loomsplit::coordinator {
namespace {

/// For each of `TendOutputs::queue`.
constexpr size_t kPublicationsAtOnce = 32, kSweepsAtOnce = 16;
/// The scheduler asks again, with the workers that it has by then.
constexpr Duration kPatienceWithADesk = std::chrono::seconds(4);
/// In one turn. A large cluster takes seconds to join, and heartbeats mustn't wait for that, either way.
constexpr Duration kGreetingTime = std::chrono::milliseconds(100);

}  // namespace

SchedulerHost::SchedulerHost(HostResources& resources, const state::Term& term)
    : resources_(resources), epoch_(term.epoch), records_(resources.etcd, term.fence, stop_.get_token()) {}

void SchedulerHost::run(const Policy& policy) {
  const absl::Cleanup at_exit = [this] { hang_up(); };
  Snapshot snapshot = records_.open();
  snapshot.fatal_runs = resources_.black_box.take_fatal_runs();
  resources_.turn_began = Clock::now();
  spdlog::info("scheduler: elected in epoch {}, with {} runs on record", epoch_, snapshot.runs.size());
  Scheduler scheduler(*this, policy, epoch_, std::move(snapshot));
  while (!stop_.stop_requested()) {
    scheduler.set_retention(std::max(policy.retention, resources_.least_retention.load()));
    const std::vector<Event> events = mailbox_.take(hellos_.empty() ? kTick : Duration{}, stop_.get_token());
    greets_until_ = Clock::now() + kGreetingTime;
    for (const Event& event : events) {
      resources_.turn_began = Clock::now();
      event(scheduler);
    }
    greet_some(scheduler);
    resources_.turn_began = Clock::now();
    scheduler.advance();
    knocker_.forget_old(Clock::now());
    hold(0);
  }
}

void SchedulerHost::receive(Scheduler& scheduler, ChannelId channel, protocol::ToScheduler message) {
  if (std::holds_alternative<protocol::Hello>(message) && (!hellos_.empty() || Clock::now() > greets_until_)) {
    hellos_.emplace_back(channel, std::move(message));
  } else {
    scheduler.receive(channel, std::move(message));
  }
}

void SchedulerHost::greet_some(Scheduler& scheduler) {
  for (const Instant end = Clock::now() + kGreetingTime; !hellos_.empty() && Clock::now() < end; hellos_.pop_front()) {
    auto& [channel, hello] = hellos_.front();
    std::unique_lock lock(channels_mutex_);
    const bool is_open = channels_.contains(channel);
    lock.unlock();
    if (is_open) scheduler.receive(channel, std::move(hello));
  }
}

/// Workers and callers try again elsewhere.
void SchedulerHost::hang_up() {
  stop();
  mailbox_.close();
  after_commit_ = {};
  file_queues_.clear();
  const std::lock_guard lock(channels_mutex_);
  for (const auto& [id, channel] : std::exchange(channels_, {})) channel->close();
}

static void check_identity(const protocol::Hello& hello, const net::Holder& holder) {
  // Of another build's greeting, little is read, and it can't join anyway.
  if (hello.build != protocol::this_build() || holder.name.empty()) return;
  if (hello.holder == holder.name && holder.may_go_by(hello.machine) && hello.id.starts_with(hello.machine + "/"))
    return;
  const Error refusal(ErrorKind::denied,
                      fmt::format("a worker with the certificate of {} gave another name", holder.name));
  spdlog::warn("{}", refusal.what());
  throw refusal;
}

net::ChannelHandlers SchedulerHost::accept(const std::shared_ptr<net::Channel>& channel) {
  const std::lock_guard lock(channels_mutex_);
  const ChannelId id = ++last_channel_;
  if (stop_.stop_requested()) {
    channel->close();
  } else {
    channels_[id] = channel;
  }
  const auto on_message = [self = shared_from_this(), id, holder = channel->peer_holder()](const Bytes& bytes) {
    protocol::ToScheduler decoded =
        protocol::unless_forged(protocol::decode_to_scheduler(bytes), self->resources_.sealing());
    if (const auto* hello = std::get_if<protocol::Hello>(&decoded)) check_identity(*hello, holder);
    Event event = [host = self.get(), id, message = std::move(decoded)](Scheduler& scheduler) mutable {
      host->receive(scheduler, id, std::move(message));
    };
    if (!self->mailbox_.post(std::move(event), bytes.size()))
      fail(ErrorKind::unavailable, "the scheduler isn't listening");
  };
  const auto on_close = [self = shared_from_this(), id](const Error& /*why*/) {
    self->close(id);
    self->mailbox_.post([id](Scheduler& scheduler) { scheduler.closed(id); });
  };
  const auto on_transfer = [self = shared_from_this(), id](net::Direction direction) {
    self->mailbox_.post([=](Scheduler& scheduler) { scheduler.note_transfer(id, direction == net::Direction::in); });
  };
  return {.on_message = on_message, .on_close = on_close, .on_transfer = on_transfer};
}

void SchedulerHost::call(Request request, std::promise<Reply> promise) {
  mailbox_.post([request = std::move(request),
                 promise = std::make_shared<std::promise<Reply>>(std::move(promise))](Scheduler& scheduler) mutable {
    scheduler.call(std::move(request), [promise](Reply reply) { promise->set_value(std::move(reply)); });
  });
}

double SchedulerHost::date() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

/// A heartbeat waits for no order that is being made.
void SchedulerHost::send(ChannelId channel, protocol::ToWorker message) {
  if (std::holds_alternative<protocol::SchedulerHeartbeat>(message) ||
      std::holds_alternative<protocol::Welcome>(message)) {
    return transmit(channel, message);
  }
  send_later(channel, [message = std::move(message)] { return message; });
}

void SchedulerHost::send_later(ChannelId channel, const std::function<protocol::ToWorker()>& make) {
  resources_.for_sending.submit([self = shared_from_this(), channel, make] {
    try {
      if (self->stop_.stop_requested()) return;
      protocol::ToWorker order = make();
      protocol::seal_blobs(order, self->resources_.sealing());
      if (auto* start = std::get_if<protocol::StartAttempt>(&order))
        start->files.access.pass = self->resources_.notary.pass_for(start->files, start->attempt.number);
      self->transmit(channel, order);
    } catch (const std::exception& error) {
      spdlog::error("scheduler: can't make an order for a worker: {}", error.what());
      self->close(channel);
    }
  });
}

void SchedulerHost::transmit(ChannelId channel, const protocol::ToWorker& message) {
  Bytes bytes = protocol::encode(message);
  const auto attempt = protocol::attempt_of(message);
  if (attempt && bytes.size() > net::ChannelLimits().max_message_bytes) {
    // Sending it would close the channel, which other runs share.
    const protocol::AttemptFailed failed{.attempt = *attempt,
                                         .message = fmt::format("its order takes {} bytes", bytes.size())};
    mailbox_.post([=](Scheduler& scheduler) { scheduler.receive(channel, failed); });
    return;
  }
  const std::lock_guard lock(channels_mutex_);
  if (const auto found = channels_.find(channel); found != channels_.end()) found->second->send(std::move(bytes));
}

void SchedulerHost::disconnect(ChannelId channel) {
  resources_.for_sending.submit([self = shared_from_this(), channel] { self->close(channel); });
}

Outflow SchedulerHost::outflow(ChannelId channel, uint16_t port) {
  const std::lock_guard lock(channels_mutex_);
  const auto found = channels_.find(channel);
  if (found == channels_.end()) return {};
  const net::Traffic traffic = found->second->traffic();
  return {traffic.delivered, traffic.is_stalled,
          traffic.is_stalled && knocker_.is_answered({found->second->peer().host, port}, Clock::now())};
}

void SchedulerHost::close(ChannelId channel) {
  const std::lock_guard lock(channels_mutex_);
  if (const auto entry = channels_.extract(channel)) entry.mapped()->close();
}

/// `done` stays here and not with the job, so that the callers behind a stalled commit are let go when the term ends.
void SchedulerHost::commit(Changes changes, std::function<void()> done) {
  after_commit_ = std::move(done);
  resources_.for_etcd.submit([self = shared_from_this(), changes = std::move(changes)] {
    try {
      self->records_.commit(changes);
      self->mailbox_.post([host = self.get()](Scheduler&) { std::exchange(host->after_commit_, {})(); });
    } catch (const std::exception& error) {
      spdlog::warn("scheduler: {}", error.what());
      self->stop();
    }
  });
}

template <class T>
void SchedulerHost::offload(net::ThreadPool& pool, std::function<T()> work, Done<T> done) {
  pool.submit([self = shared_from_this(), work = std::move(work), done = std::move(done)]() mutable {
    if (self->stop_.stop_requested()) return;
    Result<T> result = result_of([&] { return unless_short(work); });
    self->mailbox_.post(
        [done = std::move(done), result = std::move(result)](Scheduler&) mutable { done(std::move(result)); });
  });
}

/// The brief grace is enough: collection asks this scheduler for its roots, and it records the blob at once.
void SchedulerHost::save(std::function<Bytes()> encode, Done<store::Blob> done) {
  offload<store::Blob>(
      resources_.for_store,
      [this, encode = std::move(encode)] { return resources_.store.put(encode(), store::Grace::brief); },
      std::move(done));
}

void SchedulerHost::release(store::Claim claim) {
  resources_.for_store.submit([&store = resources_.store, claim] { store.release(claim); });
}

void SchedulerHost::try_chunk(const store::ChunkRef& chunk, const Done<std::monostate>& done) {
  const auto work = [this, chunk] {
    char first = 0;
    resources_.store.read(store::Blob{{chunk}}, 0, {&first, 1});
    return std::monostate();
  };
  offload<std::monostate>(resources_.for_trying_chunks, work, done);
}

void SchedulerHost::load_detail(Document document, Done<RunDetail> done) {
  offload<RunDetail>(
      resources_.for_store,
      [this, document = std::move(document)] { return read_whole_detail(document, reader_of(resources_.store)); },
      std::move(done));
}

void SchedulerHost::load_plan(const store::Blob& blob, const Done<PlanPtr>& done) {
  offload<PlanPtr>(
      resources_.for_store, [this, blob] { return decode_plan(resources_.store.read(blob)); }, done);
}

template <class T>
Done<T> SchedulerHost::by_mail(Done<std::shared_ptr<const T>> done) {
  return [self = shared_from_this(), done = std::move(done)](Result<T> result) {
    using Pointer = Result<std::shared_ptr<const T>>;
    T* value = std::get_if<T>(&result);
    const Pointer shared = value ? Pointer(std::make_shared<T>(std::move(*value))) : std::get<Problem>(result);
    self->mailbox_.post([done, shared](Scheduler&) { done(shared); });
  };
}

void SchedulerHost::survey(store::Blob graph, Requester requester, Done<SurveyPtr> done) {
  resources_.compilers.submit(compiler::Survey{std::move(graph)}, std::move(requester), by_mail(std::move(done)));
}

void SchedulerHost::compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) {
  resources_.compilers.submit(compiler::Compile{std::move(source.graph), std::move(source.indices), std::move(target)},
                              std::move(requester), by_mail(std::move(done)));
}

void SchedulerHost::tend_outputs(const std::vector<protocol::FileDesk>& desks, const files::Access& access,
                                 const protocol::errand::TendOutputs& task, const std::stop_token& stop,
                                 const Done<std::monostate>& done) {
  const std::stop_source either;
  const auto work = [errands = FileErrands{resources_.credentials, resources_.notary, desks, access, either.get_token(),
                                           kPatienceWithADesk, /*is_for_a_submission=*/false},
                     task, either, stop, term = stop_.get_token()] {
    const auto give_up = [&] { either.request_stop(); };
    const std::stop_callback if_unwanted(stop, give_up), if_deposed(term, give_up);
    // The scheduler may ask again as soon as it hears of a failure.
    absl::Cleanup pause = [&] { sleep_for(kTick, errands.stop); };
    errands.tend(task);
    std::move(pause).Cancel();
    return std::monostate();
  };
  const FileQueue::Key key(task.queue(access), task.step == protocol::errand::TendOutputs::Step::publish);
  file_queues_[key].waiting.emplace_back(work, done);
  serve_file_queue(key);
}

void SchedulerHost::serve_file_queue(const FileQueue::Key& key) {
  FileQueue& queue = file_queues_.at(key);
  while (!queue.waiting.empty() && queue.under_way < (key.second ? kPublicationsAtOnce : kSweepsAtOnce)) {
    auto [work, done] = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    offload<std::monostate>(resources_.for_files, std::move(work),
                            [this, key, done = std::move(done)](Result<std::monostate> result) {
                              --file_queues_.at(key).under_way;
                              serve_file_queue(key);
                              done(std::move(result));
                            });
    ++queue.under_way;
  }
  if (queue.under_way == 0) file_queues_.erase(key);
}

void SchedulerHost::discard(std::shared_ptr<const void> garbage) {
  resources_.for_freeing.submit([garbage = std::move(garbage)]() mutable { garbage.reset(); });
}

void SchedulerHost::note(const std::string& event) { spdlog::warn("scheduler: {}", event); }

}  // namespace loomsplit::coordinator
