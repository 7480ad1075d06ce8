// The end of a run whose outputs go to its user's files. See files/outputs.h.
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {

using protocol::errand::TendOutputs;

bool Run::writes_files() const { return detail_ && !detail_->get().submission->files.outputs.empty(); }

/// The run succeeds only once they are there. If this scheduler ends first, the next one repeats it.
void Run::publish_outputs() {
  in<phase::Storing>()->is_publishing = true;
  const files::RunFiles& files = detail_->get().submission->files;
  auto outputs = files.outputs;
  if (accepts_other_folders(record())) forget_landmarks(outputs);
  const auto on_result = [this](const Result<std::monostate>& result) {
    const auto* problem = std::get_if<Problem>(&result);
    if (problem == nullptr) return end(RunState::succeeded, "", /*resumable=*/false);
    if (problem->kind != ErrorKind::unavailable) return end(RunState::failed, problem->message, /*resumable=*/true);
    in<phase::Storing>()->publishing_trouble = problem->message;
    publish_outputs();
  };
  context_.host.tend_outputs(context_.pool.file_desks(), files.access,
                             {TendOutputs::Step::publish, std::move(outputs), record().attempts}, cancel_scope_.token(),
                             in_this_phase(on_result));
}

/// They would otherwise appear after the run's end, when its user may be clearing their paths.
bool Run::holds_off_cancel() {
  constexpr Duration kLongestWait = std::chrono::seconds(5);
  auto* storing = in<phase::Storing>();
  if (storing == nullptr || !storing->is_publishing) return false;
  if (!storing->first_cancel) storing->first_cancel = context_.now();
  return storing->publishing_trouble.empty() && context_.now() - *storing->first_cancel < kLongestWait;
}

}  // namespace loomsplit::coordinator
