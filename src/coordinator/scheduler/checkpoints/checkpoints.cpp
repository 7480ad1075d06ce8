#include "coordinator/scheduler/checkpoints/checkpoints.h"

#include <algorithm>

namespace loomsplit::coordinator {

using runtime::CheckpointName;

void CheckpointLedger::add(const plan::LoopSummary& loop, plan::Rank rank, protocol::CheckpointPart part) {
  if (!std::ranges::binary_search(loop.participants, rank) || dismissed_.contains(part.name)) return;
  Pending& pending = pending_[part.name];
  if (!pending.heard.insert(rank).second) return;
  pending.gathered.name = std::move(part.name);
  pending.gathered.pause = std::max(pending.gathered.pause, part.pause);
  protocol::Span& span = pending.gathered.span;
  span = {std::max(span.from, part.span.from), std::max(span.to, part.span.to)};
  add_to(pending.gathered.inner, part.inner);
  pending.gathered.is_spare |= part.is_spare;
  if (!part.pieces.empty()) pending.gathered.pieces[rank] = std::move(part.pieces);
  pending.whole = pending.heard.size() == loop.participants.size();
}

void CheckpointLedger::dismiss(const CheckpointName& name) {
  dismissed_.insert(name);
  pending_.erase(name);
}

std::optional<CheckpointLedger::Gathered> CheckpointLedger::take(
    const std::function<bool(const CheckpointName&)>& may_count) {
  const auto found =
      std::ranges::find_if(pending_, [&](const auto& entry) { return entry.second.whole && may_count(entry.first); });
  if (found == pending_.end()) return std::nullopt;
  return std::move(pending_.extract(found).mapped().gathered);
}

bool same_instance(const CheckpointName& left, const CheckpointName& right) {
  return left.loop == right.loop && left.path == right.path;
}

bool supersedes(const CheckpointName& newer, const CheckpointName& older) {
  return newer.skips(older.path) || (same_instance(newer, older) && older.iteration < newer.iteration);
}

bool covers(const std::vector<Checkpoint>& checkpoints, const CheckpointName& name) {
  return std::ranges::any_of(checkpoints, [&](const Checkpoint& other) { return stands_for(other.name, name); });
}

bool record_checkpoint(std::vector<Checkpoint>& checkpoints, Checkpoint checkpoint) {
  const CheckpointName& name = checkpoint.name;
  if (covers(checkpoints, name)) return false;
  int64_t fallback = -1;
  for (const Checkpoint& other : checkpoints) {
    if (same_instance(name, other.name)) fallback = std::max(fallback, other.name.iteration);
  }
  std::erase_if(checkpoints, [&](const Checkpoint& other) {
    return name.skips(other.name.path) || (same_instance(other.name, name) && other.name.iteration < fallback);
  });
  checkpoints.push_back(std::move(checkpoint));
  return true;
}

std::vector<Checkpoint> resume_list(const std::vector<Checkpoint>& checkpoints) {
  std::vector<Checkpoint> latest;
  std::ranges::copy_if(checkpoints, std::back_inserter(latest), [&](const Checkpoint& candidate) {
    return std::ranges::none_of(checkpoints, [&](const Checkpoint& other) {
      return same_instance(other.name, candidate.name) && other.name.iteration > candidate.name.iteration;
    });
  });
  std::ranges::sort(latest, {}, &Checkpoint::name);
  return latest;
}

}  // namespace loomsplit::coordinator
