// Submissions on their way to the scheduler, and what can be foreseen of its verdict.
#pragma once

#include <functional>

#include "coordinator/run_service.h"

namespace loomsplit::api {

struct FileInput {
  files::Reference reference;
  bool copies = false;
  std::optional<files::Checksum> checksum;  ///< That its values must have.

  auto operator<=>(const FileInput&) const = default;
};

/// A submission whose files have yet to be looked at.
struct Draft {
  coordinator::Submission submission;
  std::map<std::string, FileInput> inputs;
  std::map<std::string, std::string> outputs;

  bool has_files() const { return !inputs.empty() || !outputs.empty(); }
};

bool has_run(coordinator::RunService& runs, const coordinator::Caller& caller, const std::string& key);

/// Calls `check`, which throws `refused`, on the drafts that would make new runs. The scheduler weighs no other.
void check_new_runs(coordinator::RunService& runs, const coordinator::Caller& caller, const std::vector<Draft>& drafts,
                    const std::function<void(const std::vector<const Draft*>&)>& check);

}  // namespace loomsplit::api
