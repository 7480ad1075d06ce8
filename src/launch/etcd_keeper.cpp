#include "launch/etcd_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "launch/etcd_upgrade.h"
#include "launch/extra_voter.h"
#include "launch/kept_data.h"
#include "launch/store_probe.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kTickPeriod = 1s;
constexpr Duration kLongestRest = 3s;  // The others go by this keeper's calls.
constexpr Duration kSealCheckPeriod = 20s;
constexpr Duration kWitnessGrace = 3s;
constexpr Duration kStopGrace = 1s;      // Enough to hand over etcd's leadership. Killing it loses nothing.
constexpr Duration kTimeToResume = 10s;  // The others must first have called this keeper again.
constexpr Duration kSettledAge = 30s;
constexpr Duration kTimeToCatchUp = 10min;
constexpr int kHopelessCrashes = 3;
constexpr char kLogWentBack[] = "etcd's log has gone back since it was judged, so it is judged again";

state::EtcdOptions keeper_options(const Config& config, const std::vector<CoordinatorRef>& members) {
  state::EtcdOptions options = config.etcd_options(members);
  options.timeout = 3s;
  return options;
}

CoordinatorRef voter_of(const Config& config, const state::Member& member) {
  const std::vector<CoordinatorRef> voters = config.voters();
  const auto found = std::ranges::find(voters, member.peer_url, etcd_peer_url);
  require(found != voters.end(), "etcd has the member {}, which isn't configured", member.peer_url);
  return *found;
}

/// etcd's leader sends its whole database to a member that joins, so it must be one of the `intact`.
void make_intact_member_lead(const Config& config, const std::vector<net::Address>& intact) {
  state::Membership own(keeper_options(config, {*config.own_voter()}));
  const std::vector<state::Member> members = own.list();
  const auto is_intact = [&](const state::Member& member) {
    return !member.learner && std::ranges::count(intact, voter_of(config, member).at(&Ports::etcd)) > 0;
  };
  const auto leader = std::ranges::find(members, own.leader(), &state::Member::id);
  const auto successor = std::ranges::find_if(members, is_intact);
  require(leader != members.end() && successor != members.end(), "etcd has no leader with intact records");
  if (is_intact(*leader)) return;
  state::Membership(keeper_options(config, {voter_of(config, *leader)})).hand_leadership_to(successor->id);
}

bool a_silent_one_runs(const Config& config, std::span<const MemberState> peers) {
  return std::ranges::any_of(config.coordinators, [&](const CoordinatorRef& other) {
    const bool is_silent = other.name != config.name && std::ranges::count(peers, other.name, &MemberState::name) == 0;
    return is_silent && store_answers(config, {other.name, other.at(&Ports::store)});
  });
}

/// A panic's last line names the package that started the goroutine. Damaged files and disk errors end etcd elsewhere.
bool is_raft_panic(const Exit& exit) { return exit.description.find("/raft/") != std::string::npos; }

bool is_unborn(const Config& config, const MemberState& self) {
  return self.mark_of(self.name) == 0 && LogReader(etcd_log_folder(config)).catch_up().end.index == 0;
}

/// Whether one of `members` has all that this log ends with, so that nothing is lost with it.
bool is_only_behind(const Config& config, const std::vector<CoordinatorRef>& members) try {
  const std::optional<LogStretch> end = last_entries(etcd_log_folder(config));
  return end && std::ranges::any_of(members, [&](const auto& one) { return confirms_entries(config, one, *end); });
} catch (const std::exception&) {
  return false;
}

/// Once all members have a newer series, etcd raises the cluster's version, and an older one can't join.
void check_may_join(const EtcdRelease& own, std::span<const MemberState> members) {
  const auto is_newer = [&](const MemberState& member) {
    return !member.etcd.empty() && EtcdRelease::parse(member.etcd) >= EtcdRelease{own.major, own.minor + 1};
  };
  require(!std::ranges::all_of(members, is_newer),
          "etcd {} can't join the others' {}. Install that here, and see `loomsplit upgrade-etcd --help`", own.name(),
          members.front().etcd);
}

/// A joining etcd looks up every member's name, and goes on after 30 s without those that are unknown. But Go 1.19's
/// own resolver makes it panic on one if the system has only `/etc/hosts`, and the C library's doesn't.
Command with_system_resolver(Command etcd) {
  etcd.arguments.front() = std::exchange(etcd.program, "/bin/sh");
  etcd.arguments.insert(etcd.arguments.begin(), {"sh", "-c", R"(export GODEBUG=netdns=cgo; exec "$0" "$@")"});
  return etcd;
}

/// Of those that the disks of `member`'s history have for this coordinator.
uint64_t highest_mark(const MemberState& self, std::span<const MemberState> peers, const MemberState& member) {
  const auto mark_on = [&](const MemberState& disk) {
    return share_history(disk, member) ? disk.mark_of(self.name) : 0;
  };
  uint64_t highest = mark_on(self);
  for (const MemberState& peer : peers) highest = std::max(highest, mark_on(peer));
  return highest;
}

}  // namespace

bool commits(const Config& config, const std::vector<CoordinatorRef>& members) {
  try {
    state::Membership(keeper_options(config, members)).commit_idle_entry();
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool answers(const Config& config) {
  try {
    state::Etcd(keeper_options(config, {*config.own_voter()})).size(Clock::now() + kTickPeriod / 4);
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
      if (etcd_) return;
      witness_.set_trouble(fmt::format("can't start its etcd: {}", error.what()));
      witness_.set_shielded(false);
    }
  };
  while (!stop.stop_requested()) {
    witness_.note_step();
    attempt([this] { etcd_ ? watch() : try_to_start(); });
    std::this_thread::sleep_for(50ms);
  }
  if (!etcd_) return;
  stop_etcd();
  attempt([this] { tick(); });
}

void EtcdKeeper::try_to_start() {
  if (!backoff_.due()) return;
  if (!std::exchange(log_is_doubted_, true)) witness_.doubt_log();
  if (witness_.is_swapped()) take_other_disk();
  // Joining on a bare mount point would condemn the real disk, and what is written there vanishes under the mount.
  require(!disk_is_away_, "{} has lost its data. Is the disk mounted? If it is meant to be empty, restart this machine",
          config_.data.string());
  discard_stillborn_log();
  const bool waited = Clock::now() - started_ > kWitnessGrace, has_just_begun = Clock::now() - started_ < kTickPeriod;
  const std::vector<MemberState> peers = exchange();
  const MemberState self = witness_.state();
  if (self.extra_voter != voter_) {
    config_ = with_voter(config_, self.extra_voter);
    voter_ = self.extra_voter;
    return;
  }
  const StartDecision decision =
      decide({.self = self,
              .peers = peers,
              .voters = config_.voters().size(),
              .is_extra = !config_.own_coordinator(),
              .proposer = config_.name == std::ranges::min(config_.coordinators, {}, &CoordinatorRef::name).name,
              .waited = waited,
              .keeps_crashing = crashes_ >= kHopelessCrashes ||
                                (unreadable_since_ && Clock::now() > *unreadable_since_ + kSettledAge),
              .others_commit = [&] { return commits(config_, others(peers)); },
              .a_silent_one_runs =
                  [&] { return must_give_way(self, witness_.recently_heard()) || a_silent_one_runs(config_, peers); },
              .has_just_begun = has_just_begun});
  const bool keeps_its_turn = decision.action == StartDecision::wait && Clock::now() < ended_at_ + kTimeToResume;
  if (decision.action != StartDecision::resume && !keeps_its_turn) witness_.set_shielded(false);
  switch (decision.action) {
    case StartDecision::wait:
      if (waited && Clock::now() > ended_at_ + kWitnessGrace) {
        witness_.set_trouble("waits: " + decision.reason);
        report("waiting: " + decision.reason);
      }
      return witness_.remember();
    case StartDecision::found:
      return found(decision, peers);
    case StartDecision::resume:
      return resume(decision.term);
    case StartDecision::rejoin:
      if (!std::exchange(said_it_rejoins_, true)) report(decision.reason + "; joining afresh");
      return rejoin(peers);
    case StartDecision::recover:
      report(decision.reason);
      return recover();
  }
}

/// Nothing that was thought of the last disk applies to this one.
void EtcdKeeper::take_other_disk() {
  spdlog::warn("{}: {} is not as it was left; starting over with what is there", config_.name, config_.data.string());
  admit_etcd(config_);
  witness_.reload();
  const MemberState self = witness_.state();
  disk_is_away_ = !self.has_log && self.founders.empty();
  crashes_ = 0;
  differs_ = may_be_contradicted_ = has_agreed_ = false;
}

/// A first start that was cut short can leave a log that names no member. It has had no vote, so it is made again.
void EtcdKeeper::discard_stillborn_log() {
  if (const MemberState self = witness_.state(); self.has_log && !self.old && is_unborn(config_, self)) {
    set_aside_replaced(config_);
  }
}

void EtcdKeeper::resume(uint64_t term) {
  has_opened_log_ = false;
  LogSummary judged;
  try {
    if (!unreadable_since_) unreadable_since_ = Clock::now();
    check_seal();
    rewrite_log(etcd_log_folder(config_));
    if (term > 0 && !witness_.state().old) abstain_through(etcd_log_folder(config_), term);
    judged = LogReader(etcd_log_folder(config_)).catch_up();
    unreadable_since_.reset();
    if (const MemberState told = witness_.state(); judged.end < told.log_end || judged.term < told.term) {
      spdlog::warn("{}: {}", config_.name, kLogWentBack);
      return witness_.doubt_log();
    }
    // The witnesses hear of this start before it can promise anything.
    tick();
    // It may confirm a change and crash before the next tick, and a recovery must still give way to that.
    witness_.note_work();
    witness_.remember();
  } catch (const Error&) {
    witness_.set_failing(true);  // The others mustn't wait for a full disk to go first.
    throw;
  }
  witness_.set_failing(crashes_ > 0);
  if (!witness_.state().old) launch({.members = config_.voters(), .exists = true}, judged);
}

void EtcdKeeper::found(const StartDecision& decision, std::span<const MemberState> peers) {
  if (std::ranges::all_of(peers, [](const MemberState& peer) { return peer.founders.empty(); }))
    require_empty_store(config_);
  witness_.update([&](MemberState& self) { self.founders = decision.founders; });
  std::vector<CoordinatorRef> members = config_.voters();
  std::erase_if(members, [&](const CoordinatorRef& member) { return !decision.founders.contains(member.name); });
  launch({.members = members, .token = absl::StrJoin(decision.founders, "-", absl::PairFormatter("-"))});
}

// Every step may be cut short and done again. The old member goes first, which never costs the others their majority.
void EtcdKeeper::rejoin(std::span<const MemberState> peers) {
  const std::vector<MemberState> members = current_members(witness_.state(), peers);
  const MemberState& member = members.at(0);
  check_may_join(program_.release, members);
  differs_ = differs_ ||
             (may_be_contradicted_ && !has_agreed_ && !witness_.state().old && !is_only_behind(config_, others(peers)));
  witness_.update([](MemberState& self) { self.old = true; });
  const std::string own_url = etcd_peer_url(*config_.own_voter());
  state::Membership membership(keeper_options(config_, others(peers)));
  make_way(membership, peers);
  set_data_aside(member, peers);

  InitialCluster initial{.exists = true};
  uint64_t learner = 0;
  for (const state::Member& each : membership.add_learner(own_url)) {
    initial.members.push_back(voter_of(config_, each));
    if (each.peer_url == own_url) learner = each.id;
  }
  witness_.update([&](MemberState& self) {
    const uint64_t mark = highest_mark(self, peers, member) + kRejoinLeap;
    self = {.name = self.name,
            .disk = self.disk,
            .founders = member.founders,
            .marks = member.marks,
            .learner = learner,
            .etcd = self.etcd,
            .history = member.history,
            .worked_at = self.now,
            .extra_voter = self.extra_voter,
            .clock_leads = self.clock_leads,
            .now = self.now,
            .build = self.build,
            .retention = self.retention,
            .admin_token_hash = self.admin_token_hash,
            .process = self.process};
    self.marks[self.name] = mark;
  });
  crashes_ = 0;
  launch(initial);
}

/// Removes this coordinator's old member. etcd allows one learner, so another that gets nowhere must go too. Its keeper
/// begins again when it notices.
void EtcdKeeper::make_way(state::Membership& membership, std::span<const MemberState> peers) {
  const std::vector<state::Member> members = membership.list();
  const auto is_own = [&](const state::Member& one) { return one.peer_url == etcd_peer_url(*config_.own_voter()); };
  for (const state::Member& member : members) {
    if (!member.learner || is_own(member)) continue;
    auto& [url, since] = learner_in_the_way_;
    if (std::exchange(url, member.peer_url) != member.peer_url) since = Clock::now();
    const bool runs =
        std::ranges::any_of(peers, [&](const MemberState& peer) { return peer.running && peer.learner == member.id; });
    if (Clock::now() < since + (runs ? kTimeToCatchUp : kWitnessGrace)) {
      fail(ErrorKind::refused, "{} is catching up, and only one may at a time", voter_of(config_, member).name);
    }
    membership.remove(member.id);
  }
  learner_in_the_way_ = {};
  if (const auto own = std::ranges::find_if(members, is_own); own != members.end()) membership.remove(own->id);
}

void EtcdKeeper::set_data_aside(const MemberState& member, std::span<const MemberState> peers) {
  const MemberState self = witness_.state();
  if (self.learner != 0 && share_history(self, member)) {
    fs::remove_all(etcd_data(config_));  // Only a part of the others' data, which must not displace what was kept.
  } else if (self.has_log && (differs_ || would_lose_work(self, member))) {
    state::Etcd etcd(keeper_options(config_, others(peers)));
    forbid_collection(config_, etcd);
    set_aside_differing(config_);
  } else {
    set_aside_replaced(config_);
  }
  differs_ = may_be_contradicted_ = has_agreed_ = false;
}

void EtcdKeeper::recover() {
  rewrite_log(etcd_log_folder(config_));
  commit_every_entry(etcd_log_folder(config_));
  witness_.update([&](MemberState& self) {
    for (const CoordinatorRef& member : config_.voters()) self.marks[member.name] += kRejoinLeap;
    self.history = started_by(self);
    self.worked_at = self.now;
    self.old = false;
    self.learner = 0;
    self.joined_at = {};  // It may be from a log that was given up.
  });
  exchange();
  launch({.members = {*config_.own_voter()}}, {}, /*force_new_cluster=*/true);
}

void EtcdKeeper::launch(const InitialCluster& initial, const LogSummary& judged, bool force_new_cluster) {
  check_not_replaced(program_);
  Command command = etcd_command(program_, config_, initial, log_);
  if (force_new_cluster) command.arguments.push_back("--force-new-cluster");
  const MemberState self = witness_.state();
  if (self.shielded) command = shielded_from_snapshots(command);
  if (self.learner != 0) command = with_system_resolver(command);
  if (config_.voters().size() == 3) log_watch_.emplace(etcd_log_folder(config_), judged);
  if (judged.file.empty()) {
    etcd_.emplace(command);
  } else {
    gate_.emplace(config_, judged).start(etcd_, command);
  }
  has_opened_log_ = said_it_rejoins_ = log_is_doubted_ = false;
  forbids_collection_.reset();
  unreadable_since_.reset();
  witness_.set_trouble(witness_.state().learner == 0 ? "" : "is catching up, and doesn't vote yet");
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
    if (exit->signal == 0) ++crashes_;
    may_be_contradicted_ |= is_raft_panic(*exit);
    witness_.set_failing(crashes_ > 0);
    backoff_.note_exit(etcd_->age());
    return end_etcd();
  }
  if (gate_ && gate_->log_went_back()) {
    spdlog::warn("{}: {}", config_.name, kLogWentBack);
    return end_etcd();
  }
  if (log_watch_ && has_opened_log_) log_watch_->look_at(etcd_->id());
  if (etcd_->age() > kSettledAge) witness_.set_failing(false);
  if (Clock::now() < next_tick_) return;
  next_tick_ = Clock::now() + kTickPeriod;
  if (witness_.is_swapped()) return end_etcd();
  has_opened_log_ = has_opened_log_ || answers(config_);
  if (has_opened_log_) witness_.note_acceptance();
  const std::vector<MemberState> peers = tick();
  look_for_damage(peers);
  const MemberState self = witness_.state();
  // A recovered etcd tells any other that can call it that it has been expelled.
  if (is_superseded(self, peers, config_.voters().size()) || must_give_way(self, witness_.recently_heard())) {
    spdlog::warn("{}: the disk has turned out to be out of date or damaged; stopping etcd", config_.name);
    return end_etcd();
  }
  if (!etcd_) return;
  witness_.set_expects_voter(config_.voter && self.extra_voter == voter_ && has_opened_log_);
  if (self.extra_voter != voter_ && may_restart_for_voter(self, peers, config_.coordinators.size())) {
    spdlog::info("{}: restarting etcd, so that {} can join as the {} voter", config_.name, self.extra_voter.name,
                 ordinal_of_extra_voter(config_.coordinators.size()));
    return stop_etcd();
  }
  finish_joining(self, peers);
  tend_quota(self);
  tend_collection(peers);
}

/// Members defragment one at a time, each between two restarts. Of two that say so at once, at least one hears the
/// other, and tries again later.
void EtcdKeeper::tend_quota(const MemberState& self) {
  using enum QuotaWatch::Member;
  if (self.learner != 0 || self.recovering) return;
  if (self.shielded && !has_opened_log_ && etcd_->age() < kSettledAge) return;
  if (!quota_watch_) {
    quota_watch_.emplace(config_, self.shielded ? shielded : exposed, self.shielded ? 0s : quota_rest_,
                         is_due_to_defragment_);
  }
  if (!quota_watch_->has_ended()) return;
  if (self.shielded) {
    quota_rest_ = rest_after(etcd_->age());
    return end_etcd();
  }
  const auto is_free = [&] {
    const std::vector<MemberState> peers = exchange();
    const auto is_busy = [](const MemberState& peer) { return peer.shielded || peer.leaving; };
    const bool could_resume = log_watch_ || is_informed(witness_.state(), peers, config_.voters().size());
    return works_with(peers) && could_resume && std::ranges::none_of(peers, is_busy);
  };
  if (!is_free()) return;
  absl::Cleanup withdraw = [this] { witness_.set_shielded(false); };
  witness_.set_shielded(true);
  if (!is_free()) return;
  spdlog::warn("{}: etcd is at its quota; restarting it to defragment", config_.name);
  end_etcd(/*to_be_shielded=*/true);
  std::move(withdraw).Cancel();
}

void EtcdKeeper::look_for_damage(std::span<const MemberState> peers) {
  // A running member doesn't read its log, so it goes on for as long as the others need it.
  if (Clock::now() >= next_seal_check_ && others(peers).size() > counted_voters() / 2) check_seal();
  if (const MemberState self = witness_.state(); self.learner != 0 || self.recovering) return;
  if (!auditor_) auditor_.emplace(config_);
  const state::Finding finding = auditor_->verdict();
  differs_ = finding.kind == state::Finding::outvoted;
  has_agreed_ |= finding.sound_records > 0;
  std::string trouble;
  if (finding.kind == state::Finding::disputed) {
    trouble = fmt::format("finds that {}, and no majority shows which copy is right", finding.detail);
  } else if (finding.kind == state::Finding::wrong) {
    trouble = fmt::format("finds that {}, and takes the others' copy once they can do without it", finding.detail);
  } else if (const std::optional<fs::path> kept = differing_data(config_)) {
    trouble = fmt::format(
        "had other records than the majority, and took theirs. If runs or uploads are missing, `loomsplit recover` can "
        "go back to {}; otherwise delete that, since the store frees no room meanwhile",
        kept->string());
  }
  if (!trouble.empty()) report(trouble);
  witness_.set_trouble(trouble);
  if (differs_ || may_leave(finding)) condemn(finding.detail);
  if (finding.kind == state::Finding::silent) {
    spdlog::warn("{}: etcd doesn't answer, though the others do: {}", config_.name, finding.detail);
    crashes_ = kHopelessCrashes;
    may_be_contradicted_ = true;
    end_etcd();
  }
}

/// Members with damaged records leave one at a time, since each can come back only through a majority. Of two that say
/// so at once, at least one hears the other, and the earlier name goes first.
bool EtcdKeeper::may_leave(const state::Finding& finding) {
  witness_.set_leaving(finding.kind == state::Finding::wrong);
  if (finding.kind != state::Finding::wrong) return false;
  const std::vector<MemberState> peers = exchange();
  const auto goes_first = [&](const MemberState& peer) { return peer.leaving && peer.name < config_.name; };
  if (fellow_voters(witness_.state(), peers) <= counted_voters() / 2 || std::ranges::any_of(peers, goes_first)) {
    witness_.set_leaving(false);
    return false;
  }
  if (std::ranges::any_of(peers, &MemberState::leaving)) return false;
  make_intact_member_lead(config_, finding.intact);
  return true;
}

void EtcdKeeper::check_seal() {
  next_seal_check_ = Clock::now() + kSealCheckPeriod;
  if (!witness_.state().seal.holds(etcd_log_folder(config_))) condemn("etcd's log has lost or changed entries");
}

void EtcdKeeper::condemn(const std::string& cause) {
  spdlog::error("{}: this disk is damaged: {}", config_.name, cause);
  witness_.update([](MemberState& self) { self.old = true; });
}

std::vector<MemberState> EtcdKeeper::exchange() {
  const std::vector<CoordinatorRef> voters = config_.voters();
  std::vector<MemberState> peers = witness_.exchange();
  std::erase_if(peers, [&](const MemberState& peer) {
    return std::ranges::count(voters, peer.name, &CoordinatorRef::name) == 0;
  });
  return peers;
}

std::vector<MemberState> EtcdKeeper::tick() {
  const Instant start = Clock::now();
  try {
    witness_.update([&](MemberState& self) {
      if (!self.has_log || self.old || is_unborn(config_, self)) return;
      ++self.marks[self.name];
      if (has_opened_log_) self.seal = self.seal.extended(etcd_log_folder(config_));
    });
  } catch (const Error&) {
    exchange();  // The others go by whom this one reaches, even if its disk is full.
    throw;
  }
  // A slow disk is needed for better things.
  next_tick_ = std::max(next_tick_, Clock::now() + std::min<Duration>(9 * (Clock::now() - start), kLongestRest));
  std::vector<MemberState> peers = exchange();
  if (works_with(peers)) {
    witness_.note_work();
    const MemberState own = witness_.state();
    const History next = settled(own, peers, config_.voters().size());
    if (next.tentative != own.history.tentative || next.awaits_disks != own.history.awaits_disks) {
      witness_.update([&](MemberState& self) { self.history = next; });
      peers = exchange();
    }
  }
  return peers;
}

size_t EtcdKeeper::counted_voters() const { return launch::counted_voters(witness_.state(), config_.voters().size()); }

bool EtcdKeeper::works_with(std::span<const MemberState> peers) const {
  const MemberState self = witness_.state();
  return self.running && self.learner == 0 && !self.old && fellow_voters(self, peers) >= counted_voters() / 2;
}

/// `loomsplit recover` forbids it too, which this ends once a majority has joined.
void EtcdKeeper::tend_collection(std::span<const MemberState> peers) {
  const bool forbid = differing_data(config_).has_value();
  if (forbids_collection_ == forbid || !works_with(peers) || !witness_.state().history.takes_changes()) return;
  state::Etcd etcd(keeper_options(config_, {*config_.own_voter()}));
  forbid ? forbid_collection(config_, etcd) : allow_collection(config_, etcd);
  forbids_collection_ = forbid;
}

void EtcdKeeper::finish_joining(const MemberState& self, std::span<const MemberState> peers) {
  if (self.recovering) {
    if (!commits(config_, {*config_.own_voter()})) return;
    witness_.update([](MemberState& next) { next.recovering = false; });
    witness_.set_running(true);
    spdlog::info("{}: recovered; the other coordinators can now join", config_.name);
  }
  if (self.learner == 0 || others(peers).empty()) return;
  state::Membership membership(keeper_options(config_, others(peers)));
  const std::vector<state::Member> members = membership.list();
  const auto own = std::ranges::find(members, self.learner, &state::Member::id);
  if (own == members.end()) {
    if (etcd_->age() > kWitnessGrace) witness_.update([](MemberState& next) { next.old = true; });  // See `make_way`.
    return;
  }
  if (own->learner) membership.promote(self.learner);
  // etcd saves its commit index only along with a later entry. Until then, a restart would undo the promotion.
  if (!commits(config_, others(peers))) return;
  if (config_.voter && !commits(config_, {*config_.own_voter()})) return;  // For `joined_at`.
  witness_.update([&](MemberState& next) {
    next.learner = 0;
    next.joined_at = LogReader(etcd_log_folder(config_)).catch_up().end;
  });
  witness_.set_trouble("");
  spdlog::info("{}: etcd has caught up, and votes again", config_.name);
  next_tick_ = Clock::now();
}

void EtcdKeeper::stop_etcd() {
  // A new log is watched only from the first look, and no tick may have come since etcd began to serve.
  if (log_watch_ && (has_opened_log_ || answers(config_))) log_watch_->look_at(etcd_->id());
  etcd_->ask_to_stop();
  for (const Instant limit = Clock::now() + kStopGrace; !etcd_->exit() && Clock::now() < limit;) {
    std::this_thread::sleep_for(5ms);
  }
  end_etcd();
}

void EtcdKeeper::end_etcd(bool to_be_shielded) {
  gate_.reset();
  etcd_.reset();
  ended_at_ = Clock::now();
  if (quota_watch_) is_due_to_defragment_ = quota_watch_->is_due();
  quota_watch_.reset();
  witness_.set_shielded(to_be_shielded);
  auditor_.reset();
  witness_.set_running(false);
  witness_.set_expects_voter(false);
  witness_.set_leaving(false);
  if (log_watch_) entrust_log();
  log_watch_.reset();
}

void EtcdKeeper::entrust_log() try {
  if (const std::optional<LogSummary> log = std::move(*log_watch_).log_as_left()) witness_.entrust(*log);
} catch (const std::exception& error) {
  report(error.what());
}

std::vector<CoordinatorRef> EtcdKeeper::others(std::span<const MemberState> peers) const {
  const std::vector<MemberState> current = current_members(witness_.state(), peers);
  std::vector<CoordinatorRef> members;
  std::ranges::copy_if(config_.voters(), std::back_inserter(members), [&](const CoordinatorRef& member) {
    return std::ranges::count(current, member.name, &MemberState::name) > 0;
  });
  return members;
}

void EtcdKeeper::report(const std::string& message) {
  if (std::exchange(last_report_, message) != message) spdlog::warn("{}: {}", config_.name, message);
}

}  // namespace loomsplit::launch
