#include "launch/leaving.h"

#include <algorithm>
#include <atomic>
#include <random>

#include "base/parallel.h"
#include "launch/host.h"
#include "net/channel.h"
#include "protocol/encoding.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenLooks = 200ms;

/// Asks every coordinator, as a worker would. Only the scheduler answers.
class LeavingVoter {
 public:
  explicit LeavingVoter(const Config& config)
      : credentials_(config.member_credentials()), is_deserted_(desertion_check(config, &Ports::keeper)) {
    for (const CoordinatorRef& coordinator : config.coordinators) lines_.push_back({coordinator.at(&Ports::workers)});
  }
  LeavingVoter(const LeavingVoter&) = delete;
  ~LeavingVoter() {
    for (const Line& line : lines_) {
      if (line.channel) line.channel->close_and_wait();
    }
  }

  bool may_leave() {
    const Instant now = Clock::now();
    if (!asked_at_) needed_at_ = now;
    if (!asked_at_ || now >= *asked_at_ + kBetweenLooks) {
      asked_at_ = now;
      for (Line& line : lines_) ask(line);
    }
    return is_dismissed_ || now - needed_at_.load() >= protocol::kLeaversPatience || is_deserted_();
  }

 private:
  struct Line {
    net::Address address;
    std::shared_ptr<net::Channel> channel;
  };

  void ask(Line& line) {
    if (line.channel && line.channel->send(question_)) return;
    if (line.channel) line.channel->close_and_wait();
    const auto hear = [this](const Bytes& bytes) {
      if (!std::get<protocol::LeaveAnswer>(protocol::decode_to_worker(bytes)).is_needed) is_dismissed_ = true;
      needed_at_ = Clock::now();
    };
    line.channel = net::Channel::connect(line.address, credentials_, {hear, [](const Error& /*why*/) {}});
    line.channel->send(question_);
  }

  const net::Credentials credentials_;
  const std::function<bool()> is_deserted_;
  const Bytes question_ = protocol::encode(protocol::MayVoterLeave{std::random_device()()});
  std::vector<Line> lines_;
  std::optional<Instant> asked_at_;
  std::atomic<Instant> needed_at_;
  std::atomic<bool> is_dismissed_ = false;
};

}  // namespace

std::function<bool()> desertion_check(const Config& config, uint16_t Ports::*port) {
  const bool is_a_voters = std::ranges::count(kVotersPorts, port) > 0;
  return [machines = is_a_voters ? config.voters() : config.coordinators, port, next_look = Instant()]() mutable {
    if (Clock::now() < next_look) return false;
    std::atomic<size_t> left = machines.size();
    parallel_for(machines.size(), machines.size(), [&](size_t index) {
      if (refuses_connections(machines[index].at(port))) --left;
    });
    next_look = Clock::now() + kBetweenLooks;
    return left <= machines.size() / 2;
  };
}

std::function<bool()> voters_leave_check(const Config& config) {
  return std::bind_front(&LeavingVoter::may_leave, std::make_shared<LeavingVoter>(config));
}

}  // namespace loomsplit::launch
