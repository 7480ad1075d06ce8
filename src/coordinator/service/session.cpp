#include "coordinator/service/session.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "coordinator/service/documents.h"
#include "protocol/encoding.h"

namespace loomsplit::coordinator {

Session::Session(Backstage& backstage, const state::Term& term)
    : backstage_(backstage), epoch_(term.epoch), records_(backstage.etcd, term.fence, stop_.get_token()) {}

void Session::run(const Policy& policy) {
  const absl::Cleanup at_exit = [this] { hang_up(); };
  Snapshot snapshot = records_.open();
  snapshot.fatal_runs = backstage_.black_box.take_fatal_runs();
  spdlog::info("scheduler: elected in epoch {}, with {} runs on record", epoch_, snapshot.runs.size());
  Scheduler scheduler(*this, policy, epoch_, std::move(snapshot));
  while (!stop_.stop_requested()) {
    for (const Event& event : mailbox_.take(kTick, stop_.get_token())) event(scheduler);
    scheduler.advance();
    hold(0);
  }
}

/// Workers and callers try again elsewhere.
void Session::hang_up() {
  stop();
  mailbox_.close();
  after_commit_ = {};
  const std::lock_guard lock(channels_mutex_);
  for (const auto& [id, channel] : std::exchange(channels_, {})) channel->close();
}

net::ChannelHandlers Session::accept(const std::shared_ptr<net::Channel>& channel) {
  const std::lock_guard lock(channels_mutex_);
  const ChannelId id = ++last_channel_;
  if (stop_.stop_requested()) {
    channel->close();
  } else {
    channels_[id] = channel;
  }
  const auto on_message = [self = shared_from_this(), id](const Bytes& bytes) {
    Event event = [id, message = protocol::decode_to_scheduler(bytes)](Scheduler& scheduler) mutable {
      scheduler.receive(id, std::move(message));
    };
    if (!self->mailbox_.post(std::move(event), bytes.size()))
      fail(ErrorKind::unavailable, "the scheduler isn't listening");
  };
  const auto on_close = [self = shared_from_this(), id](const Error& /*why*/) {
    self->close(id);
    self->mailbox_.post([id](Scheduler& scheduler) { scheduler.closed(id); });
  };
  return {.on_message = on_message, .on_close = on_close};
}

void Session::call(Request request, std::promise<Reply> promise) {
  mailbox_.post([request = std::move(request),
                 promise = std::make_shared<std::promise<Reply>>(std::move(promise))](Scheduler& scheduler) mutable {
    scheduler.call(std::move(request), [promise](Reply reply) { promise->set_value(std::move(reply)); });
  });
}

double Session::date() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

/// A heartbeat waits for no order that is being made.
void Session::send(ChannelId channel, protocol::ToWorker message) {
  if (std::holds_alternative<protocol::SchedulerHeartbeat>(message) ||
      std::holds_alternative<protocol::Welcome>(message)) {
    return transmit(channel, message);
  }
  send_later(channel, [message = std::move(message)] { return message; });
}

void Session::send_later(ChannelId channel, const std::function<protocol::ToWorker()>& make) {
  backstage_.for_sending.submit([self = shared_from_this(), channel, make] {
    try {
      if (!self->stop_.stop_requested()) self->transmit(channel, make());
    } catch (const std::exception& error) {
      spdlog::error("scheduler: can't make an order for a worker: {}", error.what());
      self->close(channel);
    }
  });
}

void Session::transmit(ChannelId channel, const protocol::ToWorker& message) {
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

void Session::disconnect(ChannelId channel) {
  backstage_.for_sending.submit([self = shared_from_this(), channel] { self->close(channel); });
}

void Session::close(ChannelId channel) {
  const std::lock_guard lock(channels_mutex_);
  if (const auto entry = channels_.extract(channel)) entry.mapped()->close();
}

/// `done` stays here and not with the job, so that the callers behind a stalled commit are let go when the term ends.
void Session::commit(Changes changes, std::function<void()> done) {
  after_commit_ = std::move(done);
  backstage_.for_etcd.submit([self = shared_from_this(), changes = std::move(changes)] {
    try {
      self->records_.commit(changes);
      self->mailbox_.post([session = self.get()](Scheduler&) { std::exchange(session->after_commit_, {})(); });
    } catch (const std::exception& error) {
      spdlog::warn("scheduler: {}", error.what());
      self->stop();
    }
  });
}

template <class T>
void Session::offload(net::ThreadPool& pool, std::function<T()> work, Done<T> done) {
  pool.submit([self = shared_from_this(), work = std::move(work), done = std::move(done)]() mutable {
    if (self->stop_.stop_requested()) return;
    self->mailbox_.post(
        [done = std::move(done), result = result_of(work)](Scheduler&) mutable { done(std::move(result)); });
  });
}

/// The brief grace is enough: collection asks this scheduler for its roots, and it records the blob at once.
void Session::save(std::function<Bytes()> encode, Done<store::Blob> done) {
  offload<store::Blob>(
      backstage_.for_store,
      [this, encode = std::move(encode)] { return backstage_.store.put(encode(), store::Grace::brief); },
      std::move(done));
}

void Session::release(store::Claim claim) {
  backstage_.for_store.submit([&store = backstage_.store, claim] { store.release(claim); });
}

void Session::load_detail(Document document, Done<RunDetail> done) {
  offload<RunDetail>(
      backstage_.for_store, [this, document = std::move(document)] { return read_detail(backstage_.store, document); },
      std::move(done));
}

template <class T>
Done<T> Session::by_mail(Done<std::shared_ptr<const T>> done) {
  return [self = shared_from_this(), done = std::move(done)](Result<T> result) {
    using Pointer = Result<std::shared_ptr<const T>>;
    T* value = std::get_if<T>(&result);
    const Pointer shared = value ? Pointer(std::make_shared<T>(std::move(*value))) : std::get<Problem>(result);
    self->mailbox_.post([done, shared](Scheduler&) { done(shared); });
  };
}

void Session::survey(store::Blob graph, Errand errand, Done<SurveyPtr> done) {
  backstage_.compilers.submit(compiler::Survey{std::move(graph)}, std::move(errand), by_mail(std::move(done)));
}

void Session::compile(Source source, partition::Target target, Errand errand, Done<PlanPtr> done) {
  backstage_.compilers.submit(compiler::Compile{std::move(source.graph), std::move(source.indices), std::move(target)},
                              std::move(errand), by_mail(std::move(done)));
}

void Session::discard(std::shared_ptr<const void> garbage) {
  backstage_.for_freeing.submit([garbage = std::move(garbage)]() mutable { garbage.reset(); });
}

void Session::note(const std::string& event) { spdlog::warn("scheduler: {}", event); }

}  // namespace loomsplit::coordinator
