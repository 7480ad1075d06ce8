#include "coordinator/service/hearing_clock.h"

#include <sys/eventfd.h>

#include "base/error.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kProbeEvery = std::chrono::milliseconds(100);
constexpr Duration kToleratedLag = std::chrono::milliseconds(500);

}  // namespace

HearingClock::HearingClock() : probe_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!probe_) fail(ErrorKind::unavailable, "there are too many open files");
  net::loop::run_and_wait([this] {
    watch_.emplace(probe_.get(), [this] {
      eventfd_t count = 0;
      if (eventfd_read(probe_.get(), &count) == 0) answered_ = true;
      watch_->wait_for(net::Wait::readable);
    });
    watch_->wait_for(net::Wait::readable);
  });
}

HearingClock::~HearingClock() {
  net::loop::run_and_wait([this] { watch_.reset(); });
}

Instant HearingClock::now() {
  const Instant real = Clock::now();
  if (!answered_) return std::min(real, probe_sent_ + kToleratedLag);
  if (real - probe_sent_ >= kProbeEvery) {
    probe_sent_ = real;
    answered_ = false;
    eventfd_write(probe_.get(), 1);
  }
  return real;
}

}  // namespace loomsplit::coordinator
