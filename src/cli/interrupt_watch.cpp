#include "cli/interrupt_watch.h"

#include <pthread.h>

#include <cstdlib>

namespace loomsplit::cli {

InterruptWatch::InterruptWatch() {
  sigemptyset(&watched_);
  sigaddset(&watched_, SIGINT);
  sigaddset(&watched_, SIGTERM);
  struct sigaction on_hang_up {};
  sigaction(SIGHUP, nullptr, &on_hang_up);
  if (on_hang_up.sa_handler != SIG_IGN) sigaddset(&watched_, SIGHUP);  // `nohup` must still work.
  pthread_sigmask(SIG_BLOCK, &watched_, &old_mask_);
  watcher_ = std::jthread([this](const std::stop_token& done) {
    for (int signal = 0; sigwait(&watched_, &signal) == 0 && !done.stop_requested();) {
      // A closing terminal can send a hang-up twice.
      if (!interrupted_.request_stop() && signal != SIGHUP) std::_Exit(128 + signal);
    }
  });
}

InterruptWatch::~InterruptWatch() {
  watcher_.request_stop();
  pthread_kill(watcher_.native_handle(), SIGTERM);  // Only wakes it.
  watcher_.join();
  pthread_sigmask(SIG_SETMASK, &old_mask_, nullptr);
}

}  // namespace loomsplit::cli
