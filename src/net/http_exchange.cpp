#include "net/http_exchange.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/error.h"

namespace loomsplit::net {
namespace {

constexpr size_t kJoinedBodyBytes = size_t{16} << 10;
/// The I/O timeout starts again after each slice.
constexpr size_t kSliceBytes = size_t{256} << 10;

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

bool HttpExchange::run(const HttpServer::Handler& handler, const std::function<void()>& on_admitted) {
  HttpResponse response = answer(handler, on_admitted);
  // Before the client can send its next upload, and before a slow one can make us wait. A stream may still need it.
  if (!response.stream) release_body();
  respond(std::move(response));
  release_body();
  if (request_consumed_) return head_.keep_alive;
  connection_.set_timeout(options_.io_timeout);
  connection_.drain();
  return false;
}

HttpResponse HttpExchange::answer(const HttpServer::Handler& handler, const std::function<void()>& on_admitted) {
  try {
    read_head();
    if (options_.screen) {
      if (auto response = options_.screen(request_)) return std::move(*response);
    }
    on_admitted();
    read_body();
    return handler(request_);
  } catch (const Rejection& rejection) {
    return error_response(rejection.status, rejection.message);
  } catch (const std::exception& error) {
    spdlog::error("{} {} failed: {}", request_.method, request_.path, error.what());
    return error_response(500, "the server failed; its log has the cause");
  }
}

void HttpExchange::read_head() {
  try {
    connection_.set_timeout(options_.io_timeout);
    head_ = connection_.read_head(HttpConnection::Expect::request, options_.max_header_bytes);
    request_consumed_ = !head_.has_body;
    request_ = {.method = head_.method,
                .headers = std::move(head_.headers),
                .peer = connection_.peer(),
                .abandoned = [this] { return connection_.has_hung_up(); },
                .local_user = [this] { return connection_.local_user(); }};
    parse_target(head_.target, request_);
  } catch (const Error& error) {
    throw Rejection{error.kind() == ErrorKind::refused ? 431 : 400, error.what()};
  }
}

void HttpExchange::read_body() {
  const auto check_size = [this](uint64_t bytes) {
    if (bytes <= options_.max_body_bytes) return;
    throw Rejection{413, fmt::format("the request's body is over the limit of {} bytes", options_.max_body_bytes)};
  };
  check_size(head_.body_bytes.value_or(0));
  request_.body.reserve(head_.body_bytes.value_or(0));
  try {
    const auto expect = request_.headers.find("expect");
    if (expect != request_.headers.end() && absl::EqualsIgnoreCase(expect->second, "100-continue")) {
      write("HTTP/1.1 100 Continue\r\n\r\n");
    }
    connection_.set_timeout(options_.io_timeout);
    connection_.read_body([&](ByteView piece) {
      check_size(request_.body.size() + piece.size());
      own_buffered_bytes_ += piece.size();
      if ((buffered_bytes_ += piece.size()) > options_.max_buffered_bytes) {
        throw Rejection{503, "the server is busy with other uploads"};
      }
      request_.body.append(piece);
      connection_.set_timeout(options_.io_timeout);
    });
  } catch (const Error& error) {
    throw Rejection{400, error.what()};
  }
  request_consumed_ = true;
}

void HttpExchange::release_body() {
  Bytes().swap(request_.body);
  buffered_bytes_ -= std::exchange(own_buffered_bytes_, 0);
}

HttpResponse HttpExchange::error_response(int status, const std::string& message) const {
  if (options_.format_error) return options_.format_error(status, message);
  return {.status = status, .headers = {{"content-type", "text/plain; charset=utf-8"}}, .body = message + "\n"};
}

void HttpExchange::respond(HttpResponse response) {
  const bool bodiless = response.status == 204 || response.status == 304;
  if (!request_consumed_ || !head_.keep_alive) response.headers["connection"] = "close";
  if (response.stream && !response.stream_bytes) {
    response.headers["transfer-encoding"] = "chunked";
  } else if (!bodiless) {
    response.headers["content-length"] =
        std::to_string(response.stream ? *response.stream_bytes : response.body.size());
  }
  const Bytes head =
      format_head(fmt::format("HTTP/1.1 {} {}", response.status, http_reason(response.status)), response.headers);

  if (bodiless || head_.method == "HEAD") {
    write(head);
  } else if (response.stream) {
    write(head);
    write_streamed(response);
  } else if (response.body.size() <= kJoinedBodyBytes) {
    write(head + response.body);
  } else {
    write(head);
    write(response.body);
  }
}

void HttpExchange::write_streamed(const HttpResponse& response) {
  if (!response.stream_bytes) {
    response.stream([this](ByteView piece) {
      if (!piece.empty()) write(fmt::format("{:x}\r\n{}\r\n", piece.size(), piece));
    });
    return write("0\r\n\r\n");
  }
  uint64_t left = *response.stream_bytes;
  response.stream([&](ByteView piece) {
    ensure(piece.size() <= left, "a response is longer than it announced");
    left -= piece.size();
    write(piece);
  });
  ensure(left == 0, "a response is shorter than it announced");
}

void HttpExchange::write(ByteView bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kSliceBytes) {
    connection_.set_timeout(options_.io_timeout);
    connection_.write(bytes.substr(offset, kSliceBytes));
  }
}

}  // namespace loomsplit::net
