#pragma once

#include <map>
#include <mutex>

#include "worker/host.h"

namespace loomsplit::worker {

/// Answers `protocol::TryStorage`. A whole sweep may wait for one storage, so a try under way answers all who ask.
class StorageTrials {
 public:
  explicit StorageTrials(Host& host) : host_(host) {}

  void answer(const protocol::TryStorage& order, const std::shared_ptr<Channel>& scheduler);

 private:
  struct Question {
    uint64_t number = 0;
    std::shared_ptr<Channel> scheduler;
  };

  bool is_reached(const protocol::TryStorage& order);

  Host& host_;
  std::mutex mutex_;
  std::map<std::string, std::map<uint64_t, Question>> asked_;  ///< By storage and run.
};

}  // namespace loomsplit::worker
