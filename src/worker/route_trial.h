// One machine's part in timing the routes of a sum, on the connections that runs use.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/to_worker.h"
#include "transport/mesh.h"

namespace loomsplit::worker {

/// The routes take many short turns, so that all meet the same network. For the compute thread only.
class RouteTrial final : transport::Receiver {
 public:
  /// With each route's median time for a sum, in seconds.
  using Done = std::function<void(std::vector<double>)>;

  /// It starts at once. If a peer fails, it never ends.
  RouteTrial(std::unique_ptr<transport::Communicator> communicator, std::vector<partition::RouteSteps> routes,
             Done done);

 private:
  void receive(transport::Rank from, ByteView packet) noexcept override;
  const partition::RouteStep& step() const { return routes_[route()][step_]; }
  size_t route() const;
  bool is_over() const;
  void send();
  void advance();
  void end_sum();

  const std::vector<partition::RouteSteps> routes_;
  const Done done_;
  std::vector<uint32_t> unread_;            ///< By rank. Packets from one peer come in order, so a count is enough.
  std::vector<std::vector<double>> turns_;  ///< By route, in seconds.
  size_t sums_ = 0;
  size_t step_ = 0;
  Instant turn_began_ = Clock::now();
  const std::unique_ptr<transport::Communicator> communicator_;
};

}  // namespace loomsplit::worker
