#include "net/http_connection.h"

#include <absl/strings/ascii.h>
#include <poll.h>

#include "base/error.h"

namespace loomsplit::net {
namespace {

/// Beast reads as much as its buffer has room for, and this is one record of TLS.
constexpr size_t kReadBytes = size_t{16} << 10;
constexpr size_t kLargeBodyBytes = size_t{256} << 10;
constexpr Duration kLongestTurnOfOthers = std::chrono::seconds(30);
constexpr int64_t kLookEveryMs = 250;

bool has_event(int fd, short events, int timeout_ms) {
  pollfd entry{.fd = fd, .events = events};
  return ::poll(&entry, 1, timeout_ms) > 0;
}

}  // namespace

HttpHeaders headers_of(const boost::beast::http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    std::string& values = headers[absl::AsciiStrToLower(std::string(field.name_string()))];
    values.append(values.empty() ? "" : ", ").append(field.value().data(), field.value().size());
  }
  return headers;
}

void set_headers(boost::beast::http::fields& fields, const HttpHeaders& headers) {
  for (const auto& [name, value] : headers) {
    require(std::ranges::none_of(name + value, absl::ascii_iscntrl), "an HTTP header holds a control character");
    fields.set(name, value);
  }
}

void HttpConnection::set_timeout(Duration timeout) {
  timeout_ = std::min<Duration>(timeout, std::chrono::hours(24 * 365));
  deadline_ = Clock::now() + timeout_;
  is_patient_ = false;
  last_transfer_ = nullptr;
}

void HttpConnection::set_patience(Duration timeout, std::atomic<Instant>* last_transfer) {
  set_timeout(timeout);
  is_patient_ = true;
  last_transfer_ = last_transfer;
  moved_bytes_ = 0;
  traffic_ = traffic_of(stream_.fd());
}

void HttpConnection::note_progress() {
  const Instant now = Clock::now();
  deadline_ = now + timeout_;
  if (last_transfer_ != nullptr && moved_bytes_ >= kLargeBodyBytes) *last_transfer_ = now;
}

void HttpConnection::handshake() {
  stream_.read_ahead();
  finish([this] { return Transfer{.wait = stream_.handshake()}; });
  input_.reserve(kReadBytes);
}

bool HttpConnection::await_message() {
  if (input_.size() == 0) input_.commit(read_some(input_.prepare(kReadBytes)));
  return input_.size() > 0;
}

void HttpConnection::drain() {
  ::shutdown(stream_.fd(), SHUT_WR);
  while (await_message()) input_.clear();
}

bool HttpConnection::is_quiet() const {
  return input_.size() == 0 && !stream_.holds_unread() && !has_event(stream_.fd(), POLLIN, 0);
}

bool HttpConnection::has_hung_up() const { return has_event(stream_.fd(), POLLRDHUP, 0); }

void HttpConnection::cut() const { ::shutdown(stream_.fd(), SHUT_RDWR); }

size_t HttpConnection::read(std::span<char> buffer) {
  if (room_for_head_ == 0) throw boost::beast::system_error(boost::beast::http::error::header_limit);
  buffer = buffer.first(std::min(buffer.size(), room_for_head_.value_or(SIZE_MAX)));
  const size_t bytes = finish([&] { return stream_.read_some(buffer); });
  if (room_for_head_) *room_for_head_ -= bytes;
  return bytes;
}

size_t HttpConnection::write(ByteView bytes) {
  return bytes.empty() ? 0 : finish([&] { return stream_.write_some(bytes); });
}

size_t HttpConnection::finish(const std::function<Transfer()>& attempt) {
  while (true) {
    const Transfer transfer = attempt();
    moved_bytes_ += transfer.bytes;
    if (is_patient_ && transfer.bytes > 0) note_progress();
    wait_for(transfer.wait);
    if (transfer.wait == Wait::none) return transfer.bytes;
  }
}

/// With nothing to wait for, it still checks the deadline, so that an endless stream can't outlast it.
void HttpConnection::wait_for(Wait wait) {
  const Instant deadline = last_transfer_ == nullptr ? deadline_
                                                     : std::clamp(last_transfer_->load() + timeout_, deadline_,
                                                                  deadline_ + kLongestTurnOfOthers);
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
  if (left <= 0) fail(ErrorKind::unavailable, "timed out after {:.3g} s", to_seconds(timeout_));
  if (wait == Wait::none) return;
  if (wait == Wait::writable && stops_writing_at_hangup_ && has_hung_up())
    fail(ErrorKind::unavailable, "the other side has hung up");
  const auto milliseconds = static_cast<int>(std::min(left, is_patient_ ? kLookEveryMs : 60'000));
  if (has_event(stream_.fd(), wait == Wait::readable ? POLLIN : POLLOUT, milliseconds) || !is_patient_) return;
  const Traffic before = std::exchange(traffic_, traffic_of(stream_.fd()));
  if ((traffic_.has_unsent && traffic_.delivered != before.delivered) ||
      traffic_.received_past_gaps != before.received_past_gaps)
    note_progress();
}

}  // namespace loomsplit::net
