// The end of a run whose outputs go to its user's files. See files/outputs.h.
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

using protocol::errand::TendOutputs;

bool Run::writes_files() const { return detail_ && !detail_->get().submission->files.outputs.empty(); }

/// The run succeeds only once they are there. If this scheduler ends first, the next one repeats it.
void Run::publish_outputs() {
  const files::RunFiles& files = detail_->get().submission->files;
  const auto on_result = [this](const Result<std::monostate>& result) {
    const auto* problem = std::get_if<Problem>(&result);
    if (problem == nullptr) return end(RunState::succeeded, "", /*resumable=*/false);
    if (problem->kind != ErrorKind::unavailable) return end(RunState::failed, problem->message, /*resumable=*/true);
    if (record().seconds.execute - record().limit_from > record().time_limit)
      return end(RunState::failed, "it reached its time limit, as " + problem->message, /*resumable=*/true);
    in<phase::Storing>()->publishing_trouble = problem->message;
    publish_outputs();
  };
  context_.host.tend_outputs(context_.pool.file_desks(), files.access,
                             {TendOutputs::Step::publish, files.outputs, record().attempts}, in_this_phase(on_result));
}

/// Until the end is durable, the drafts' folders tell a later attempt which files are the run's own.
void Run::discard_drafts() {
  const files::RunFiles& files = detail_->get().submission->files;
  const TendOutputs task{TendOutputs::Step::discard, files.outputs, record().attempts, record().resumable};
  context_.registry.when_durable([&context = context_, access = files.access, task] {
    context.host.tend_outputs(context.pool.file_desks(), access, task, [](const auto& /*result*/) {});
  });
}

}  // namespace loomsplit::coordinator
