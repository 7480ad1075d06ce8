#include "worker/attempt_line.h"

#include "protocol/encoding.h"

namespace loomsplit::worker {
namespace {

/// Heartbeats queue behind this, so it must be small.
constexpr size_t kMaxUnsentBytes = 512 << 10;

}  // namespace

void AttemptLine::tell(const protocol::ToScheduler& message) {
  Bytes bytes = protocol::encode(message);
  const std::lock_guard lock(mutex_);
  recap_.said(message);
  if (scheduler_) scheduler_->send(std::move(bytes));
}

bool AttemptLine::is_behind() const {
  const std::lock_guard lock(mutex_);
  return scheduler_ ? scheduler_->queued_bytes() > kMaxUnsentBytes : recap_.is_full();
}

void AttemptLine::hang_up() {
  const std::lock_guard lock(mutex_);
  recap_.spoil();
  if (scheduler_) scheduler_->close();
}

protocol::AttemptClaim AttemptLine::claim() const {
  const std::lock_guard lock(mutex_);
  return recap_.claim();
}

void AttemptLine::redirect(std::shared_ptr<net::Channel> scheduler) {
  const std::lock_guard lock(mutex_);
  scheduler_ = std::move(scheduler);
}

void AttemptLine::hand_to(std::shared_ptr<net::Channel> scheduler) {
  const std::lock_guard lock(mutex_);
  for (const protocol::ToScheduler& message : recap_.replay()) scheduler->send(protocol::encode(message));
  scheduler_ = std::move(scheduler);
}

}  // namespace loomsplit::worker
