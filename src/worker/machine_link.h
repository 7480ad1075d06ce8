#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "net/channel.h"

namespace loomsplit::worker {

/// Carries the channels of a machine's workers to coordinators, over one `net::Trunk` to each that is called. So an
/// election costs handshakes by the machine, and not by the worker. It works on the process's event loop.
///
/// To a worker, a call through it is like one to the coordinator itself. But no call leaves the machine until that
/// coordinator has said that it is elected. Until then the calls wait, and it is only told whose they are.
class MachineLink {
 public:
  MachineLink(const std::string& machine, const std::vector<net::Address>& coordinators,
              const net::Credentials& credentials);
  /// First passes on the last words of workers that have ended.
  ~MachineLink();

  /// Takes calls from this user's processes, at `address_of`.
  void listen(uint64_t supervisor);
  static net::Address address_of(uint64_t supervisor, size_t coordinator);

  /// On the event loop: takes a worker's call. What it sends that worker is for `hear_machine_link`.
  net::ChannelHandlers carry(size_t coordinator, const std::shared_ptr<net::Channel>& worker);

 private:
  class Route;

  void follow_name(const std::stop_token& stop);

  const net::Credentials credentials_;
  std::vector<std::shared_ptr<Route>> routes_;  ///< By coordinator.
  std::vector<std::unique_ptr<net::ChannelServer>> servers_;
  std::jthread name_watch_;
};

/// A worker's end of a call through its machine's link.
struct LinkListener {
  std::function<void(ByteView order)> on_order;
  std::function<void()> on_life;                ///< Of the coordinator, whose next message is on its way.
  std::function<void(Duration)> on_round_trip;  ///< Before the first order. See `time_to_connect`.
  std::function<void(const Error& why)> on_close;
};

/// The handlers for the worker's channel to its machine's link.
net::ChannelHandlers hear_machine_link(LinkListener listener);
/// Calls the `MachineLink` that listens for that supervisor.
std::shared_ptr<net::Channel> call_through(uint64_t supervisor, size_t coordinator, const net::Credentials& credentials,
                                           LinkListener listener);

}  // namespace loomsplit::worker
