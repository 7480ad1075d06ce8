#include "runtime/arrivals.h"

namespace loomsplit::runtime {

bool Arrivals::Open::fill(const wire::Fragment& fragment, ByteView data) {
  Part& part = parts[fragment.sender];
  if (!part.bytes) part = {bundler.add(fragment.sender, fragment.part_bytes), fragment.part_bytes};
  require(part.bytes == fragment.part_bytes, "the fragments of a part disagree");
  const bool is_one_of_many = fragment.part_bytes > plan::kFragmentBytes;
  if (part.is_whole || (is_one_of_many && !seen.emplace(fragment.sender, fragment.number).second)) return false;
  // Only a run that has failed sends more than there is room for.
  if (part.room != nullptr) data.copy(part.room + fragment.offset(), data.size());
  part.is_whole = (part.arrived += data.size()) == fragment.part_bytes;
  whole_parts += part.is_whole ? 1 : 0;
  return part.is_whole;
}

}  // namespace loomsplit::runtime
