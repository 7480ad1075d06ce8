#include "net/http_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <atomic>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <deque>
#include <mutex>

#include "base/error.h"
#include "net/http_connection.h"
#include "net/local_user.h"

namespace loomsplit::net {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::span_body<const char>>;

constexpr uint32_t kMaxHeadBytes = 60 << 10;
/// Enough for a crowd of callers, who would otherwise spend most of their time on handshakes.
constexpr size_t kMaxIdleConnections = 256;
/// Well below a server's idle timeout, so that a request doesn't cross the server's hanging up.
constexpr auto kMaxIdleTime = std::chrono::seconds(20);

Request request_of(const HttpCall& call, const Address& address) {
  require(std::ranges::all_of(call.target, absl::ascii_isgraph), "the URL '{}' is not encoded", call.target);
  Request request;
  request.method_string(call.method);
  request.target(call.target);
  request.set(http::field::host, to_string(address));
  set_headers(request, call.headers);
  if (call.is_patient) request.set(kWantsProgress, "1");
  request.body() = {call.body.data(), call.body.size()};
  if (!call.body.empty() || call.method != "GET") request.content_length(call.body.size());
  return request;
}

/// Returns false if the connection failed. The server may have said why before it hung up, so read on.
bool send_request(HttpConnection& connection, const Request& request) {
  try {
    connection.stop_writing_at_hangup();
    http::write(connection, request);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

class HttpClient::Impl {
 public:
  Impl(HttpClientOptions options, TlsContext tls) : options_(std::move(options)), tls_(std::move(tls)) {}

  const Address& address() const { return options_.address; }
  Instant last_transfer() const { return last_transfer_; }

  HttpReply call(const HttpCall& call) {
    const Request request = request_of(call, address());
    const auto failure = [&](ErrorKind kind, const std::string& cause) {
      return Error(kind == ErrorKind::denied ? kind : ErrorKind::unavailable,
                   fmt::format("{}: {}", to_string(address()), call.stop.stop_requested() ? "cancelled" : cause));
    };
    try {
      return exchange(call, request);
    } catch (const ForeignServer&) {
      throw;
    } catch (const Error& error) {
      throw failure(error.kind(), error.what());
    } catch (const boost::beast::system_error& error) {
      throw failure(ErrorKind::unavailable, "no whole reply came: " + error.code().message());
    }
  }

 private:
  struct Idle {
    std::unique_ptr<HttpConnection> connection;
    Instant since;
    uint64_t moves = 0;
  };

  static bool is_stale(const Idle& idle) { return Clock::now() - idle.since >= kMaxIdleTime; }

  uint64_t moves_of_name() const { return options_.follows_name ? moves_of(address()) : 0; }

  HttpReply exchange(const HttpCall& call, const Request& request) {
    const uint64_t moves = moves_of_name();
    const Instant start = Clock::now();
    const Duration connect_timeout = std::min(options_.connect_timeout, call.timeout);
    std::unique_ptr<HttpConnection> connection = call.needs_new_connection ? nullptr : take_idle(moves);
    const bool is_new = !connection;
    const size_t turn = turn_;
    absl::Cleanup unless_connected = [&] { turn_ = turn + 1; };
    if (is_new) {
      Descriptor socket = start_connecting(resolve(address(), connect_timeout, call.stop, turn));
      connection =
          std::make_unique<HttpConnection>(Stream(std::move(socket), Side::connector, tls_.get(), address().host));
    }
    HttpReply reply;
    bool reusable = false;
    {
      const std::stop_callback on_stop(call.stop, [&] { connection->cut(); });
      connection->set_timeout(connect_timeout - (Clock::now() - start));
      if (is_new) connection->handshake();
      std::move(unless_connected).Cancel();
      if (is_new && !tls_ && !options_.may_be_another_users && may_be_local(connection->stream().fd()))
        check_local_server(connection->stream().fd(), to_string(address()));
      const Duration left = call.timeout - (Clock::now() - start);
      call.is_patient ? connection->set_patience(left, &last_transfer_) : connection->set_timeout(left);
      absl::Cleanup unless_answered = [&] { discard_unsent_at_close(connection->stream().fd()); };
      reusable = send_request(*connection, request);
      reusable &= read_reply(*connection, call, reply);
      // The rest of a body that was turned away would only fill the link.
      if (reusable || call.body.empty()) std::move(unless_answered).Cancel();
    }
    if (!is_new && moves != moves_of_name()) fail(ErrorKind::unavailable, "the name has passed to another machine");
    if (reusable && !call.stop.stop_requested()) keep_idle(std::move(connection), moves);
    return reply;
  }

  /// Returns whether the server keeps the connection.
  bool read_reply(HttpConnection& connection, const HttpCall& call, HttpReply& reply) const {
    while (true) {
      http::response_parser<http::string_body> parser;
      parser.body_limit(options_.max_body_bytes);
      parser.skip(call.method == "HEAD");
      // Reading both at once, Beast 1.74 would overlook an announced length above the limit.
      connection.read_head(parser, kMaxHeadBytes);
      reply = {static_cast<int>(parser.get().result_int()), headers_of(parser.get())};
      const bool has_content = reply.status == 200 || reply.status == 206;
      if (has_content && !call.into.empty() && parser.content_length() == call.into.size()) {
        connection.input().reserve(64 << 10);  // The most that Beast reads at once.
        http::response_parser<http::span_body<char>> in_place(std::move(parser), call.into.data(), call.into.size());
        http::read(connection, connection.input(), in_place);
        return in_place.keep_alive();
      }
      http::read(connection, connection.input(), parser);
      reply.body = std::move(parser.get().body());
      if (reply.status >= 200) return parser.keep_alive();
    }
  }

  std::unique_ptr<HttpConnection> take_idle(uint64_t moves) {
    const std::lock_guard lock(mutex_);
    while (!idle_.empty()) {
      Idle idle = std::move(idle_.back());
      idle_.pop_back();
      if (!is_stale(idle) && idle.moves == moves && idle.connection->is_quiet()) return std::move(idle.connection);
    }
    return nullptr;
  }

  void keep_idle(std::unique_ptr<HttpConnection> connection, uint64_t moves) {
    const std::lock_guard lock(mutex_);
    while (!idle_.empty() && (idle_.size() == kMaxIdleConnections || is_stale(idle_.front()))) idle_.pop_front();
    idle_.push_back({std::move(connection), Clock::now(), moves});
  }

  const HttpClientOptions options_;
  const TlsContext tls_;
  std::atomic<size_t> turn_ = 0;  ///< Among the host's addresses.
  std::atomic<Instant> last_transfer_{};
  std::mutex mutex_;
  std::deque<Idle> idle_;  ///< Oldest first.
};

HttpClient::HttpClient(const HttpClientOptions& options)
    : HttpClient(options, options.tls ? make_tls_context(*options.tls, TlsRole::http_client) : nullptr) {}

HttpClient::HttpClient(HttpClientOptions options, TlsContext tls)
    : impl_(std::make_unique<Impl>(std::move(options), std::move(tls))) {}

HttpClient::~HttpClient() = default;

HttpReply HttpClient::call(const HttpCall& call) { return impl_->call(call); }

Instant HttpClient::last_transfer() const { return impl_->last_transfer(); }

const Address& HttpClient::address() const { return impl_->address(); }

}  // namespace loomsplit::net
