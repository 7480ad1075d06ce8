#pragma once

#include <mutex>
#include <thread>

#include "coordinator/scheduler/fleet/handover.h"
#include "coordinator/service/router.h"
#include "protocol/links.h"
#include "store/node_watch.h"

namespace loomsplit::coordinator {

/// Takes the calls of workers while this coordinator isn't elected. Thread-safe.
class Doorman {
 public:
  /// Notes who it is, and closes the channel.
  net::ChannelHandlers turn_away(const std::shared_ptr<net::Channel>& channel);
  void hear(const std::string& machine, const std::vector<protocol::Seeker>& seekers);
  std::vector<StrandedWorker> stranded();

 private:
  std::mutex mutex_;
  Callers callers_;
};

/// Keeps telling the scheduler what this coordinator reaches, and gives up the election when the scheduler says so.
/// It also keeps its own scheduler's retention at the longest that any coordinator has.
class Lookout {
 public:
  Lookout(Router& router, Driver& driver, state::Election& election, Doorman& doorman, const store::NodeWatch& store)
      : router_(router), driver_(driver), election_(election), doorman_(doorman), store_(store) {}

 private:
  void watch(const std::stop_token& stop);
  void report();

  Router& router_;
  Driver& driver_;
  state::Election& election_;
  Doorman& doorman_;
  const store::NodeWatch& store_;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace loomsplit::coordinator
