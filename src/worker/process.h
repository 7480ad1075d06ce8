// The worker process: runs its parts of the attempts that the elected scheduler gives it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cores/scoreboard.h"
#include "files/gate.h"
#include "net/address.h"
#include "net/credentials.h"
#include "protocol/common.h"
#include "store/client.h"

namespace loomsplit::worker {

struct Options {
  protocol::WorkerId id;
  std::string machine;      ///< The same for all workers of one machine.
  std::string rack;         ///< For this and the next, see `protocol::Hello`.
  uint64_t supervisor = 0;  ///< It has the machine's `MachineLink`. With 0, this process has one to itself.
  net::Credentials credentials;
  std::vector<net::Address> coordinators;     ///< Where each takes workers' channels.
  std::vector<store::NodeRef> storage_nodes;  ///< The same list on every member of the cluster.
  net::Address listen{"127.0.0.1", 0};        ///< Where peers reach this worker. Port 0 picks a free one.
  uint64_t memory_bytes = 0;                  ///< What the scheduler may plan to use.
  bool shared_memory = true;                  ///< False sends packets over TCP within a machine too.
  uint32_t index = 0;                         ///< Among the `count` workers of this machine.
  uint32_t count = 1;
  Descriptor scoreboard = cores::Scoreboard::make_memory();  ///< The same for all workers of one machine.
  Descriptor shared_chunks{-1};                              ///< The same, if there are several. See `SharedChunks`.
  std::function<bool()> is_deserted = [] { return true; };   ///< See `Worker::may_leave`.
  files::Machine files;
};

/// Blocks until the process should end. It is given `Worker::may_leave`.
using AwaitEnd = std::function<void(const std::function<bool()>& may_leave)>;

/// Works until `await_end` returns, with the calling thread as the compute thread. Waits for a scheduler for as long
/// as it takes. Ends the process with a failure status if the compute thread stays stuck, so that its supervisor
/// starts a new one.
void run(const Options& options, const AwaitEnd& await_end);

}  // namespace loomsplit::worker
