#pragma once

#include <atomic>
#include <future>
#include <map>
#include <random>
#include <thread>

#include "coordinator/service/router.h"
#include "store/node_watch.h"

namespace loomsplit::coordinator {

/// Asks the scheduler when this coordinator may leave and, while it is elected, when each storage node may.
class Usher {
 public:
  Usher(Router& router, Driver& driver, store::NodeWatch& store) : router_(router), driver_(driver), store_(store) {}

  /// See `Coordinator::may_leave`. For one thread.
  bool may_leave(const std::function<bool(bool has_had_scheduler)>& is_deserted);
  bool follows_another_build() const;

 private:
  void watch(const std::stop_token& stop);
  void ask_for_stores();

  Router& router_;
  Driver& driver_;
  store::NodeWatch& store_;
  const uint64_t leaver_ = std::random_device()();
  std::optional<Instant> answered_at_;  ///< Or when it first asked.
  const Instant began_ = Clock::now();
  std::atomic<bool> has_had_scheduler_ = false;
  std::map<uint64_t, std::future<Reply>> asked_;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace loomsplit::coordinator
