// The keeper's thread. It counts silence in its own ticks, not by the clock, so a worker that was paused accuses
// nobody when it wakes. Any byte counts as a sign of life, so a slow transfer that holds up a heartbeat replaces it.
//
// A cut harms only a link that has bytes to deliver, and their sender sees that. So where a worker has many sockets,
// those with none take turns to be asked.

#include <absl/hash/hash.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rounding.h"
#include "base/sleep.h"
#include "base/ticks.h"
#include "transport/switchboard.h"

namespace loomsplit::transport {
namespace {

/// Busy links need pings only to measure their round trip.
constexpr uint64_t kTicksPerSample = 8;
/// Seldom enough that runs which follow one another hardly pay for touching their rings' pages again.
constexpr uint64_t kTicksPerReturn = 21;
/// If all pinged all in each tick, 512 workers would send two million packets a second.
constexpr uint64_t kTurnsPerTick = 8;
/// Yet some link between each two machines has its turn this often.
constexpr uint64_t kTicksPerMachinesTurn = 2;
constexpr double kSwampedShare = 0.1, kKeptATick = 0.85;
constexpr int kTicksOfALull = 3;
/// While packets outgrow the system's buffers, it looks this often whether the compute thread is away.
constexpr Duration kLookForBulk = std::chrono::milliseconds(1);

bool is_socket(const Neighbour& neighbour) { return neighbour.link.connected() && neighbour.link.rings() == nullptr; }

/// Otherwise the scheduler would take an attempt that waits for the network for a deadlocked one.
void excuse_users(const Neighbour& neighbour, int ticks) {
  for (const Neighbour::User& user : neighbour.users) user.communicator->receiving_ticks = ticks;
}

void publish_median(std::vector<Duration> times, std::atomic<Duration>& median) {
  std::erase(times, Duration::zero());
  if (times.empty()) return;
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  median = *middle;
}

}  // namespace

struct Switchboard::Survey {
  struct Machine {
    uint64_t sockets = 0;
    bool is_heard = false;  ///< In any way, on any connection.
    bool sends_data = false;
  };

  Machine machine_of(const Neighbour& other) const {
    const auto found = machines.find(other.destination.address.host);
    return found == machines.end() ? Machine() : found->second;
  }

  uint64_t ticks_per_turn(const Neighbour& other) const {
    const uint64_t each = machine_of(other).sockets;  // About as many workers here have as many.
    return std::max<uint64_t>(std::min(divide_up(sockets, kTurnsPerTick), kTicksPerMachinesTurn * each * each), 1);
  }

  absl::flat_hash_map<std::string, Machine> machines;  ///< By host.
  uint64_t sockets = 0;                                ///< That are watched.
  bool is_crowded = false;
  LossCount sent;
};

void Switchboard::keep(const std::stop_token& stop) {
  uint64_t polls_seen = 0;
  for (Instant next_tick; !stop.stop_requested();) {
    try {
      if (Clock::now() >= next_tick) {
        const Duration period = options_.silence_timeout / kTicksPerTimeout;
        const bool is_idle = (Lock(mutex_), communicators_.empty());
        next_tick = is_idle ? loomsplit::next_tick(Clock::now(), period) : Clock::now() + period;
        tick();
      }
      stand_in(next_tick, polls_seen);
    } catch (const std::bad_alloc&) {
      spdlog::warn("there was no memory for a round of heartbeats");
    }
    polls_seen = (Lock(mutex_), polls_);
    sleep_for(std::min(next_tick - Clock::now(), bulk_ticks_ > 0 ? kLookForBulk : Duration::max()), stop);
  }
}

/// Moves bytes at full speed for as long as the compute thread's count of polls stays at `polls`.
void Switchboard::stand_in(Instant until, uint64_t polls) {
  for (Lock lock(mutex_); polls_ == polls && !sleeping_ && !communicators_.empty(); lock.lock()) {
    want_bells(true);
    pump_for_compute_thread();
    lock.unlock();
    const auto left = std::chrono::duration_cast<std::chrono::milliseconds>(until - Clock::now()).count();
    pollfd events{poller_.get(), POLLIN};
    if (left <= 0 || ::poll(&events, 1, static_cast<int>(left)) == 0) return;
  }
}

void Switchboard::pump_for_compute_thread() {
  if (busy_links_changed_) list_busy_links();
  poll_memory(Delivery::hold);
  const bool took_events = poll_sockets(Delivery::hold);
  if (sleeping_ && (took_events || holding_)) {
    woken_ = false;  // The event of an earlier wake may be among those taken.
    wake();
  }
}

void Switchboard::tick() {
  const Lock lock(mutex_);
  ++ticks_;
  bulk_ticks_ = communicators_.empty() ? 0 : std::max(bulk_ticks_ - 1, 0);
  end_batch();
  pump_for_compute_thread();
  for (CommunicatorState* communicator : communicators_)
    communicator->receiving_ticks = std::max(communicator->receiving_ticks - 1, 0);
  if (doubted_.exchange(false)) {
    for (const auto& [incarnation, other] : neighbours_) other->in_doubt |= other->link.rings() == nullptr;
  }
  const Survey survey = survey_links();
  calm_ticks_ = survey.is_crowded ? 0 : std::min(calm_ticks_ + 1, kTicksToTrust);
  sent_lately_.add(survey.sent, kKeptATick);
  const std::set<Incarnation> handshaking = connector_->take_heard();
  for (auto next = neighbours_.begin(); next != neighbours_.end();) {
    const std::shared_ptr other = (next++)->second;
    is_in_crowd(*other, handshaking) ? excuse_users(*other, kTicksPerTimeout / 2) : check(*other, survey);
  }
  early_.expire(Clock::now() - options_.early_packet_timeout);
  publish_link_times();
  publish_troubles();
}

Switchboard::Survey Switchboard::survey_links() {
  Survey survey;
  for (const auto& [incarnation, other] : neighbours_) {
    if (other->link.rings() != nullptr || (other->users.empty() && !other->in_doubt)) continue;
    Survey::Machine& machine = survey.machines[other->destination.address.host];
    survey.sockets += is_socket(*other) ? 1 : 0;
    machine.sockets += is_socket(*other) ? 1 : 0;
    if (other->destination.same_machine) continue;
    const Weather weather = is_socket(*other) ? other->link.take_weather() : Weather();
    survey.is_crowded |= weather.is_crowded || other->signs.is_held_up;
    survey.sent.add(weather.sent);
    if (weather.has_arrivals) other->signs = {.is_reached = true, .is_held_up = true};
    machine.is_heard |= std::exchange(other->was_overheard, false) || other->signs.is_reached;
    machine.sends_data |= other->link.activity().got_packet || other->link.activity().receiving;
  }
  return survey;
}

/// Whether its link is missing only because handshakes take their time. Being late must not make more work.
bool Switchboard::is_in_crowd(Neighbour& other, const std::set<Incarnation>& handshaking) {
  other.unconnected_ticks = other.link.is_established() ? 0 : other.unconnected_ticks + 1;
  if (other.unconnected_ticks == 0 || other.unconnected_ticks > kMostTimeouts * kTicksPerTimeout) return false;
  if (handshaking.contains(other.destination.incarnation)) other.silence = {};
  return !handshaking.empty();
}

Silence::Signs Switchboard::take_signs(Neighbour& other, const Survey& survey) const {
  Silence::Signs signs = std::exchange(other.signs, {});
  if (calm_ticks_ == kTicksToTrust) return {};
  const Survey::Machine machine = survey.machine_of(other);
  // Its packets, and the answers to knocks, may be seconds behind that data in one queue.
  if (machine.sends_data && calm_ticks_ < kTicksPerTimeout) return {.is_reached = true, .is_held_up = true};
  // Pings go on once a run stands still, and would then hide a cut between two single workers.
  signs.is_reached |= machine.is_heard && calm_ticks_ < kTicksOfALull;
  signs.is_held_up |= survey.is_crowded;
  return signs;
}

void Switchboard::check(Neighbour& other, const Survey& survey) {
  const Link::Activity activity = other.link.take_activity();
  // A peer that gives up during a cut can't say so. If this end stopped watching, it would keep a dead link.
  const bool watched = !other.users.empty() || other.link.has_backlog() || (other.in_doubt && !activity.heard);
  other.in_doubt = watched && !activity.heard;
  if (!other.link.connected() && other.users.empty()) return drop(other, false, {});
  const uint64_t own_ticks = ticks_ + other.destination.incarnation / 2;  // So that links take turns.
  const uint64_t ticks_per_turn = survey.ticks_per_turn(other);
  const bool is_asked = watched && (!is_socket(other) || own_ticks % ticks_per_turn == 0 ||
                                    (!activity.heard && (other.silence.ticks() > 0 || other.link.has_undelivered())));
  other.silence.count(take_signs(other, survey));
  if (activity.heard || !is_asked) other.silence = {};
  other.idle_ticks = activity.heard ? 0 : std::min(other.idle_ticks + 1, kTicksPerTimeout);
  other.one_way_ticks = activity.got_packet && !activity.sent ? other.one_way_ticks + 1 : 0;
  if (!judge_silence(other)) return;
  if (activity.receiving || other.silence.ticks() > 2) excuse_users(other, kTicksPerTimeout / 2);
  if (!other.link.connected()) {
    if (other.silence.ticks() > 1) connector_->dial(other.destination);
    return;
  }
  // Links outlive communicators, and even short runs go round a ring in the end.
  if (!watched && other.link.rings() != nullptr && own_ticks % kTicksPerReturn == 0)
    other.link.rings()->return_memory();
  if (activity.moved_bulk) bulk_ticks_ = kTicksPerTimeout;
  const bool lively = activity.heard && activity.sent;
  const bool sample = !other.destination.same_machine && own_ticks / ticks_per_turn % kTicksPerSample == 0;
  // The peer's own pings may be far behind in its queue.
  const bool only_listens = (activity.receiving && !activity.sent) || other.one_way_ticks > 1;
  if ((is_asked && (!lively || sample)) || only_listens) other.link.ping();
}

/// Returns whether the neighbour is kept.
bool Switchboard::judge_silence(Neighbour& other) {
  const Silence& silence = other.silence;
  if (const Silence::Verdict verdict = silence.verdict(); verdict != Silence::Verdict::none) {
    const bool is_reset = verdict == Silence::Verdict::dead_connection && silence.has_answered();
    give_up_on(other, !is_reset,
               fmt::format("nothing came from it for {:g} s{}",
                           to_seconds(options_.silence_timeout) * (silence.ticks() + 1) / kTicksPerTimeout,
                           verdict == Silence::Verdict::cut ? "" : ", except on new connections"));
    return false;
  }
  if (other.destination.address.port == 0 || other.destination.same_machine) return true;
  // Each tick has its own, since TCP would repeat a lost one only after a second. A full queue drops all that come
  // together, so they are spread out.
  const bool may_be_crowded = other.link.is_established() || calm_ticks_ < kTicksToTrust;
  for (int knock = 0; may_be_crowded && knock < silence.knocks_due(); ++knock) {
    const size_t chance = absl::HashOf(other.destination.incarnation, ticks_, knock);
    connector_->knock(other.destination,
                      Clock::now() + Duration(chance % (options_.silence_timeout / kTicksPerTimeout).count()));
  }
  if (other.users.empty()) return true;
  if (silence.wants_move() && other.link.can_move()) {
    connector_->move(other.destination);
  } else if (silence.wants_probe()) {
    connector_->probe(other.destination);
  }
  return true;
}

void Switchboard::give_up_on(Neighbour& other, bool silent, const std::string& why) {
  connector_->abandon(other.destination.incarnation);
  drop(other, silent, why);
}

void Switchboard::publish_link_times() {
  std::vector<Duration> trips, messages;
  for (const auto& [incarnation, other] : neighbours_) {
    if (other->destination.address.port == 0 || other->destination.same_machine) continue;
    trips.push_back(other->link.times().round_trip);
    messages.push_back(other->link.times().message);
  }
  publish_median(std::move(trips), round_trip_);
  publish_median(std::move(messages), message_time_);
}

void Switchboard::publish_troubles() {
  const std::lock_guard lock(troubles_mutex_);
  troubles_ = {.is_swamped = sent_lately_.lost > 1 + kSwampedShare * sent_lately_.delivered,
               .is_crowded = calm_ticks_ < kTicksPerTimeout};
  for (const auto& [incarnation, other] : neighbours_) {
    if (other->silence.is_ominous()) troubles_.quiet_peers.push_back(incarnation);
    if (!other->users.empty() && other->link.is_lossy()) troubles_.lossy_peers.push_back(incarnation);
  }
}

LinkTroubles Switchboard::troubles() const {
  const std::lock_guard lock(troubles_mutex_);
  return troubles_;
}

}  // namespace loomsplit::transport
