#pragma once

#include <atomic>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "net/http_connection.h"
#include "net/http_server.h"

namespace loomsplit::net {

/// One request to a server, and its response.
class HttpExchange {
 public:
  using OnAdmitted = std::function<void(const HttpRequest&)>;

  HttpExchange(HttpConnection& connection, const HttpServerOptions& options, std::atomic<size_t>& buffered_bytes)
      : connection_(connection), options_(options), buffered_bytes_(buffered_bytes) {}
  ~HttpExchange() { release_body(); }

  /// Returns whether the connection can take another request. Throws if it fails. `on_admitted` is called once the
  /// request has passed the screen.
  bool run(const HttpServer::Handler& handler, const OnAdmitted& on_admitted);

 private:
  /// Thrown to answer a request that the handler won't see.
  struct Rejection {
    int status;
    std::string message;
  };

  HttpResponse answer(const HttpServer::Handler& handler, const OnAdmitted& on_admitted);
  void read_head();
  void read_body();
  void release_body();
  HttpResponse error_response(int status, const std::string& message) const;
  void respond(HttpResponse response);
  bool has_known_end() const;
  bool is_read() const { return parser_.is_done() && has_known_end(); }
  bool can_take_another() const { return is_read() && parser_.keep_alive(); }

  HttpConnection& connection_;
  const HttpServerOptions& options_;
  std::atomic<size_t>& buffered_bytes_;  ///< Of the whole server.
  size_t own_buffered_bytes_ = 0;
  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  HttpRequest request_;
};

}  // namespace loomsplit::net
