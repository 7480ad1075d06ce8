#include "protocol/replay_buffer.h"

#include <algorithm>

namespace loomsplit::protocol {

void ReplayBuffer::said(ToScheduler message) {
  if (auto* logged = std::get_if<Logged>(&message)) keep(std::move(*logged));
  if (const auto* part = std::get_if<CheckpointPart>(&message)) parts_[part->name.loop] = *part;
  if (const auto* fault = std::get_if<OperationFailed>(&message)) {
    if (!fault_ || fault->fault.moment < fault_->fault.moment) fault_ = *fault;
  }
  if (const auto* finished = std::get_if<AttemptFinished>(&message)) finished_ = *finished;
  if (const auto* failed = std::get_if<AttemptFailed>(&message)) failed_ = *failed;
  if (std::holds_alternative<NeedPlan>(message)) lacks_plan_ = true;
}

void ReplayBuffer::keep(Logged logged) {
  frontier_ = std::max(frontier_, logged.frontier);
  for (LoggedValue& value : logged.values) log_bytes_ += log_.emplace_back(std::move(value)).bytes();
  for (; log_bytes_ > 2 * max_log_bytes_; log_.pop_front()) {
    log_bytes_ -= log_.front().bytes();
    Path& last = dropped_[log_.front().node];
    last = std::max(last, log_.front().path);
  }
}

void ReplayBuffer::heard(const CheckpointSettled& order) {
  if (const auto part = parts_.extract(order.loop)) settled_[order.loop] = part.mapped().name;
}

void ReplayBuffer::heard(const LogSaved& order) {
  const auto is_saved = [&](NodeId node, const Path& path) {
    const auto last = order.marks.find(node);
    return (order.truncated && !saves_.contains(node)) || (last != order.marks.end() && path <= last->second);
  };
  claim_.saved_entries = order.entries;
  std::erase_if(dropped_, [&](const auto& mark) { return is_saved(mark.first, mark.second); });
  std::erase_if(log_, [&](const LoggedValue& value) { return is_saved(value.node, value.path); });
  log_bytes_ = 0;
  for (const LoggedValue& value : log_) log_bytes_ += value.bytes();
}

AttemptClaim ReplayBuffer::claim() const {
  AttemptClaim claim = claim_;
  claim.broken = lacks_plan_ || (failed_ && !finished_);
  return claim;
}

/// A checkpoint and a frontier each vouch for the values and the fault before them, so they come after those.
std::vector<ToScheduler> ReplayBuffer::take_back(const Adopt& order, size_t piece_bytes) {
  const AttemptId attempt = claim_.attempt;
  const auto is_kept = [&](const auto& last) {
    return std::ranges::any_of(order.kept, [&](const auto& name) { return name.skips(last.second); });
  };
  if (lacks_plan_ || !std::ranges::all_of(dropped_, is_kept))
    return {AttemptFailed{.attempt = attempt, .kind = FailureKind::not_adoptable}};
  std::vector<ToScheduler> messages;
  size_t batch_bytes = piece_bytes;
  for (LoggedValue& value : std::exchange(log_, {})) {
    if (batch_bytes >= piece_bytes) {
      messages.emplace_back(Logged{attempt});
      batch_bytes = 0;
    }
    batch_bytes += std::get<Logged>(messages.back()).values.emplace_back(std::move(value)).bytes();
  }
  log_bytes_ = 0;
  if (fault_) messages.emplace_back(*std::exchange(fault_, {}));
  messages.emplace_back(Logged{attempt, {}, std::exchange(frontier_, {})});
  for (const auto& [loop, name] : settled_) messages.emplace_back(SettledBefore{attempt, name});
  for (const auto& [loop, part] : std::exchange(parts_, {})) messages.emplace_back(part);
  if (finished_) messages.emplace_back(*std::exchange(finished_, {}));
  if (failed_) messages.emplace_back(*failed_);
  return messages;
}

}  // namespace loomsplit::protocol
