#include "sim/checkpoints.h"

#include <algorithm>

#include "base/error.h"
#include "kernels/kernel.h"

namespace loomsplit::sim {

using runtime::CheckpointName;

namespace {

const plan::Frame* find_frame(const plan::WorkerPlan& worker, LoopId loop) {
  const auto found = std::ranges::find(worker.frames, plan::frame_of(loop), &plan::Frame::id);
  return found == worker.frames.end() ? nullptr : &*found;
}

bool holds(const SavedState& saved, const StatePart& part) {
  return std::ranges::any_of(saved.pieces, [&](const runtime::SavedPiece& piece) {
    return piece.position == part.position && piece.box == part.box;
  });
}

/// Each value as one array, however it was cut.
std::map<uint32_t, Bytes> whole_values(const SavedState& saved, const Graph& graph, LoopId loop) {
  std::map<uint32_t, Box> wholes;
  for (const runtime::SavedPiece& piece : saved.pieces) {
    Box& whole = wholes.try_emplace(piece.position, piece.box).first->second;
    whole = hull(whole, piece.box);
  }
  std::map<uint32_t, Bytes> values;
  for (const auto& [position, box, offset, bytes] : saved.pieces) {
    if (bytes == 0) continue;
    const auto element_bytes = static_cast<int64_t>(bytes) / box.elements();
    values[position].resize(wholes[position].elements() * element_bytes);
    BoxRuns(box, wholes[position], element_bytes)
        .copy(ByteView(saved.bytes).substr(offset), 0, values[position].data());
  }
  // A NaN's sign and payload may depend on the plan.
  for (const NodeId param : graph.loops[loop].params) {
    const StatePart part = part_of(graph[param]);
    const DType dtype = graph[param].type.dtype;
    for (uint32_t row = 0; row < part.rows; ++row) {
      if (const auto value = values.find(part.row(row).position); value != values.end())
        kernels::canonicalize_nans(dtype, value->second.data(), value->second.size() / size_of(dtype));
    }
  }
  return values;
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

std::vector<runtime::BoxCopy> expect_to_resume(const plan::WorkerPlan& worker,
                                               std::span<const std::vector<runtime::SavedPiece>> saved,
                                               runtime::Resume& resume) {
  try {
    return runtime::prepare_resume(worker, saved, resume);
  } catch (const Error& error) {
    expect(false, "checkpoint: worker {} can't resume loop {}: {}", worker.rank, resume.name.loop, error.what());
    throw;
  }
}

std::vector<runtime::Resume> resumes_for(const plan::WorkerPlan& worker, const CheckpointStore& store,
                                         const std::vector<CheckpointName>& names) {
  std::vector<runtime::Resume> resumes;
  for (const CheckpointName& name : names) {
    resumes.push_back({.name = name});
    const SavedState& saved = store.at(name);
    for (const runtime::BoxCopy& copy : expect_to_resume(worker, {&saved.pieces, 1}, resumes.back())) {
      copy.runs.copy(ByteView(saved.bytes).substr(copy.offset), 0, copy.to);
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

void CheckpointCollector::add_piece(plan::Rank rank, const CheckpointName& name, const StatePart& part, ByteView data) {
  Partial& partial = open(name);
  expect(!partial.reached.contains(rank) && (data.empty() || !holds(partial.saved, part)),
         "checkpoint: worker {} saves value {} of loop {} late or again", rank, part.position, name.loop);
  partial.saved.pieces.push_back({part.position, part.box, partial.saved.bytes.size(), data.size()});
  partial.saved.bytes += data;
}

bool CheckpointCollector::reach(plan::Rank rank, const CheckpointName& name) {
  Partial& partial = open(name);
  const plan::Frame* frame = find_frame(plan_.workers[rank], name.loop);
  expect(frame && partial.reached.insert(rank).second, "checkpoint: worker {} has no vote left in loop {}", rank,
         name.loop);
  for (const plan::Carried& carried : frame->carried) {
    for (uint32_t row = 0; row < carried.part.rows; ++row) {
      const StatePart part = carried.part.row(row);
      expect(part.mirror || holds(partial.saved, part), "checkpoint: worker {} omits value {} of loop {}", rank,
             part.position, name.loop);
    }
  }
  return partial.reached.size() == plan_.loops[name.loop].participants.size();
}

void CheckpointCollector::commit(const CheckpointName& name, CheckpointStore& store) const {
  const SavedState& saved = partials_.at(name).saved;
  expect(whole_values(store.emplace(name, saved).first->second, plan_.graph, name.loop) ==
             whole_values(saved, plan_.graph, name.loop),
         "checkpoint: two attempts disagree on the state of loop {} before iteration {}", name.loop, name.iteration);
}

}  // namespace loomsplit::sim
