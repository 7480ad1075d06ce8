#include "worker/spare_copies.h"

#include <functional>
#include <utility>

namespace loomsplit::worker {

std::shared_ptr<CheckpointCopy> SpareCopies::allocate(uint64_t bytes) {
  std::unique_ptr<CheckpointCopy> copy;
  {
    decltype(spares_) freed;  // That takes a while, so it comes after the lock.
    const std::lock_guard lock(mutex_);
    if (const auto spare = spares_.extract(bytes)) copy = std::move(spare.mapped());
    for (uint64_t room = 0; !copy && room < bytes && !spares_.empty();) {
      room += freed.insert(spares_.extract(spares_.begin()))->first;
    }
  }
  if (!copy) copy = std::make_unique<CheckpointCopy>(cache_, bytes);
  copy->resize(bytes);
  return {copy.release(), std::bind_front(&SpareCopies::take_back, this)};
}

void SpareCopies::take_back(CheckpointCopy* copy) noexcept {
  std::unique_ptr<CheckpointCopy> owned(copy);
  try {
    const std::lock_guard lock(mutex_);
    if (keeping_) spares_.emplace(copy->capacity(), std::move(owned));
  } catch (const std::bad_alloc&) {  // It is freed instead.
  }
}

void SpareCopies::clear(bool keeping) {
  decltype(spares_) freed;
  const std::lock_guard lock(mutex_);
  keeping_ = keeping;
  freed.swap(spares_);
}

void SpareCopies::pass_to(const std::optional<Heir>& heir) {
  decltype(spares_) freed;
  const std::lock_guard lock(mutex_);
  keeping_ = true;
  if (std::exchange(heir_, heir) != heir || !heir) freed.swap(spares_);
}

std::optional<SpareCopies::Heir> SpareCopies::heir() {
  const std::lock_guard lock(mutex_);
  return heir_;
}

bool SpareCopies::are_a_teams() { return heir().value_or(Heir{}).team > 1; }

bool SpareCopies::are_in_the_way() {
  uint64_t bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [capacity, spare] : spares_) bytes += capacity;
  }
  return bytes > 0 && cache_.is_overdrawn(bytes);
}

}  // namespace loomsplit::worker
