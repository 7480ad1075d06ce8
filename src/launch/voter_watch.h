// Tells a coordinator's process of an extra voter that its configuration lacks. See extra_voter.h.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "launch/witness.h"
#include "net/http_client.h"

namespace loomsplit::launch {

/// Thread-safe.
class VoterWatch {
 public:
  VoterWatch(const Config& config, WitnessAsker& witness);

  /// Leads to the voter's etcd. Null until this machine's etcd has counted its vote.
  std::shared_ptr<net::HttpClient> client() const;

 private:
  void look();

  Config config_;
  WitnessAsker& witness_;
  ExtraVoter voter_;
  mutable std::mutex mutex_;
  std::shared_ptr<net::HttpClient> client_;
  std::jthread thread_;
};

}  // namespace loomsplit::launch
