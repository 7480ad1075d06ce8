#pragma once

#include "coordinator/scheduler/records/stored.h"

namespace loomsplit::coordinator {

JsonText profile_json(const RunRecord& run, const RunProfile& profile);

}  // namespace loomsplit::coordinator
