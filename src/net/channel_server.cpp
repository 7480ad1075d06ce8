#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "net/connection.h"
#include "net/pacing.h"

namespace loomsplit::net {

/// Past this, the connection that has been in its handshake longest is closed, so strays can't keep members out.
constexpr size_t kMaxHandshakes = 2048;

/// Used on the event loop only.
class ChannelServer::Impl {
 public:
  Impl(Credentials credentials, Acceptor acceptor, const ChannelLimits& limits)
      : credentials_(std::move(credentials)), acceptor_(std::move(acceptor)), limits_(limits) {}

  void listen(const Address& address) {
    credentials_.check_may_listen(address);
    accepting_.emplace(address, [this](Descriptor socket) { add(std::move(socket)); });
    if (limits_.unpaced) avoid_pacing(accepting_->fd());
  }

  void stop() {
    accepting_.reset();
    for (const auto& [id, connection] : std::exchange(connections_, {})) connection->close_and_wait();
  }

  const Address& address() const { return accepting_->address(); }

 private:
  void add(Descriptor socket) {
    // A knock, or the timing of a round trip. Thousands of those would crowd out real callers.
    if (char first = 0; ::recv(socket.get(), &first, 1, MSG_PEEK) == 0) return;
    if (strangers_.size() >= kMaxHandshakes) connections_.at(*strangers_.begin())->close_and_wait();
    const uint64_t id = next_id_++;
    ChannelHandlers handlers{.on_close =
                                 [this, id](const Error& why) {
                                   forget(id);
                                   const bool denied = why.kind() == ErrorKind::denied;
                                   spdlog::log(denied ? spdlog::level::warn : spdlog::level::debug,
                                               "dropped a connection from {}", why.what());
                                 },
                             .on_open = [this, id] { admit(id); }};
    const auto connection =
        std::make_shared<Connection>(Side::acceptor, Address{}, credentials_, std::move(handlers), limits_);
    connections_.emplace(id, connection);
    strangers_.insert(id);
    connection->start_acceptor(std::move(socket));
  }

  void admit(uint64_t id) {
    strangers_.erase(id);
    const std::shared_ptr connection = connections_.at(id);
    ChannelHandlers handlers = acceptor_(connection);
    handlers.on_close = [this, id, on_close = std::move(handlers.on_close)](const Error& why) {
      forget(id);
      if (on_close) on_close(why);
    };
    const std::function<void()> on_open = std::exchange(handlers.on_open, nullptr);
    connection->replace_handlers(std::move(handlers));
    if (on_open) on_open();
  }

  void forget(uint64_t id) {
    strangers_.erase(id);
    connections_.erase(id);
  }

  const Credentials credentials_;
  const Acceptor acceptor_;
  const ChannelLimits limits_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Connection>> connections_;
  std::set<uint64_t> strangers_;  ///< Still in their handshake, oldest first.
  std::optional<loop::AcceptLoop> accepting_;
};

ChannelServer::ChannelServer(const Address& address, const Credentials& credentials, Acceptor acceptor,
                             const ChannelLimits& limits)
    : impl_(std::make_unique<Impl>(credentials, std::move(acceptor), limits)) {
  impl_->listen(address);
}

ChannelServer::~ChannelServer() {
  loop::run_and_wait([this] { impl_->stop(); });
}

const Address& ChannelServer::address() const { return impl_->address(); }

}  // namespace loomsplit::net
