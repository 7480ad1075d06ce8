#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "net/address.h"
#include "net/http.h"
#include "net/tls.h"

namespace loomsplit::net {

struct HttpRequest {
  std::string method;
  std::string path;                                       ///< As sent, without the query.
  std::vector<std::string> segments;                      ///< The path, decoded: "/v1/a%20b" is {"v1", "a b"}.
  std::map<std::string, std::string, std::less<>> query;  ///< Decoded.
  HttpHeaders headers;
  Bytes body;
  Address peer;
  /// True once the client has left or the server is stopping. A long poll should ask several times a second.
  std::function<bool()> abandoned;
  /// See `user_at_other_end`.
  std::function<std::optional<uid_t>()> local_user;
  // The screen may set these two.
  std::shared_ptr<void> held;  ///< Kept until the response has left.
  bool may_be_cut = false;     ///< Its connection makes room for a new one as an idle one does.
  /// Tells a client that asked for it that its answer is slow, but coming. Only the handler's thread may call it.
  std::function<void()> report_progress = [] {};
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  Bytes body;
  /// If set, this writes the body. The sink blocks while the client is slow, and throws if it has left. If this
  /// throws, the connection is cut, so that the client can't mistake a part for the whole.
  std::function<void(const BodySink& sink)> stream;
  uint64_t stream_bytes = 0;  ///< How much `stream` will write.

  uint64_t size() const { return stream ? stream_bytes : body.size(); }
};

struct HttpServerOptions {
  Address address;              ///< Port 0 picks a free one. Beyond loopback, `tls` is required.
  std::optional<TlsFiles> tls;  ///< The certificate and key.
  size_t max_body_bytes = size_t{64} << 20;
  size_t max_buffered_bytes = size_t{2} << 30;  ///< All request bodies together. Past it, the answer is 503.
  /// Past it, one is closed: one whose last request the screen answered, or else the one that has been idle longest.
  size_t max_connections = 2048;
  Duration idle_timeout = std::chrono::seconds(60);  ///< Between requests.
  Duration io_timeout = std::chrono::seconds(30);    ///< For a handshake, a header, or any progress in a body.
  /// Optional. Sees each request before its body is read, and may answer it: strangers then get nothing buffered.
  std::function<std::optional<HttpResponse>(HttpRequest&)> screen;
  /// Optional. Words the server's own errors, such as 400 and 413. The default is plain text.
  std::function<HttpResponse(int status, const std::string& message)> format_error;
};

/// HTTP/1.1, with a thread for each connection.
class HttpServer {
 public:
  /// Runs on many threads at once, and may block. An exception becomes a 500.
  using Handler = std::function<HttpResponse(HttpRequest& request)>;

  /// Listens before it returns.
  HttpServer(HttpServerOptions options, Handler handler);
  /// Cuts all connections, and waits for the handlers that are running.
  ~HttpServer();

  const Address& address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::net
