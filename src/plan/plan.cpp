#include "plan/plan.h"

#include "base/codec.h"

namespace loomsplit::plan {

Bytes encode(const WorkerPlan& plan) { return codec::encode(plan); }

WorkerPlan decode_worker_plan(ByteView bytes) { return codec::decode<WorkerPlan>(bytes); }

}  // namespace loomsplit::plan
