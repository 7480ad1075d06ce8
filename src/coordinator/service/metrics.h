#pragma once

#include "coordinator/scheduler/calls.h"
#include "store/maintenance.h"

namespace loomsplit::coordinator {

/// In Prometheus's text format. Only the elected coordinator has a census.
std::string metrics_text(const std::optional<Census>& census, const std::optional<store::MaintenanceReport>& store);

}  // namespace loomsplit::coordinator
