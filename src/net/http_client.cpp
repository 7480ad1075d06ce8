#include "net/http_client.h"

#include <deque>
#include <mutex>

#include "base/error.h"
#include "net/http_connection.h"

namespace loomsplit::net {
namespace {

constexpr size_t kMaxHeadBytes = size_t{64} << 10;
/// Enough for a crowd of callers, who would otherwise spend most of their time on handshakes.
constexpr size_t kMaxIdleConnections = 256;
/// Well below a server's idle timeout, so that a request doesn't cross the server's hanging up.
constexpr auto kMaxIdleTime = std::chrono::seconds(20);
constexpr size_t kJoinedBodyBytes = size_t{16} << 10;

Bytes head_of(const HttpCall& call, const Address& address) {
  require(call.target.find(' ') == std::string::npos, "the URL '{}' holds a space", call.target);
  HttpHeaders headers = call.headers;
  if (!headers.contains("Host")) headers.try_emplace("host", to_string(address));
  if (!call.body.empty() || call.method != "GET") headers["content-length"] = std::to_string(call.body.size());
  return format_head(fmt::format("{} {} HTTP/1.1", call.method, call.target), headers);
}

/// Returns false if the connection failed. The server may have said why before it hung up, so read on.
bool send_request(HttpConnection& connection, const Bytes& head, ByteView body) {
  try {
    connection.write(head + Bytes(body.substr(0, kJoinedBodyBytes)));
    connection.write(body.substr(std::min(body.size(), kJoinedBodyBytes)));
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

class HttpClient::Impl {
 public:
  explicit Impl(HttpClientOptions options)
      : options_(std::move(options)),
        tls_(options_.tls ? make_tls_context(*options_.tls, TlsRole::http_client) : nullptr) {}

  const Address& address() const { return options_.address; }

  HttpReply call(const HttpCall& call) {
    const Bytes head = head_of(call, address());
    bool in_callers_sink = false;
    try {
      return exchange(call, head, in_callers_sink);
    } catch (const ForeignServer&) {
      throw;
    } catch (const Error& error) {
      if (in_callers_sink) throw;
      fail(error.kind() == ErrorKind::denied ? ErrorKind::denied : ErrorKind::unavailable, "{}: {}",
           to_string(address()), call.stop.stop_requested() ? "the call was cancelled" : error.what());
    }
  }

 private:
  struct Idle {
    std::unique_ptr<HttpConnection> connection;
    Instant since;
  };

  static bool is_stale(const Idle& idle) { return Clock::now() - idle.since >= kMaxIdleTime; }

  HttpReply exchange(const HttpCall& call, const Bytes& request_head, bool& in_callers_sink) {
    const Instant start = Clock::now();
    const Duration connect_timeout = std::min(options_.connect_timeout, call.timeout);
    std::unique_ptr<HttpConnection> connection = take_idle();
    const bool is_new = !connection;
    if (is_new) {
      connection = std::make_unique<HttpConnection>(
          Stream(start_connecting(resolve(address(), connect_timeout)), Side::connector, tls_.get(), address().host));
    }
    HttpReply reply;
    bool reusable = false;
    {
      const std::stop_callback on_stop(call.stop, [&] { connection->cut(); });
      connection->set_timeout(connect_timeout - (Clock::now() - start));
      connection->handshake();
      if (is_new && !tls_ && is_loopback(address())) connection->check_server(to_string(address()));
      connection->set_timeout(call.timeout - (Clock::now() - start));
      reusable = send_request(*connection, request_head, call.body);
      reusable &= read_reply(*connection, call, reply, in_callers_sink);
    }
    if (reusable && !call.stop.stop_requested()) keep_idle(std::move(connection));
    return reply;
  }

  /// Returns whether the server keeps the connection.
  bool read_reply(HttpConnection& connection, const HttpCall& call, HttpReply& reply, bool& in_callers_sink) const {
    using Expect = HttpConnection::Expect;
    HttpHead head;
    while (head.status < 200) {
      head = connection.read_head(call.method == "HEAD" ? Expect::reply_to_head : Expect::reply, kMaxHeadBytes);
    }
    reply = {.status = head.status, .headers = std::move(head.headers)};
    connection.read_body([&](ByteView piece) {
      require(!call.stop.stop_requested(), "cancelled");
      if (call.on_body && reply.status < 300) {
        in_callers_sink = true;
        call.on_body(piece);
        in_callers_sink = false;
        connection.set_timeout(call.timeout);
      } else {
        require(reply.body.size() + piece.size() <= options_.max_body_bytes, "the reply is over the limit of {} bytes",
                options_.max_body_bytes);
        reply.body.append(piece);
      }
    });
    return head.keep_alive;
  }

  std::unique_ptr<HttpConnection> take_idle() {
    const std::lock_guard lock(mutex_);
    while (!idle_.empty()) {
      Idle idle = std::move(idle_.back());
      idle_.pop_back();
      if (!is_stale(idle) && idle.connection->is_quiet()) return std::move(idle.connection);
    }
    return nullptr;
  }

  void keep_idle(std::unique_ptr<HttpConnection> connection) {
    const std::lock_guard lock(mutex_);
    while (!idle_.empty() && (idle_.size() == kMaxIdleConnections || is_stale(idle_.front()))) idle_.pop_front();
    idle_.push_back({std::move(connection), Clock::now()});
  }

  const HttpClientOptions options_;
  const TlsContext tls_;
  std::mutex mutex_;
  std::deque<Idle> idle_;  ///< Oldest first.
};

HttpClient::HttpClient(HttpClientOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}

HttpClient::~HttpClient() = default;

HttpReply HttpClient::call(const HttpCall& call) { return impl_->call(call); }

const Address& HttpClient::address() const { return impl_->address(); }

}  // namespace loomsplit::net
