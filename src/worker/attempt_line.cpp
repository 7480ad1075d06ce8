#include "worker/attempt_line.h"

#include <algorithm>

#include "protocol/sealed_blobs.h"

namespace loomsplit::worker {

void AttemptLine::tell(protocol::ToScheduler message) {
  const std::lock_guard lock(mutex_);
  unsent_bytes_ += protocol::logged_bytes(unsent_.emplace_back(std::move(message)));
  send_what_may_go();
  // Collection and repair can't wait as long as the message may. A scheduler that comes later waits for `ReplayDone`.
  if (unsent_.empty() || !scheduler_) return;
  if (store::Blob named = protocol::chunks_named_by(unsent_.back()); !named.chunks.empty())
    scheduler_->send(protocol::ChunksStored{id_, std::move(named)});
}

void AttemptLine::tell_at_once(protocol::ToScheduler message) {
  const std::lock_guard lock(mutex_);
  if (scheduler_) scheduler_->send(message);
  replay_buffer_.said(std::move(message));
}

void AttemptLine::send_what_may_go() {
  while (scheduler_ && !unsent_.empty() && unheard_bytes_ < limits_.log_window_bytes) {
    scheduler_->send(unsent_.front());
    protocol::ToScheduler message = std::move(unsent_.front());
    unsent_.pop_front();
    const size_t bytes = protocol::logged_bytes(message);
    unsent_bytes_ -= bytes;
    unheard_bytes_ += bytes;
    replay_buffer_.said(std::move(message));
  }
  // What has been sent never holds it up alone: that may wait for an earlier loop of this very attempt.
  const bool behind = unsent_bytes_ > 0 && unsent_bytes_ >= replay_buffer_.room();
  if (behind_.exchange(behind) && !behind) host_.wake();
}

void AttemptLine::hear(const protocol::LogHeard& order) {
  const std::lock_guard lock(mutex_);
  unheard_bytes_ -= std::min<size_t>(unheard_bytes_, order.bytes);
  send_what_may_go();
}

void AttemptLine::hear(const protocol::LogSaved& order) {
  const std::lock_guard lock(mutex_);
  truncated_ = order.truncated;
  replay_buffer_.heard(order);
  send_what_may_go();
}

bool AttemptLine::has_unsent() const {
  const std::lock_guard lock(mutex_);
  return !unsent_.empty();
}

void AttemptLine::tell_if_spoilt() {
  if (spoilt_) tell_at_once(protocol::AttemptFailed{id_, protocol::FailureKind::out_of_memory});
}

protocol::AttemptClaim AttemptLine::claim() const {
  const std::lock_guard lock(mutex_);
  return replay_buffer_.claim();
}

void AttemptLine::detach() {
  const std::lock_guard lock(mutex_);
  scheduler_ = nullptr;
}

void AttemptLine::hand_to(std::shared_ptr<Channel> scheduler, const protocol::Adopt& order) {
  const std::lock_guard lock(mutex_);
  std::vector<protocol::ToScheduler> missed = replay_buffer_.take_back(order, limits_.log_piece_bytes);
  for (const protocol::ToScheduler& message : missed) unsent_bytes_ += protocol::logged_bytes(message);
  unsent_.insert(unsent_.begin(), std::move_iterator(missed.begin()), std::move_iterator(missed.end()));
  std::erase_if(unsent_, [](const auto& message) { return std::holds_alternative<protocol::ReplayDone>(message); });
  unsent_.emplace_back(protocol::ReplayDone{id_});
  scheduler_ = std::move(scheduler);
  unheard_bytes_ = 0;
  send_what_may_go();
}

void AttemptLine::end(std::shared_ptr<Channel> scheduler) {
  const std::lock_guard lock(mutex_);
  scheduler_ = nullptr;
  ender_ = std::move(scheduler);
}

void AttemptLine::tell_gone() {
  const std::lock_guard lock(mutex_);
  unsent_.clear();
  if (ender_) ender_->send(protocol::AttemptGone{id_});
}

}  // namespace loomsplit::worker
