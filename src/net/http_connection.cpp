#include "net/http_connection.h"

#include <absl/strings/ascii.h>
#include <poll.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

#include "base/error.h"

namespace loomsplit::net {

namespace http = boost::beast::http;
using boost::beast::error_code;

/// One message. It hides whether Beast's parser is for requests or replies.
class HttpConnection::Parser {
 public:
  virtual ~Parser() = default;
  /// Returns how much of `input` it used: 0 if it needs more.
  virtual size_t parse(ByteView input) = 0;
  virtual void end_of_stream() = 0;
  virtual bool done() const = 0;

  HttpHead head;
  bool has_head = false;
  const BodySink* sink = nullptr;
};

namespace {

constexpr size_t kReadBytes = size_t{64} << 10;
/// No head, chunk header or trailer is longer.
constexpr size_t kMaxUnparsedBytes = size_t{1} << 20;

template <bool kIsRequest>
class BeastParser final : public HttpConnection::Parser, private http::basic_parser<kIsRequest> {
 public:
  BeastParser(size_t max_head_bytes, bool skip_body) {
    this->header_limit(static_cast<uint32_t>(max_head_bytes));
    this->body_limit(std::numeric_limits<uint64_t>::max());
    this->skip(skip_body);
  }

  size_t parse(ByteView input) override {
    error_code error;
    const size_t used = this->put(boost::asio::const_buffer(input.data(), input.size()), error);
    if (error == http::error::header_limit) fail(ErrorKind::refused, "the HTTP headers are too large");
    require(!error || error == http::error::need_more, "malformed HTTP: {}", error.message());
    if (!has_head && this->is_header_done()) {
      has_head = true;
      head.has_body = !done();
      head.keep_alive = this->keep_alive();
      if (const auto length = this->content_length()) head.body_bytes = *length;
    }
    return used;
  }

  void end_of_stream() override {
    if (!has_head || !this->need_eof()) fail(ErrorKind::unavailable, "it hung up before the end of its message");
    error_code error;
    this->put_eof(error);
  }

  bool done() const override { return this->is_done(); }

 private:
  using Text = boost::beast::string_view;

  void on_request_impl(http::verb, Text method, Text target, int, error_code&) override {
    head.method = std::string(method);
    head.target = std::string(target);
  }
  void on_response_impl(int status, Text, int, error_code&) override { head.status = status; }
  void on_field_impl(http::field, Text name, Text value, error_code&) override {
    std::string& values = head.headers[absl::AsciiStrToLower(std::string(name))];
    values.append(values.empty() ? "" : ", ").append(value.data(), value.size());
  }
  size_t on_body_impl(Text piece, error_code&) override {
    if (!piece.empty()) (*sink)(ByteView(piece.data(), piece.size()));
    return piece.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text piece, error_code& error) override { return on_body_impl(piece, error); }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, Text, error_code&) override {}
  void on_finish_impl(error_code&) override {}
};

bool has_event(int fd, short events, int timeout_ms) {
  pollfd entry{.fd = fd, .events = events};
  return ::poll(&entry, 1, timeout_ms) > 0;
}

}  // namespace

std::string_view http_reason(int status) {
  const auto reason = http::obsolete_reason(http::int_to_status(static_cast<unsigned>(status)));
  return {reason.data(), reason.size()};
}

Bytes format_head(std::string_view first_line, const HttpHeaders& headers) {
  Bytes head;
  const auto add_line = [&](std::string_view line) {
    require(std::ranges::none_of(line, absl::ascii_iscntrl), "an HTTP header holds a control character");
    head.append(line).append("\r\n");
  };
  add_line(first_line);
  for (const auto& [name, value] : headers) add_line(fmt::format("{}: {}", name, value));
  add_line("");
  return head;
}

HttpConnection::HttpConnection(Stream stream) : stream_(std::move(stream)) {}

HttpConnection::~HttpConnection() = default;

void HttpConnection::set_timeout(Duration timeout) {
  timeout_ = std::min<Duration>(timeout, std::chrono::hours(24 * 365));
  deadline_ = Clock::now() + timeout_;
}

void HttpConnection::handshake() {
  for (Wait wait = stream_.handshake(); wait != Wait::none; wait = stream_.handshake()) wait_for(wait);
}

void HttpConnection::write(ByteView bytes) {
  while (!bytes.empty()) {
    const Transfer transfer = stream_.write_some(bytes);
    bytes.remove_prefix(transfer.bytes);
    wait_for(transfer.wait);
  }
}

bool HttpConnection::await_message() { return parsed_ < input_.size() || fill(); }

HttpHead HttpConnection::read_head(Expect expect, size_t max_bytes) {
  if (expect == Expect::request) {
    parser_ = std::make_unique<BeastParser<true>>(max_bytes, false);
  } else {
    parser_ = std::make_unique<BeastParser<false>>(max_bytes, expect == Expect::reply_to_head);
  }
  while (!parser_->has_head) parse_some();
  return std::move(parser_->head);
}

void HttpConnection::read_body(const BodySink& sink) {
  parser_->sink = &sink;
  while (!parser_->done()) parse_some();
}

void HttpConnection::drain() {
  ::shutdown(stream_.fd(), SHUT_WR);
  while (fill()) parsed_ = input_.size();
}

bool HttpConnection::is_quiet() const { return parsed_ == input_.size() && !has_event(stream_.fd(), POLLIN, 0); }

bool HttpConnection::has_hung_up() const { return has_event(stream_.fd(), POLLRDHUP, 0); }

void HttpConnection::cut() const { ::shutdown(stream_.fd(), SHUT_RDWR); }

/// With nothing to wait for, it still checks the deadline, so that an endless stream can't outlast it.
void HttpConnection::wait_for(Wait wait) const {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now()).count();
  if (left <= 0) fail(ErrorKind::unavailable, "timed out after {:.3g} s", to_seconds(timeout_));
  if (wait == Wait::none) return;
  has_event(stream_.fd(), wait == Wait::readable ? POLLIN : POLLOUT, static_cast<int>(std::min<int64_t>(left, 60'000)));
}

/// Returns false at the end of the stream.
bool HttpConnection::fill() {
  input_.erase(0, std::exchange(parsed_, 0));
  require(input_.size() <= kMaxUnparsedBytes, "malformed HTTP: a line is too long");
  std::array<char, kReadBytes> buffer;
  while (true) {
    const Transfer transfer = stream_.read_some(buffer);
    input_.append(buffer.data(), transfer.bytes);
    wait_for(transfer.wait);
    if (transfer.wait == Wait::none) return transfer.bytes > 0;
  }
}

void HttpConnection::parse_some() {
  const size_t used = parsed_ < input_.size() ? parser_->parse(ByteView(input_).substr(parsed_)) : 0;
  parsed_ += used;
  if (used == 0 && !parser_->done() && !fill()) parser_->end_of_stream();
}

}  // namespace loomsplit::net
