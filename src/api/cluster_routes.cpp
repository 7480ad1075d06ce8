// The cluster as a whole: its workers, its users, and how it is doing.
#include "api/change.h"
#include "files/marker.h"
#include "protocol/build.h"
#include "reference/release.h"

namespace loomsplit::api {
namespace {

/// Anyone may ask for `health`, and folders' names are for admins.
void add_unmarked_folders(const Call& call, std::vector<std::string>& warnings) {
  const std::vector<std::string> unmarked = call.services.markers.unmarked(call.is_from_an_admin);
  if (unmarked.empty()) return;
  if (!call.is_from_an_admin()) {
    return warnings.push_back(fmt::format(
        "some users' folders take no outputs, since they lack the file {}: an admin's `loomsplit health` names them",
        files::kMarkerName));
  }
  for (const std::string& folder : unmarked)
    warnings.push_back("a folder takes no outputs until it has a marker: " + files::how_to_mark(folder));
}

net::HttpResponse health(const Call& call) {
  coordinator::Health health = call.services.runs.health();
  if (health.ok && health.workers > 0) add_unmarked_folders(call, health.warnings);
  Json body{{"ok", health.ok},           {"elected", health.elected},    {"scheduler", health.scheduler},
            {"workers", health.workers}, {"version", LOOMSPLIT_VERSION}, {"build", protocol::this_build()}};
  body["release"] = reference::this_release();
  body["warnings"] = health.warnings;
  const ErrorKind kind = health.lacks_only_room ? ErrorKind::refused : ErrorKind::unavailable;
  if (!health.ok) body["error"] = to_json(Error(kind, health.problem));
  net::HttpResponse response = reply(body);
  response.status = health.ok ? 200 : 503;
  return response;
}

net::HttpResponse metrics(const Call& call) {
  return reply_with_text(call.services.metrics.prometheus_text() + call.services.runs.metrics(),
                         "text/plain; version=0.0.4");
}

net::HttpResponse openapi(const Call&) { return reply_with_text(std::string(openapi_description())); }

net::HttpResponse lease(const Call& call) { return reply({{"lease", to_string(call.services.runs.renew({}))}}); }

net::HttpResponse void_leases(const Call& call) {
  call.services.runs.void_leases(call.caller.user);
  return reply(Json::object());
}

net::HttpResponse workers(const Call& call) {
  return reply_with_text(R"({"workers":)" + call.services.runs.workers(call.caller) + "}");
}

net::HttpResponse drain(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"name", "drained"});
  call.services.runs.set_drained(change_of(call), field<std::string>(body, "name"),
                                 optional_field<bool>(body, "drained").value_or(true));
  return reply(Json::object());
}

net::HttpResponse list_users(const Call& call) {
  Json users = Json::array();
  for (const auto& [user, is_suspended] : call.services.users.list()) {
    users.push_back({{"name", user.user}, {"admin", user.admin}});
    if (is_suspended) users.back()["suspended"] = true;
  }
  return reply({{"users", std::move(users)}});
}

/// The user's stored bytes wouldn't do, since they are as old as the last pass over the store.
bool has_data(const Call& call) {
  // An expired array would lend a newcomer its label, and come back if the date did.
  call.services.erase_expired_uploads(call.name);
  const Json page = parse_object(call.services.runs.list(call.caller, {.user = call.name, .limit = 1}));
  return !page.at("runs").empty() || call.services.uploads.count(call.name) > 0;
}

net::HttpResponse add_user(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"token_hash", "admin", "replace"});
  call.services.users.add(change_of(call), {call.name, optional_field<bool>(body, "admin").value_or(false)},
                          field<std::string>(body, "token_hash"), optional_field<bool>(body, "replace").value_or(false),
                          [&] { return has_data(call); });
  return reply(Json::object());
}

net::HttpResponse confirm_user(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"admin"});
  call.services.users.confirm(change_of(call), {call.name, optional_field<bool>(body, "admin").value_or(false)});
  return reply(Json::object());
}

net::HttpResponse remove_user(const Call& call) {
  call.services.users.remove(change_of(call), call.name);
  return reply(Json::object());
}

net::HttpResponse reply_with_limits(const Call& call, const coordinator::UserLimits& limits) {
  return reply({{"share", or_null(limits.share)},
                {"max_queued", or_null(limits.max_queued)},
                {"max_workers", or_null(limits.max_workers)},
                {"max_bytes", or_null(limits.max_bytes)},
                {"stored_bytes", call.services.runs.stored_bytes(call.caller, call.name)}});
}

net::HttpResponse limits(const Call& call) {
  validate_user_name(call.name);
  return reply_with_limits(call, call.services.runs.limits(call.caller, call.name));
}

net::HttpResponse set_limits(const Call& call) {
  validate_user_name(call.name);
  const Json body = call.body();
  allow_only(body, {"share", "max_queued", "max_workers", "max_bytes"});
  const coordinator::UserLimits wanted{
      optional_field<double>(body, "share"), optional_field<uint32_t>(body, "max_queued"),
      optional_field<uint32_t>(body, "max_workers"), optional_field<uint64_t>(body, "max_bytes")};
  require(wanted.share.value_or(1) > 0, "`share` must be more than 0");
  return reply_with_limits(
      call, call.services.runs.set_limits(change_of(call), call.name, wanted, marks_of_limits(call.name)));
}

constexpr HttpRoute kRoutes[] = {
    {"GET /v1/health", Access::anyone, health},
    {"GET /v1/openapi.json", Access::anyone, openapi},
    {"GET /metrics", Access::user, metrics},
    {"GET /v1/lease", Access::user, lease},
    {"DELETE /v1/lease", Access::user, void_leases},
    {"GET /v1/workers", Access::user, workers},
    {"POST /v1/drain", Access::admin, drain},
    {"GET /v1/users", Access::admin, list_users},
    {"PUT /v1/users/{name}", Access::admin, add_user},
    {"DELETE /v1/users/{name}", Access::admin, remove_user},
    {"POST /v1/users/{name}/confirm", Access::admin, confirm_user},
    {"GET /v1/users/{name}/limits", Access::user, limits},
    {"PUT /v1/users/{name}/limits", Access::admin, set_limits},
};

}  // namespace

std::span<const HttpRoute> cluster_routes() { return kRoutes; }

}  // namespace loomsplit::api
