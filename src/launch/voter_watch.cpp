#include "launch/voter_watch.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"
#include "launch/extra_voter.h"

namespace loomsplit::launch {

constexpr Duration kLookEvery = std::chrono::seconds(1);

VoterWatch::VoterWatch(const Config& config, WitnessAsker& witness) : config_(config), witness_(witness) {
  look();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (sleep_for(kLookEvery, stop)) look();
  });
}

std::shared_ptr<net::HttpClient> VoterWatch::client() const {
  const std::lock_guard lock(mutex_);
  return client_;
}

void VoterWatch::look() {
  try {
    const MemberState self = witness_.state();
    // Counted any sooner, it would make a larger majority of the same members.
    const bool has_voted = client() || self.voters.size() > config_.coordinators.size();
    if (!has_voted || self.extra_voter.name.empty() || self.extra_voter == voter_) return;
    config_ = with_voter(config_, self.extra_voter);
    const state::EtcdOptions options = config_.etcd_options({*config_.voter});
    const auto fresh = std::make_shared<net::HttpClient>(
        net::HttpClientOptions{.address = options.endpoints.front(), .tls = options.credentials->tls()});
    voter_ = self.extra_voter;
    spdlog::info("the voter {} confirms requests too", voter_.name);
    const std::lock_guard lock(mutex_);
    client_ = fresh;
  } catch (const std::exception& error) {
    spdlog::debug("{}: {}", config_.name, error.what());
  }
}

}  // namespace loomsplit::launch
