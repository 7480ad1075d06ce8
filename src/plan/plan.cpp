#include "plan/plan.h"

#include "base/codec.h"

namespace loomsplit::plan {

uint64_t carried_bytes(const Frame& frame) {
  if (frame.is_rounds) return 0;
  uint64_t bytes = 0;
  for (const Carried& carried : frame.carried) bytes += frame.slots[carried.param].bytes;
  return bytes;
}

Bytes encode(const WorkerPlan& plan) { return codec::encode(plan); }

WorkerPlan decode_worker_plan(ByteView bytes) { return codec::decode<WorkerPlan>(bytes); }

}  // namespace loomsplit::plan
