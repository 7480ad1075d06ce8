#pragma once

#include <csignal>
#include <stop_token>
#include <thread>

namespace loomsplit::cli {

/// While it lives, the first Ctrl-C, SIGTERM or hang-up asks for a stop, and a second ends the process.
/// Make it before any other thread.
class InterruptWatch {
 public:
  InterruptWatch();
  ~InterruptWatch();

  std::stop_token token() const { return interrupted_.get_token(); }

 private:
  std::stop_source interrupted_;
  sigset_t watched_{};
  sigset_t old_mask_{};
  std::jthread watcher_;
};

}  // namespace loomsplit::cli
