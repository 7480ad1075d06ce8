#include "sim/checkpoints.h"

#include <algorithm>

namespace loomsplit::sim {

using runtime::CheckpointName;

namespace {

const plan::Frame* find_frame(const plan::WorkerPlan& worker, LoopId loop) {
  const auto found = std::ranges::find(worker.frames, plan::frame_of(loop), &plan::Frame::id);
  return found == worker.frames.end() ? nullptr : &*found;
}

}  // namespace

std::vector<CheckpointName> choose_resumes(const CheckpointStore& store, Random& random) {
  std::vector<CheckpointName> names;
  for (const auto& [name, pieces] : store) {
    if (random.chance(0.15)) continue;
    if (!names.empty() && names.back().loop == name.loop && names.back().path == name.path) names.pop_back();
    names.push_back(name);
  }
  return names;
}

std::vector<runtime::Resume> resumes_for(const plan::WorkerPlan& worker, const CheckpointStore& store,
                                         const std::vector<CheckpointName>& names) {
  std::vector<runtime::Resume> resumes;
  for (const CheckpointName& name : names) {
    resumes.push_back({.name = name});
    const plan::Frame* frame = find_frame(worker, name.loop);
    if (!frame) continue;
    for (const plan::Carried& carried : frame->carried) {
      const auto& pieces = store.at(name);
      expect(pieces.contains(carried.piece), "checkpoint: piece {} of loop {} is needed, but was never saved",
             carried.piece, name.loop);
      resumes.back().pieces[carried.piece] = pieces.at(carried.piece);
    }
  }
  return resumes;
}

CheckpointCollector::Partial& CheckpointCollector::open(const CheckpointName& name) {
  const auto [found, fresh] = partials_.try_emplace(name);
  if (fresh) {
    expect(std::ranges::count(unsettled_, name.loop, &CheckpointName::loop) == 0,
           "checkpoint: loop {} begins one before the last is settled", name.loop);
    unsettled_.insert(name);
  }
  return found->second;
}

void CheckpointCollector::add_piece(plan::Rank rank, const CheckpointName& name, uint32_t piece, ByteView data) {
  Partial& partial = open(name);
  expect(!partial.reached.contains(rank) && partial.pieces.emplace(piece, data).second,
         "checkpoint: worker {} saves piece {} of loop {} late or again", rank, piece, name.loop);
}

bool CheckpointCollector::reach(plan::Rank rank, const CheckpointName& name) {
  Partial& partial = open(name);
  const plan::Frame* frame = find_frame(plan_.workers[rank], name.loop);
  expect(frame && partial.reached.insert(rank).second, "checkpoint: worker {} has no vote left in loop {}", rank,
         name.loop);
  for (const plan::Carried& carried : frame->carried) {
    expect(carried.mirror || partial.pieces.contains(carried.piece), "checkpoint: worker {} omits piece {} of loop {}",
           rank, carried.piece, name.loop);
  }
  return partial.reached.size() == plan_.loops[name.loop].participants.size();
}

void CheckpointCollector::commit(const CheckpointName& name, CheckpointStore& store) const {
  const auto& pieces = partials_.at(name).pieces;
  expect(store.emplace(name, pieces).first->second == pieces,
         "checkpoint: two attempts disagree on the state of loop {} before iteration {}", name.loop, name.iteration);
}

}  // namespace loomsplit::sim
