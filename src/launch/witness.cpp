#include "launch/witness.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/codec.h"
#include "base/file.h"
#include "base/parallel.h"
#include "launch/etcd_command.h"
#include "launch/extra_voter.h"
#include "protocol/build.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kAnswerTimeout{700};
constexpr std::chrono::seconds kNewsHoldsFor{10};
constexpr std::chrono::seconds kLongestStep{15};
constexpr std::chrono::seconds kCommandsPatience{3};
constexpr std::chrono::seconds kCallsComeWithin{4};
/// Less than passes between the news of a recovery and its first answer.
constexpr std::chrono::milliseconds kPermissionHoldsFor{200};
constexpr std::string_view kOnlyAsking = "?";
constexpr std::string_view kAboutEntries = "#";  // A `LogStretch` follows.
const net::ChannelLimits kLimits{.max_message_bytes = 64 << 10, .max_queued_bytes = 1 << 20};

fs::path state_file(const Config& config) { return config.data / "etcd" / "standing.json"; }

int64_t wall_time() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()).time_since_epoch().count();
}

std::string random_id() { return absl::BytesToHexString(net::random_bytes(8)); }

Bytes read_saved(const Config& config) {
  return fs::exists(state_file(config)) ? read_file(state_file(config)) : Bytes();
}

void take_over(MemberState& state, const LogSummary& log) {
  std::tie(state.log_end, state.term, state.voters) = std::tie(log.end, log.term, log.voters);
  std::tie(state.last_change, state.change_sums) = std::tie(log.last_change, log.change_sums);
}

/// Leaves out what describes the moment, so that a start needs no write, which a full disk would refuse.
MemberState lasting_part(MemberState state) {
  state.has_log = state.running = state.has_started = state.has_voted = state.failing = state.leaving = false;
  state.shielded = state.expects_voter = state.is_settled_on_disk = false;
  state.now = 0;
  state.trouble.clear();
  state.build.clear();
  state.most_voters = MemberState().most_voters;
  state.retention = 0;
  state.admin_token_hash.clear();
  state.process.clear();
  state.reached.clear();
  state.followed.clear();
  state.trustee.clear();
  state.vouched.clear();
  take_over(state, {});
  return state;
}

MemberState load(const Config& config, ByteView saved) {
  const bool has_peers = config.coordinators.size() > 1;
  // Data whose history is unknown counts as old.
  MemberState state{.name = config.name, .disk = random_id(), .old = has_peers && has_log(config)};
  try {
    if (!saved.empty()) state = member_state_from_json(saved);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) fail(error.kind(), "{}: {}", state_file(config).string(), error.what());
    spdlog::warn("{}: {}", state_file(config).string(), error.what());
  }
  require(!has_peers || state.name == config.name, "{} holds the data of the coordinator {}, not of {}",
          config.data.string(), state.name, config.name);
  // Release 0.2.0 noted neither the recovery's id nor its time.
  if (state.recovering && !state.history.tentative) {
    state.now = wall_time();
    state.history = recovered_from(state, {}, {}, config.voters().size());
  }
  return lasting_part(std::move(state));
}

void write_state(const Config& config, ByteView text) {
  create_directories_durably(state_file(config).parent_path(), 0700);
  write_file_durably(state_file(config), text, 0600);
}

/// A replacement's folder may lack the edits that the others' have had.
void compare_settings(const MemberState& self, const auto& heard, coordinator::CoordinatorsHealth& health) {
  int for_the_token = 0;
  for (const auto& [name, news] : heard) {
    const MemberState& other = news.first;
    if (other.retention == 0) continue;
    health.longest_retention = std::max(health.longest_retention, other.retention);
    const bool shares_token = other.admin_token_hash == self.admin_token_hash;
    for_the_token += shares_token ? 1 : -1;
    if (shares_token && other.retention == self.retention) continue;
    health.troubles.push_back(fmt::format("the coordinators {} and {} differ in `{}`, in node.toml", self.name, name,
                                          shares_token ? "retention" : "admin_token_hash"));
  }
  health.admin_token_is_disputed = for_the_token <= 0;
}

struct Reply {
  net::RpcResult result;
  bool is_prompt = false;  ///< A machine that runs no keeper refuses at once.
};

std::future<Reply> ask(net::RpcClient& peer, ByteView request) {
  const auto reply = std::make_shared<std::promise<Reply>>();
  peer.start_call(request, kAnswerTimeout, [reply, asked = Clock::now()](net::RpcResult result) {
    reply->set_value({std::move(result), Clock::now() - asked < kAnswerTimeout * 9 / 10});
  });
  return reply->get_future();
}

}  // namespace

Witness::Witness(const Config& config)
    : config_(config), credentials_(config.member_credentials().among_coordinators()) {
  reload();
  const net::RpcServerOptions options{.address = config.listen_address(config.own_voter()->at(&Ports::keeper)),
                                      .credentials = credentials_,
                                      .max_threads = 4,
                                      .max_waiting = 64,
                                      .limits = kLimits};
  server_.emplace(options, [this](ByteView request) {
    if (request.empty()) return codec::encode(coordinators_health());
    if (request.starts_with(kAboutEntries)) {
      const auto stretch = codec::decode<LogStretch>(request.substr(kAboutEntries.size()));
      return codec::encode(has_committed(etcd_log_folder(config_), stretch));
    }
    if (request != kOnlyAsking) {
      const MemberState caller = hear(request);
      const std::lock_guard lock(mutex_);
      calls_[caller.name] = caller;
    }
    return to_json(answer());
  });
  for (const CoordinatorRef& peer : config.coordinators) {
    const net::Address address = peer.at(&Ports::keeper);
    if (peer.name != config.name) peers_.try_emplace(address, address, credentials_, kLimits);
  }
}

/// One that can't be reached is never adopted, so a wrong host or a closed port changes nothing.
void Witness::call_announced_voters() {
  const auto call = [&](const ExtraVoter& voter) {
    if (voter.name.empty() || voter.name == config_.name) return;
    const net::Address address{voter.host, voter.ports.at("keeper")};
    peers_.try_emplace(address, address, credentials_, kLimits);
  };
  const std::lock_guard lock(mutex_);
  if (!state_.extra_voter.name.empty()) return call(state_.extra_voter);
  for (const auto& [name, news] : heard_) call(news.first.extra_voter);
}

LogSummary Witness::read_log() {
  try {
    if (!log_) log_.emplace(etcd_log_folder(config_));
    return log_->catch_up();
  } catch (const std::exception& error) {
    spdlog::debug("{}: {}", config_.name, error.what());
    return {};
  }
}

bool Witness::is_swapped() const {
  const Bytes found = read_saved(config_);
  return found != saved_ && found != last_tried_;
}

void Witness::reload() {
  const Bytes saved = read_saved(config_);
  MemberState state = load(config_, saved);
  state.build = protocol::this_build();
  state.process = random_id();
  if (config_.own_coordinator()) {
    state.retention = to_seconds(make_policy(config_.settings).retention);
    state.admin_token_hash = absl::AsciiStrToLower(config_.api.admin_token_hash);
  }
  if (config_.voter) state.extra_voter = configured_voter(config_);
  log_.reset();
  take_over(state, read_log());
  {
    const std::lock_guard lock(mutex_);
    state.now = state_.now = wall_time();
    state.hear(state_);  // It is a witness like any other.
    state_ = std::move(state);
  }
  saved_ = last_tried_ = saved;
  remember();
}

void Witness::doubt_log() {
  log_.reset();
  const LogSummary log = read_log();
  const std::lock_guard lock(mutex_);
  take_over(state_, log);
  state_.process = fmt::format("{}.{}", keeper_of(state_.process), random_id());
  state_.trustee.clear();
}

void Witness::entrust(const LogSummary& log) {
  const std::vector<MemberState> peers = exchange();
  const auto trustee =
      std::ranges::find_if(peers, [](const MemberState& peer) { return peer.running && peer.learner == 0; });
  if (trustee == peers.end()) return;
  {
    const std::lock_guard lock(mutex_);
    if (state_.log_end != log.end || state_.term != log.term) return;
    state_.trustee = trustee->name;
  }
  const Bytes farewell = to_json(state());
  for (const CoordinatorRef& peer : config_.coordinators) {
    if (peer.name == trustee->name) ask(peers_.at(peer.at(&Ports::keeper)), farewell).wait();
  }
}

MemberState Witness::state() const {
  const bool started = fs::exists(config_.started_note), log = has_log(config_);
  const std::lock_guard lock(mutex_);
  MemberState state = state_;
  state.has_log = log;
  state.has_started = started;
  state.most_voters = kMostVoters;
  state.now = wall_time();
  state.followed.clear();
  state.vouched.clear();
  for (const auto& [peer, known] : acquaintances_) {
    if (known.is_followed(Clock::now())) state.followed.insert(peer);
    if (const std::string process = known.vouched_process(Clock::now()); !process.empty())
      state.vouched.insert(process);
  }
  return state;
}

MemberState Witness::answer() const {
  MemberState told = state();
  const std::lock_guard lock(mutex_);
  told.is_stuck = last_step_ && Clock::now() - *last_step_ > kLongestStep;
  if (told.is_stuck) told.trouble = "stands still. Does its disk hang?";
  return told;
}

void Witness::note_step(Instant now) {
  const std::lock_guard lock(mutex_);
  last_step_ = now;
}

void Witness::update(const std::function<void(MemberState&)>& change) {
  const MemberState before = state();
  MemberState next = before;
  change(next);
  if (is_swapped()) fail(ErrorKind::unavailable, "{} has changed. Is the disk mounted?", state_file(config_).string());
  save(to_json(lasting_part(next)));
  next.is_settled_on_disk = !next.history.tentative;

  // What was heard during the write must not be lost.
  const std::lock_guard lock(mutex_);
  next.hear(state_);
  next.old |= state_.old && !before.old;
  next.recovering &= state_.recovering;
  state_ = std::move(next);
}

void Witness::save(const Bytes& text) {
  if (text == saved_) return;
  last_tried_ = text;  // It may be renamed into place, with only the last sync failing.
  write_state(config_, text);
  saved_ = text;
}

void Witness::set_running(bool running) {
  if (running) log_.reset();
  const std::lock_guard lock(mutex_);
  state_.running = state_.has_voted = running;
  state_.is_accepted &= running;
  if (running) return;
  for (auto& [name, known] : acquaintances_) known.note_end_of_own_etcd();
}

void Witness::note_acceptance() {
  const std::lock_guard lock(mutex_);
  state_.is_accepted = true;
}

void Witness::set_failing(bool failing) {
  const std::lock_guard lock(mutex_);
  state_.failing = failing;
}

void Witness::set_leaving(bool leaving) {
  const std::lock_guard lock(mutex_);
  state_.leaving = leaving;
}

void Witness::set_shielded(bool shielded) {
  const std::lock_guard lock(mutex_);
  state_.shielded = shielded;
}

void Witness::set_expects_voter(bool expects) {
  const std::lock_guard lock(mutex_);
  state_.expects_voter = expects;
}

void Witness::note_work() {
  const std::lock_guard lock(mutex_);
  state_.worked_at = wall_time();
  state_.worked_mark = state_.mark_of(state_.name);
  state_.went_on_without.clear();
  for (const auto& [name, mark] : state_.marks) {
    if (name != state_.name && !acquaintances_[name].has_met()) state_.went_on_without.insert(name);
  }
}

void Witness::set_trouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  state_.trouble = std::move(trouble);
}

coordinator::CoordinatorsHealth Witness::coordinators_health() const {
  const std::lock_guard lock(mutex_);
  MemberState self = state_;
  self.now = wall_time();
  auto all = heard_;
  all[self.name] = {self, Clock::now()};
  std::vector<MemberState> peers;
  coordinator::CoordinatorsHealth coordinators_health;
  std::vector<std::string>& troubles = coordinators_health.troubles;
  size_t with_this_build = 0;
  for (const auto& [name, news] : all) {
    const auto& [state, heard_at] = news;
    self.builds.try_emplace(name, state.build);
    if (Clock::now() - heard_at > kNewsHoldsFor) continue;
    self.builds[name] = state.build;
    if (name != self.name) peers.push_back(state);
    const bool coordinates = std::ranges::count(config_.coordinators, name, &CoordinatorRef::name) > 0;
    const std::string who = fmt::format("the {} {}", coordinates ? "coordinator" : "voter", name);
    if (!state.trouble.empty()) troubles.push_back(fmt::format("{} {}", who, state.trouble));
    if (state.build != protocol::this_build()) troubles.push_back(who + " has another build");
    with_this_build += coordinates && state.build == protocol::this_build();
  }
  if (const std::string& voter = self.extra_voter.name; !voter.empty()) {
    const Instant heard_at = all.contains(voter) ? all.at(voter).second : started_;
    if (Clock::now() - heard_at > kNewsHoldsFor) troubles.push_back(fmt::format("the voter {} doesn't answer", voter));
  } else if (config_.coordinators.size() > 1 && !config_.no_voter) {
    coordinators_health.advice.push_back(fmt::format(
        "the cluster lacks a {} voter, so a coordinator that is reverted to a snapshot can lose confirmed changes: run "
        "`loomsplit add-voter`, or to decline it, put `no_voter = true` at the top of each coordinator's node.toml",
        ordinal_of_extra_voter(config_.coordinators.size())));
  }
  compare_settings(self, all, coordinators_health);
  std::vector<std::string> last_builds;
  for (const CoordinatorRef& each : config_.coordinators) {
    if (self.builds.contains(each.name)) last_builds.push_back(self.builds.at(each.name));
  }
  // Old news is enough to hold back, but not to take over: two builds might both count the silent one as theirs.
  coordinators_health.most_have_this_build = with_this_build > config_.coordinators.size() / 2;
  coordinators_health.most_have_another_build =
      is_outnumbered(last_builds, protocol::this_build(), config_.coordinators.size());
  const bool is_starting = !has_called_ && heard_.empty();
  coordinators_health.may_be_replaced = is_starting || may_be_replaced(self, peers);
  coordinators_health.against_changes = is_starting ? kIsStarting : objection_to_changes(self, peers);
  if (!self.history.takes_changes() && !coordinators_health.against_changes.empty()) {
    coordinators_health.troubles.push_back(coordinators_health.against_changes);
  }
  return coordinators_health;
}

MemberState Witness::hear(ByteView message, std::optional<Instant> asked_at) {
  MemberState peer = member_state_from_json(message);
  const std::lock_guard lock(mutex_);
  state_.now = wall_time();
  state_.hear(peer);
  Acquaintance& known = acquaintances_[peer.name];
  known.hear(state_, peer, Clock::now());
  if (asked_at) known.note_answer(state_, peer, *asked_at);
  const auto reached = state_.reached.find(peer.name);
  const bool is_replaced =
      peer.old && reached != state_.reached.end() && keeper_of(reached->second) != keeper_of(peer.process);
  if (!is_replaced) heard_[peer.name] = {peer, Clock::now()};
  return peer;
}

std::vector<MemberState> Witness::exchange() {
  {
    const std::lock_guard lock(mutex_);
    calls_.clear();
  }
  const Bytes request = to_json(state());
  std::map<net::Address, std::future<Reply>> replies;
  call_announced_voters();
  const Instant asked_at = Clock::now();
  for (auto& [address, peer] : peers_) {
    // Release 0.3.0, which fails the question, would count a voter's build as a coordinator's.
    const bool may_tell = config_.own_coordinator() || (is_announced_ && has_answered_.contains(address));
    replies[address] = ask(peer, may_tell ? ByteView(request) : kOnlyAsking);
  }
  std::vector<MemberState> answers;
  for (auto& [address, reply] : replies) {
    const auto [result, is_prompt] = reply.get();
    if (const Bytes* message = std::get_if<Bytes>(&result)) {
      const MemberState peer = hear(*message, asked_at);
      peer.is_stuck ? note_no_answer(address, /*was_refused=*/false) : answers.push_back(peer);
      has_answered_.insert(address);
    } else {
      note_no_answer(address, is_prompt);
    }
  }
  const LogSummary log = read_log();
  const std::lock_guard lock(mutex_);
  has_called_ = true;
  is_announced_ = is_announced_ || may_announce_itself(state_, answers, config_.coordinators.size());
  take_over(state_, log);
  state_.note_agreement(answers);
  state_.reached.clear();
  for (MemberState& peer : answers) {
    // Others count on while a silent one is awaited, which would make their answers look like those of old disks.
    const auto call = calls_.find(peer.name);
    if (call != calls_.end() && comes_after(call->second, peer)) peer = call->second;
    state_.reached[peer.name] = peer.process;
    // A coordinator's configuration may name a voter that has never run.
    const bool is_real = peer.extra_voter.name == peer.name || peer.voters.size() > config_.coordinators.size();
    const bool knows_better = state_.extra_voter.name.empty() ? is_real : state_.extra_voter.name == peer.name;
    if (knows_better && !config_.voter) state_.extra_voter = peer.extra_voter;
  }
  return answers;
}

std::vector<MemberState> Witness::recently_heard() const {
  const std::lock_guard lock(mutex_);
  std::vector<MemberState> peers;
  for (const auto& [name, news] : heard_) {
    if (name != state_.name && Clock::now() - news.second <= kCallsComeWithin) peers.push_back(news.first);
  }
  return peers;
}

void Witness::note_no_answer(const net::Address& address, bool was_refused) {
  const std::lock_guard lock(mutex_);
  for (const CoordinatorRef& peer : config_.coordinators) {
    if (peer.at(&Ports::keeper) != address) continue;
    Acquaintance& known = acquaintances_[peer.name];
    was_refused ? known.note_refusal(Clock::now()) : known.note_silence();
  }
}

/// Not by the machine's name, which may have passed to another.
WitnessAsker::WitnessAsker(const Config& config)
    : witness_(config.listen_address(config.own_coordinator()->at(&Ports::keeper)),
               config.member_credentials().among_coordinators(), kLimits) {}

coordinator::CoordinatorsHealth WitnessAsker::ask() {
  try {
    const auto health = codec::decode<coordinator::CoordinatorsHealth>(witness_.call({}, kAnswerTimeout / 2));
    const std::lock_guard lock(mutex_);
    against_changes_ = health.against_changes;
    last_word_ = {.most_have_another_build = health.most_have_another_build,
                  .may_be_replaced = health.may_be_replaced,
                  .longest_retention = health.longest_retention,
                  .admin_token_is_disputed = health.admin_token_is_disputed};
    return health;
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    return last_word_;
  }
}

MemberState WitnessAsker::state() { return member_state_from_json(witness_.call(kOnlyAsking, kAnswerTimeout / 2)); }

std::unique_lock<std::mutex> WitnessAsker::await_news() {
  std::unique_lock lock(mutex_);
  if (!against_changes_.empty() || Clock::now() >= allowed_until_) {
    lock.unlock();
    ask();
    lock.lock();
    allowed_until_ = Clock::now() + kPermissionHoldsFor;
  }
  return lock;
}

void WitnessAsker::check_admin_token() {
  const std::unique_lock lock = await_news();
  if (last_word_.admin_token_is_disputed)
    fail(ErrorKind::unavailable, "other coordinators have another `admin_token_hash` than this one, in node.toml");
}

void WitnessAsker::check_may_change() {
  const std::unique_lock lock = await_news();
  if (!against_changes_.empty()) fail(ErrorKind::unavailable, "{}", against_changes_);
}

ExtraVoter ask_for_voter(const Config& config) {
  if (config.voter || config.coordinators.size() == 1) return configured_voter(config);
  net::RpcClient keeper(config.own_voter()->at(&Ports::keeper), config.member_credentials().among_coordinators(),
                        kLimits);
  try {
    return member_state_from_json(keeper.call(kOnlyAsking, kNewsHoldsFor)).extra_voter;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;
    return {};  // Release 0.3.0 doesn't know the question.
  }
}

std::vector<MemberState> ask_other_voters(const Config& config) {
  const net::Credentials credentials = config.member_credentials().among_coordinators();
  const std::vector<CoordinatorRef> voters = with_voter(config, load(config, read_saved(config)).extra_voter).voters();
  std::vector<MemberState> answers(voters.size());
  parallel_for(voters.size(), voters.size(), [&](size_t index) {
    if (voters[index].name == config.name) return;
    try {
      net::RpcClient keeper(voters[index].at(&Ports::keeper), credentials, kLimits);
      answers[index] = member_state_from_json(keeper.call(kOnlyAsking, kCommandsPatience));
    } catch (const Error& error) {
      spdlog::debug("{}: {}", voters[index].name, error.what());
    }
  });
  std::erase_if(answers, [](const MemberState& answer) { return answer.name.empty(); });
  return answers;
}

bool confirms_entries(const Config& config, const CoordinatorRef& voter, const LogStretch& stretch) {
  try {
    net::RpcClient keeper(voter.at(&Ports::keeper), config.member_credentials().among_coordinators(), kLimits);
    return codec::decode<bool>(keeper.call(Bytes(kAboutEntries) + codec::encode(stretch), kCommandsPatience));
  } catch (const Error& error) {
    spdlog::debug("{}: {}", voter.name, error.what());
    return false;
  }
}

std::string disk_of(const Config& config) { return load(config, read_saved(config)).disk; }

void edit_member_state(const Config& config, const std::function<void(MemberState&)>& change) {
  const Bytes saved = read_saved(config);
  MemberState state = load(config, saved);
  state.now = wall_time();
  change(state);
  if (const Bytes text = to_json(lasting_part(state)); text != saved) write_state(config, text);
}

}  // namespace loomsplit::launch
