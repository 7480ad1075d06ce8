#include <cereal/types/set.hpp>

#include "base/codec.h"
#include "coordinator/scheduler/records/compiled.h"
#include "protocol/build.h"

namespace loomsplit::coordinator {

Bytes encode_plan(const CompiledPlan& plan) {
  Bytes bytes;
  codec::Writer{bytes}(protocol::this_build(), plan);
  return bytes;
}

PlanPtr decode_plan(ByteView bytes) {
  const Bytes build = codec::encode(protocol::this_build());
  require(bytes.starts_with(build), "another build of Loomsplit stored the plan");
  return std::make_shared<CompiledPlan>(codec::decode<CompiledPlan>(bytes.substr(build.size())));
}

}  // namespace loomsplit::coordinator
