// The scheduler's answers in the shapes that `RunService` promises.
#pragma once

#include "coordinator/scheduler/records/calls.h"

namespace loomsplit::coordinator {

/// Both need `view.report`.
JsonText status_json(const RunView& view);
JsonText report_json(const RunView& view);

JsonText placement_json(const partition::PlacementReport& placement);
JsonText partition_json(const RunLayout& layout, const Report& report);
JsonText to_json(const QueueView& queue);
JsonText to_json(const RunPage& page);
JsonText to_json(const std::vector<WorkerView>& workers);

}  // namespace loomsplit::coordinator
