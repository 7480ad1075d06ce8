#include "state/election.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;

constexpr int kRecordVersion = 1;
constexpr Duration kPollPeriod = 100ms;
constexpr Duration kBeatEvery = 500ms;
/// While beats come. Each poll costs etcd about as much as a small run does.
constexpr Duration kCalmPollPeriod = kBeatEvery / 2;
/// A leader that can't confirm its place for this long stands down. With one etcd member nobody can be on the other
/// side of a cut, so it then sits out a stall of four times this.
constexpr Duration kStandDownAfter = 5s;

constexpr const char* kBeatKey = "election/beat";
constexpr const char* kWonPrefix = "election/won/";
constexpr Duration kCallTimeout = 1s;

Bytes encode_leader(const std::string& name, const std::string& address, const std::string& build) {
  return nlohmann::json{{"version", kRecordVersion}, {"name", name}, {"address", address}, {"build", build}}.dump();
}

Revision modified(const std::optional<Entry>& entry) { return entry ? entry->modified : 0; }

/// Decides from a candidate's polls when the leader has been silent for too long.
class SilenceWatch {
 public:
  explicit SilenceWatch(const ElectionOptions& options) : options_(options) {}

  bool silent_for_too_long(Revision beat, Instant now) {
    // While etcd was out of reach, or this machine stalled, the leader may have been unable to write as well.
    if (now - last_poll_ > kBeatEvery + pause()) in_touch_since_ = now;
    if (std::exchange(beat_, beat) != beat) unchanged_since_ = now;
    last_poll_ = now;
    const Duration silence = now - unchanged_since_;
    const bool had_a_chance = now - in_touch_since_ >= 2 * kBeatEvery;
    // If etcd is slow for good, every poll looks like a stall, and a dead leader must still be replaced.
    polls_ = silence >= options_.replace_after ? polls_ + 1 : 0;
    return polls_ > 0 && (had_a_chance || polls_ > kMostPolls);
  }

  /// After the last poll.
  Duration pause() const { return last_poll_ - unchanged_since_ < kBeatEvery ? kCalmPollPeriod : kPollPeriod; }

 private:
  static constexpr int kMostPolls = 12;

  const ElectionOptions& options_;
  Revision beat_ = -1;
  Instant unchanged_since_, in_touch_since_, last_poll_;
  int polls_ = 0;
};

}  // namespace

/// The epoch is the revision that wrote the record, so it needs no counter and survives a resignation.
ElectedMember leader_in(const Entry& entry) {
  const auto record = nlohmann::json::parse(entry.value);
  require(record.at("version") <= kRecordVersion, "the scheduler was elected by a newer version of Loomsplit");
  return {static_cast<uint64_t>(entry.modified), record.at("name"), record.at("address"), record.value("build", "")};
}

Election::Election(Etcd& etcd, ElectionOptions options) : etcd_(etcd), options_(std::move(options)) {
  require(!options_.name.empty(), "a candidate needs a name");
  thread_ = std::thread([this] { campaign(); });
}

Election::~Election() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  thread_.join();
}

std::optional<ElectedMember> Election::leader() const {
  const std::lock_guard lock(mutex_);
  return leader_;
}

std::optional<Term> Election::term() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

bool Election::hand_over(const Term& term, const std::string& name, const std::string& address) {
  const Transaction naming{.when = term.fence,
                           .then = {TransactionOp::put(kLeaderKey, encode_leader(name, address, options_.build))}};
  return etcd_.commit(naming, Clock::now() + kCallTimeout).succeeded;
}

void Election::campaign() {
  while (const std::optional<Term> term = follow()) {
    spdlog::info("elected as the scheduler, in epoch {}", term->epoch);
    publish(ElectedMember{term->epoch, options_.name, options_.address, options_.build}, term);
    if (options_.on_elected) options_.on_elected(*term);
    lead(*term);
    if (!sleep_until(Clock::now())) return resign(*term);
    publish(std::nullopt, std::nullopt);
    if (options_.on_deposed) options_.on_deposed();
  }
}

std::optional<Term> Election::follow() {
  SilenceWatch watch(options_);
  Instant answered_at = Clock::now();
  bool warned = false;
  do {
    try {
      const Outcome seen = etcd_.commit({.then = {TransactionOp::get(kLeaderKey), TransactionOp::get(kBeatKey)}},
                                        Clock::now() + kStandDownAfter);
      answered_at = Clock::now();
      const std::optional<Entry>& record = seen.reads.at(0);
      const Revision beat = modified(seen.reads.at(1));
      std::optional<ElectedMember> leader;
      if (record) leader = leader_in(*record);
      if (leader && leader->name == options_.name) leader.reset();
      if (watch.silent_for_too_long(beat, answered_at) || !leader ||
          (leader->build != options_.build && options_.most_have_this_build())) {
        if (options_.abstains()) {
          publish(leader, std::nullopt);
        } else if (std::optional<Term> term = claim(beat, modified(record))) {
          return term;
        }
      } else {
        publish(leader, std::nullopt);
      }
      warned = false;
    } catch (const std::exception& error) {
      if (Clock::now() - answered_at > patience()) publish(std::nullopt, std::nullopt);
      if (!std::exchange(warned, true)) spdlog::warn("can't tell who schedules: {}", error.what());
    }
  } while (sleep_until(Clock::now() + (leader() && !warned ? watch.pause() : kPollPeriod)));
  return std::nullopt;
}

std::optional<Term> Election::claim(Revision last_beat, Revision last_epoch) {
  const Bytes record = encode_leader(options_.name, options_.address, options_.build);
  // Recoveries from equal disks elect different candidates at one revision, and only one history lasts. This key tells
  // whose it is.
  const Bytes own_key = kWonPrefix + options_.name;
  // A beat that waits for a slow disk is ahead of this in etcd's log, and so defeats it.
  const Outcome outcome =
      etcd_.commit({.when = {Compare::modified_at(kBeatKey, last_beat), Compare::modified_at(kLeaderKey, last_epoch)},
                    .then = {TransactionOp::put(kLeaderKey, record), TransactionOp::put(kBeatKey, ""),
                             TransactionOp::put(own_key, "")}},
                   Clock::now() + options_.replace_after);
  if (!outcome.succeeded) return std::nullopt;
  return Term{static_cast<uint64_t>(outcome.revision),
              {Compare::modified_at(kLeaderKey, outcome.revision), Compare::modified_at(own_key, outcome.revision)}};
}

void Election::lead(const Term& term) {
  const Transaction beat{.when = term.fence, .then = {TransactionOp::put(kBeatKey, "")}};
  // Without the read, one member would answer this alone, even when cut off from the majority.
  const Transaction check{.when = term.fence, .then = {TransactionOp::get(kLeaderKey)}};
  Instant confirmed_at = Clock::now();
  Instant next_beat = confirmed_at + kBeatEvery;
  Duration beat_timeout = kCallTimeout;
  bool beat_failed = false;
  while (sleep_until(next_beat)) {
    const Instant now = Clock::now();
    // After a pause of this process, one call shows whether the place was kept.
    const Instant limit = std::max(confirmed_at + patience(), now + kBeatEvery);
    try {
      // On a slow disk beats land after their timeout. A read, which needs no disk, then confirms the place.
      const bool kept = beat_failed || !options_.is_working()
                            ? etcd_.commit(check, limit).succeeded
                            : etcd_.commit(beat, std::min(limit, now + beat_timeout)).succeeded;
      if (!kept) return spdlog::warn("another coordinator has taken over as the scheduler");
      confirmed_at = Clock::now();
      beat_timeout = std::max(kCallTimeout, 3 * (confirmed_at - now));
      next_beat = now + (std::exchange(beat_failed, false) ? kPollPeriod : kBeatEvery);
    } catch (const std::exception& error) {
      if (Clock::now() >= confirmed_at + patience()) return spdlog::warn("standing down: {}", error.what());
      beat_failed = true;
      next_beat = now + kPollPeriod;
    }
  }
}

void Election::resign(const Term& term) {
  try {
    etcd_.commit({.when = term.fence, .then = {TransactionOp::erase(kLeaderKey)}}, Clock::now() + kCallTimeout / 2);
  } catch (const Error& error) {
    spdlog::info("stopping without handing over: {}", error.what());
  }
}

void Election::publish(const std::optional<ElectedMember>& leader, const std::optional<Term>& term) {
  const std::lock_guard lock(mutex_);
  term_ = term;
  leader_ = leader;
}

Duration Election::patience() const { return kStandDownAfter * (etcd_.options().endpoints.size() == 1 ? 4 : 1); }

bool Election::sleep_until(Instant time) {
  std::unique_lock lock(mutex_);
  return !wake_.wait_until(lock, time, [this] { return stopping_; });
}

}  // namespace loomsplit::state
