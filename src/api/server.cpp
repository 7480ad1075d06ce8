#include "api/server.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "api/body_digest.h"
#include "api/browser_guard.h"
#include "api/change.h"
#include "api/stored_record.h"
#include "base/shortage.h"
#include "coordinator/coordinator.h"
#include "coordinator/scheduler/records/leases.h"
#include "coordinator/service/documents.h"
#include "reference/release.h"

namespace loomsplit::api {
namespace {

/// Room for a submission that lists 512 GiB of chunks.
constexpr size_t kMaxBodyBytes = size_t{16} << 20;
/// A longer body is read only once its sender is known.
constexpr size_t kTrustedBodyBytes = size_t{64} << 10;
/// Keeps a backlog of expired uploads from delaying the store's repair.
constexpr size_t kMostErasedInAPass = 1024;

int status_of(ErrorKind kind, bool authenticated) {
  switch (kind) {
    case ErrorKind::invalid:
      return 400;
    case ErrorKind::denied:
      return authenticated ? 403 : 401;
    case ErrorKind::not_found:
      return 404;
    case ErrorKind::run_failed:
      return 422;
    case ErrorKind::refused:
      return 429;
    case ErrorKind::unavailable:
      return 503;
    case ErrorKind::internal:
      break;
  }
  return 500;
}

net::HttpResponse failure(int status, Json problem) {
  net::HttpResponse response = reply({{"error", std::move(problem)}});
  response.status = status;
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

/// It can strike after a change has taken effect, so the outcome is unknown.
net::HttpResponse answer_shortage() {
  return failure(503, to_json(Error(ErrorKind::unavailable, "the coordinator is short of memory or threads")));
}

net::HttpResponse answer_current_exception(bool authenticated) {
  try {
    throw;
  } catch (const MissingChunks& error) {
    Json hashes = Json::array();
    for (const store::ChunkRef& chunk : error.chunks) hashes.push_back(store::to_hex(chunk.digest));
    Json problem{{"kind", "missing_chunks"}, {"message", error.what()}, {"missing", std::move(hashes)}};
    if (error.urgent > 0) problem["urgent"] = error.urgent;
    return failure(409, std::move(problem));
  } catch (const StillReading& error) {
    return failure(409, {{"kind", "reading_files"},
                         {"message", error.what()},
                         {"bytes_done", error.bytes_done},
                         {"bytes", error.bytes}});
  } catch (const Busy& busy) {
    net::HttpResponse response = failure(503, to_json(Error(ErrorKind::unavailable, busy.what())));
    response.headers.insert({{"Retry-After", "1"}, {"Loomsplit-Busy", "1"}});
    return response;
  } catch (const StaleLease& error) {
    return failure(412, {{"kind", "stale_lease"}, {"message", error.what()}});
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::internal) spdlog::error("a request met a bug: {}", error.what());
    return failure(status_of(error.kind(), authenticated), to_json(error));
  } catch (const std::exception& error) {
    if (is_shortage(std::current_exception())) return answer_shortage();
    spdlog::error("a request met a bug: {}", error.what());
    return failure(500, to_json(Error(ErrorKind::internal, error.what())));
  }
}

net::HttpResponse word_http_error(int status, const std::string& message) {
  // The server words a 500 while it handles the cause, such as a body that it had no room for.
  if (status == 500 && is_shortage(std::current_exception())) return answer_shortage();
  const ErrorKind kind = status == 503 || status == 408 ? ErrorKind::unavailable
                         : status < 500                 ? ErrorKind::invalid
                                                        : ErrorKind::internal;
  return failure(status, to_json(Error(kind, message)));
}

/// The most that it can have.
size_t body_bytes(const net::HttpRequest& request) {
  const auto length = request.headers.find("content-length");
  if (length == request.headers.end()) return request.headers.contains("transfer-encoding") ? kMaxBodyBytes : 0;
  size_t bytes = 0;
  return absl::SimpleAtoi(length->second, &bytes) ? std::min(bytes, kMaxBodyBytes) : kMaxBodyBytes;
}

void check_is_safe(const ServerOptions& options) {
  require(options.certificate.empty() == options.private_key.empty(), "TLS needs both a certificate and its key");
  require(net::is_loopback(options.listen) || (!options.certificate.empty() && !options.admin_token_hash.empty()),
          "to listen on {}, which is beyond loopback, the API needs TLS and an admin's token",
          net::to_string(options.listen));
}

void reject_other_users(const net::HttpRequest& request) {
  if (request.local_user() == ::geteuid()) return;
  fail(ErrorKind::denied,
       "this cluster has no tokens, so only the user who started it may use it; to share one, see `loomsplit init`");
}

void restore_body(const Call& call, net::HttpRequest& request) {
  const auto name = request.headers.find("loomsplit-kept");
  if (name == request.headers.end()) return;
  const std::shared_ptr<const Bytes> body = call.services.bodies.take(call.account, name->second);
  if (!body) throw StaleLease();
  request.body = *body;
}

std::string normal_hash(const std::string& hash) {
  return hash.empty() ? hash : store::to_hex(store::digest_from_hex(hash));
}

}  // namespace

struct Server::Parts {
  Parts(const ServerOptions& options, coordinator::Coordinator& owner)
      : coordinator(owner),
        has_tokens(!options.admin_token_hash.empty()),
        check_may_change(options.check_may_change),
        check_admin_token(options.check_admin_token),
        services{.runs = owner.runs(),
                 .store = owner.store(),
                 .users = Users(owner.etcd(), owner.runs(), normal_hash(options.admin_token_hash)),
                 .chunks = UserChunks(owner.store(), owner.etcd()),
                 .uploads = Uploads(
                     owner.store(), owner.etcd(),
                     [&owner] { return coordinator::seconds_of(owner.runs().renew({}).issued); }, kUploadRetention),
                 .graphs = GraphChecker(owner),
                 .folders = Folders(owner.etcd(), has_tokens),
                 .markers = MarkerWatch(owner, services.folders, services.users),
                 .file_runs = FileRuns(owner, services.graphs)},
        http(http_options(options), [this](net::HttpRequest& request) { return *serve(request, Stage::whole); }) {}

  enum class Stage : uint8_t { headers, whole };

  net::HttpServerOptions http_options(const ServerOptions& options) {
    net::HttpServerOptions http{.address = options.listen, .max_body_bytes = kMaxBodyBytes};
    if (!options.certificate.empty()) {
      http.tls = net::TlsFiles{.certificate = options.certificate, .key = options.private_key};
    }
    http.screen = [this](net::HttpRequest& request) { return serve(request, Stage::headers); };
    http.format_error = word_http_error;
    return http;
  }

  Identity identify(const net::HttpRequest& request) const {
    if (!has_tokens) reject_other_users(request);
    try {
      Identity identity = services.users.authenticate(request.headers);
      if (has_tokens && identity.caller.user == kFirstAdmin) check_admin_token();
      return identity;
    } catch (const Error& error) {
      // Records that may yet be given up don't prove a token wrong, and a client that is denied tries nowhere else.
      if (error.kind() == ErrorKind::denied && request.headers.contains("authorization")) check_may_change();
      throw;
    }
  }

  /// A read may have waited, and a download may go on for long. So the token must still hold as each piece leaves.
  void end_with_token(const net::HttpRequest& request, net::HttpResponse& response) const {
    identify(request);
    if (!response.stream) return;
    response.stream = [this, &request, stream = std::move(response.stream)](const net::BodySink& sink) {
      stream([&](ByteView piece) {
        identify(request);
        sink(piece);
      });
    };
  }

  bool is_from_an_admin(const net::HttpRequest& request) const {
    try {
      return identify(request).caller.admin;
    } catch (const Error& error) {
      spdlog::debug("names are withheld: {}", error.what());
      return false;
    }
  }

  /// An account of the cluster's troubles may quote the key of a record, which names a user or an upload.
  void name_records_only_to_admins(const net::HttpRequest& request, net::HttpResponse& response) const {
    std::string hidden = without_record_names(response.body);
    if (hidden == response.body || is_from_an_admin(request)) return;
    response.body = std::move(hidden);
    add_body_digest(response.headers, response.body);
  }

  /// With only the headers at hand, it answers only to turn the request away.
  std::optional<net::HttpResponse> serve(net::HttpRequest& request, Stage stage) {
    const Instant start = Clock::now();
    Call call{.services = services, .request = request, .is_from_an_admin = [&] { return is_from_an_admin(request); }};
    std::string_view pattern = "other";
    net::HttpResponse response;
    try {
      reject_web_pages(request, has_tokens);
      const HttpRoute& route = find_route(request, call.name);
      pattern = route.pattern;
      request.may_be_cut = route.access == Access::anyone;
      if (route.access != Access::anyone || body_bytes(request) > kTrustedBodyBytes) {
        // A token may be revoked while a body arrives.
        const bool is_known = stage == Stage::whole && body_bytes(request) == 0;
        const Identity identity = is_known ? call.allowance().identity() : identify(request);
        call.caller = identity.caller;
        call.account = identity.account;
        if (stage == Stage::headers) {
          request.held = std::make_shared<Allowance>(services.budgets, identity, request);
          call.allowance().take_transfer(body_bytes(request));
        }
      }
      if (route.access == Access::admin && !call.caller.admin) fail(ErrorKind::denied, "only an admin may do this");
      if (stage == Stage::headers) return std::nullopt;
      if (request.method != "GET") {
        services.runs.check_build();
        check_may_change();
      }
      restore_body(call, request);
      check_body_digest(request.headers, request.body);
      const coordinator::ReadMeter meter([&](size_t bytes) {
        if (request.method == "GET") call.allowance().take_memory(bytes);  // A change may have happened by now.
      });
      response = settling_refusals(route, call, request.headers);
      if (request.held) call.allowance().keep_for(response);
      if (request.method != "GET") check_may_change();  // It may have waited for an etcd that was being recovered.
      if (has_tokens && route.access != Access::anyone && request.method == "GET") end_with_token(request, response);
    } catch (const std::exception&) {
      response = answer_current_exception(!call.caller.user.empty());
    }
    if (response.status == 503 || pattern == "GET /v1/health") name_records_only_to_admins(request, response);
    response.headers["Loomsplit-Release"] = reference::this_release();
    if (call.next_lease) response.headers["Loomsplit-Lease"] = to_string(*call.next_lease);
    if (response.status == 412) {
      if (const auto name = services.bodies.keep(call.account, request.body))
        response.headers["Loomsplit-Kept"] = *name;
    }
    services.metrics.record({.route = pattern,
                             .user = call.caller.user,
                             .peer = request.peer.host,
                             .status = response.status,
                             .took = Clock::now() - start,
                             .bytes_in = request.body.size(),
                             .bytes_out = response.size()});
    return response;
  }

  coordinator::Coordinator& coordinator;
  const bool has_tokens;
  const std::function<void()> check_may_change, check_admin_token;
  Services services;
  net::HttpServer http;
};

Server::Server(const ServerOptions& options, coordinator::Coordinator& coordinator) {
  check_is_safe(options);
  parts_ = std::make_unique<Parts>(options, coordinator);
  coordinator.set_extra_roots(
      [&services = parts_->services] {
        services.erase_expired_uploads(std::nullopt, kMostErasedInAPass);
        return services.uploads.live_chunks();
      },
      [&uploads = parts_->services.uploads](const auto& lost) { return uploads.holders_of(lost); });
}

Server::~Server() { parts_->coordinator.set_extra_roots({}); }

net::Address Server::address() const { return parts_->http.address(); }

}  // namespace loomsplit::api
