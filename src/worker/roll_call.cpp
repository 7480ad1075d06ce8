#include "worker/roll_call.h"

#include <poll.h>

#include <algorithm>

#include "net/socket.h"
#include "store/placement.h"

namespace loomsplit::worker {
namespace {

/// Each is on a fresh connection, since TCP would wait a second to repeat a packet that was lost.
constexpr int kTries = 4;

class Dialler {
 public:
  explicit Dialler(std::vector<net::Address> addresses) : addresses_(std::move(addresses)) {
    for (uint32_t index = 0; index < addresses_.size(); ++index) unreached_.insert(index);
  }

  const std::set<uint32_t>& unreached() const { return unreached_; }

  void dial(Instant deadline) {
    for (const uint32_t index : std::set(unreached_)) {
      try {
        if (!endpoints_.contains(index)) endpoints_[index] = net::resolve(addresses_[index], deadline - Clock::now());
      } catch (const Error&) {
        unreached_.erase(index);  // A slow name server says nothing of the link.
        continue;
      }
      try {
        dials_.emplace_back(index, net::start_connecting(endpoints_.at(index)));
      } catch (const Error&) {
        continue;  // There is no route, which the next try may find.
      }
    }
  }

  /// Until some dial ends, at the latest.
  void wait(Instant until) {
    std::vector<pollfd> watched;
    for (const auto& [index, socket] : dials_) watched.push_back({socket.get(), POLLOUT});
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(until - Clock::now()).count();
    ::poll(watched.data(), watched.size(), static_cast<int>(std::max<int64_t>(left, 0)));
    for (size_t dial = 0; dial < dials_.size(); ++dial) {
      if (watched[dial].revents == POLLOUT) unreached_.erase(dials_[dial].first);
      if (watched[dial].revents != 0) dials_[dial].second = Descriptor();
    }
    std::erase_if(dials_, [&](const auto& dial) { return !dial.second || !unreached_.contains(dial.first); });
  }

 private:
  std::vector<net::Address> addresses_;
  std::map<uint32_t, net::Endpoint> endpoints_;
  std::set<uint32_t> unreached_;
  std::vector<std::pair<uint32_t, Descriptor>> dials_;
};

}  // namespace

protocol::RollCalled call_roll(const protocol::CallRoll& order, const std::vector<store::NodeRef>& storage_nodes) {
  std::vector<net::Address> addresses = order.machines;
  std::ranges::transform(storage_nodes, std::back_inserter(addresses), &store::NodeRef::address);
  Dialler dialler(std::move(addresses));
  const size_t spare_nodes = store::spares_among(storage_nodes);
  const auto answer = [&] {
    const std::set<uint32_t>& unreached = dialler.unreached();
    std::set<uint32_t> machines(unreached.begin(), unreached.lower_bound(order.machines.size()));
    const bool reaches_store = unreached.size() - machines.size() <= spare_nodes;
    return protocol::RollCalled{order.number, std::move(machines), reaches_store};
  };
  const auto reaches_all = [&] { return answer().unreached.empty() && answer().reaches_store; };

  const Instant began = Clock::now();
  for (int tries = 1; tries <= kTries && !reaches_all(); ++tries) {
    dialler.dial(began + protocol::kRollCallTime);
    const Instant next = began + protocol::kRollCallTime * tries / kTries;
    do {
      dialler.wait(next);
    } while (Clock::now() < next && !reaches_all());
  }
  return answer();
}

}  // namespace loomsplit::worker
