// What can be asked of a run that has been submitted. The coordinator decides who may see it.
#include <absl/strings/escaping.h>

#include <map>

#include "api/body_digest.h"
#include "api/change.h"

namespace loomsplit::api {
namespace {

constexpr size_t kMaxSearchBytes = 300;
/// Of outputs that come with a status. More is quicker to download than to encode.
constexpr uint64_t kMaxEnclosedBytes = 16 << 10;

coordinator::RunId run_of(const Call& call) { return parse_run_id(call.name); }

net::HttpResponse list(const Call& call) {
  coordinator::RunQuery query{.user = call.text("user"), .before = call.number("before")};
  query.search = call.text("search").value_or("");
  require(query.search.size() <= kMaxSearchBytes, "`search` has at most {} bytes", kMaxSearchBytes);
  if (const auto state = call.text("state")) query.state = coordinator::parse_run_state(*state);
  query.limit = static_cast<uint32_t>(std::min<uint64_t>(call.number("limit").value_or(query.limit), UINT32_MAX));
  require(query.limit > 0, "`limit` must be at least 1");
  return reply_with_text(call.services.runs.list(call.caller, query));
}

net::HttpResponse report(const Call& call) {
  return reply_with_text(call.services.runs.report(call.caller, run_of(call)));
}

net::HttpResponse partition(const Call& call) {
  return reply_with_text(call.services.runs.partition(call.caller, run_of(call)));
}

net::HttpResponse queue(const Call& call) { return reply_with_text(call.services.runs.queue(call.caller)); }

auto result_key(const Call& call) { return std::tuple(call.account, call.caller.admin, run_of(call)); }

/// Outputs are listed, and their chunks numbered, in the order of their names.
std::map<std::string_view, size_t> positions_by_name(const coordinator::Outputs& arrays) {
  std::map<std::string_view, size_t> positions;
  for (size_t position = 0; position < arrays.size(); ++position) positions[arrays[position].first] = position;
  return positions;
}

std::shared_ptr<const store::Blob> remember_result(const Call& call, const coordinator::Outputs& arrays) {
  const auto all = std::make_shared<store::Blob>();
  for (const auto& [name, position] : positions_by_name(arrays)) {
    std::ranges::copy(arrays[position].second.blob.chunks, std::back_inserter(all->chunks));
  }
  call.services.results.add(result_key(call), all);
  return all;
}

Json file_json(const files::Destination& file) {
  Json json{{"file", file.path}};
  if (!file.checksums.empty()) json["block_bytes"] = files::block_bytes_for(file.type.bytes());
  for (const files::Checksum& checksum : file.checksums) json["checksums"].push_back(to_string(checksum));
  return json;
}

Json listing_of(const Call& call, const coordinator::Outputs& arrays) {
  const auto destinations = call.services.destinations_among(arrays, call.caller, run_of(call));
  Json list = Json::array();
  for (const auto& [name, position] : positions_by_name(arrays)) {
    list.push_back(to_json(arrays[position].second));
    list.back().update({{"name", name}, {"position", position}});
    if (const auto file = destinations.find(std::string(name)); file != destinations.end())
      list.back().update(file_json(file->second));
  }
  return {{"outputs", std::move(list)}};
}

net::HttpResponse outputs(const Call& call) {
  const coordinator::Outputs arrays = call.services.runs.outputs(call.caller, run_of(call));
  remember_result(call, arrays);
  return reply(listing_of(call, arrays));
}

/// Each further request would wait for a round of the scheduler's with etcd.
net::HttpResponse status(const Call& call) {
  coordinator::RunService& runs = call.services.runs;
  if (call.number("result").value_or(0) == 0)
    return reply_with_text(runs.status(call.caller, run_of(call), call.wait()));
  auto [text, arrays] = runs.status_and_outputs(call.caller, run_of(call), call.wait());
  if (!arrays) return reply_with_text(std::move(text));
  Json result = listing_of(call, *arrays);
  if (const auto all = remember_result(call, *arrays); all->bytes() <= kMaxEnclosedBytes) {
    const auto read = [&] { return call.services.store.read(*all); };
    result["data"] = absl::Base64Escape(call.allowance().in_turn(all->chunks.size(), all->bytes(), read));
  }
  text.insert(text.rfind('}'), R"(,"result":)" + reply(result).body);
  return reply_with_text(std::move(text));
}

net::HttpResponse output_data(const Call& call) {
  auto result = call.services.results.find(result_key(call));
  if (result) call.services.runs.check_visible(call.caller, run_of(call));
  if (!result) result = remember_result(call, call.services.runs.outputs(call.caller, run_of(call)));
  return reply_with_chunks(call, **result);
}

Json entry_json(const coordinator::LogEntry& entry) {
  Json json = to_json(entry.type);
  json.update({{"name", entry.name}, {"path", to_json(entry.path)}});
  json["data"] = absl::Base64Escape(entry.data);
  return json;
}

net::HttpResponse log_samples(const Call& call) {
  Json samples = Json::array();
  for (const auto& [index, entry] : call.services.runs.log_samples(call.caller, run_of(call))) {
    samples.push_back(entry_json(entry));
    samples.back()["index"] = index;
  }
  return reply({{"samples", std::move(samples)}});
}

net::HttpResponse logs(const Call& call) {
  const coordinator::LogPage page = call.services.runs.logged(
      call.caller, run_of(call), call.number("first").value_or(0), call.wait(), call.text("build"));
  Json entries = Json::array();
  for (const coordinator::LogEntry& entry : page.entries) entries.push_back(entry_json(entry));
  return reply({{"entries", std::move(entries)},
                {"next", page.next},
                {"end", page.end},
                {"complete", page.complete},
                {"truncated", page.truncated}});
}

net::HttpResponse timeline(const Call& call) {
  static constexpr std::string_view kOpening = R"({"traceEvents":[)";
  // Each stored event ends in a comma, so one more must follow.
  static constexpr std::string_view kClosing = R"({"name":"trace_end","ph":"M","pid":0,"tid":0,"args":{}}]})";
  store::Blob events = call.services.runs.timeline(call.caller, run_of(call));
  call.allowance().take_transfer(std::min(events.bytes(), store::kMaxChunkBytes));
  net::HttpResponse response = reply_with_text("");
  response.stream_bytes = kOpening.size() + events.bytes() + kClosing.size();
  response.stream = [&store = call.services.store, events = std::move(events)](const net::BodySink& sink) {
    sink(kOpening);
    for (const store::ChunkRef& chunk : events.chunks) sink(store.read_chunk(chunk));
    sink(kClosing);
  };
  add_body_digest(response.headers, response.stream);
  return response;
}

net::HttpResponse cancel(const Call& call) {
  allow_only(call.body(), {});
  return reply_with_text(call.services.runs.cancel(change_of(call), run_of(call)));
}

net::HttpResponse resume(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"time_limit"});
  const auto time_limit = optional_field<double>(body, "time_limit");
  require(time_limit.value_or(1) > 0, "`time_limit` must be more than 0");
  const auto check = [&] { expect_access_to_resume(call, run_of(call)); };
  check();
  return reply_with_text(call.services.runs.resume(checking_again(change_of(call), check), run_of(call), time_limit));
}

net::HttpResponse erase(const Call& call) {
  call.services.runs.erase(change_of(call), run_of(call));
  return reply(Json::object());
}

constexpr HttpRoute kRoutes[] = {
    {"GET /v1/runs/{id}", Access::user, status},
    {"GET /v1/runs", Access::user, list},
    {"GET /v1/runs/{id}/report", Access::user, report},
    {"GET /v1/runs/{id}/partition", Access::user, partition},
    {"GET /v1/queue", Access::user, queue},
    {"GET /v1/runs/{id}/outputs", Access::user, outputs},
    {"GET /v1/runs/{id}/outputs/data", Access::user, output_data},
    {"GET /v1/runs/{id}/logs", Access::user, logs},
    {"GET /v1/runs/{id}/logs/samples", Access::user, log_samples},
    {"GET /v1/runs/{id}/timeline", Access::user, timeline},
    {"POST /v1/runs/{id}/cancel", Access::user, cancel},
    {"POST /v1/runs/{id}/resume", Access::user, resume},
    {"DELETE /v1/runs/{id}", Access::user, erase},
};

}  // namespace

std::span<const HttpRoute> run_routes() { return kRoutes; }

}  // namespace loomsplit::api
