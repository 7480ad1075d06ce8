#pragma once

#include "coordinator/scheduler/records/calls.h"
#include "state/etcd.h"
#include "store/maintenance.h"

namespace loomsplit::coordinator {

/// What only the elected coordinator reports.
struct ClusterFigures {
  Census census;
  state::DatabaseSize etcd;
  std::optional<store::MaintenanceReport> store;
};

/// In Prometheus's text format, with this process's own figures.
std::string metrics_text(const std::optional<ClusterFigures>& cluster);

}  // namespace loomsplit::coordinator
