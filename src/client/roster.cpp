#include "client/roster.h"

#include <algorithm>
#include <numeric>
#include <random>

namespace loomsplit::client {
namespace {

constexpr Duration kShunnedFor = std::chrono::minutes(1);

}  // namespace

Roster::Roster(size_t count, std::optional<size_t> first)
    : servers_(count), preferred_((first ? *first : std::random_device()()) % count) {}

std::vector<size_t> Roster::order() const {
  const std::lock_guard lock(mutex_);
  std::vector<size_t> order(servers_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::rotate(order, order.begin() + static_cast<ptrdiff_t>(preferred_));
  std::ranges::stable_sort(order, {}, [&, now = Clock::now()](size_t server) {
    return std::pair(std::max(servers_[server].shunned_until, now), servers_[server].busy);
  });
  return order;
}

void Roster::begin(size_t server) {
  const std::lock_guard lock(mutex_);
  ++servers_[server].busy;
}

void Roster::end(size_t server, bool served) {
  const std::lock_guard lock(mutex_);
  --servers_[server].busy;
  servers_[server].shunned_until = served ? Instant() : Clock::now() + kShunnedFor;
  if (served) preferred_ = server;
}

}  // namespace loomsplit::client
