#include "api/routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/body_digest.h"

namespace loomsplit::api {
namespace {

bool matches(const HttpRoute& route, const net::HttpRequest& request, std::string& name) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(route.pattern), absl::ByAnyChar(" /"), absl::SkipEmpty());
  if (parts.front() != request.method || parts.size() != 1 + request.segments.size()) return false;
  for (size_t i = 0; i < request.segments.size(); ++i) {
    if (parts[i + 1].starts_with('{')) {
      name = request.segments[i];
    } else if (parts[i + 1] != request.segments[i]) {
      return false;
    }
  }
  return true;
}

}  // namespace

Json Call::body() const {
  // A parsed value with its place in a list or an object, and the copies of the text that the parser and the tree hold.
  constexpr size_t kBytesPerValue = 160, kCopies = 3;
  if (request.body.empty()) return Json::object();
  allowance().take_memory(kCopies * request.body.size());
  const size_t tree_bytes = kBytesPerValue * count_values(request.body);
  allowance().take_memory(tree_bytes);
  // Dropping a half-built tree takes memory too, and ends the process if there is none. So a shortage must show here.
  void* volatile trial = ::operator new(tree_bytes + kCopies * request.body.size());
  ::operator delete(trial);
  return parse_object(request.body);
}

std::optional<std::string> Call::text(std::string_view parameter) const {
  const auto found = request.query.find(parameter);
  return found == request.query.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> Call::number(std::string_view parameter) const {
  const auto given = text(parameter);
  if (!given) return std::nullopt;
  uint64_t value = 0;
  require(absl::SimpleAtoi(*given, &value), "`{}` must be a whole number", parameter);
  return value;
}

Duration Call::wait() const {
  double seconds = 0;
  require(absl::SimpleAtod(text("wait").value_or("0"), &seconds) && seconds >= 0, "`wait` must be a number of seconds");
  return from_seconds(std::min(seconds, to_seconds(coordinator::kMaxWait)));
}

const std::vector<HttpRoute>& all_routes() {
  static const std::vector<HttpRoute> routes = [] {
    std::vector<HttpRoute> all;
    for (const auto group : {run_routes(), value_routes(), submission_routes(), data_routes(), file_routes(),
                             cluster_routes(), page_routes()}) {
      all.insert(all.end(), group.begin(), group.end());
    }
    return all;
  }();
  return routes;
}

const HttpRoute& find_route(const net::HttpRequest& request, std::string& name) {
  for (const HttpRoute& route : all_routes()) {
    if (matches(route, request, name)) return route;
  }
  fail(ErrorKind::not_found, "there is no {:.20} {:.200}; /v1/openapi.json lists what there is", request.method,
       request.path);
}

net::HttpResponse reply_with_text(std::string body, std::string content_type) {
  net::HttpHeaders headers{
      {"Content-Type", std::move(content_type)}, {"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-store"}};
  if (!body.empty()) add_body_digest(headers, body);
  return {.headers = std::move(headers), .body = std::move(body)};
}

net::HttpResponse reply_with_chunks(const Call& call, const store::Blob& blob) {
  const uint64_t first = call.number("first").value_or(0);
  require(first <= blob.chunks.size(), "there are only {} chunks", blob.chunks.size());
  const uint64_t count = call.number("count").value_or(blob.chunks.size() - first);
  require(count <= blob.chunks.size() - first, "there are only {} chunks", blob.chunks.size());
  const auto selected = std::span(blob.chunks).subspan(first, count);
  store::Blob part{{selected.begin(), selected.end()}};

  net::HttpResponse response = reply_with_text("", "application/octet-stream");
  Allowance& allowance = call.allowance();
  allowance.take_transfer(std::min(part.bytes(), store::kMaxChunkBytes));
  if (part.bytes() <= store::kMaxChunkBytes) {
    // Read in parallel, and before the status goes out, so that a failure can be told.
    response.body = allowance.in_turn(count, part.bytes(), [&] { return call.services.store.read(part); });
    return response;
  }
  response.stream_bytes = part.bytes();
  response.stream = [&store = call.services.store, &allowance, part = std::move(part)](const net::BodySink& sink) {
    for (const store::ChunkRef& chunk : part.chunks)
      sink(allowance.in_turn(1, chunk.bytes, [&] { return store.read_chunk(chunk); }));
  };
  return response;
}

coordinator::RunId parse_run_id(std::string_view text) {
  coordinator::RunId run = 0;
  if (!absl::SimpleAtoi(std::string(text), &run)) fail(ErrorKind::not_found, "there is no run {:.40}", text);
  return run;
}

}  // namespace loomsplit::api
