#include "protocol/link_server.h"

namespace loomsplit::protocol {
namespace {

using Lane = net::Trunk::Lane;

/// A machine closes a link for which it has no use, unless it has been cut off or lost power.
constexpr Duration kAbandonedAfter = std::chrono::seconds(10);

}  // namespace

LinkServer::LinkServer(const net::Address& address, const net::Credentials& credentials, Handlers handlers)
    : handlers_(std::move(handlers)) {
  server_.emplace(address, credentials, std::bind_front(&LinkServer::await_first_message, this), net::Trunk::limits());
}

LinkServer::~LinkServer() {
  net::loop::run_and_wait([this] {
    server_.reset();
    next_look_.reset();
    for (const auto& [token, link] : std::exchange(links_, {}))
      link->close(Error(ErrorKind::unavailable, "the coordinator is stopping"));
  });
}

net::ChannelHandlers LinkServer::await_first_message(const std::shared_ptr<net::Channel>& connection) {
  const auto chosen = std::make_shared<net::ChannelHandlers>();
  const auto on_message = [this, connection, chosen](Bytes message) {
    if (chosen->on_message) return chosen->on_message(std::move(message));
    if (const std::optional<LinkOpening> opening = as_link_opening(message)) {
      *chosen = opening->is_bulk ? complete_link(connection, *opening) : open_link(connection, *opening);
      return;
    }
    *chosen = handlers_.accept(connection);
    chosen->on_message(std::move(message));
  };
  const auto on_close = [chosen](const Error& why) {
    if (chosen->on_close) chosen->on_close(why);
  };
  const auto on_transfer = [chosen](net::Direction direction) {
    if (chosen->on_transfer) chosen->on_transfer(direction);
  };
  return {.on_message = on_message, .on_close = on_close, .on_transfer = on_transfer};
}

net::ChannelHandlers LinkServer::open_link(const std::shared_ptr<net::Channel>& quick, const LinkOpening& opening) {
  require(!links_.contains(opening.token), "it opened a link twice");
  const auto accept = [this, token = opening.token](const std::shared_ptr<net::Channel>& channel) {
    if (!handlers_.is_elected()) links_.at(token)->send_note(Bytes(kNotElected));
    return handlers_.accept(channel);
  };
  const auto on_note = [this, token = opening.token, machine = opening.machine](const Bytes& note) {
    answer(*links_.at(token), machine, decode_seekers(note));
  };
  const auto on_close = [this, token = opening.token](const Error& /*why*/) { links_.erase(token); };
  const auto link =
      std::make_shared<net::Trunk>(quick, net::Trunk::Handlers{accept, is_schedulers_heartbeat, on_note, on_close});
  answer(*link, opening.machine, opening.seekers);
  links_[opening.token] = link;
  if (!next_look_) next_look_.emplace(kAbandonedAfter, [this] { close_abandoned(); });
  return link->handlers_for(Lane::quick);
}

net::ChannelHandlers LinkServer::complete_link(const std::shared_ptr<net::Channel>& bulk, const LinkOpening& opening) {
  const auto found = links_.find(opening.token);
  require(found != links_.end() && !found->second->has_bulk(), "its link has closed, or is complete");
  net::Trunk& link = *found->second;
  require(link.quick().peer_holder().name == bulk->peer_holder().name, "it named another machine's link");
  link.attach_bulk(bulk);
  return link.handlers_for(Lane::bulk);
}

void LinkServer::answer(net::Trunk& link, const std::string& machine, std::vector<Seeker> seekers) const {
  if (handlers_.is_elected()) return link.send_note(Bytes(kElected));
  link.send_note(Bytes(kNotElected));
  if (const net::Holder& holder = link.quick().peer_holder(); !holder.name.empty() && !holder.may_go_by(machine))
    return;
  std::erase_if(seekers, [prefix = machine + "/"](const Seeker& seeker) { return !seeker.id.starts_with(prefix); });
  handlers_.on_seekers(machine, seekers);
}

void LinkServer::close_abandoned() {
  std::vector<std::shared_ptr<net::Trunk>> abandoned;
  for (const auto& [token, link] : links_) {
    if (link->is_idle() && Clock::now() - link->last_heard() > kAbandonedAfter) abandoned.push_back(link);
  }
  for (const auto& link : abandoned) link->close(Error(ErrorKind::unavailable, "the link isn't used"));
  next_look_.emplace(kAbandonedAfter, [this] { close_abandoned(); });
}

}  // namespace loomsplit::protocol
