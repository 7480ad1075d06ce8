#pragma once

#include <functional>
#include <stop_token>

#include "files/notary.h"
#include "protocol/file_errands.h"

namespace loomsplit::coordinator {

/// Has workers do errands with one user's files.
struct FileErrands {
  net::Credentials credentials;
  files::Notary notary;
  mutable std::vector<protocol::FileDesk> desks;  ///< A machine that has kept all waiting is asked no more.
  files::Access access;
  std::stop_token stop;
  Duration patience = std::chrono::minutes(2);  ///< With a worker that gives no sign of life.
  bool is_for_a_submission = true;
  /// `run` calls it often, with whether anything has moved meanwhile. It may throw to give up.
  std::function<void(bool has_moved)> watch = [](bool /*has_moved*/) {};

  /// Blocks, and gives the answers in order. Each worker takes the next task when it has done one, and another repeats
  /// a task whose worker fails or stands still. `on_done` gets each task's index and encoded answer once. Throws what
  /// is wrong with a file, or `unavailable` if no worker is left.
  template <class Task>
  std::vector<typename Task::Answer> run(
      const std::vector<Task>& tasks,
      const std::function<void(size_t, ByteView)>& on_done = [](size_t, ByteView) {}) const;

  /// For `Destination::landmarks`. Throws unless all machines that have a folder at its path have the same, with its
  /// marker.
  std::vector<uint64_t> landmarks_for(const files::Destination& destination) const;
  /// It tends those on S3 itself, since no worker may complete an upload. It publishes none unless all can be.
  void tend(protocol::errand::TendOutputs task) const;
};

}  // namespace loomsplit::coordinator
