#include "launch/witness.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/file.h"
#include "launch/etcd_command.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kAnswerTimeout{700};
const net::ChannelLimits kLimits{.max_message_bytes = 64 << 10, .max_queued_bytes = 1 << 20};

fs::path standing_file(const Config& config) { return config.data / "etcd" / "standing.json"; }

Bytes read_saved(const Config& config) {
  return fs::exists(standing_file(config)) ? read_file(standing_file(config)) : Bytes();
}

Standing load(const Config& config, ByteView saved) {
  // Data whose history is unknown counts as old.
  Standing standing{.name = config.name, .disk = absl::BytesToHexString(net::random_bytes(8)), .old = has_log(config)};
  try {
    if (!saved.empty()) standing = standing_from_json(saved);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) fail(error.kind(), "{}: {}", standing_file(config).string(), error.what());
    spdlog::warn("{}: {}", standing_file(config).string(), error.what());
  }
  require(standing.name == config.name, "{} holds the data of the coordinator {}, not of {}", config.data.string(),
          standing.name, config.name);
  standing.running = false;
  return standing;
}

}  // namespace

Witness::Witness(const Config& config)
    : config_(config), credentials_(config.member_credentials().among_coordinators()), saved_(read_saved(config)) {
  standing_ = load(config, saved_);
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
  save(to_json(next));

  // What was heard during the write must not be lost.
  const std::lock_guard lock(mutex_);
  next.hear(standing_);
  next.old |= standing_.old && !before.old;
  standing_ = std::move(next);
}

void Witness::save(const Bytes& text) {
  if (text == saved_) return;
  create_directories_durably(standing_file(config_).parent_path(), 0700);
  try {
    write_file_durably(standing_file(config_), text, 0600);
  } catch (const Error&) {
    if (read_saved(config_) == text) saved_ = text;  // It was renamed into place, and only the last sync failed.
    throw;
  }
  saved_ = text;
}

void Witness::set_running(bool running) {
  const std::lock_guard lock(mutex_);
  standing_.running = running;
}

Standing Witness::hear(ByteView message) {
  Standing peer = standing_from_json(message);
  const std::lock_guard lock(mutex_);
  standing_.hear(peer);
  return peer;
}

std::vector<Standing> Witness::exchange() {
  const Bytes request = to_json(standing());
  std::map<std::string, std::future<net::RpcResult>> replies;
  for (const CoordinatorRef& peer : config_.coordinators) {
    if (peer.name == config_.name) continue;
    std::unique_ptr<net::RpcClient>& client = peers_[peer.name];
    if (!client) client = std::make_unique<net::RpcClient>(peer.at(&Ports::keeper), credentials_, kLimits);
    const auto reply = std::make_shared<std::promise<net::RpcResult>>();
    replies[peer.name] = reply->get_future();
    client->start_call(request, kAnswerTimeout,
                       [reply](net::RpcResult result) { reply->set_value(std::move(result)); });
  }
  std::vector<Standing> answers;
  for (auto& [name, reply] : replies) {
    const net::RpcResult result = reply.get();
    if (const Bytes* message = std::get_if<Bytes>(&result)) answers.push_back(hear(*message));
  }
  return answers;
}

void edit_standing(const Config& config, const std::function<void(Standing&)>& change) {
  Standing standing = load(config, read_saved(config));
  change(standing);
  write_file_durably(standing_file(config), to_json(standing), 0600);
}

}  // namespace loomsplit::launch
