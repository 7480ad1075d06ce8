// Real workers and a real store, with the test playing the scheduler.
#pragma once

#include <list>

#include "base/sleep.h"
#include "partition/partition.h"
#include "protocol/encoding.h"
#include "protocol/link_server.h"
#include "protocol/passes.h"
#include "store/node.h"
#include "unit/net/helpers.h"
#include "worker/process.h"

namespace loomsplit::worker {

inline const net::Credentials& credentials() {
  static const net::Credentials shared("secret");
  return shared;
}

/// The scheduler's end of one worker's channel.
struct Line {
  void say(const protocol::ToWorker& message) const { channel->send(protocol::encode(message)); }

  /// The next message of that type. Those of other types are kept in `skipped`, but a failure is never expected.
  template <class Message>
  Message next() {
    while (true) {
      protocol::ToScheduler message = inbox.take();
      if (auto* wanted = std::get_if<Message>(&message)) return std::move(*wanted);
      if (auto* failed = std::get_if<protocol::AttemptFailed>(&message))
        fail(ErrorKind::internal, "{}", failed->message);
      ensure(Clock::now() < deadline, "the message never came");
      skipped.push_back(std::move(message));
    }
  }

  /// Has the worker write its pieces of that checkpoint to the store, or to a partner.
  protocol::CopySpread spread(const protocol::CheckpointPart& part, plan::Rank rank, const auto&... partner) {
    const protocol::CopyId copy{part.attempt, part.name, rank};
    say(protocol::SpreadCopy{copy, store::kNoClaim, pass_to(partner.hello, protocol::ShelfUse::write, copy)...});
    return next<protocol::CopySpread>();
  }

  std::shared_ptr<net::Channel> channel;
  protocol::Hello hello;
  Mailbox<protocol::ToScheduler> inbox;
  std::vector<protocol::ToScheduler> skipped;
  std::atomic<bool> closed = false;
  Instant deadline = Clock::now() + 2 * kPatience;
};

/// Turns workers away until it is given an epoch.
class FakeCoordinator {
 public:
  const net::Address& address() const { return server_.address(); }

  std::atomic<uint64_t> epoch = 0;
  std::atomic<bool> silent = false;
  std::atomic<bool> misses_workers = false;
  std::atomic<bool> adopts = false;
  std::atomic<bool> deaf_to_logs = false;
  Mailbox<std::shared_ptr<Line>> joined;

 private:
  net::ChannelHandlers accept(const std::shared_ptr<net::Channel>& channel) {
    const auto line = std::make_shared<Line>(channel);
    return {.on_message = [this, line](const Bytes& bytes) { hear(line, protocol::decode_to_scheduler(bytes)); },
            .on_close = [line](const Error&) { line->closed = true; }};
  }

  void hear(const std::shared_ptr<Line>& line, protocol::ToScheduler message) {
    if (silent) return;
    if (epoch == 0) return line->channel->close();
    if (const auto* hello = std::get_if<protocol::Hello>(&message)) {
      line->hello = *hello;
      protocol::Welcome welcome{epoch};
      if (adopts)
        std::ranges::transform(hello->claims, std::back_inserter(welcome.kept), &protocol::AttemptClaim::attempt);
      line->say(welcome);
      return joined.put(line);
    }
    if (std::holds_alternative<protocol::WorkerHeartbeat>(message))
      line->say(protocol::SchedulerHeartbeat{misses_workers});
    if (const size_t bytes = logged_bytes(message); bytes > 0 && !deaf_to_logs) {
      line->say(protocol::LogHeard{protocol::attempt_of(message).value(), bytes});
    }
    line->inbox.put(std::move(message));
  }

  protocol::LinkServer server_{{"127.0.0.1", 0},
                               credentials(),
                               {.is_elected = [this] { return epoch != 0; },
                                .accept = std::bind_front(&FakeCoordinator::accept, this),
                                .on_seekers = [](const auto&...) {}}};
};

class Stage : public testing::Test {
 protected:
  Stage() { first_.epoch = 1; }

  void add_workers(size_t count, bool shared_memory = true) {
    while (count-- > 0) {
      Options options{.id = fmt::format("test/{}", lines_.size()),
                      .machine = "test",
                      .credentials = credentials(),
                      .coordinators = {second_.address(), way_to_first_},
                      .storage_nodes = store_.nodes(),
                      .memory_bytes = 1 << 30,
                      .shared_memory = shared_memory};
      workers_.emplace_back([options = std::move(options)](const std::stop_token& stop) {
        run(options, [stop](const auto& /*may_leave*/) { sleep_for(std::chrono::hours(1), stop); });
      });
      lines_.push_back(first_.joined.take());
    }
  }

  plan::Plan plan_for(const Graph& graph) const {
    const bool all_share = std::ranges::all_of(lines_, [](const auto& line) { return line->hello.local_domain != 0; });
    return partition::partition(graph,
                                {.machines = std::vector<uint32_t>(lines_.size()),
                                 .within_machine = all_share ? partition::kSharedMemory : partition::kLoopbackTcp});
  }

  protocol::StartAttempt order_for(const plan::WorkerPlan& part, protocol::AttemptId id) const {
    protocol::StartAttempt order{.attempt = id, .plan = plan::encode(part)};
    order.plan_key = store::digest_of(order.plan);
    for (const plan::Rank rank : part.peers) {
      const protocol::Hello& peer = lines_[rank]->hello;
      order.peers.push_back({rank, peer.id, peer.incarnation, peer.machine, peer.address});
    }
    return order;
  }

  ScratchDirectory directory_;
  std::optional<store::StoreNode> node_{store::NodeOptions{{"127.0.0.1", 0}, directory_.path(), credentials()}};
  store::Client store_{{{"node", node_->address()}}, credentials()};
  FakeCoordinator first_, second_;
  net::Address way_to_first_ = first_.address();
  std::vector<std::shared_ptr<Line>> lines_;  ///< By rank.
  std::list<std::jthread> workers_;
};

}  // namespace loomsplit::worker
