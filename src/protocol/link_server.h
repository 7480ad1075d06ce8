#pragma once

#include <map>

#include "net/trunk.h"
#include "protocol/links.h"

namespace loomsplit::protocol {

/// A coordinator's end of machines' links. Other builds and a voter that is leaving have plain channels to it instead.
class LinkServer {
 public:
  /// All are called on the event loop.
  struct Handlers {
    std::function<bool()> is_elected;
    /// For channels of both sorts. Each has the certificate of the connection that carries it.
    net::ChannelServer::Acceptor accept;
    /// While it isn't elected. They are all of that machine, whose name its certificate allows.
    std::function<void(const std::string& machine, const std::vector<Seeker>& seekers)> on_seekers;
  };

  LinkServer(const net::Address& address, const net::Credentials& credentials, Handlers handlers);
  /// Closes all channels, and waits for that.
  ~LinkServer();

  const net::Address& address() const { return server_->address(); }

 private:
  net::ChannelHandlers await_first_message(const std::shared_ptr<net::Channel>& connection);
  net::ChannelHandlers open_link(const std::shared_ptr<net::Channel>& quick, const LinkOpening& opening);
  net::ChannelHandlers complete_link(const std::shared_ptr<net::Channel>& bulk, const LinkOpening& opening);
  void answer(net::Trunk& link, const std::string& machine, std::vector<Seeker> seekers) const;
  void close_abandoned();

  const Handlers handlers_;
  std::map<Bytes, std::shared_ptr<net::Trunk>> links_;  ///< By token.
  std::optional<net::loop::Timer> next_look_;
  std::optional<net::ChannelServer> server_;
};

}  // namespace loomsplit::protocol
