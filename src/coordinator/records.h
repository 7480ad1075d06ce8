// The plain values that go in and out of `RunService`.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "files/manifest.h"
#include "graph/type.h"
#include "store/blob.h"

namespace loomsplit::coordinator {

/// Counts up from 1. In JSON it is a string of decimal digits.
using RunId = uint64_t;
/// The text of one JSON value.
using JsonText = std::string;

/// Who is asking, as the API has authenticated them. An admin sees every run and manages the cluster.
struct Caller {
  std::string user;
  bool admin = false;

  void serialize(auto& archive) { archive(user, admin); }
};

/// A dense row-major array in the store or, with no chunks, in one of the user's files.
struct StoredArray {
  Type type;
  store::Blob blob;

  bool may_be_in_a_file() const { return blob.chunks.empty(); }
  bool operator==(const StoredArray&) const = default;
  void serialize(auto& archive) { archive(type, blob); }
};

using NamedArrays = std::map<std::string, StoredArray>;
/// In the graph's order, which is that of the dict that its function returned.
using Outputs = std::vector<std::pair<std::string, StoredArray>>;

/// What is not set takes the cluster's default. Times are in seconds.
struct RunOptions {
  std::optional<uint32_t> workers;         ///< The most that the run uses.
  std::optional<double> checkpoint_every;  ///< 0 turns checkpoints off.
  std::optional<double> time_limit;        ///< On time spent running, over all attempts. Queueing doesn't count.
  int32_t priority = 0;                    ///< Higher goes first, among the same user's runs.
  /// Shows whom each block waits for, as in journal/sums-beside-halos.md. It costs time and space, so it is for
  /// finding out why a run is slow.
  bool timeline = false;
  std::optional<uint32_t> team;  ///< The most workers of a team. It is stored at the end of the run's detail.

  void serialize(auto& archive) { archive(workers, checkpoint_every, time_limit, priority, timeline); }
};

/// Inputs' names, and their values as text.
using SmallInputs = std::vector<std::pair<std::string, std::string>>;

/// The graph and the inputs are valid, fit each other, and are durable.
struct Submission {
  store::Blob graph;  ///< A graph file, pruned or not.
  NamedArrays inputs;
  RunOptions options;
  std::string key;  ///< The same key from the same user gives the same run. May be empty.
  /// For people to tell runs apart. It goes into the run's record, and is not stored with the rest.
  SmallInputs small_inputs;
  double upload_seconds = 0;  ///< This too.
  /// An input is gone, so this may only give the key's run, and must start none.
  bool only_repeats = false;
  /// What the key may go by in place of the graph's bytes, if those hold notes that may differ in a retry.
  std::optional<store::Digest> graph_identity;
  /// In `inputs`, those from files have no chunks. It is stored at the end of the run's detail.
  files::RunFiles files;

  void serialize(auto& archive) { archive(graph, inputs, options, key); }
};

/// An `Error`, as a value.
struct Problem {
  ErrorKind kind = ErrorKind::internal;
  std::string message;

  void serialize(auto& archive) { archive(kind, message); }
};

/// What became of one submission of a batch.
struct Receipt {
  RunId run = 0;
  std::optional<Problem> problem;  ///< If set, there is no run.

  void serialize(auto& archive) { archive(run, problem); }
};

enum class RunState : uint8_t { queued, running, succeeded, failed, cancelled };

constexpr bool has_ended(RunState state) { return state >= RunState::succeeded; }
std::string_view name_of(RunState state);
RunState parse_run_state(std::string_view name);

/// Lists runs, newest first.
struct RunQuery {
  std::optional<std::string> user;  ///< Not set: the caller's runs or, for an admin, everyone's.
  std::optional<RunState> state;
  std::optional<RunId> before;  ///< The `next` of the previous page.
  uint32_t limit = 100;         ///< Capped at 1,000.
  /// Each word must be the run's id, or a small input's `name=value`, or occur in its key or its error.
  std::string search;
  std::string key;  ///< If not empty, only the run of `user` that has it.

  void serialize(auto& archive) { archive(user, state, before, limit, search, key); }
};

/// Loops' names and iterations, outermost first.
using NamedPath = std::vector<std::pair<std::string, int64_t>>;

struct LogEntry {
  std::string name;
  NamedPath path;
  Type type;
  Bytes data;

  void serialize(auto& archive) { archive(name, path, type, data); }
};

/// Each name's values are in the order of their iterations, once each. An entry's position never changes.
struct LogPage {
  std::vector<LogEntry> entries;
  uint64_t next = 0;       ///< The position after these entries.
  bool complete = false;   ///< The run has ended, and these are its last entries.
  bool truncated = false;  ///< The run logged more than the cluster keeps, and the rest was dropped.
  uint64_t end = 0;        ///< The position after all the entries so far.

  void serialize(auto& archive) { archive(entries, next, complete, truncated, end); }
};

/// A logged value that came after the log was full.
struct LogSample {
  uint64_t index = 0;  ///< Among the values of its name and loop that the log has dropped.
  LogEntry entry;

  void serialize(auto& archive) { archive(index, entry); }
};

/// What is not set takes the cluster's default.
struct UserLimits {
  std::optional<double> share;          ///< The user's weight when workers are scarce. The default is 1.
  std::optional<uint32_t> max_queued;   ///< Runs that haven't ended. Further submissions are refused.
  std::optional<uint32_t> max_workers;  ///< Summed over the user's running runs.
  std::optional<uint64_t> max_bytes;    ///< What the user's runs and uploads keep in the store, counting one copy.

  bool operator==(const UserLimits&) const = default;
  void serialize(auto& archive) { archive(share, max_queued, max_workers, max_bytes); }
};

using ChunksByUser = std::map<std::string, std::vector<store::ChunkRef>>;
struct UploadedChunks {
  ChunksByUser by_user;
  std::vector<std::string> unreadable;  ///< Arrays whose lists of chunks are lost.
};
/// Promises what `store::LiveChunks` does.
using UsersLiveChunks = std::function<UploadedChunks()>;
/// Says in words which things need any of these chunks, which are sorted.
using NameHolders = std::function<std::vector<std::string>(const std::vector<store::ChunkRef>&)>;

struct Health {
  bool ok = false;        ///< An elected scheduler answers, reaches a majority, and isn't about to hand over.
  bool elected = false;   ///< This coordinator is that scheduler.
  std::string scheduler;  ///< Its name.
  uint32_t workers = 0;   ///< Those that are connected.
  std::string problem;    ///< Why not `ok`.
  std::vector<std::string> warnings;  ///< Workers or storage nodes that are out of reach.
  bool lacks_only_room = false;       ///< So it serves reads and deletions.

  void serialize(auto& archive) { archive(ok, elected, scheduler, workers, problem, warnings, lacks_only_room); }
};

}  // namespace loomsplit::coordinator
