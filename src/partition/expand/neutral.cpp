#include "partition/expand/neutral.h"

#include "kernels/scalar.h"

namespace loomsplit::partition {

NodeId neutral_array(Emitter& emitter, Op merge, const Type& type, Rank rank) {
  Bytes value = merge == Op::add ? Bytes(size_of(type.dtype), 0) : with_type(type.dtype, [&]<class T>() {
    const T neutral = merge == Op::minimum ? kernels::kGreatest<T> : merge == Op::maximum ? kernels::kLeast<T> : T{1};
    return Bytes(reinterpret_cast<const char*>(&neutral), sizeof neutral);
  });
  return emitter.add(Op::broadcast, {emitter.constant({type.dtype, {}}, std::move(value))}, type.shape, rank);
}

}  // namespace loomsplit::partition
