#pragma once

#include <list>
#include <map>
#include <mutex>

#include "worker/host.h"

namespace loomsplit::worker {

/// Answers `protocol::TryStorage`. A whole sweep may wait for one storage, so each user's tries of it take turns.
class StorageTrials {
 public:
  explicit StorageTrials(Host& host) : host_(host) {}

  void answer(const protocol::TryStorage& order, const std::shared_ptr<Channel>& scheduler);

 private:
  struct Question {
    protocol::TryStorage order;
    std::shared_ptr<Channel> scheduler;
  };
  using Queue = std::pair<std::string, std::string>;  ///< The user and the storage.

  void go_through(const Queue& queue);
  bool is_reached(const protocol::TryStorage& order);

  Host& host_;
  std::mutex mutex_;
  std::map<Queue, std::list<Question>> asked_;  ///< Each has a job in the background.
};

}  // namespace loomsplit::worker
