#include "api/budget.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

namespace loomsplit::api {
namespace {

constexpr size_t kHeldPerFree = 3;
constexpr Duration kLookEvery = std::chrono::milliseconds(200);

}  // namespace

Budget::Part::Part(Budget& budget, std::string user, std::function<bool()> has_left)
    : budget_(budget), user_(std::move(user)), has_left_(std::move(has_left)) {}

void Budget::Part::take(size_t more, Duration patience) {
  const size_t wanted = std::min(amount_ + more, budget_.total_ / (kHeldPerFree + 1) * kHeldPerFree);
  if (amount_ + more > budget_.exempt_ && wanted > counted_) {
    if (counted_ > 0) patience = std::min(patience, kBriefWait);
    std::unique_lock lock(budget_.mutex_);
    if (number_ == 0) number_ = ++budget_.parts_;
    auto& queue = budget_.waiting_[user_];
    const absl::Cleanup leave = [&] {
      queue.erase(number_);
      if (queue.empty()) budget_.waiting_.erase(user_);
      budget_.wake();
    };
    queue[number_] = this;
    if (queue.size() > kMostWaitingPerUser && counted_ == 0) patience = {};
    for (const Instant began = Clock::now(); !budget_.has_turn(*this) || !budget_.has_room(*this, wanted);) {
      const bool holds_up_an_older = counted_ > 0 && queue.begin()->second != this;
      if (holds_up_an_older || Clock::now() - began >= patience || has_left_())
        throw Busy(fmt::format("the coordinator is busy: your share of its {} is in use", budget_.what_));
      may_go_.wait_for(lock, kLookEvery);
    }
    budget_.count(*this, wanted);
  }
  amount_ += more;
}

void Budget::Part::shrink_to(size_t amount) {
  amount_ = std::min(amount_, amount);
  if (counted_ <= amount_) return;
  const std::lock_guard lock(budget_.mutex_);
  budget_.count(*this, amount_);
  budget_.wake();
}

size_t Budget::waiting() const {
  const std::lock_guard lock(mutex_);
  size_t parts = 0;
  for (const auto& [user, queue] : waiting_) parts += queue.size();
  return parts;
}

size_t Budget::held_beside(const Part& part) const {
  const auto held = held_.find(part.user_);
  return held == held_.end() ? 0 : held->second - part.counted_;
}

/// A user's only request may take the last of it.
bool Budget::has_room(const Part& part, size_t counted) const {
  const size_t taken = taken_ - part.counted_ + counted, beside = held_beside(part);
  return taken <= total_ && (beside == 0 || beside + counted <= kHeldPerFree * (total_ - taken));
}

bool Budget::has_turn(const Part& part) const {
  return std::ranges::all_of(waiting_, [&](const auto& entry) {
    const Part& oldest = *entry.second.begin()->second;
    return oldest.user_ == part.user_ ? &oldest == &part : held_beside(oldest) >= held_beside(part);
  });
}

void Budget::wake() const {
  for (const auto& [user, queue] : waiting_) queue.begin()->second->may_go_.notify_one();
}

void Budget::count(Part& part, size_t counted) {
  size_t& held = held_[part.user_];
  held = held - part.counted_ + counted;
  taken_ = taken_ - part.counted_ + counted;
  part.counted_ = counted;
  if (held == 0) held_.erase(part.user_);
}

}  // namespace loomsplit::api
