#include "launch/etcd_keeper.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <ctime>

#include "base/file.h"
#include "state/membership.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kTickPeriod = 1s;
constexpr Duration kSealCheckPeriod = 20s;
constexpr Duration kWitnessGrace = 3s;
constexpr Duration kStopGrace = 1s;  // Enough to hand over etcd's leadership. Killing it loses nothing.
constexpr Duration kSettledAge = 30s;
constexpr int kHopelessCrashes = 3;

state::EtcdOptions keeper_options(const Config& config, const std::vector<CoordinatorRef>& members) {
  state::EtcdOptions options = config.etcd_options(members);
  options.timeout = 3s;
  return options;
}

/// Data that differed from the others' may hold the only copy of a change, so no later replacement removes it.
fs::path differing_data(const Config& config) { return config.data / "etcd" / "differed"; }

/// Keeps the last data of its kind for an operator's eyes.
void set_aside(const fs::path& data, const fs::path& place) {
  if (!fs::exists(data)) return;
  fs::remove_all(place);
  fs::rename(data, place);
  sync_directory(data.parent_path());
}

bool answers(const Config& config) {
  try {
    state::Etcd(keeper_options(config, {*config.own_coordinator()})).size(Clock::now() + kTickPeriod / 4);
    return true;
  } catch (const Error&) {
    return false;
  }
}

uint64_t highest_mark(const std::string& name, const MemberState& self, std::span<const MemberState> peers) {
  uint64_t highest = self.mark_of(name);
  for (const MemberState& peer : peers) highest = std::max(highest, peer.mark_of(name));
  return highest;
}

}  // namespace

bool commits(const Config& config, const std::vector<CoordinatorRef>& members) {
  try {
    state::Etcd(keeper_options(config, members)).put("keeper/barrier", "");
    return true;
  } catch (const Error&) {
    return false;
  }
}

EtcdKeeper::EtcdKeeper(EtcdProgram program, const Config& config, fs::path log)
    : program_(std::move(program)),
      config_(config),
      log_(std::move(log)),
      witness_(config),
      thread_([this](std::stop_token stop) { run(stop); }) {}

void EtcdKeeper::run(const std::stop_token& stop) {
  const auto attempt = [this](auto action) {
    try {
      action();
    } catch (const std::exception& error) {
      report(error.what());
    }
  };
  while (!stop.stop_requested()) {
    attempt([this] { etcd_ ? watch() : try_to_start(); });
    std::this_thread::sleep_for(50ms);
  }
  if (!etcd_) return;
  etcd_->ask_to_stop();
  for (const Instant limit = Clock::now() + kStopGrace; !etcd_->exit() && Clock::now() < limit;) {
    std::this_thread::sleep_for(5ms);
  }
  end_etcd();
  attempt([this] { tick(); });
}

void EtcdKeeper::try_to_start() {
  if (!backoff_.due()) return;
  const bool waited = Clock::now() - started_ > kWitnessGrace;
  const std::vector<MemberState> peers = witness_.exchange();
  const StartDecision decision =
      decide({.self = witness_.state(),
              .peers = peers,
              .coordinators = config_.coordinators.size(),
              .proposer = config_.name == std::ranges::min(config_.coordinators, {}, &CoordinatorRef::name).name,
              .waited = waited,
              .keeps_crashing = crashes_ >= kHopelessCrashes,
              .others_commit = [&] { return commits(config_, others(peers)); }});
  const bool is_stuck = decision.action == StartDecision::wait && waited;
  witness_.set_trouble(is_stuck ? "waits: " + decision.reason : "");
  switch (decision.action) {
    case StartDecision::wait:
      witness_.remember();
      if (is_stuck) report("waiting: " + decision.reason);
      return;
    case StartDecision::found:
      return found(decision);
    case StartDecision::resume:
      check_seal();
      // The witnesses hear of this start before it can promise anything.
      tick();
      if (!witness_.state().old) launch({.members = config_.coordinators, .exists = true});
      return;
    case StartDecision::rejoin:
      report(decision.reason + "; joining afresh");
      return rejoin(decision, peers);
    case StartDecision::recover:
      report(decision.reason);
      return recover(peers);
  }
}

void EtcdKeeper::found(const StartDecision& decision) {
  witness_.update([&](MemberState& self) { self.founders = decision.founders; });
  launch({.members = config_.coordinators, .token = absl::StrJoin(decision.founders, "-", absl::PairFormatter("-"))});
}

// Every step may be cut short and done again. The old member goes first, which never costs the others their majority.
void EtcdKeeper::rejoin(const StartDecision& decision, std::span<const MemberState> peers) {
  // etcd also gives up on a sound log that contradicts the leader's.
  differs_ = differs_ || (crashes_ >= kHopelessCrashes && !witness_.state().old);
  witness_.update([](MemberState& self) { self.old = true; });
  const std::string own_url = etcd_peer_url(*config_.own_coordinator());
  state::Membership membership(keeper_options(config_, others(peers)));
  for (const state::Member& member : membership.list()) {
    if (member.peer_url == own_url) membership.remove(member.id);
  }
  set_aside(etcd_data(config_), differs_ && !fs::exists(differing_data(config_)) ? differing_data(config_)
                                                                                 : config_.data / "etcd" / "replaced");
  differs_ = false;

  InitialCluster initial{.exists = true};
  uint64_t learner = 0;
  for (const state::Member& member : membership.add_learner(own_url)) {
    const auto known = std::ranges::find(config_.coordinators, member.peer_url, etcd_peer_url);
    require(known != config_.coordinators.end(), "etcd has the member {}, which isn't configured", member.peer_url);
    initial.members.push_back(*known);
    if (member.peer_url == own_url) learner = member.id;
  }
  witness_.update([&](MemberState& self) {
    const uint64_t mark = highest_mark(self.name, self, peers) + kRejoinLeap;
    self = {.name = self.name,
            .disk = self.disk,
            .founders = decision.founders,
            .learner = learner,
            .etcd = self.etcd,
            .build = self.build};
    self.marks[self.name] = mark;
  });
  crashes_ = 0;
  launch(initial);
}

void EtcdKeeper::recover(std::span<const MemberState> peers) {
  // A backup knows nothing of the recoveries since it was taken, and the other disks do. Only the date can outrank
  // them. If it is wrong, those disks stay the cluster's, and this one joins them.
  const uint64_t least = std::clamp<int64_t>(std::time(nullptr), 0, UINT32_MAX) * kRecoveryMarksPerSecond;
  witness_.update([&](MemberState& self) {
    for (const CoordinatorRef& member : config_.coordinators) {
      self.marks[member.name] = std::max(highest_mark(member.name, self, peers) + kRecoveryLeap, least);
    }
    self.old = false;
    self.learner = 0;
  });
  witness_.exchange();
  launch({.members = {*config_.own_coordinator()}}, /*force_new_cluster=*/true);
}

void EtcdKeeper::launch(const InitialCluster& initial, bool force_new_cluster) {
  check_not_replaced(program_);
  Command command = etcd_command(program_, config_, initial, log_);
  if (force_new_cluster) command.arguments.push_back("--force-new-cluster");
  etcd_.emplace(command);
  has_opened_log_ = false;
  // Nobody may join before the recovery is recorded as done, since doing it again would expel them.
  witness_.set_running(!force_new_cluster);
  next_tick_ = Clock::now() + kTickPeriod / 4;
  next_seal_check_ = Clock::now() + kSealCheckPeriod;
  if (!last_report_.empty()) spdlog::info("{}: starting etcd", config_.name);
  last_report_.clear();
}

void EtcdKeeper::watch() {
  if (const std::optional<Exit>& exit = etcd_->exit()) {
    spdlog::warn("{}: etcd {}", config_.name, exit->description);
    if (etcd_->age() > kSettledAge) crashes_ = 0;
    if (!exit->by_signal) ++crashes_;
    witness_.set_failing(crashes_ > 0);
    backoff_.note_exit(etcd_->age());
    return end_etcd();
  }
  if (etcd_->age() > kSettledAge) witness_.set_failing(false);
  if (Clock::now() < next_tick_) return;
  next_tick_ = Clock::now() + kTickPeriod;
  has_opened_log_ = has_opened_log_ || answers(config_);
  const std::vector<MemberState> peers = tick();
  look_for_damage(peers);
  const MemberState self = witness_.state();
  if (is_superseded(self, peers, config_.coordinators.size())) {
    spdlog::warn("{}: the disk has turned out to be out of date or damaged; stopping etcd", config_.name);
    return end_etcd();
  }
  if (etcd_) finish_joining(self, peers);
}

void EtcdKeeper::look_for_damage(std::span<const MemberState> peers) {
  // A running member doesn't read its log, so it goes on for as long as the others need it.
  if (Clock::now() >= next_seal_check_ && others(peers).size() > config_.coordinators.size() / 2) check_seal();
  if (const MemberState self = witness_.state(); self.learner != 0 || self.recovering) return;
  if (!auditor_) auditor_.emplace(config_);
  const state::Finding finding = auditor_->verdict();
  differs_ = finding.kind == state::Finding::outvoted;
  if (finding.kind == state::Finding::wrong || differs_) condemn(finding.detail);
  std::string trouble;
  if (finding.kind == state::Finding::disputed) {
    trouble = fmt::format("finds that {}, and no majority shows which copy is right", finding.detail);
  } else if (fs::exists(differing_data(config_))) {
    trouble = fmt::format(
        "had other records than the majority, and took theirs. If runs or uploads are missing, `loomsplit recover` can "
        "go back to {}; otherwise delete that",
        absl::CEscape(differing_data(config_).string()));
  }
  if (!trouble.empty()) report(trouble);
  witness_.set_trouble(trouble);
  if (finding.kind == state::Finding::silent) {
    spdlog::warn("{}: etcd doesn't answer, though the others do: {}", config_.name, finding.detail);
    crashes_ = kHopelessCrashes;
    end_etcd();
  }
}

void EtcdKeeper::check_seal() {
  next_seal_check_ = Clock::now() + kSealCheckPeriod;
  if (!witness_.state().seal.holds(etcd_log_folder(config_))) condemn("etcd's log has lost or changed entries");
}

void EtcdKeeper::condemn(const std::string& cause) {
  spdlog::error("{}: this disk is damaged: {}", config_.name, cause);
  witness_.update([](MemberState& self) { self.old = true; });
}

std::vector<MemberState> EtcdKeeper::tick() {
  const Instant start = Clock::now();
  witness_.update([&](MemberState& self) {
    if (!self.has_log || self.old) return;
    ++self.marks[self.name];
    if (has_opened_log_) self.seal = self.seal.extended(etcd_log_folder(config_));
  });
  // A slow disk is needed for better things.
  next_tick_ = std::max(next_tick_, start + 10 * (Clock::now() - start));
  return witness_.exchange();
}

void EtcdKeeper::finish_joining(const MemberState& self, std::span<const MemberState> peers) {
  if (self.recovering) {
    if (!commits(config_, {*config_.own_coordinator()})) return;
    witness_.update([](MemberState& next) { next.recovering = false; });
    witness_.set_running(true);
    spdlog::info("{}: recovered; the other coordinators can now join", config_.name);
  }
  if (self.learner == 0 || std::ranges::none_of(peers, &MemberState::running)) return;
  state::Membership membership(keeper_options(config_, others(peers)));
  const std::vector<state::Member> members = membership.list();
  const auto own = std::ranges::find(members, self.learner, &state::Member::id);
  if (own == members.end()) return;
  if (own->learner) membership.promote(self.learner);
  // etcd saves its commit index only along with a later entry. Until then, a restart would undo the promotion.
  if (!commits(config_, others(peers))) return;
  witness_.update([](MemberState& next) { next.learner = 0; });
  spdlog::info("{}: etcd has caught up, and votes again", config_.name);
}

void EtcdKeeper::end_etcd() {
  etcd_.reset();
  auditor_.reset();
  witness_.set_running(false);
}

std::vector<CoordinatorRef> EtcdKeeper::others(std::span<const MemberState> peers) const {
  std::vector<CoordinatorRef> members;
  std::ranges::copy_if(config_.coordinators, std::back_inserter(members), [&](const CoordinatorRef& member) {
    return std::ranges::any_of(peers,
                               [&](const MemberState& peer) { return peer.name == member.name && peer.running; });
  });
  return members;
}

void EtcdKeeper::report(const std::string& message) {
  if (std::exchange(last_report_, message) != message) spdlog::warn("{}: {}", config_.name, message);
}

}  // namespace loomsplit::launch
