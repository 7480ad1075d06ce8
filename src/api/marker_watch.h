#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "api/folders.h"
#include "api/users.h"
#include "coordinator/coordinator.h"

namespace loomsplit::api {

/// Finds the listed folders that take no outputs for lack of a marker (files/marker.h), so that `health` names them
/// before a user is refused. It has a worker look only when it is asked. Thread-safe.
class MarkerWatch {
 public:
  MarkerWatch(coordinator::Coordinator& owner, const Folders& folders, const Users& users)
      : owner_(owner), folders_(folders), users_(users) {}

  /// It waits only a moment for a new look, and otherwise gives the last one's result. The first has none before
  /// it, so a patient caller waits some seconds for that.
  std::vector<std::string> unmarked(const std::function<bool()>& is_patient);

 private:
  std::vector<std::string> look(const std::stop_token& stop);

  coordinator::Coordinator& owner_;
  const Folders& folders_;
  const Users& users_;
  std::map<std::string, Instant> marked_;  ///< When each was seen so. Only `look` uses it.
  std::mutex mutex_;
  std::vector<std::string> unmarked_;
  std::condition_variable looked_;
  Instant began_, next_look_;  ///< The latter is `max` during a look.
  std::optional<Instant> first_result_due_;
  std::jthread thread_;
};

}  // namespace loomsplit::api
