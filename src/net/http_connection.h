#pragma once

#include <optional>

#include "net/http.h"
#include "net/local_user.h"
#include "net/socket.h"

namespace loomsplit::net {

/// What comes before a message's body.
struct HttpHead {
  std::string method;  ///< Of a request.
  std::string target;  ///< Of a request.
  int status = 0;      ///< Of a reply.
  HttpHeaders headers;
  std::optional<uint64_t> body_bytes;  ///< If announced.
  bool has_body = false;
  bool keep_alive = false;
};

/// The standard words for a status.
std::string_view http_reason(int status);

/// A first line and headers. Throws `invalid` if any of them holds a line break.
Bytes format_head(std::string_view first_line, const HttpHeaders& headers);

/// Blocking HTTP/1.1 on one connection, for either side. Calls throw `unavailable` if the connection ends or the
/// deadline passes, `invalid` if what arrives is not HTTP, and `refused` if a head is too large.
class HttpConnection {
 public:
  enum class Expect { request, reply, reply_to_head };

  explicit HttpConnection(Stream stream);
  ~HttpConnection();

  /// What follows must be done within `timeout`.
  void set_timeout(Duration timeout);

  void handshake();
  void write(ByteView bytes);
  /// Waits for the first byte of a message. Returns false if the other side hangs up instead.
  bool await_message();
  HttpHead read_head(Expect expect, size_t max_bytes);
  void read_body(const BodySink& sink);
  /// Ends this side's stream and discards the other's, since closing with bytes unread would destroy the reply too.
  void drain();

  /// True if nothing has arrived beyond the last message, not even the end of the stream.
  bool is_quiet() const;
  bool has_hung_up() const;
  Address peer() const { return stream_.peer(); }
  std::optional<uid_t> local_user() const { return user_at_other_end(stream_.fd()); }
  void check_server(std::string_view address) const { check_local_server(stream_.fd(), address); }
  /// Thread-safe. Makes the call in progress, and all later ones, fail.
  void cut() const;

  class Parser;

 private:
  void wait_for(Wait wait) const;
  bool fill();
  void parse_some();

  Stream stream_;
  Duration timeout_{};
  Instant deadline_;
  Bytes input_;
  size_t parsed_ = 0;  ///< Of `input_`.
  std::unique_ptr<Parser> parser_;
};

}  // namespace loomsplit::net
