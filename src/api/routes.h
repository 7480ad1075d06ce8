// The API's endpoints. openapi.json describes each of them.
#pragma once

#include <span>
#include <string_view>

#include "api/json.h"
#include "api/services.h"
#include "net/http_server.h"

namespace loomsplit::api {

/// One request, from someone who may make it.
struct Call {
  Services& services;
  const net::HttpRequest& request;
  coordinator::Caller caller;
  std::string account;                                   ///< See `Identity`.
  std::string name;                                      ///< What stood for the `{...}` in the route's path.
  mutable std::optional<coordinator::Lease> next_lease;  ///< Goes out with the answer, whatever that is.
  Instant arrived = Clock::now();
  std::function<bool()> is_from_an_admin;  ///< For a route that is open to anyone, and so has no `caller`.

  /// Only a route that needs a user has one.
  Allowance& allowance() const { return *static_cast<Allowance*>(request.held.get()); }
  /// An empty body counts as an empty object.
  Json body() const;
  std::optional<std::string> text(std::string_view parameter) const;
  std::optional<uint64_t> number(std::string_view parameter) const;
  /// For a long poll; 0 if it isn't one.
  Duration wait() const;
};

enum class Access : uint8_t { anyone, user, admin };

struct HttpRoute {
  std::string_view pattern;  ///< Such as "GET /v1/runs/{id}".
  Access access;
  net::HttpResponse (*handle)(const Call&);
};

std::span<const HttpRoute> submission_routes();
std::span<const HttpRoute> run_routes();
std::span<const HttpRoute> value_routes();
std::span<const HttpRoute> data_routes();
std::span<const HttpRoute> file_routes();
std::span<const HttpRoute> cluster_routes();
std::span<const HttpRoute> page_routes();
const std::vector<HttpRoute>& all_routes();

/// Throws `not_found` if there is none. Sets `name` to what stood for its `{...}`.
const HttpRoute& find_route(const net::HttpRequest& request, std::string& name);

/// Throws `MissingChunks` if some have yet to be uploaded. Before it asks for many, it calls `check_quota`.
void verify(const Call& call, const NamedChunks& claim, const std::function<void()>& check_quota);

/// These two throw `denied`: if the caller has no folders, and if the run's user has lost one that the run had.
files::Access access_of(const Call& call);
void expect_access_to_resume(const Call& call, coordinator::RunId run);

/// Vouches for the body, unless it is empty and so may yet be given.
net::HttpResponse reply_with_text(std::string body, std::string content_type = "application/json");
inline net::HttpResponse reply(const Json& body) { return reply_with_text(to_text(body)); }

/// Streams those chunks of `blob` that the parameters `first` and `count` select: by default all. The client has
/// their hashes already.
net::HttpResponse reply_with_chunks(const Call& call, const store::Blob& blob);

/// Throws `not_found` unless `text` could be a run's id.
coordinator::RunId parse_run_id(std::string_view text);

std::string_view openapi_description();

}  // namespace loomsplit::api
