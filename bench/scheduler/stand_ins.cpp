// Machines that compute nothing, for bench/elections.py. Each has the product's `MachineLink`, and a `SchedulerLink`
// for each worker, but calls between those two pass through memory. They hold whatever attempt they are given, for
// ever.
//
// usage: stand_ins NODE.TOML FIRST_MACHINE MACHINES WORKERS_OF_EACH [direct]
//
// With `direct`, each worker dials the coordinators itself. Whenever they change, it prints the latest epoch, how many
// workers have joined that, how many hold a part of an attempt, and how many of those are heads that await adoption.
#include <spdlog/spdlog.h>

#include <list>

#include "base/system.h"
#include "base/ticks.h"
#include "launch/config_file.h"
#include "net/event_loop.h"
#include "protocol/encoding.h"
#include "worker/connections.h"
#include "worker/machine_link.h"
#include "worker/scheduler_link.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;

/// One end of a channel within the process. It is used on the event loop only.
class PipeEnd final : public net::Channel, public std::enable_shared_from_this<PipeEnd> {
 public:
  bool send(Bytes message) override {
    if (!other) return false;
    net::loop::post([to = other, message = std::move(message)]() mutable {
      if (to->other) to->handlers.on_message(std::move(message));
    });
    return true;
  }
  void close() override {
    net::loop::post([self = shared_from_this()] {
      if (const std::shared_ptr<PipeEnd> far = self->other) {
        self->finish();
        far->finish();
      }
    });
  }
  void close_and_wait() override { close(); }
  size_t queued_bytes() const override { return 0; }
  Instant last_moved() const override { return {}; }
  net::Traffic traffic() const override { return {}; }
  const net::Address& peer() const override { return nowhere_; }
  bool has_lost_its_name() const override { return false; }
  bool peer_is_coordinator() const override { return true; }
  const net::Holder& peer_holder() const override { return nobody_; }

  std::shared_ptr<PipeEnd> other;
  net::ChannelHandlers handlers;

 private:
  void finish() {
    static const Error closed(ErrorKind::unavailable, "closed");
    other = nullptr;
    std::exchange(handlers, {}).on_close(closed);
  }

  static inline const net::Address nowhere_;
  static inline const net::Holder nobody_;
};

struct Site {
  std::vector<net::Address> coordinators;
  net::Credentials credentials;
  bool is_direct = false;
};

struct Count {
  uint64_t epoch = 0;
  size_t joined = 0, holding = 0, unadopted = 0;

  bool operator==(const Count&) const = default;
};

class StandIn final : LinkHost {
 public:
  struct Surroundings {
    const Site& site;
    MachineLink& link;
    std::span<cores::Contact> contacts;
    Duration clock_offset;  ///< Machines don't beat together.
  };

  StandIn(const Surroundings& around, protocol::Hello hello)
      : around_(around),
        link_(*this, around.site.coordinators.size(), std::move(hello),
              {.on_order = std::bind_front(&StandIn::obey, this),
               .on_lost = [this] { lose(); },
               .on_orphaned = [this] { parts_.clear(); },
               .claims = [this] { return claims(); },
               .heartbeat = [this] { return heartbeat(); }}) {}

  void tick_if_due(Instant now) {
    if (now >= due_) due_ = link_.tick();
  }

  void add_to(Count& count) const {
    if (epoch_ > count.epoch) count = {epoch_, 0, count.holding, count.unadopted};
    count.joined += epoch_ != 0 && epoch_ == count.epoch ? 1 : 0;
    count.holding += parts_.size();
    for (const auto& [id, part] : parts_) count.unadopted += part.is_head && !part.has_scheduler ? 1 : 0;
  }

 private:
  struct Part {
    protocol::AttemptClaim claim;
    bool is_head = false;
    bool has_scheduler = true;
  };

  void obey(const protocol::ToWorker& order, const std::shared_ptr<Channel>& scheduler) {
    if (const auto* welcome = std::get_if<protocol::Welcome>(&order)) {
      epoch_ = welcome->epoch;
      std::erase_if(parts_, [&](const auto& part) { return std::ranges::count(welcome->kept, part.first) == 0; });
    } else if (const auto* start = std::get_if<protocol::StartAttempt>(&order)) {
      parts_[start->attempt] = {{start->attempt, start->plan_key, start->charter}, /*is_head=*/true};
    } else if (const auto* lend = std::get_if<protocol::Lend>(&order)) {
      parts_[lend->attempt] = {{lend->attempt, lend->plan_key, lend->charter}};
    } else if (const auto* adopt = std::get_if<protocol::Adopt>(&order)) {
      parts_.at(adopt->attempt).has_scheduler = true;
      scheduler->send(protocol::ReplayDone{adopt->attempt});
    } else if (const auto* end = std::get_if<protocol::EndAttempt>(&order)) {
      parts_.erase(end->attempt);
      scheduler->send(protocol::AttemptGone{end->attempt});
    } else if (const auto* roll = std::get_if<protocol::CallRoll>(&order)) {
      scheduler->send(protocol::RollCalled{roll->number});
    } else if (std::holds_alternative<protocol::LinkProbe>(order)) {
      scheduler->send(protocol::ProbeHeard{});
    }
  }

  void lose() {
    epoch_ = 0;
    for (auto& [id, part] : parts_) part.has_scheduler = false;
  }

  std::vector<protocol::AttemptClaim> claims() const {
    std::vector<protocol::AttemptClaim> claims;
    for (const auto& [id, part] : parts_) claims.push_back(part.claim);
    return claims;
  }

  protocol::WorkerHeartbeat heartbeat() {
    protocol::WorkerHeartbeat heartbeat{.round_trip_us = kRoundTripUs};
    for (const auto& [id, part] : parts_) {
      if (part.is_head) heartbeat.attempts.push_back({id, /*working=*/true, {.loops = {{}}, .tasks = ++tasks_}});
    }
    return heartbeat;
  }

  std::shared_ptr<Channel> call(size_t coordinator) override {
    const LinkListener listener{
        .on_order = [=, this](ByteView order) { link_.receive(coordinator, protocol::decode_to_worker(order)); },
        .on_life = [=, this] { link_.hear(coordinator); },
        .on_round_trip = [](Duration /*round_trip*/) {},
        .on_close = [=, this](const Error& why) { link_.closed(coordinator, why); }};
    if (const Site& site = around_.site; site.is_direct) {
      return std::make_shared<CoordinatorChannel>(net::Channel::connect(
          site.coordinators[coordinator], site.credentials, {listener.on_order, listener.on_close}));
    }
    const auto near = std::make_shared<PipeEnd>(), far = std::make_shared<PipeEnd>();
    near->other = far;
    far->other = near;
    near->handlers = hear_machine_link(listener);
    far->handlers = around_.link.carry(coordinator, far);
    return std::make_shared<CoordinatorChannel>(near);
  }

  Instant now() override { return Clock::now(); }
  Instant next_beat() override {
    return next_tick(now() + around_.clock_offset, protocol::kHeartbeatPeriod) - around_.clock_offset;
  }
  std::span<cores::Contact> contacts() override { return around_.contacts; }
  void tick_soon() override { due_ = {}; }
  Duration measure_round_trip(size_t /*coordinator*/) override { return {}; }

  static constexpr double kRoundTripUs = 100;

  const Surroundings& around_;
  SchedulerLink link_;
  Instant due_;
  uint64_t epoch_ = 0, tasks_ = 0;
  std::map<protocol::AttemptId, Part> parts_;
};

class Machine {
 public:
  Machine(const Site& site, uint32_t number, uint32_t workers)
      : name_(fmt::format("machine-{:04}", number)),
        link_(name_, site.coordinators, site.credentials),
        contacts_(workers),
        around_{site, link_, contacts_, number * 37ms} {
    for (uint32_t place = 0; place < workers; ++place) {
      workers_.emplace_back(around_, protocol::Hello{.id = fmt::format("{}/{}", name_, place),
                                                     .incarnation = uint64_t{number} * workers + place,
                                                     .machine = name_,
                                                     .address = site.coordinators[0],
                                                     .memory_bytes = uint64_t{4} << 30,
                                                     .place = place,
                                                     .speed = {.cores = workers},
                                                     .holder = site.credentials.own_name(),
                                                     .supervisor = number});
    }
  }

  void tick() {
    for (const Instant now = Clock::now(); StandIn & worker : workers_) worker.tick_if_due(now);
    next_tick_.emplace(25ms, [this] { tick(); });
  }

  void add_to(Count& count) const {
    for (const StandIn& worker : workers_) worker.add_to(count);
  }

 private:
  const std::string name_;
  MachineLink link_;
  std::vector<cores::Contact> contacts_;
  const StandIn::Surroundings around_;
  std::list<StandIn> workers_;
  std::optional<net::loop::Timer> next_tick_;
};

[[noreturn]] void stand_in(const launch::Config& config, uint32_t first, uint32_t count, uint32_t each,
                           bool is_direct) {
  Site site{.credentials = config.member_credentials(), .is_direct = is_direct};
  for (const launch::CoordinatorRef& one : config.coordinators)
    site.coordinators.push_back(one.at(&launch::Ports::workers));
  std::list<Machine> machines;
  for (uint32_t number = first; number < first + count; ++number)
    net::loop::post([&machine = machines.emplace_back(site, number, each)] { machine.tick(); });
  for (Count told;; std::this_thread::sleep_for(100ms)) {
    Count now;
    net::loop::run_and_wait([&] {
      for (const Machine& machine : machines) machine.add_to(now);
    });
    if (std::exchange(told, now) != now) fmt::print("{} {} {} {}\n", now.epoch, now.joined, now.holding, now.unadopted);
  }
}

}  // namespace
}  // namespace loomsplit::worker

int main(int argc, char** argv) {
  if (argc < 5) return fmt::print(stderr, "usage: stand_ins NODE.TOML FIRST_MACHINE MACHINES WORKERS [direct]\n"), 2;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  spdlog::set_level(spdlog::level::off);
  loomsplit::raise_descriptor_limit();
  loomsplit::worker::stand_in(loomsplit::launch::read_config(argv[1]), std::stoi(argv[2]), std::stoi(argv[3]),
                              std::stoi(argv[4]), argc > 5);
}
