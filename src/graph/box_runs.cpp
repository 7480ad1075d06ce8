#include "graph/box_runs.h"

#include <cstring>

namespace loomsplit {

BoxRuns::BoxRuns(const Box& from, const Box& to, int64_t element_bytes) : run_bytes_(element_bytes) {
  const Box common = intersection(from, to);
  if (common.empty()) {
    count_ = 0;
    return;
  }
  Offsets stride{run_bytes_, run_bytes_};
  for (size_t axis = common.rank(); axis-- > 0;) {
    const uint64_t extent = common.size[axis];
    origin_.from += (common.start[axis] - from.start[axis]) * stride.from;
    origin_.to += (common.start[axis] - to.start[axis]) * stride.to;
    if (stride.from == run_bytes_ && stride.to == run_bytes_) {
      run_bytes_ *= extent;
    } else if (extent > 1) {
      axes_.push_back({extent, stride});
      count_ *= extent;
    }
    stride = {stride.from * from.size[axis], stride.to * to.size[axis]};
  }
}

BoxRuns::Offsets BoxRuns::locate(uint64_t run) const {
  Offsets at = origin_;
  for (const auto& [extent, stride] : axes_) {
    const uint64_t index = run < extent ? run : run % extent;
    run = run < extent ? 0 : run / extent;
    at = {at.from + index * stride.from, at.to + index * stride.to};
  }
  return at;
}

uint64_t BoxRuns::first_after(uint64_t offset) const {
  uint64_t low = 0;
  for (uint64_t high = count_; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    if (start_of(middle) + run_bytes_ <= offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void BoxRuns::copy(ByteView window, uint64_t offset, char* to) const {
  for (uint64_t run = first_after(offset); run < count_; ++run) {
    const Offsets at = locate(run);
    const uint64_t begin = std::max(at.from, offset);
    const uint64_t end = std::min(at.from + run_bytes_, offset + window.size());
    if (begin >= end) return;
    std::memcpy(to + at.to + (begin - at.from), window.data() + (begin - offset), end - begin);
  }
}

Bytes cut_box(const Type& type, ByteView array, const Box& box) {
  Bytes part(box.elements() * size_of(type.dtype), '\0');
  BoxRuns(Box::whole(type.shape), box, size_of(type.dtype)).copy(array, 0, part.data());
  return part;
}

}  // namespace loomsplit
