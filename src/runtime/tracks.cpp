#include "runtime/tracks.h"

#include <algorithm>

namespace loomsplit::runtime {

Tracks::Tracks(Context& context, const LinkedFrame& linked)
    : marking_{.every = linked.plan->is_rounds ? std::nullopt : context.start.checkpoint_every,
               .open_in_all = context.open_marks} {
  for (uint32_t track = 0; track < linked.plan->tracks; ++track) tracks_.emplace_back(context, linked, track, marking_);
}

// An instance's number is right only once every earlier step of the parent is known to contain one or not.
void Tracks::resolve_site(uint64_t parent_ordinal, Step* parent) {
  const size_t index = parent_ordinal - first_site_;
  if (index >= sites_.size()) sites_.resize(index + 1);
  sites_[index] = {.known = true, .parent = parent};
  for (; !sites_.empty() && sites_.front().known; sites_.pop_front(), ++first_site_) {
    if (sites_.front().parent != nullptr) track_of(instances_++).admit(*sites_.front().parent);
  }
}

std::optional<plan::Moment> Tracks::frontier_within(const Step& parent) const {
  for (const FrameRunner& track : tracks_) {
    if (auto frontier = track.frontier_within(&parent)) return frontier;
  }
  return std::nullopt;
}

const Instance& Tracks::instance_at(const Path& path) const {
  for (const FrameRunner& track : tracks_) {
    const auto instance = std::ranges::find(track.instances(), path, &Instance::path);
    if (instance != track.instances().end()) return *instance;
  }
  fail(ErrorKind::internal, "a checkpoint's instance isn't under way");
}

uint64_t Tracks::latest_task() const {
  return std::ranges::max_element(tracks_, {}, &FrameRunner::latest_task)->latest_task();
}

LoopStats Tracks::stats() const {
  LoopStats total;
  for (const FrameRunner& track : tracks_) {
    const LoopStats part = track.stats();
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
