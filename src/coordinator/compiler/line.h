#pragma once

#include <poll.h>

#include "base/process.h"
#include "coordinator/compiler/jobs.h"

namespace loomsplit::coordinator::compiler {

/// A compiler's process, from the coordinator's side. Only destroying it blocks.
class Line {
 public:
  Line(Command command, const StoreAccess& access);

  void send(ByteView message) { outgoing_ += message; }
  pollfd to_poll() const { return {socket_.get(), static_cast<short>(POLLIN | (outgoing_.empty() ? 0 : POLLOUT))}; }
  /// Moves what it can, both ways. Gives an answer once that is whole.
  std::optional<Bytes> exchange();
  /// Set once the process has ended.
  const std::optional<Exit>& exit() { return process_->exit(); }
  Duration age() const { return process_->age(); }
  Duration processor_time() const;
  /// Without the program and its libraries.
  uint64_t resident_bytes() const;

 private:
  Descriptor socket_;
  std::optional<Process> process_;
  Bytes outgoing_;
  Bytes incoming_;
};

}  // namespace loomsplit::coordinator::compiler
