#include "net/http_exchange.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "base/error.h"
#include "net/local_user.h"
#include "net/spare_buffers.h"

namespace loomsplit::net {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr Duration kProgressEvery = std::chrono::milliseconds(500);

/// A request that was cut short may be right, and is worth sending again.
int status_for(const boost::beast::error_code& error) {
  if (error == http::error::header_limit) return 431;
  return error == http::error::partial_message ? 503 : 400;
}

void parse_target(const std::string& target, HttpRequest& request) {
  require(target.starts_with('/'), "the URL must start with a slash");
  std::pair<std::string, std::string> parts = absl::StrSplit(target, absl::MaxSplits('?', 1));
  auto& [path, query] = parts;
  request.path = path;
  request.segments = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (std::string& segment : request.segments) segment = url_decode(segment);

  std::ranges::replace(query, '+', ' ');
  for (const auto& item : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(item, absl::MaxSplits('=', 1));
    request.query[url_decode(pair.first)] = url_decode(pair.second);
  }
}

}  // namespace

bool HttpExchange::run(const HttpServer::Handler& handler, const OnAdmitted& on_admitted) {
  HttpResponse response = answer(handler, on_admitted);
  // Before the client can send its next upload, and before a slow one can make us wait. A stream may still need it.
  if (!response.stream) release_body();
  respond(std::move(response));
  release_body();
  request_.held.reset();
  if (is_read()) return parser_.keep_alive();
  connection_.set_timeout(options_.io_timeout);
  connection_.drain();
  return false;
}

HttpResponse HttpExchange::answer(const HttpServer::Handler& handler, const OnAdmitted& on_admitted) {
  try {
    read_head();
    if (options_.screen) {
      if (auto response = options_.screen(request_)) {
        // A body that has arrived already needn't cost the connection.
        if (parser_.content_length().value_or(UINT64_MAX) <= connection_.input().size()) read_body();
        return std::move(*response);
      }
    }
    on_admitted(request_);
    read_body();
    return handler(request_);
  } catch (const Rejection& rejection) {
    return error_response(rejection.status, rejection.message);
  } catch (const std::exception& error) {
    spdlog::error("{} {} failed: {}", request_.method, request_.path, error.what());
    return error_response(500, "the server failed; its log has the cause");
  }
}

/// Beast takes a body in another encoding for none. It would then be read as a request that no proxy in front has seen.
bool HttpExchange::has_known_end() const {
  return parser_.chunked() || parser_.get().count(http::field::transfer_encoding) == 0;
}

void HttpExchange::read_head() {
  parser_.body_limit(std::numeric_limits<uint64_t>::max());  // The screen comes first.
  try {
    connection_.set_timeout(options_.io_timeout);
    connection_.read_head(parser_, kMaxHeaderBytes);
    require(has_known_end(), "malformed HTTP: the only Transfer-Encoding is chunked");
    const Stream& stream = connection_.stream();
    request_ = {.method = std::string(parser_.get().method_string()),
                .headers = headers_of(parser_.get()),
                .peer = stream.peer(),
                .abandoned = [this] { return connection_.has_hung_up(); },
                .local_user = [&stream] { return user_at_other_end(stream.fd()); }};
    parse_target(std::string(parser_.get().target()), request_);
  } catch (const boost::beast::system_error& error) {
    throw Rejection{status_for(error.code()), "malformed HTTP: " + error.code().message()};
  } catch (const Error& error) {
    throw Rejection{error.kind() == ErrorKind::invalid ? 400 : 503, error.what()};
  }
}

void HttpExchange::read_body() {
  const auto check_size = [this](uint64_t bytes) {
    if (bytes <= options_.max_body_bytes) return;
    throw Rejection{413, fmt::format("the request's body is over the limit of {} bytes", options_.max_body_bytes)};
  };
  check_size(parser_.content_length().value_or(0));
  Bytes& body = parser_.get().body() = take_buffer(parser_.content_length().value_or(0));
  try {
    connection_.set_patience(options_.io_timeout);
    // HTTP/1.0 has no interim replies, and its clients would take this for the last.
    const bool has_interims = parser_.get().version() >= 11;
    const bool wants_progress = has_interims && request_.headers.contains(kWantsProgress);
    if (wants_progress) {
      request_.report_progress = [this] {
        connection_.set_patience(options_.io_timeout);
        http::write(connection_, http::response<http::string_body>(http::status::processing, 11));
      };
    }
    if (has_interims && boost::beast::iequals(parser_.get()[http::field::expect], "100-continue")) {
      http::write(connection_, http::response<http::string_body>(http::status::continue_, 11));
    }
    for (Instant told = Clock::now(); !parser_.is_done();) {
      if (Clock::now() >= told + kProgressEvery) {
        request_.report_progress();
        told = Clock::now();
      }
      http::read_some(connection_, connection_.input(), parser_);
      const size_t added = body.size() - std::exchange(own_buffered_bytes_, body.size());
      const size_t buffered = buffered_bytes_ += added;
      check_size(body.size());
      if (buffered > options_.max_buffered_bytes) throw Rejection{503, "the server is busy with other uploads"};
    }
  } catch (const boost::beast::system_error& error) {
    throw Rejection{status_for(error.code()), "malformed HTTP: " + error.code().message()};
  } catch (const std::length_error&) {
    throw Rejection{400, "malformed HTTP: a trailer is too long"};
  } catch (const Error& error) {
    throw Rejection{503, error.what()};
  }
  request_.body = std::move(body);
}

void HttpExchange::release_body() {
  give_back(std::exchange(parser_.get().body(), {}));
  give_back(std::exchange(request_.body, {}));
  buffered_bytes_ -= std::exchange(own_buffered_bytes_, 0);
}

HttpResponse HttpExchange::error_response(int status, const std::string& message) const {
  if (options_.format_error) return options_.format_error(status, message);
  return {.status = status, .headers = {{"content-type", "text/plain; charset=utf-8"}}, .body = message + "\n"};
}

void HttpExchange::respond(HttpResponse response) {
  http::response<http::string_body> message;
  message.result(static_cast<unsigned>(response.status));
  set_headers(message, response.headers);
  message.keep_alive(can_take_another());
  const bool bodiless = response.status == 204 || response.status == 304;
  if (!bodiless) message.content_length(response.size());
  const bool sends_body = !bodiless && request_.method != "HEAD";
  if (sends_body && !response.stream) message.body() = std::move(response.body);

  connection_.set_patience(options_.io_timeout);
  http::write(connection_, message);
  give_back(std::move(message.body()));
  if (!sends_body || !response.stream) return;
  uint64_t left = response.stream_bytes;
  response.stream([&](ByteView piece) {
    ensure(piece.size() <= left, "a response is longer than it announced");
    left -= piece.size();
    connection_.set_patience(options_.io_timeout);
    boost::asio::write(connection_, boost::asio::buffer(piece.data(), piece.size()));
  });
  ensure(left == 0, "a response is shorter than it announced");
}

}  // namespace loomsplit::net
