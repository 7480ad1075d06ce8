#pragma once

#include "api/allowance.h"
#include "api/file_runs.h"
#include "api/folders.h"
#include "api/graph_checker.h"
#include "api/kept_bodies.h"
#include "api/marker_watch.h"
#include "api/recent.h"
#include "api/request_metrics.h"
#include "api/uploads.h"
#include "api/user_chunks.h"
#include "api/users.h"
#include "coordinator/run_service.h"

namespace loomsplit::api {

/// What requests are served from. All are thread-safe.
struct Services {
  coordinator::RunService& runs;
  store::Client& store;
  Users users;
  UserChunks chunks;
  Uploads uploads;
  GraphChecker graphs;
  Folders folders;
  MarkerWatch markers;
  FileRuns file_runs;
  RequestMetrics metrics;
  KeptBodies bodies;
  Budgets budgets;
  /// The chunks of results that accounts were allowed to list, so that a download's many requests needn't read them
  /// again.
  Recent<std::tuple<std::string, bool, coordinator::RunId>, std::shared_ptr<const store::Blob>> results{kRecently};
  /// The same for a saved value, or the values of a checkpoint.
  Recent<std::tuple<std::string, bool, coordinator::RunId, std::string>,
         std::shared_ptr<const std::vector<coordinator::TiledArray>>>
      values{kRecently};

  /// Those of a run's outputs that it wrote to files.
  std::map<std::string, files::Destination> destinations_among(const coordinator::Outputs& outputs,
                                                               const coordinator::Caller& caller,
                                                               coordinator::RunId run) const;

  /// As `Uploads::expired` lists them. The scheduler erases them, since it checks later writes against its own.
  void erase_expired_uploads(const std::optional<std::string>& user, size_t most = SIZE_MAX);
};

}  // namespace loomsplit::api
