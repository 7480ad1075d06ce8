#include "launch/witness.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/codec.h"
#include "base/file.h"
#include "launch/etcd_command.h"
#include "protocol/build.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kAnswerTimeout{700};
constexpr std::chrono::seconds kNewsHoldsFor{10};
const net::ChannelLimits kLimits{.max_message_bytes = 64 << 10, .max_queued_bytes = 1 << 20};

fs::path standing_file(const Config& config) { return config.data / "etcd" / "standing.json"; }

Bytes read_saved(const Config& config) {
  return fs::exists(standing_file(config)) ? read_file(standing_file(config)) : Bytes();
}

/// Leaves out what describes the moment, so that a start needs no write, which a full disk would refuse.
Standing lasting_part(Standing standing) {
  standing.has_log = standing.running = standing.has_started = standing.has_voted = standing.failing = false;
  standing.trouble.clear();
  standing.build.clear();
  standing.log_end = {};
  return standing;
}

Standing load(const Config& config, ByteView saved) {
  const bool has_peers = config.coordinators.size() > 1;
  // Data whose history is unknown counts as old.
  Standing standing{
      .name = config.name, .disk = absl::BytesToHexString(net::random_bytes(8)), .old = has_peers && has_log(config)};
  try {
    if (!saved.empty()) standing = standing_from_json(saved);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) fail(error.kind(), "{}: {}", standing_file(config).string(), error.what());
    spdlog::warn("{}: {}", standing_file(config).string(), error.what());
  }
  require(!has_peers || standing.name == config.name, "{} holds the data of the coordinator {}, not of {}",
          config.data.string(), standing.name, config.name);
  return lasting_part(std::move(standing));
}

void write_standing(const Config& config, ByteView text) {
  create_directories_durably(standing_file(config).parent_path(), 0700);
  write_file_durably(standing_file(config), text, 0600);
}

std::future<net::RpcResult> ask(net::RpcClient& peer, ByteView request) {
  const auto reply = std::make_shared<std::promise<net::RpcResult>>();
  peer.start_call(request, kAnswerTimeout, [reply](net::RpcResult result) { reply->set_value(std::move(result)); });
  return reply->get_future();
}

}  // namespace

Witness::Witness(const Config& config)
    : config_(config), credentials_(config.member_credentials().among_coordinators()), saved_(read_saved(config)) {
  standing_ = load(config, saved_);
  standing_.build = protocol::this_build();
  standing_.log_end = last_entry(etcd_log_folder(config));
  remember();
  const net::RpcServerOptions options{.address = config.listen_address(config.own_coordinator()->at(&Ports::keeper)),
                                      .credentials = credentials_,
                                      .max_threads = 4,
                                      .max_waiting = 64,
                                      .limits = kLimits};
  server_.emplace(options, [this](ByteView request) {
    if (request.empty()) return codec::encode(fellows());
    hear(request);
    return to_json(standing());
  });
  for (const CoordinatorRef& peer : config.coordinators) {
    if (peer.name != config.name) peers_.emplace_back(peer.at(&Ports::keeper), credentials_, kLimits);
  }
}

Standing Witness::standing() const {
  const bool started = fs::exists(config_.started_note), log = has_log(config_);
  const std::lock_guard lock(mutex_);
  Standing standing = standing_;
  standing.has_log = log;
  standing.has_started = started;
  return standing;
}

void Witness::update(const std::function<void(Standing&)>& change) {
  const Standing before = standing();
  Standing next = before;
  change(next);
  if (read_saved(config_) != saved_) next.old = true;  // The disk was swapped under this process.
  save(to_json(lasting_part(next)));

  // What was heard during the write must not be lost.
  const std::lock_guard lock(mutex_);
  next.hear(standing_);
  next.old |= standing_.old && !before.old;
  standing_ = std::move(next);
}

void Witness::save(const Bytes& text) {
  if (text == saved_) return;
  try {
    write_standing(config_, text);
  } catch (const Error&) {
    if (read_saved(config_) == text) saved_ = text;  // It was renamed into place, and only the last sync failed.
    throw;
  }
  saved_ = text;
}

void Witness::set_running(bool running) {
  const std::lock_guard lock(mutex_);
  standing_.running = running;
  standing_.has_voted |= running;
}

void Witness::set_failing(bool failing) {
  const std::lock_guard lock(mutex_);
  standing_.failing = failing;
}

void Witness::set_trouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  standing_.trouble = std::move(trouble);
}

coordinator::Fellows Witness::fellows() const {
  const std::lock_guard lock(mutex_);
  auto all = heard_;
  all[standing_.name] = {standing_, Clock::now()};
  coordinator::Fellows fellows;
  size_t alike = 0;
  for (const auto& [name, news] : all) {
    const auto& [standing, heard_at] = news;
    if (Clock::now() - heard_at > kNewsHoldsFor) continue;
    if (!standing.trouble.empty())
      fellows.troubles.push_back(fmt::format("the coordinator {} {}", name, standing.trouble));
    if (standing.build == protocol::this_build()) {
      ++alike;
    } else {
      fellows.troubles.push_back(fmt::format("the coordinator {} has another build", name));
    }
  }
  fellows.most_have_this_build = alike > config_.coordinators.size() / 2;
  return fellows;
}

Standing Witness::hear(ByteView message) {
  Standing peer = standing_from_json(message);
  const std::lock_guard lock(mutex_);
  standing_.hear(peer);
  heard_[peer.name] = {peer, Clock::now()};
  return peer;
}

std::vector<Standing> Witness::exchange() {
  const Bytes request = to_json(standing());
  std::vector<std::future<net::RpcResult>> replies;
  for (net::RpcClient& peer : peers_) replies.push_back(ask(peer, request));
  std::vector<Standing> answers;
  for (std::future<net::RpcResult>& reply : replies) {
    const net::RpcResult result = reply.get();
    if (const Bytes* message = std::get_if<Bytes>(&result)) answers.push_back(hear(*message));
  }
  return answers;
}

WitnessAsker::WitnessAsker(const Config& config)
    : witness_(config.own_coordinator()->at(&Ports::keeper), config.member_credentials().among_coordinators(),
               kLimits) {}

coordinator::Fellows WitnessAsker::ask() {
  try {
    return codec::decode<coordinator::Fellows>(witness_.call({}, kAnswerTimeout / 2));
  } catch (const Error&) {
    return {};
  }
}

void edit_standing(const Config& config, const std::function<void(Standing&)>& change) {
  const Bytes saved = read_saved(config);
  Standing standing = load(config, saved);
  change(standing);
  if (const Bytes text = to_json(standing); text != saved) write_standing(config, text);
}

}  // namespace loomsplit::launch
