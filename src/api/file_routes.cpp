// Users' own files: who may use which, and what they hold.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/change.h"

namespace loomsplit::api {
namespace {

constexpr int64_t kMostBoxBytes = int64_t{32} << 20;
constexpr int64_t kCopiesOfABox = 2;

net::HttpResponse folders(const Call& call) {
  if (!call.caller.admin && call.name != call.caller.user)
    fail(ErrorKind::denied, "only an admin may see another user's folders");
  return reply(to_json(call.services.folders.of(call.name, call.services.users.account_of(call.name))));
}

net::HttpResponse set_folders(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"read", "write"});
  coordinator::JsonText answer = call.services.runs.write(change_of(call), [&] {
    return call.services.folders.replacement(call.name, call.services.users.account_of(call.name), access_from(body));
  });
  call.services.runs.void_leases(call.name);  // A request that the old folders let in must be judged again.
  return reply_with_text(std::move(answer));
}

files::Reference reference_in(const Call& call) {
  return reference_from({{"file", or_null(call.text("file"))}, {"name", or_null(call.text("name"))}});
}

net::HttpResponse describe(const Call& call) {
  return reply(to_json(call.services.file_runs.describe(call.request, access_of(call), reference_in(call))));
}

Shape numbers_in(const Call& call, std::string_view parameter) {
  Shape numbers;
  const std::string text = call.text(parameter).value_or("");
  for (const auto word : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    require(absl::SimpleAtoi(word, &numbers.emplace_back()) && numbers.back() >= 0,
            "`{}` must be whole numbers with commas between them", parameter);
  }
  return numbers;
}

protocol::errand::StampBox box_in(const Call& call) {
  const Type type = type_from({{"dtype", or_null(call.text("dtype"))}, {"shape", numbers_in(call, "shape")}});
  const Box box{numbers_in(call, "start"), numbers_in(call, "size")};
  require(box.start.size() == type.shape.size() && box.size.size() == type.shape.size(),
          "`start` and `size` need a number for each axis");
  for (size_t axis = 0; axis < box.rank(); ++axis)
    require(box.size[axis] <= type.shape[axis] - box.start[axis], "the box ends outside the array");
  require(Type{type.dtype, box.size}.bytes() <= kMostBoxBytes, "one request reads at most {} MiB", kMostBoxBytes >> 20);
  return {reference_in(call), type, box};
}

net::HttpResponse read_box(const Call& call) {
  const auto [reference, type, box] = box_in(call);
  call.allowance().take_memory(kCopiesOfABox * Type{type.dtype, box.size}.bytes());
  const protocol::errand::ReadBox task{reference, type, box, call.text("stamp").value_or("")};
  return reply_with_text(call.services.file_runs.read(call.request, access_of(call), task), "application/octet-stream");
}

net::HttpResponse stamp_box(const Call& call) {
  const auto [text, is_of_whole_file] = call.services.file_runs.stamp(call.request, access_of(call), box_in(call));
  return reply({{"stamp", text}, {"whole", is_of_whole_file}});
}

net::HttpResponse checksum(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"file", "name"});
  const coordinator::RequestId request = change_of(call).ticket.id;
  const auto read = [&] {
    return call.services.file_runs.checksum(request, call.caller, access_of(call), reference_from(body));
  };
  return reply({{"checksum", to_string(await_files(call, read))}});
}

constexpr HttpRoute kRoutes[] = {
    {"GET /v1/files", Access::user, describe},
    {"GET /v1/files/data", Access::user, read_box},
    {"GET /v1/files/stamp", Access::user, stamp_box},
    {"POST /v1/files/checksum", Access::user, checksum},
    {"GET /v1/users/{name}/folders", Access::user, folders},
    {"PUT /v1/users/{name}/folders", Access::admin, set_folders},
};

}  // namespace

files::Access access_of(const Call& call) {
  files::Access access = call.services.folders.of(call.caller.user, call.account);
  if (!access.empty()) return access;
  fail(ErrorKind::denied,
       "this cluster may use no files for you until an admin lists your folders, with `loomsplit user folders {}`",
       call.caller.user);
}

void expect_access_to_resume(const Call& call, coordinator::RunId run) {
  std::string user;
  files::RunFiles files;
  try {
    std::tie(user, files) = call.services.runs.files_of(call.caller, run);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::not_found) throw;  // A repeat gets its first answer, though the run is gone.
  }
  if (files.empty() || call.services.folders.of(user, call.services.users.account_of(user)).includes(files.access))
    return;
  fail(ErrorKind::denied, "run {} uses files, and a folder has been taken from {} since it was submitted", run, user);
}

std::span<const HttpRoute> file_routes() { return kRoutes; }

}  // namespace loomsplit::api
