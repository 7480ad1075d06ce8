#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <future>
#include <map>
#include <mutex>

#include "net/bulk_line.h"
#include "net/event_loop.h"

namespace loomsplit::net {
namespace {

constexpr size_t kMostServers = 256, kMostIdleLines = 256;

using Line = std::unique_ptr<BulkLine>;

/// `is_silent` is told when a byte last moved.
Line connect(const Address& address, const Credentials& credentials, const std::function<bool(Instant)>& is_silent) {
  struct Dialling {
    std::shared_ptr<Channel> channel;
    Line line;
    std::promise<Error> closed;
  };
  const auto dialling = std::make_shared<Dialling>();
  std::future<Error> closed = dialling->closed.get_future();
  const ChannelHandlers handlers{
      .on_close = [dialling](const Error& why) { dialling->closed.set_value(why); },
      .on_open = [dialling] { dialling->line = std::make_unique<BulkLine>(*dialling->channel); }};
  loop::run_and_wait([&] { dialling->channel = Channel::connect(address, credentials, handlers, {.unpaced = true}); });
  const absl::Cleanup hang_up = [&] { dialling->channel->close(); };
  while (closed.wait_for(BulkLine::kTick) != std::future_status::ready) {
    if (is_silent(dialling->channel->last_moved()))
      fail(ErrorKind::unavailable, "{}: it is silent", to_string(address));
  }
  if (!dialling->line) throw closed.get();
  return std::move(dialling->line);
}

/// Gives the handler's error, if any.
std::optional<Error> exchange(BulkLine& line, const BulkRequest& request, const StillWanted& look_up) {
  const BulkRequestHeader asked{request.head.size(), request.payload.size()};
  line.write({view_of(asked), request.head, request.payload}, look_up);
  BulkReplyHeader header{.outcome = BulkReplyHeader::Outcome::queued};
  while (header.outcome == BulkReplyHeader::Outcome::queued) line.read(bytes_of(header), look_up);
  const bool has_failed = header.outcome != BulkReplyHeader::Outcome::done;
  const bool fits = has_failed ? header.bytes <= asked.kMostHeadBytes : header.bytes == request.reply.size();
  require(fits, "it sent a reply of {} bytes, where {} were due", header.bytes, request.reply.size());
  Bytes message(has_failed ? header.bytes : 0, '\0');
  line.read(has_failed ? message : request.reply, look_up);
  if (!has_failed) return std::nullopt;
  return Error(static_cast<ErrorKind>(std::min(header.error_kind, static_cast<uint32_t>(ErrorKind::internal))),
               message);
}

}  // namespace

class BulkClient::Impl {
 public:
  Impl(Credentials credentials, Duration silence) : credentials_(std::move(credentials)), silence_(silence) {}

  Duration call(const Address& address, const std::string& holder, const BulkRequest& request,
                const StillWanted& check) {
    const std::shared_ptr<Server> server = server_at({address, holder});
    const Instant began = Clock::now();
    const auto is_silent = [&](Instant moved) {
      if (check) check();
      return Clock::now() - std::max(began, note_life(*server, moved)) > silence_;
    };
    Line line = take_idle(*server);
    if (!line) line = connect(address, credentials_.towards(holder), is_silent);
    std::optional<Error> refusal;
    try {
      refusal = exchange(*line, request, [&] {
        if (is_silent(line->last_moved())) fail(ErrorKind::unavailable, "it has gone silent");
      });
    } catch (const Error& error) {
      discard_unsent_at_close(line->fd());
      fail(error.kind(), "{}: {}", to_string(address), error.what());
    }
    note_life(*server, line->last_moved());
    const Duration queued = line->time_in_queues();
    put_back(*server, std::move(line));
    if (refusal) throw *refusal;
    return queued;
  }

 private:
  using Name = std::pair<Address, std::string>;

  struct Server {
    Instant last_moved;
    std::vector<Line> idle;
  };

  std::shared_ptr<Server> server_at(const Name& name) {
    const std::lock_guard lock(mutex_);
    size_t idle = 0;
    for (const auto& [other, server] : servers_) idle += server->idle.size();
    if (servers_.size() >= kMostServers || idle >= kMostIdleLines)
      std::erase_if(servers_, [&](const auto& other) { return other.first != name && other.second.use_count() == 1; });
    if (!servers_.contains(name)) servers_.emplace(name, std::make_shared<Server>());
    return servers_.at(name);
  }

  Instant note_life(Server& server, Instant moved) {
    const std::lock_guard lock(mutex_);
    return server.last_moved = std::max(server.last_moved, moved);
  }

  /// Null if none is left that the other end has kept open.
  Line take_idle(Server& server) {
    const std::lock_guard lock(mutex_);
    while (!server.idle.empty()) {
      Line line = std::move(server.idle.back());
      server.idle.pop_back();
      if (!line->stirs_within({})) return line;
    }
    return nullptr;
  }

  void put_back(Server& server, Line line) {
    const std::lock_guard lock(mutex_);
    server.idle.push_back(std::move(line));
  }

  const Credentials credentials_;
  const Duration silence_;
  std::mutex mutex_;  ///< For the servers' fields too.
  std::map<Name, std::shared_ptr<Server>> servers_;
};

BulkClient::BulkClient(Credentials credentials, Duration silence)
    : impl_(std::make_unique<Impl>(std::move(credentials), silence)) {}

BulkClient::~BulkClient() = default;

Duration BulkClient::call(const Address& address, const std::string& holder, const BulkRequest& request,
                          const StillWanted& check) {
  return impl_->call(address, holder, request, check);
}

}  // namespace loomsplit::net
