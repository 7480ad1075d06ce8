#include "partition/expand/neutral.h"

#include "kernels/scalar.h"

namespace loomsplit::partition {

Bytes neutral_of(Op merge, DType dtype) {
  return merge == Op::add ? Bytes(size_of(dtype), 0) : with_type(dtype, [&]<class T>() {
    const T neutral = merge == Op::minimum ? kernels::kGreatest<T> : merge == Op::maximum ? kernels::kLeast<T> : T{1};
    return Bytes(reinterpret_cast<const char*>(&neutral), sizeof neutral);
  });
}

NodeId neutral_array(Emitter& emitter, Op merge, const Type& type, Rank rank) {
  return emitter.add(Op::broadcast, {emitter.constant({type.dtype, {}}, neutral_of(merge, type.dtype))}, type.shape,
                     rank);
}

}  // namespace loomsplit::partition
