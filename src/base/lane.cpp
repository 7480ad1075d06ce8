#include "base/lane.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <thread>

namespace loomsplit {
namespace {

constexpr Duration kCheckEvery = std::chrono::milliseconds(50);

using Lock = std::unique_lock<std::mutex>;

void check_unlocked(Lock& lock, const std::function<void()>& check) {
  lock.unlock();
  check();
  lock.lock();
}

}  // namespace

struct Lane::State {
  std::string silent() const { return fmt::format("{} doesn't answer", name); }
  std::optional<std::string> outage() const;
  bool admits(Call& call) const;
  Duration silence() const { return Clock::now() < slow_until ? slow_silence : limits.silence; }

  const std::string name;
  const LaneLimits limits;
  std::mutex mutex;
  std::condition_variable has_room;
  std::set<const Call*> calls;
  Instant answered;
  std::optional<std::string> failure;  ///< Since then.
  Duration slow_silence{};
  Instant slow_until;
};

struct Lane::Call final : Visit {
  Call(std::shared_ptr<State> state, LaneCall call) : lane(std::move(state)), about(std::move(call)) {}

  void moved(Duration extra) override {
    const std::lock_guard lock(lane->mutex);
    note_pace();
    lane->answered = Clock::now();
    lane->failure.reset();
    due = lane->answered + silence + about.extra_silence + extra;
  }
  std::stop_token stop() const override { return left.get_token(); }
  void borrow(const std::function<void()>& use) override {
    const std::shared_lock lock(loan);
    if (left.stop_requested()) fail(ErrorKind::unavailable, "its caller has left");
    use();
  }
  void note_pace() const;
  void make(std::function<Outcome(Visit&)>& work);

  const std::shared_ptr<State> lane;
  const LaneCall about;
  std::stop_source left;
  std::shared_mutex loan;
  Duration silence{};
  std::condition_variable has_ended;
  Instant began, due;
  bool is_probe = false, fell_silent = false, is_over = false;
  Outcome outcome;
  std::exception_ptr thrown;
};

std::optional<std::string> Lane::State::outage() const {
  const Instant now = Clock::now();
  if (std::ranges::any_of(calls, [&](const Call* call) { return answered < call->due && call->due < now; }))
    return silent();
  return failure;
}

/// False if the call must wait.
bool Lane::State::admits(Call& call) const {
  const Instant now = Clock::now();
  const auto is_live = [&](const Call* other) { return now <= other->due; };
  const auto hangs_alike = [&](const Call* other) {
    return other->about.subject == call.about.subject && !is_live(other);
  };
  if (!call.about.subject.empty() &&
      std::cmp_greater_equal(8 * std::ranges::count_if(calls, hangs_alike), limits.threads))
    throw StorageOutage(name, silent());
  const std::optional<std::string> cause = outage();
  const auto probe = std::ranges::find_if(calls, [&](const Call* other) { return other->is_probe && is_live(other); });
  if (cause && probe != calls.end()) {
    if (now < (*probe)->began + limits.probing) return false;
    throw StorageOutage(name, *cause);
  }
  if (calls.size() >= limits.threads) {
    if (std::ranges::any_of(calls, is_live)) return false;
    throw StorageOutage(name, silent());
  }
  call.is_probe = cause.has_value();
  call.began = now;
  call.silence = silence();
  call.due = now + call.silence + call.about.extra_silence;
  return true;
}

/// At the end of a step.
void Lane::Call::note_pace() const {
  const Duration took = Clock::now() - (due - silence), most = lane->limits.most_silence;
  if (took <= lane->limits.silence || took >= most) return;
  lane->slow_silence = std::max(lane->silence(), std::min(fell_silent ? 2 * silence : silence, most));
  lane->slow_until = Clock::now() + most;
}

void Lane::Call::make(std::function<Outcome(Visit&)>& work) {
  std::optional<std::string> failure;
  try {
    outcome = work(*this);
  } catch (const StorageOutage& outage) {
    failure = outage.what();
    thrown = std::current_exception();
  } catch (...) {
    thrown = std::current_exception();
  }
  work = nullptr;
  const std::lock_guard lock(lane->mutex);
  // Work that was told to stop may fail for that alone.
  if (!thrown || !left.stop_requested()) {
    if (!failure) lane->answered = Clock::now();
    lane->failure = std::move(failure);
  }
  note_pace();
  is_over = true;
  lane->calls.erase(this);
  lane->has_room.notify_all();
  has_ended.notify_all();
}

Lane::Lane(std::string name, LaneLimits limits) : state_(new State{std::move(name), limits}) {}

const std::string& Lane::name() const { return state_->name; }

std::optional<std::string> Lane::outage() const {
  const std::lock_guard lock(state_->mutex);
  return state_->outage();
}

bool Lane::is_idle() const {
  const std::lock_guard lock(state_->mutex);
  return state_->calls.empty();
}

bool Lane::is_slow() const {
  const std::lock_guard lock(state_->mutex);
  return Clock::now() < state_->slow_until;
}

Lane::Outcome Lane::carry(std::function<Outcome(Visit&)> work, const std::function<void()>& check,
                          const LaneCall& about) {
  const auto call = std::make_shared<Call>(state_, about);
  check();
  Lock lock(state_->mutex);
  while (!state_->admits(*call)) {
    state_->has_room.wait_for(lock, kCheckEvery);
    check_unlocked(lock, check);
  }
  std::thread thread;
  try {
    state_->calls.insert(call.get());
    thread = std::thread([call, work = std::move(work)]() mutable { call->make(work); });
    // It looks twice, since after a pause of the whole process the call has had no time to move.
    for (bool was_overdue = false; !call->has_ended.wait_for(lock, kCheckEvery, [&] { return call->is_over; });) {
      const bool is_overdue = Clock::now() > call->due;
      call->fell_silent = is_overdue && was_overdue;
      if (call->fell_silent) throw StorageOutage(state_->name, state_->silent());
      was_overdue = is_overdue;
      check_unlocked(lock, check);
    }
  } catch (...) {
    if (thread.joinable()) {
      thread.detach();
    } else {
      state_->calls.erase(call.get());
    }
    if (!lock) lock.lock();
    call->due = std::min(call->due, Clock::now() + call->silence);  // Nobody is left to be more patient.
    lock.unlock();
    call->left.request_stop();
    const std::lock_guard returned(call->loan);
    throw;
  }
  lock.unlock();
  thread.join();
  if (call->thrown) std::rethrow_exception(call->thrown);
  return std::move(call->outcome);
}

}  // namespace loomsplit
