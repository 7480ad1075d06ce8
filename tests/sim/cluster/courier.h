#pragma once

#include "sim/cluster/term.h"

namespace loomsplit::sim::cluster {

/// One client process's way to the scheduler. In a storm, tries are held up for long or arrive twice, and answers are
/// lost.
class Courier {
 public:
  /// `prepare` is what a coordinator does with each try that reaches it, before it asks the scheduler.
  explicit Courier(
      Stage& stage, std::function<void(coordinator::Request&)> prepare = [](coordinator::Request&) {})
      : stage_(stage), prepare_(std::move(prepare)) {}

  /// Gives nothing if the answer is lost.
  void read(coordinator::Request request, Term::Respond respond);
  /// Repeats the request as the real clients do. After each try without an answer it gives up, with this chance.
  void change(coordinator::Request request, double impatience, Term::Respond respond);
  /// A new process knows nothing of the old one.
  void restart() { lease_.reset(); }

 private:
  void attempt(coordinator::Request request, double impatience, Term::Respond respond);
  void deliver_late(coordinator::Request request);

  Stage& stage_;
  const std::function<void(coordinator::Request&)> prepare_;
  std::optional<coordinator::Lease> lease_;
};

}  // namespace loomsplit::sim::cluster
