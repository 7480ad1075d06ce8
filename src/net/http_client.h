#pragma once

#include <memory>
#include <optional>
#include <span>
#include <stop_token>

#include "base/time.h"
#include "net/address.h"
#include "net/http.h"
#include "net/tls.h"

namespace loomsplit::net {

struct Url {
  bool tls = false;
  Address address;
};

/// Reads "http://host[:port]" or "https://host[:port]", with or without a final slash. Throws `invalid`.
Url parse_url(std::string_view text);
std::string to_string(const Url& url);

struct HttpCall {
  std::string method = "GET";
  std::string target = "/";  ///< The path and query, already encoded.
  HttpHeaders headers;
  ByteView body;
  /// A reply of status 200 or 206 and just this size puts its body here, and not into the reply.
  std::span<char> into;
  Duration timeout = std::chrono::seconds(30);
  /// Whether the time starts again whenever its bytes move, or those of a large body on the client's other patient
  /// calls. Otherwise it is for the whole call.
  bool is_patient = false;
  /// Ends the call at once, as `unavailable`.
  std::stop_token stop;
  /// For a request that can't be repeated. A server may be closing a connection that was kept.
  bool needs_new_connection = false;
};

struct HttpReply {
  int status = 0;
  HttpHeaders headers;
  Bytes body;
};

struct HttpClientOptions {
  Address address;
  /// If set, the server's certificate must come from `ca` and name the host. The certificate and key are optional.
  std::optional<TlsFiles> tls;
  Duration connect_timeout = std::chrono::seconds(5);
  size_t max_body_bytes = size_t{1} << 30;
  bool may_be_another_users = false;  ///< See `call`.
  bool follows_name = false;          ///< Whether it leaves connections from before the name moved. See `moves_of`.
};

/// Blocking and thread-safe: each call in progress has its own connection, and later calls reuse them.
class HttpClient {
 public:
  explicit HttpClient(const HttpClientOptions& options);
  /// Several clients can share one context, which takes longer to make than a handshake. It stands for `options.tls`.
  HttpClient(HttpClientOptions options, TlsContext tls);
  ~HttpClient();

  /// Returns a reply of any status. Throws `denied` if a certificate is rejected, and `unavailable` if no whole reply
  /// came, in which case the server may or may not have acted. It never repeats a request. Without TLS, it throws
  /// `invalid` for a server on this machine that is neither this user's nor root's, unless the options allow that.
  HttpReply call(const HttpCall& call);

  /// When a patient call last moved bytes of a large body.
  Instant last_transfer() const;

  const Address& address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::net
