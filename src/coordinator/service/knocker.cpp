#include "coordinator/service/knocker.h"

#include <poll.h>

namespace loomsplit::coordinator {
namespace {

constexpr Duration kKnockEvery = std::chrono::milliseconds(250);

}  // namespace

bool Knocker::is_answered(const net::Address& address, Instant now) {
  Knock& knock = knocks_[address.host];
  if (pollfd watched{knock.socket.get(), POLLOUT}; knock.socket && ::poll(&watched, 1, 0) > 0) {
    knock.is_answered = watched.revents == POLLOUT;
    knock.socket = Descriptor();
  }
  const bool is_answered = knock.is_answered;
  if (now - knock.began < kKnockEvery) return is_answered;
  knock = {now, Descriptor()};
  try {
    if (const auto endpoint = net::resolve_at_once(address)) knock.socket = net::start_connecting(*endpoint);
  } catch (const Error&) {
    return false;  // There is no route.
  }
  return is_answered;
}

void Knocker::forget_old(Instant now) {
  std::erase_if(knocks_, [&](const auto& entry) { return now - entry.second.began > 2 * kKnockEvery; });
}

}  // namespace loomsplit::coordinator
