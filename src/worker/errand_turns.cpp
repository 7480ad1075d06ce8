#include "worker/errand_turns.h"

namespace loomsplit::worker {
namespace {

constexpr Duration kCheckEvery = std::chrono::milliseconds(100);
/// A slow read tells of its progress once a second.
constexpr Duration kLately = std::chrono::milliseconds(1500);

bool share_a_queue(const auto& one, const auto& other) {
  return one.user == other.user && one.storage == other.storage;
}

}  // namespace

ErrandTurns::Place::Place(ErrandTurns& turns, Bytes user, std::string storage, std::stop_token caller) : turns_(turns) {
  Entry entry{std::move(user), std::move(storage), std::move(caller)};
  const std::lock_guard lock(turns_.mutex_);
  const auto is_ahead = [&](const Entry& other) { return share_a_queue(entry, other); };
  if (std::cmp_greater_equal(std::ranges::count_if(turns_.entries_, is_ahead), kLongestQueue))
    fail(ErrorKind::unavailable, "{} of your requests wait for {} already", kLongestQueue, entry.storage);
  entry_ = turns_.entries_.insert(turns_.entries_.end(), std::move(entry));
}

ErrandTurns::Place::~Place() {
  const std::lock_guard lock(turns_.mutex_);
  turns_.entries_.erase(entry_);
  turns_.changed_.notify_all();
}

void ErrandTurns::Place::await_turn(const files::Check& check) {
  while (true) {
    check();
    std::unique_lock lock(turns_.mutex_);
    if (!turns_.changed_.wait_for(lock, kCheckEvery, [&] { return turns_.is_due(*entry_); })) continue;
    entry_->has_turn = true;
    return turns_.changed_.notify_all();
  }
}

void ErrandTurns::Place::note_progress() {
  const std::lock_guard lock(turns_.mutex_);
  entry_->moved = Clock::now();
}

void ErrandTurns::Place::note_waiting() {
  const std::lock_guard lock(turns_.mutex_);
  entry_->waited = Clock::now();
}

bool ErrandTurns::is_due(const Entry& entry) const {
  size_t all = 0, of_user = 0, of_queue = 0;
  for (bool is_ahead = true; const Entry& other : entries_) {
    is_ahead = is_ahead && &other != &entry;
    if (!other.has_turn && is_ahead && share_a_queue(entry, other)) return false;
    if (!other.has_turn) continue;
    ++all;
    if (other.user == entry.user) ++of_user;
    if (share_a_queue(entry, other)) ++of_queue;
  }
  return all < kUsualAtOnce || (of_queue < kLeastAQueue && of_user < kMostAUser && all < kMostAtOnce);
}

protocol::ErrandPulse ErrandTurns::pulse_of(const std::stop_token& caller) {
  using enum protocol::ErrandPulse;
  const std::lock_guard lock(mutex_);
  const Instant lately = Clock::now() - kLately;
  const auto entry = std::ranges::find(entries_, caller, &Entry::caller);
  if (entry == entries_.end()) return still;
  if (entry->moved > lately) return moving;
  const auto moves_ahead = [&](const Entry& other) { return other.moved > lately && share_a_queue(*entry, other); };
  return entry->waited > lately || (!entry->has_turn && std::ranges::any_of(entries_, moves_ahead)) ? waiting : still;
}

}  // namespace loomsplit::worker
