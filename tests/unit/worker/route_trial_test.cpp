#include "worker/route_trial.h"

#include <gmock/gmock.h>

#include <deque>

#include "unit/transport/members.h"

namespace loomsplit::worker {
namespace {

TEST(RouteTrial, EveryMachineComesThroughEveryRoute) {
  constexpr uint32_t kMachines = 11;
  const net::Credentials credentials("secret");
  std::deque<transport::Mesh> meshes;
  std::vector<transport::Peer> all;
  for (transport::Rank rank = 0; rank < kMachines; ++rank) {
    const uint64_t incarnation = transport::next_incarnation();
    all.push_back({rank, incarnation, meshes.emplace_back(transport::MeshOptions{incarnation, credentials}).address()});
  }
  const std::vector<partition::Route> routes = partition::routes_worth_timing(kMachines);
  std::deque<RouteTrial> trials;
  std::vector<std::vector<double>> results;
  for (transport::Rank rank = 0; rank < kMachines; ++rank) {
    std::vector<partition::RouteSteps> steps;
    steps.reserve(routes.size());
    for (const partition::Route& route : routes) steps.push_back(partition::steps_of(route, kMachines)[rank]);
    std::vector<transport::Peer> peers = all;
    peers.erase(peers.begin() + rank);
    trials.emplace_back(meshes[rank].open({1, 1}, peers, nullptr), std::move(steps),
                        [&](std::vector<double> seconds) { results.push_back(std::move(seconds)); });
  }
  const Instant deadline = Clock::now() + protocol::kLongestRouteTrial;
  while (results.size() < kMachines && Clock::now() < deadline) {
    for (transport::Mesh& mesh : meshes) mesh.poll();
  }
  ASSERT_EQ(results.size(), kMachines);
  EXPECT_THAT(results, testing::Each(testing::AllOf(testing::SizeIs(routes.size()), testing::Each(testing::Gt(0)))));
}

}  // namespace
}  // namespace loomsplit::worker
