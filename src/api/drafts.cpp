#include "api/drafts.h"

#include "api/json.h"

namespace loomsplit::api {
namespace {

/// Only the scheduler can tell, once all contents are known.
bool may_repeat(coordinator::RunService& runs, const coordinator::Caller& caller,
                const coordinator::Submission& submission) {
  const auto is_alike = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.type == b.second.type;
  };
  return has_run(runs, caller, submission.key) &&
         std::ranges::equal(runs.inputs_of(caller, submission.key), submission.inputs, is_alike);
}

}  // namespace

bool has_run(coordinator::RunService& runs, const coordinator::Caller& caller, const std::string& key) {
  return !key.empty() && !parse_object(runs.list(caller, {.user = caller.user, .key = key})).at("runs").empty();
}

void check_new_runs(coordinator::RunService& runs, const coordinator::Caller& caller, const std::vector<Draft>& drafts,
                    const std::function<void(const std::vector<const Draft*>&)>& check) {
  std::vector<const Draft*> fresh;
  fresh.reserve(drafts.size());
  for (const Draft& draft : drafts) fresh.push_back(&draft);
  try {
    if (!fresh.empty()) check(fresh);  // Usually no key needs looking up.
  } catch (const Error& error) {
    const auto repeats = [&](const Draft* draft) { return may_repeat(runs, caller, draft->submission); };
    if (error.kind() != ErrorKind::refused || std::erase_if(fresh, repeats) == 0) throw;
    if (!fresh.empty()) check(fresh);
  }
}

}  // namespace loomsplit::api
