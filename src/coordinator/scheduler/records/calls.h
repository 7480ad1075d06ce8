// What a coordinator asks the scheduler, in its own process or another, and the answers.
#pragma once

#include <array>
#include <variant>

#include "base/time.h"
#include "coordinator/scheduler/records/counted_chunks.h"
#include "coordinator/scheduler/records/stored.h"
#include "protocol/file_errands.h"

namespace loomsplit::coordinator {

struct NewRun {
  std::string key;
  store::Digest fingerprint{};
  int32_t priority = 0;
  std::optional<double> time_limit;
  SmallInputs small_inputs;
  bool only_repeats = false;
  double upload_seconds = 0;
  Document detail;
  std::vector<store::ChunkRef> chunks;  ///< Of its graph and inputs, for the quota.

  void serialize(auto& archive) {
    archive(key, fingerprint, priority, time_limit, small_inputs, only_repeats, detail, upload_seconds, chunks);
  }
};

/// Why a run isn't executing.
struct Waiting {
  uint32_t place = 1;
  std::string reason;

  void serialize(auto& archive) { archive(place, reason); }
};

/// In seconds: what a restart would redo, and one after all workers are lost.
struct WorkAtRisk {
  double any = 0;
  double durable = 0;

  void serialize(auto& archive) { archive(any, durable); }
};

/// What a run that has stopped is still storing, unless the store refuses it.
enum class Unstored : uint8_t { nothing, checkpoint, values };

struct RunView {
  RunRecord record;
  std::optional<Waiting> waiting;
  std::optional<Report> report;  ///< If the scheduler has it at hand. Otherwise it is in `record.detail`.
  bool at_rest = false;          ///< The run has ended, and its detail is final.
  double date = 0;
  std::optional<RunLayout> layout;  ///< With `report`, for `call::Outline`.
  std::optional<WorkAtRisk> work_at_risk;
  Unstored unstored = Unstored::nothing;

  void serialize(auto& archive) {
    archive(record, waiting, report, at_rest, date, layout, work_at_risk, unstored);
    if (report) archive(report->lenders);
  }
};

struct RunPage {
  std::vector<RunRecord> runs;
  std::optional<RunId> next;

  void serialize(auto& archive) { archive(runs, next); }
};

struct QueueView {
  std::vector<std::pair<RunRecord, Waiting>> runs;
  uint64_t total = 0;

  void serialize(auto& archive) { archive(runs, total); }
};

struct WorkerView {
  protocol::WorkerId id;
  std::string machine;
  int32_t pid = 0;
  std::string address;
  std::string state;
  uint32_t runs = 0;
  uint64_t memory_bytes = 0;
  uint64_t planned_bytes = 0;
  std::string rack;
  bool is_avoided = false;

  void serialize(auto& archive) {
    archive(id, machine, pid, address, state, runs, memory_bytes, planned_bytes, rack, is_avoided);
  }
};

/// Since this scheduler was elected.
struct Counters {
  uint64_t submitted = 0;
  uint64_t refused = 0;
  std::map<RunState, uint64_t> ended;
  uint64_t attempts = 0;
  uint64_t attempts_failed = 0;
  uint64_t attempts_adopted = 0;
  uint64_t checkpoints = 0;
  uint64_t compiles = 0;
  uint64_t workers_lost = 0;
  Seconds seconds;              ///< Summed over the runs that ended.
  double computed_seconds = 0;  ///< Summed over the workers of the attempts that ended.
  double redone_seconds = 0;    ///< The part of that which later attempts do again.

  void serialize(auto& archive) {
    archive(submitted, refused, ended, attempts, attempts_failed, attempts_adopted, checkpoints, compiles, workers_lost,
            seconds, computed_seconds, redone_seconds);
  }
};

struct Census {
  Counters counters;
  uint64_t unfinished = 0;
  uint64_t waiting = 0;
  uint64_t retained = 0;
  uint32_t connected = 0;
  std::map<std::string, uint32_t> workers;  ///< By state.
  std::string outdone;                      ///< Why another coordinator is about to take over, if one is.
  std::vector<std::string> problems;
  bool is_storing = false;  ///< See `Unstored`, and `Count::leaver`.

  void serialize(auto& archive) {
    archive(counters, unfinished, waiting, retained, connected, workers, outdone, problems, is_storing);
  }
};

/// A worker that keeps calling a coordinator which isn't elected, and so has no scheduler.
struct StrandedWorker {
  protocol::WorkerId id;
  std::string machine;

  void serialize(auto& archive) { archive(id, machine); }
};

struct Successor {
  std::string name;
  std::string address;
  std::string reason;

  void serialize(auto& archive) { archive(name, address, reason); }
};

struct RootDocument {
  RunId run = 0;
  std::string user;
  Document document;
  bool may_execute = true;

  bool operator==(const RootDocument&) const = default;
  void serialize(auto& archive) { archive(run, user, document, may_execute); }
};

/// What collection must keep: these chunks, these documents, and all that documents and submissions refer to.
struct Roots {
  std::vector<store::ChunkRef> chunks;
  std::vector<RootDocument> documents;
  std::vector<Shared<Submission>> submissions;
  bool partial = false;  ///< An attempt that is being adopted may need others.
  /// The holders of those that may have put others. Only with these may the pass hurry.
  std::optional<std::vector<store::Claim>> attempts;
  /// By user, the saved values that may be in no document yet.
  std::map<std::string, std::vector<store::ChunkRef>> saved;

  void serialize(auto& archive) { archive(chunks, documents, submissions, partial, attempts, saved); }
};

/// What became of a try that had a ticket.
struct Settled {
  /// An encoded `Reply`: the request's first. With none, this try has changed nothing, and may be made under `lease`.
  std::optional<Bytes> answer;
  Lease lease;

  void serialize(auto& archive) { archive(answer, lease); }
};

/// Each call names its answer's type.
namespace call {

struct Submit {
  using Answer = std::vector<Receipt>;
  std::vector<NewRun> runs;

  void serialize(auto& archive) { archive(runs); }
};

/// Waits for the run to end or, given `logged`, to have more log entries than that or be at rest.
struct Watch {
  using Answer = RunView;
  RunId run = 0;
  Duration wait{};
  std::optional<uint64_t> logged;
  bool awaits_checkpoint = false;  ///< With `logged`: the end of the log isn't enough.

  void serialize(auto& archive) { archive(run, wait, logged, awaits_checkpoint); }
};

struct Cancel {
  using Answer = RunView;
  RunId run = 0;

  void serialize(auto& archive) { archive(run); }
};

struct Resume {
  using Answer = RunView;
  RunId run = 0;
  std::optional<double> time_limit;

  void serialize(auto& archive) { archive(run, time_limit); }
};

struct Erase {
  using Answer = std::monostate;
  RunId run = 0;

  void serialize(auto& archive) { archive(run); }
};

struct List {
  using Answer = RunPage;
  RunQuery query;

  void serialize(auto& archive) { archive(query); }
};

struct Workers {
  using Answer = std::vector<WorkerView>;

  void serialize(auto& /*archive*/) {}
};

struct FileDesks {
  using Answer = std::vector<protocol::FileDesk>;

  void serialize(auto& /*archive*/) {}
};

struct Drain {
  using Answer = std::monostate;
  std::string name;
  bool drained = true;

  void serialize(auto& archive) { archive(name, drained); }
};

struct Limits {
  using Answer = UserLimits;
  std::string user;
  std::optional<UserLimits> replacement;
  std::map<Bytes, Bytes> marks;  ///< The API's keys that are written with a replacement.

  void serialize(auto& archive) { archive(user, replacement, marks); }
};

/// Gives what the user has in the store. Given `more` chunks, it refuses unless their quota has room for those.
struct Storage {
  using Answer = uint64_t;
  std::string user;
  std::optional<std::vector<store::ChunkRef>> more;

  void serialize(auto& archive) { archive(user, more); }
};

/// What a pass over the store found each user to have.
struct ReportStorage {
  using Answer = std::monostate;
  std::map<std::string, uint64_t> bytes;
  std::map<std::string, CountedChunks> chunks;
  std::string obstacle;  ///< Why nothing is collected, if a record's data is lost.

  void serialize(auto& archive) { archive(bytes, chunks, obstacle); }
};

struct Count {
  using Answer = Census;
  /// For a coordinator or storage node that is stopping: the same number each time. The quick checkpoints are stored.
  std::optional<uint64_t> leaver;

  void serialize(auto& archive) { archive(leaver); }
};

struct FindRoots {
  using Answer = Roots;
  bool hurried = false;  ///< Voids all leases, so that no request relies on what it found in the store before this.

  void serialize(auto& archive) { archive(hurried); }
};

/// The run's view, with its layout.
struct Outline {
  using Answer = RunView;
  RunId run = 0;

  void serialize(auto& archive) { archive(run); }
};

struct Profile {
  struct Answer {
    RunRecord record;
    std::optional<Shared<RunProfile>> profile;  ///< If the scheduler has it at hand.

    void serialize(auto& archive) { archive(record, profile); }
  };
  RunId run = 0;

  void serialize(auto& archive) { archive(run); }
};

struct Queue {
  using Answer = QueueView;

  void serialize(auto& /*archive*/) {}
};

/// Changes nothing. With a ticket, it gets the answer of an earlier try if one has taken effect.
struct Recall {
  using Answer = std::monostate;
  std::optional<Problem> refusal;  ///< If none has, this is the answer to all of the request's tries from now on.

  void serialize(auto& archive) { archive(refusal); }
};

struct Renew {
  using Answer = Lease;
  std::optional<Lease> lease;

  void serialize(auto& archive) { archive(lease); }
};

struct VoidLeases {
  using Answer = std::monostate;
  std::string user;

  void serialize(auto& archive) { archive(user); }
};

struct Apply {
  using Answer = JsonText;
  Write write;
  Lease read_under;  ///< Was issued before `write.expected` was read.

  void serialize(auto& archive) { archive(write, read_under); }
};

/// A submission is on its way, and the store has all that its plans depend on.
struct Foresee {
  using Answer = std::monostate;
  store::Blob graph;
  std::map<std::string, store::Blob> inputs;  ///< All that could be indices.
  std::optional<uint32_t> workers;

  void serialize(auto& archive) { archive(graph, inputs, workers); }
};

/// What one coordinator reaches. Only the elected one is ever answered with a successor.
struct Reach {
  using Answer = std::optional<Successor>;
  std::string name;
  std::string address;
  bool elected = false;
  std::vector<StrandedWorker> stranded;  ///< Sorted.
  std::vector<std::string> silent_nodes;
  uint32_t store_shortfall = 0;  ///< See `NodeWatch::shortfall`.

  void serialize(auto& archive) { archive(name, address, elected, stranded, silent_nodes, store_shortfall); }
};

}  // namespace call

struct Request {
  Caller caller;
  std::variant<call::Submit, call::Watch, call::Cancel, call::Resume, call::List, call::Workers, call::Drain,
               call::Limits, call::Count, call::FindRoots, call::Outline, call::Queue, call::Erase, call::Storage,
               call::ReportStorage, call::Recall, call::Renew, call::VoidLeases, call::Apply, call::Reach,
               call::Foresee, call::FileDesks, call::Profile>
      call;
  std::optional<Ticket> ticket;  ///< With one, the reply is `Settled`.

  void serialize(auto& archive) { archive(caller, call, ticket); }
};

using Reply = std::variant<Problem, std::vector<Receipt>, RunView, RunPage, std::vector<WorkerView>, std::monostate,
                           UserLimits, Census, Roots, QueueView, uint64_t, Settled, Lease, JsonText,
                           std::optional<Successor>, call::FileDesks::Answer, call::Profile::Answer>;

/// Checks the submission's options, and gives it an inline document. Throws `invalid`.
NewRun make_new_run(Submission submission);
/// By the fingerprints of two `NewRun`s.
bool is_same_submission(const store::Digest& a, const store::Digest& b);
void check_time_limit(std::optional<double> seconds);

Bytes encode(const Request& request);
Bytes encode(const Reply& reply);
Request decode_request(ByteView bytes);
Reply decode_reply(ByteView bytes);

}  // namespace loomsplit::coordinator
