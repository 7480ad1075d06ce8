#include "launch/witness.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <future>

#include "base/file.h"
#include "base/sleep.h"
#include "launch/etcd_command.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kAnswerTimeout{700};
constexpr std::chrono::milliseconds kAskEvery{500};
/// After a longer pause of this process, the others may have done anything.
constexpr std::chrono::seconds kInformedFor{3};
const net::ChannelLimits kLimits{.max_message_bytes = 64 << 10, .max_queued_bytes = 1 << 20};

fs::path standing_file(const Config& config) { return config.data / "etcd" / "standing.json"; }

Bytes read_saved(const Config& config) {
  return fs::exists(standing_file(config)) ? read_file(standing_file(config)) : Bytes();
}

/// Leaves out what describes the moment, so that a start needs no write, which a full disk would refuse.
Standing lasting_part(Standing standing) {
  standing.has_log = standing.running = standing.has_started = standing.has_voted = standing.informed = false;
  standing.failing = false;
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

std::future<net::RpcResult> ask(net::RpcClient& peer, ByteView request, Instant deadline) {
  const auto reply = std::make_shared<std::promise<net::RpcResult>>();
  peer.start_call(request, deadline - Clock::now(),
                  [reply](net::RpcResult result) { reply->set_value(std::move(result)); });
  return reply->get_future();
}

}  // namespace

Witness::Peer::Peer(const net::Address& address, const net::Credentials& credentials)
    : asked(address, credentials, kLimits), watched(address, credentials, kLimits) {}

/// Its process was seen to end, and its machine says that nothing listens there. etcd never outlives that process.
/// A refusal alone proves nothing, since a firewall gives those too.
bool Witness::Peer::is_down(const net::RpcResult& result) const {
  const Error* error = std::get_if<Error>(&result);
  return error && watched.contact() == net::RpcClient::Contact::hung_up &&
         std::string_view(error->what()).ends_with(std::strerror(ECONNREFUSED));
}

Witness::Witness(const Config& config)
    : config_(config), credentials_(config.member_credentials().among_coordinators()), saved_(read_saved(config)) {
  standing_ = load(config, saved_);
  standing_.log_end = last_entry(etcd_log_folder(config));
  remember();
  const net::RpcServerOptions options{.address = config.listen_address(config.own_coordinator()->at(&Ports::keeper)),
                                      .credentials = credentials_,
                                      .max_threads = 4,
                                      .max_waiting = 64,
                                      .limits = kLimits};
  server_.emplace(options, [this](ByteView request) {
    hear(request);
    return to_json(standing());
  });
  for (const CoordinatorRef& peer : config.coordinators) {
    if (peer.name != config.name) peers_.emplace_back(peer.at(&Ports::keeper), credentials_);
  }
  asker_ = std::jthread([this](const std::stop_token& stop) { keep_informed(stop); });
}

void Witness::keep_informed(const std::stop_token& stop) {
  while (sleep_for(kAskEvery, stop)) {
    try {
      exchange();
    } catch (const std::exception&) {
      // The keeper's own exchange reports it.
    }
  }
}

Standing Witness::standing() const {
  const bool started = fs::exists(config_.started_note), log = has_log(config_);
  const std::lock_guard lock(mutex_);
  Standing standing = standing_;
  standing.has_log = log;
  standing.has_started = started;
  standing.informed = informed_at_ && Clock::now() - *informed_at_ < kInformedFor;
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

Standing Witness::hear(ByteView message) {
  Standing peer = standing_from_json(message);
  const std::lock_guard lock(mutex_);
  standing_.hear(peer);
  return peer;
}

std::vector<Standing> Witness::exchange() {
  const Instant began = Clock::now(), deadline = began + kAnswerTimeout;
  const Bytes request = to_json(standing());
  std::vector<std::future<net::RpcResult>> replies;
  for (Peer& peer : peers_) replies.push_back(ask(peer.asked, request, deadline));
  std::vector<Standing> answers;
  size_t silent = 0;
  for (auto reply = replies.begin(); Peer & peer : peers_) {
    net::RpcResult result = reply++->get();
    // A process that dies in the middle of a call only breaks the connection.
    if (std::holds_alternative<Error>(result) && !peer.is_down(result)) {
      result = ask(peer.asked, request, Clock::now() + kAnswerTimeout / 10).get();
    }
    if (const Bytes* message = std::get_if<Bytes>(&result)) {
      answers.push_back(hear(*message));
      if (peer.watched.contact() != net::RpcClient::Contact::answered)
        ask(peer.watched, request, Clock::now() + kAnswerTimeout);
    } else if (!peer.is_down(result)) {
      ++silent;
    }
  }
  const bool informed = is_informed(standing(), answers, silent, config_.coordinators.size());
  const std::lock_guard lock(mutex_);
  informed_at_ = informed ? std::optional(began) : std::nullopt;
  return answers;
}

void edit_standing(const Config& config, const std::function<void(Standing&)>& change) {
  const Bytes saved = read_saved(config);
  Standing standing = load(config, saved);
  change(standing);
  if (const Bytes text = to_json(standing); text != saved) write_standing(config, text);
}

}  // namespace loomsplit::launch
