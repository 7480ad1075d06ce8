#include "runtime/lanes.h"

#include <algorithm>

namespace loomsplit::runtime {

Lanes::Lanes(Context& context, const LinkedFrame& linked)
    : marking_{.every = linked.plan->is_rounds ? std::nullopt : context.start.checkpoint_every,
               .open_in_all = context.open_marks} {
  for (uint32_t lane = 0; lane < linked.plan->lanes; ++lane) lanes_.emplace_back(context, linked, lane, marking_);
}

// An instance's number is right only once every earlier step of the parent is known to contain one or not.
void Lanes::resolve_site(uint64_t parent_ordinal, Step* parent) {
  const size_t index = parent_ordinal - first_site_;
  if (index >= sites_.size()) sites_.resize(index + 1);
  sites_[index] = {.known = true, .parent = parent};
  for (; !sites_.empty() && sites_.front().known; sites_.pop_front(), ++first_site_) {
    if (sites_.front().parent != nullptr) lane_of(instances_++).admit(*sites_.front().parent);
  }
}

std::optional<plan::Moment> Lanes::frontier_within(const Step& parent) const {
  for (const FrameRunner& lane : lanes_) {
    if (auto frontier = lane.frontier_within(&parent)) return frontier;
  }
  return std::nullopt;
}

Instant Lanes::entered(const Path& path) const {
  for (const FrameRunner& lane : lanes_) {
    const auto instance = std::ranges::find(lane.instances(), path, &Instance::path);
    if (instance != lane.instances().end()) return instance->entered;
  }
  fail(ErrorKind::internal, "a checkpoint's instance isn't under way");
}

LoopStats Lanes::stats() const {
  LoopStats total;
  for (const FrameRunner& lane : lanes_) {
    const LoopStats part = lane.stats();
    total.loop = part.loop;
    total.instances += part.instances;
    total.iterations += part.iterations;
    total.digest += part.digest;
    total.iteration = std::max(total.iteration, part.iteration);
    total.max_in_flight += part.max_in_flight;
  }
  return total;
}

}  // namespace loomsplit::runtime
