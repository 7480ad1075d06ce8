#pragma once

#include "api/graph_checker.h"
#include "api/request_metrics.h"
#include "api/uploads.h"
#include "api/user_chunks.h"
#include "api/users.h"
#include "coordinator/run_service.h"

namespace loomsplit::api {

constexpr size_t kCachedResultChunks = 500'000;

/// What requests are served from. All are thread-safe.
struct Services {
  coordinator::RunService& runs;
  store::Client& store;
  Users users;
  UserChunks chunks;
  Uploads uploads;
  GraphChecker graphs;
  RequestMetrics metrics;
  /// The chunks of results that users were allowed to list, so that a download's many requests needn't ask again.
  LruCache<std::tuple<std::string, bool, coordinator::RunId>, store::Blob> results{kCachedResultChunks};
};

}  // namespace loomsplit::api
