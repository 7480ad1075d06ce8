// Uploads: chunks, and the arrays that are made of them.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/change.h"

namespace loomsplit::api {
namespace {

net::HttpResponse put_chunks(const Call& call) {
  ByteView rest = call.request.body;
  require(rest.size() <= store::kMaxChunkBytes, "one request uploads at most {} bytes", store::kMaxChunkBytes);
  const std::vector<std::string> sizes = absl::StrSplit(call.text("sizes").value_or(std::to_string(rest.size())), ',');
  require(sizes.size() <= kMaxChunksPerRequest, "one request uploads at most {} chunks", kMaxChunksPerRequest);
  std::vector<ByteView> pieces;
  for (const std::string& text : sizes) {
    size_t size = 0;
    require(absl::SimpleAtoi(text, &size) && size > 0, "a chunk's size must be a whole number above 0");
    require(size <= rest.size(), "the body is shorter than its `sizes`");
    pieces.push_back(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  require(rest.empty(), "the body is longer than its `sizes`");
  const auto put = [&] { return call.services.chunks.put(call.account, pieces); };
  return reply({{"chunks", to_json(call.allowance().in_turn(pieces.size(), call.request.body.size(), put))}});
}

net::HttpResponse add_array(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"dtype", "shape", "chunks", "name", "keep_for"});
  const coordinator::StoredArray array = array_from(body);
  const std::string name = optional_field<std::string>(body, "name").value_or("");
  const auto keep_for = optional_field<double>(body, "keep_for");
  NamedChunks claim;
  claim.add(array);
  const auto check = [&] {
    verify(call, claim, [&] { call.services.runs.check_quota(call.caller, array.blob.chunks); });
  };
  return reply_with_text(call.services.runs.write(checking_again(change_of(call), check), [&] {
    check();
    coordinator::Write write = call.services.uploads.addition(call.caller.user, array, name, keep_for);
    write.chunks = array.blob.chunks;
    return write;
  }));
}

/// For an upload whose hashes become known only as it is sent.
net::HttpResponse hold_chunks(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"chunks", "only_check"});
  const store::Blob so_far = blob_from(list_field(body, "chunks"));
  call.services.runs.check_quota(call.caller, so_far.chunks);
  if (!optional_field<bool>(body, "only_check").value_or(false)) call.services.chunks.hold(call.account, so_far.chunks);
  return reply(Json::object());
}

net::HttpResponse list_arrays(const Call& call) {
  return reply({{"arrays", call.services.uploads.list(call.caller.user)}});
}

net::HttpResponse describe_array(const Call& call) {
  return reply(call.services.uploads.describe(call.caller.user, call.name));
}

net::HttpResponse array_data(const Call& call) {
  return reply_with_chunks(call, call.services.uploads.get(call.caller.user, call.name).blob);
}

net::HttpResponse delete_array(const Call& call) {
  return reply_with_text(
      call.services.runs.write(change_of(call), [&] { return Uploads::removal(call.caller.user, call.name); }));
}

constexpr HttpRoute kRoutes[] = {
    {"POST /v1/chunks", Access::user, put_chunks},          {"POST /v1/arrays", Access::user, add_array},
    {"GET /v1/arrays", Access::user, list_arrays},          {"GET /v1/arrays/{id}", Access::user, describe_array},
    {"GET /v1/arrays/{id}/data", Access::user, array_data}, {"DELETE /v1/arrays/{id}", Access::user, delete_array},
    {"POST /v1/chunks/hold", Access::user, hold_chunks},
};

}  // namespace

void verify(const Call& call, const NamedChunks& claim, const std::function<void()>& check_quota) {
  store::Blob missing{call.services.chunks.missing(call.account, claim, uploader_of(call))};
  if (missing.chunks.empty()) return;
  // Less isn't worth a call to the scheduler, which weighs it in the end.
  if (missing.bytes() >= store::kMaxChunkBytes) check_quota();
  offer_lease(call);
  throw MissingChunks(std::move(missing.chunks));
}

std::span<const HttpRoute> data_routes() { return kRoutes; }

}  // namespace loomsplit::api
