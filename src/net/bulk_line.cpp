#include "net/bulk_line.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>

#include "net/connection.h"
#include "net/pacing.h"

namespace loomsplit::net {
namespace {

constexpr Duration kLongestStandstill = std::chrono::minutes(1);

bool is_ready(int fd, Wait wait, std::chrono::milliseconds time) {
  pollfd watched{.fd = fd, .events = static_cast<short>(wait == Wait::readable ? POLLIN : POLLOUT)};
  return ::poll(&watched, 1, static_cast<int>(time.count())) > 0;
}

/// While it `holds`, writes are joined, and only full packets leave.
void hold_back_short_packets(int fd, bool holds) {
  const int value = holds ? 1 : 0;
  ::setsockopt(fd, IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

}  // namespace

BulkLine::BulkLine(Channel& channel) : stream_(dynamic_cast<Connection&>(channel).take_stream()) {}

void BulkLine::write(std::initializer_list<ByteView> parts, const StillWanted& look_up) {
  last_moved_ = Clock::now();
  suit_algorithm_to_losses(fd());
  hold_back_short_packets(fd(), true);
  for (ByteView part : parts) {
    while (!part.empty()) {
      const Transfer transfer = stream_.write_some(part);
      part.remove_prefix(transfer.bytes);
      advance(transfer, look_up);
    }
  }
  hold_back_short_packets(fd(), false);
}

void BulkLine::read(std::span<char> bytes, const StillWanted& look_up) {
  last_moved_ = Clock::now();
  while (!bytes.empty()) {
    const Transfer transfer = stream_.read_some(bytes);
    if (transfer.bytes == 0 && transfer.wait == Wait::none) fail(ErrorKind::unavailable, "it closed the connection");
    bytes = bytes.subspan(transfer.bytes);
    advance(transfer, look_up);
  }
}

bool BulkLine::stirs_within(std::chrono::milliseconds time) const { return is_ready(fd(), Wait::readable, time); }

Duration BulkLine::time_in_queues() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // A queue delays every packet. A machine that is robbed of its cores delays some, and smaller writes won't help that.
  const int64_t steady_us = int64_t{info.tcpi_rtt} - info.tcpi_rttvar - info.tcpi_min_rtt;
  return std::chrono::microseconds(std::max<int64_t>(steady_us, 0));
}

void BulkLine::advance(const Transfer& transfer, const StillWanted& look_up) {
  const bool can_go_on = transfer.wait == Wait::none || is_ready(fd(), transfer.wait, kTick);
  const Instant now = Clock::now();
  if (can_go_on) last_moved_ = now;
  if (now < next_tick_) return;
  next_tick_ = now + kTick;
  suit_algorithm_to_losses(fd());
  const Traffic before = std::exchange(traffic_, traffic_of(fd()));
  if (traffic_.delivered != before.delivered || traffic_.received_past_gaps != before.received_past_gaps ||
      traffic_.bytes_received != before.bytes_received)
    last_moved_ = now;
  if (now - last_moved_ > kLongestStandstill) fail(ErrorKind::unavailable, "the connection stands still");
  if (look_up) look_up();
}

}  // namespace loomsplit::net
