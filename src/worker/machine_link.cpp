#include "worker/machine_link.h"

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "base/codec.h"
#include "base/sleep.h"
#include "net/local_user.h"
#include "net/trunk.h"
#include "protocol/common.h"
#include "protocol/links.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;
using Lane = net::Trunk::Lane;

/// As often as a worker calls.
constexpr Duration kAskPeriod = 200ms;
/// A link that has been silent for this long is asked again before it gets a call.
constexpr Duration kFreshFor = protocol::kHeartbeatPeriod * 5 / 2;
constexpr Duration kUnusedFor = 5s;
/// For an answer, while packets pass. Dialling again would only add to a busy coordinator's work.
constexpr Duration kLongestWait = 10s;
/// A worker hangs up on a call of which it hears nothing for `kSilenceTimeout`.
constexpr Duration kReassureEvery = protocol::kSilenceTimeout / 2;
/// Its claims may have changed since, so it has to be made anew.
constexpr Duration kOldCall = 1s;
constexpr Duration kTimersSlack = 1ms;
constexpr Duration kNameLookPeriod = 2s;
constexpr Duration kForLastWords = 250ms;
constexpr size_t kTokenBytes = 16;

/// The last byte of each message to a worker.
enum class Word : char { order, life, round_trip, farewell };

void tell(net::Channel& worker, Word word, Bytes content = {}) {
  content += static_cast<char>(word);
  worker.send(std::move(content));
}

void turn_away(net::Channel& worker, const Error& why) {
  tell(worker, Word::farewell, static_cast<char>(why.kind()) + Bytes(why.what()));
  worker.close();
}

/// It never leaves the machine, so the kernel vouches for the other end.
net::Credentials without_tls(const net::Credentials& credentials) { return net::Credentials(credentials.secret()); }

net::ChannelLimits limits_within_machine() { return {.max_message_bytes = net::ChannelLimits().max_message_bytes + 1}; }

/// The least time that it takes to open a connection: one round trip, which no busy thread at the other end delays.
/// Zero if the address can't be found.
Duration time_to_connect(const net::Address& address) {
  constexpr int kSamples = 3;
  constexpr std::chrono::milliseconds kLongest{200};
  Duration least = kLongest;
  try {
    const net::Endpoint endpoint = net::resolve(address, kLongest);
    for (int sample = 0; sample < kSamples; ++sample) {
      const Instant start = Clock::now();
      const Descriptor socket = net::start_connecting(endpoint);
      pollfd connected{socket.get(), POLLOUT};
      ::poll(&connected, 1, kLongest.count());
      least = std::min(least, Clock::now() - start);
    }
  } catch (const std::exception&) {
    return {};
  }
  return least;
}

}  // namespace

/// The way to one coordinator. It is used on the event loop only, but for the two atomic members.
class MachineLink::Route : public std::enable_shared_from_this<Route> {
 public:
  /// What a machine's routes know of each other.
  struct Common {
    std::vector<Route*> routes;
    std::multiset<uint64_t> connected;  ///< The incarnation of each call that a scheduler has answered.
  };

  Route(std::string machine, net::Address address, net::Credentials credentials, std::shared_ptr<Common> common)
      : machine_(std::move(machine)),
        address_(std::move(address)),
        credentials_(std::move(credentials)),
        common_(std::move(common)) {
    common_->routes.push_back(this);
  }

  net::ChannelHandlers carry(const std::shared_ptr<net::Channel>& worker) {
    const auto call = std::make_shared<Call>(worker);
    ++open_calls;
    const auto on_message = [self = shared_from_this(), call](Bytes message) { self->hear(call, std::move(message)); };
    const auto on_close = [self = shared_from_this(), call](const Error& /*why*/) {
      std::erase(call->onward ? self->unanswered_ : self->waiting_, call);
      --self->open_calls;
      if (call->onward) call->onward->close();
      if (call->is_answered) self->common_->connected.erase(self->common_->connected.find(call->seeker.incarnation));
    };
    return {.on_message = on_message, .on_close = on_close};
  }

  /// Returns with the connections closed, and so with all written that the network takes.
  void stop() {
    is_stopped_ = true;
    next_look_.reset();
    for (const std::shared_ptr<Link>& link : std::vector(links_)) {
      if (link->bulk) link->bulk->close_and_wait();
      link->quick->close_and_wait();
    }
  }

  std::atomic<size_t> open_calls = 0;
  std::atomic<std::shared_ptr<net::Channel>> last_dialled;

 private:
  struct Call {
    std::shared_ptr<net::Channel> worker;
    Instant began = Clock::now();
    protocol::Seeker seeker;
    bool is_named = false;  ///< To the coordinator.
    bool is_answered = false;
    bool is_outdated = false;  ///< Its worker has had a scheduler since, and may have attempts that it doesn't claim.
    std::vector<Bytes> unsent;
    std::shared_ptr<net::Channel> onward;
    Instant reassured = began;
  };

  struct Link {
    Bytes token = net::random_bytes(kTokenBytes);
    std::shared_ptr<net::Channel> quick, bulk;
    std::shared_ptr<net::Trunk> trunk;
    std::optional<Instant> awaited_since;  ///< For an answer or, after a yes, for `round_trip`.
    bool has_answered = false;
    bool is_elected = false;
    std::optional<Duration> round_trip;

    bool has_failed(Instant now) const {
      const Duration waited = now - awaited_since.value_or(now);
      return waited > kLongestWait || (waited > protocol::kSilenceTimeout && trunk->is_stalled());
    }
    bool takes_calls(Instant now) const {
      return is_elected && now - trunk->last_heard() <= kFreshFor && !trunk->is_stalled();
    }
    bool is_unused(Instant now) const { return !awaited_since && now - trunk->last_heard() > kUnusedFor; }
  };

  void hear(const std::shared_ptr<Call>& call, Bytes message) {
    if (call->onward) {
      call->onward->send(std::move(message));
      return;
    }
    if (call->unsent.empty()) {
      call->seeker = protocol::seeker_in(message);
      waiting_.push_back(call);
    }
    call->unsent.push_back(std::move(message));
    advance();
  }

  void advance() {
    if (is_stopped_ || waiting_.empty()) return;
    const Instant now = Clock::now();
    if (current_ && current_->awaited_since) return;
    if (current_ && current_->takes_calls(now)) return put_through(*current_);
    if (now < asked_at_ + kAskPeriod) return look_in(asked_at_ + kAskPeriod - now);
    asked_at_ = now;
    // After a cut, TCP may pause for as long again.
    if (current_ && current_->trunk->is_stalled()) current_ = nullptr;
    std::vector<protocol::Seeker> seekers;
    for (const std::shared_ptr<Call>& call : waiting_) {
      seekers.push_back(call->seeker);
      call->is_named = true;
    }
    current_ ? current_->trunk->send_note(protocol::encode(seekers)) : dial(std::move(seekers));
    current_->awaited_since = now;
    look_in(kAskPeriod);
  }

  /// Unless a look is due sooner.
  void look_in(Duration delay) {
    const Instant due = Clock::now() + delay;
    if (due >= look_due_) return;
    look_due_ = due - kTimersSlack;
    next_look_.emplace(delay, [this] { look(); });
  }

  void look() {
    look_due_ = Instant::max();
    const Instant now = Clock::now();
    if (!links_.empty()) look_in(protocol::kHeartbeatPeriod / 2);
    for (const std::shared_ptr<Link>& link : std::vector(links_)) {
      if (link == current_ && link->has_failed(now)) give_up(*link, silence());
      if (link->trunk->is_idle() && (link != current_ || link->is_unused(now))) link->trunk->close(silence());
    }
    reassure(now);
    advance();
  }

  /// A scheduler takes seconds to welcome a large cluster, and would take a worker that hung up for one that crashed.
  void reassure(Instant now) {
    std::erase_if(unanswered_, [&](const std::shared_ptr<Call>& call) {
      return call->is_answered || now - call->began > kLongestWait || call->onward->traffic().is_stalled;
    });
    for (const auto* calls : {&waiting_, &unanswered_}) {
      for (const std::shared_ptr<Call>& call : *calls) {
        if (now < call->reassured + kReassureEvery) continue;
        call->reassured = now;
        tell(*call->worker, Word::life);
      }
    }
  }

  Error silence() const { return {ErrorKind::unavailable, fmt::format("{}: it doesn't answer", to_string(address_))}; }

  void dial(std::vector<protocol::Seeker> seekers) {
    const auto link = std::make_shared<Link>();
    const auto self = shared_from_this();
    const auto inner = std::make_shared<net::ChannelHandlers>();
    const auto on_message = [self, link, inner](Bytes message) {
      if (!std::exchange(link->has_answered, true) && protocol::is_welcome(message))
        return self->meet_another_build(*link, message);
      inner->on_message(std::move(message));
    };
    link->quick = net::Channel::connect(address_, credentials_,
                                        {.on_message = on_message,
                                         .on_close = [inner](const Error& why) { inner->on_close(why); },
                                         .on_transfer = [inner](net::Direction way) { inner->on_transfer(way); }},
                                        net::Trunk::limits());
    const auto on_note = [self, link](const Bytes& note) { self->hear_answer(link, note == protocol::kElected); };
    const auto on_close = [self, link](const Error& why) {
      self->give_up(*link, why);
      std::erase(self->links_, link);
    };
    link->trunk = std::make_shared<net::Trunk>(
        link->quick,
        net::Trunk::Handlers{.is_heartbeat = protocol::is_workers_heartbeat, .on_note = on_note, .on_close = on_close});
    *inner = link->trunk->handlers_for(Lane::quick);
    link->quick->send(protocol::encode(protocol::LinkOpening{machine_, link->token, false, std::move(seekers)}));
    last_dialled = link->quick;
    current_ = links_.emplace_back(link);
  }

  void meet_another_build(Link& link, const Bytes& welcome) {
    for (const std::shared_ptr<Call>& call : waiting_) tell(*call->worker, Word::order, welcome);
    link.trunk->close(Error(ErrorKind::unavailable, "the scheduler runs another build"));
  }

  void hear_answer(const std::shared_ptr<Link>& link, bool is_elected) {
    if (link != current_) return;
    link->is_elected = is_elected;
    if (is_elected) return link->bulk ? serve_if_complete(*link) : complete(link);
    link->awaited_since.reset();
    note_refusal(Error(ErrorKind::unavailable, "it isn't elected"));
  }

  void complete(const std::shared_ptr<Link>& link) {
    link->bulk =
        net::Channel::connect(address_, credentials_, link->trunk->handlers_for(Lane::bulk), net::Trunk::limits());
    link->bulk->send(protocol::encode(protocol::LinkOpening{machine_, link->token, /*is_bulk=*/true}));
    link->trunk->attach_bulk(link->bulk);
    std::thread([self = shared_from_this(), link] {
      net::loop::post([self, link, round_trip = time_to_connect(self->address_)] {
        link->round_trip = round_trip;
        self->serve_if_complete(*link);
      });
    }).detach();
  }

  void serve_if_complete(Link& link) {
    if (&link != current_.get() || !link.is_elected || !link.round_trip) return;
    link.awaited_since.reset();
    put_through(link);
  }

  void put_through(Link& link) {
    for (const std::shared_ptr<Call>& call : std::exchange(waiting_, {})) {
      const std::shared_ptr<net::Channel> worker = call->worker;
      if (call->is_outdated || Clock::now() - call->began > kOldCall) {
        turn_away(*worker, Error(ErrorKind::unavailable, "it has been elected meanwhile"));
        continue;
      }
      const auto on_message = [self = shared_from_this(), call](Bytes order) {
        if (!std::exchange(call->is_answered, true)) self->note_answer(call->seeker.incarnation);
        tell(*call->worker, Word::order, std::move(order));
      };
      tell(*worker, Word::round_trip, codec::encode(link.round_trip.value()));
      const auto on_transfer = [worker](net::Direction direction) {
        if (direction == net::Direction::in) tell(*worker, Word::life);
      };
      call->onward = link.trunk->open({.on_message = on_message,
                                       .on_close = [worker](const Error& why) { turn_away(*worker, why); },
                                       .on_transfer = on_transfer});
      for (Bytes& message : std::exchange(call->unsent, {})) call->onward->send(std::move(message));
      unanswered_.push_back(call);
    }
  }

  void note_answer(uint64_t incarnation) {
    common_->connected.insert(incarnation);
    for (const Route* route : common_->routes) {
      for (const std::shared_ptr<Call>& call : route->waiting_)
        call->is_outdated |= call->seeker.incarnation == incarnation;
    }
  }

  /// Channels that it already carries go on, for as long as their workers have patience.
  void give_up(const Link& link, const Error& why) {
    if (&link != current_.get()) return;
    current_ = nullptr;
    note_refusal(why);
  }

  /// A worker that has no scheduler just waits. One that has one calls again for as long as it has a reason to.
  void note_refusal(const Error& why) {
    std::erase_if(waiting_, [&](const std::shared_ptr<Call>& call) {
      const bool is_over =
          why.kind() == ErrorKind::denied || (call->is_named && common_->connected.contains(call->seeker.incarnation));
      if (is_over) turn_away(*call->worker, why);
      return is_over;
    });
    if (!is_stopped_) look_in(asked_at_ + kAskPeriod - Clock::now());
  }

  const std::string machine_;
  const net::Address address_;
  const net::Credentials credentials_;
  const std::shared_ptr<Common> common_;
  std::vector<std::shared_ptr<Call>> waiting_;
  std::vector<std::shared_ptr<Call>> unanswered_;  ///< They have been put through.
  std::vector<std::shared_ptr<Link>> links_;
  std::shared_ptr<Link> current_;  ///< Among those, the one that takes new calls.
  Instant asked_at_ = Instant::min();
  std::optional<net::loop::Timer> next_look_;
  Instant look_due_ = Instant::max();
  bool is_stopped_ = false;
};

MachineLink::MachineLink(const std::string& machine, const std::vector<net::Address>& coordinators,
                         const net::Credentials& credentials)
    : credentials_(without_tls(credentials)) {
  const auto common = std::make_shared<Route::Common>();
  for (const net::Address& address : coordinators)
    routes_.push_back(std::make_shared<Route>(machine, address, credentials, common));
  if (coordinators.size() == 1 && !net::resolve_at_once(coordinators[0]))
    name_watch_ = std::jthread(std::bind_front(&MachineLink::follow_name, this));
}

MachineLink::~MachineLink() {
  const auto is_in_use = [](const std::shared_ptr<Route>& route) { return route->open_calls > 0; };
  for (const Instant end = Clock::now() + kForLastWords; std::ranges::any_of(routes_, is_in_use) && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  net::loop::run_and_wait([this] {
    servers_.clear();
    for (const std::shared_ptr<Route>& route : routes_) route->stop();
  });
}

void MachineLink::listen(uint64_t supervisor) {
  for (size_t coordinator = 0; coordinator < routes_.size(); ++coordinator) {
    servers_.push_back(std::make_unique<net::ChannelServer>(address_of(supervisor, coordinator), credentials_,
                                                            std::bind_front(&MachineLink::carry, this, coordinator),
                                                            limits_within_machine()));
  }
}

net::Address MachineLink::address_of(uint64_t supervisor, size_t coordinator) {
  return net::within_machine(fmt::format("loomsplit-{:x}", supervisor), coordinator);
}

net::ChannelHandlers MachineLink::carry(size_t coordinator, const std::shared_ptr<net::Channel>& worker) {
  return routes_.at(coordinator)->carry(worker);
}

/// One of several is deposed by the others, but a lone one that has been replaced may never learn of it.
void MachineLink::follow_name(const std::stop_token& stop) {
  while (sleep_for(kNameLookPeriod, stop)) {
    const std::shared_ptr<net::Channel> channel = routes_.front()->last_dialled;
    if (channel && channel->has_lost_its_name()) channel->close();
  }
}

net::ChannelHandlers hear_machine_link(LinkListener listener) {
  struct Ear {
    LinkListener listener;
    std::optional<Error> farewell;
  };
  const auto ear = std::make_shared<Ear>(std::move(listener));
  const auto on_message = [ear](const Bytes& message) {
    require(!message.empty(), "the machine's link sent an empty message");
    const ByteView content = ByteView(message).substr(0, message.size() - 1);
    switch (static_cast<Word>(message.back())) {
      case Word::order:
        return ear->listener.on_order(content);
      case Word::life:
        return ear->listener.on_life();
      case Word::round_trip:
        return ear->listener.on_round_trip(codec::decode<Duration>(content));
      case Word::farewell:
        ear->farewell.emplace(static_cast<ErrorKind>(content.at(0)), std::string(content.substr(1)));
    }
  };
  return {.on_message = on_message,
          .on_close = [ear](const Error& why) { ear->listener.on_close(ear->farewell ? *ear->farewell : why); }};
}

std::shared_ptr<net::Channel> call_through(uint64_t supervisor, size_t coordinator, const net::Credentials& credentials,
                                           LinkListener listener) {
  return net::Channel::connect(MachineLink::address_of(supervisor, coordinator), without_tls(credentials),
                               hear_machine_link(std::move(listener)), limits_within_machine());
}

}  // namespace loomsplit::worker
