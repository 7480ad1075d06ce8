// Tells which machine a voter's own name leads to. One that has been replaced would otherwise use its successor's etcd
// and store as its own.
#pragma once

#include <atomic>
#include <thread>

#include "launch/config.h"
#include "net/rpc.h"

namespace loomsplit::launch {

/// Has the keeper's port, and keeps calling that from its own thread, from construction to destruction.
class NameWatch {
 public:
  enum class Bearer : uint8_t { unknown, this_machine, another };

  explicit NameWatch(const Config& config);

  Bearer bearer() const { return bearer_; }

 private:
  Bearer call() const;

  const net::Address named_;
  const net::Credentials credentials_;
  const Bytes greeting_ = net::random_bytes(16);
  const net::RpcServer server_;
  std::atomic<Bearer> bearer_ = call();
  std::jthread thread_;
};

}  // namespace loomsplit::launch
