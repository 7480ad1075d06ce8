// What outlives a scheduler: small records in etcd, and each run's detail in the store.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/shared.h"
#include "base/time.h"
#include "coordinator/records.h"
#include "coordinator/scheduler/records/layout.h"
#include "coordinator/scheduler/records/meaning.h"
#include "coordinator/scheduler/records/run_profile.h"
#include "coordinator/ticket.h"
#include "coordinator/tiled_array.h"
#include "partition/placement_report.h"
#include "plan/plan.h"
#include "protocol/common.h"
#include "runtime/records.h"

namespace loomsplit::coordinator {

/// What is known of the work that led to a checkpoint.
struct Provenance {
  /// An earlier operation that can fail may have yet to run, so the interpreter may never come to this state.
  bool is_in_doubt = false;
  Shared<runtime::Tally> inner;  ///< Of the loops within the iterations that it skips.

  void serialize(auto& archive) { archive(is_in_doubt, inner); }
};

/// Holds for every attempt, so nothing in it names a worker.
struct Checkpoint {
  runtime::CheckpointName name;
  Shared<std::vector<protocol::SavedPieces>> parts;
  store::Claim claim = store::kNoClaim;
  Provenance provenance;     ///< These two are stored at the end of the detail.
  store::Blob stored_parts;  ///< If they are large, they are written once, and left out of the stored detail.

  void serialize(auto& archive) { archive(name, parts, claim); }
};

struct LogSegment {
  store::Blob blob;
  uint64_t entries = 0;

  void serialize(auto& archive) { archive(blob, entries); }
};

/// The values that one name logs in one loop, or at the root.
using LogStream = std::pair<uint32_t, std::optional<LoopId>>;

struct Log {
  std::vector<LogSegment> segments;
  std::deque<LogEntry> tail;
  /// The path of each stream's last entry. One more step may give, as its `loop`, the `LoggedNode::turn` that made it.
  std::map<LogStream, Path> latest;
  uint64_t entries = 0;
  uint64_t bytes = 0;
  bool truncated = false;

  /// Drops all entries. A segment with no blob keeps their positions, so that a reader is never given two logs as one.
  void start_again() {
    *this = {.entries = entries};
    if (entries > 0) segments.push_back({.entries = entries});
  }
  uint64_t dropped() const { return !segments.empty() && segments[0].blob.chunks.empty() ? segments[0].entries : 0; }
  uint64_t size() const { return entries - dropped(); }

  void serialize(auto& archive) { archive(segments, tail, latest, entries, bytes, truncated); }
};

/// What stands for the values of one stream that a full log has dropped. See log_sampler.h.
struct StreamSamples {
  std::vector<LogSample> samples;  ///< At least `stride` apart, but for the last, which is the latest value.
  uint64_t stride = 1;
  Path latest;  ///< As in `Log::latest`.

  void serialize(auto& archive) { archive(samples, stride, latest); }
};

struct LogSamples {
  std::map<LogStream, StreamSamples> streams;
  uint64_t seen = 0;  ///< Only grows, so it tells whether they have changed.

  void serialize(auto& archive) { archive(streams, seen); }
};

/// What one build has logged and saved for a run. Positions in both logs go on from those of the build before it.
struct Emitted {
  std::string build;
  Log log;
  Log saved;

  void serialize(auto& archive) { archive(build, log, saved); }
};

/// A logged value that a checkpoint skips, and that the log has yet to reach.
struct EarlyValue {
  LogStream stream;
  Path place;  ///< As in `Log::latest`.
  Bytes data;

  void serialize(auto& archive) { archive(stream, place, data); }
};

/// The values of one log that no attempt computes again. Most are in segments, so that each is written once.
struct EarlyValues {
  struct Segment {
    Shared<std::vector<EarlyValue>> values;  ///< See `read_whole_detail`.
    store::Blob blob;                        ///< A detail is written only once all its segments are.

    void serialize(auto& archive) { archive(blob); }
  };

  Shared<std::vector<EarlyValue>> recent;
  std::vector<Segment> segments;
  std::optional<EarlyValue> overflow;  ///< The first that is known not to fit, without its data.

  void for_each(const auto& visit) const {
    for (const Segment& segment : segments) std::ranges::for_each(*segment.values, visit);
    std::ranges::for_each(*recent, visit);
  }
};

struct LoopReport {
  std::string name;
  uint32_t window = 0;
  runtime::LoopStats leader;
  std::map<protocol::WorkerId, runtime::LoopStats> workers;

  void serialize(auto& archive) { archive(name, window, leader, workers); }
};

struct ResumedFrom {
  std::string loop;
  NamedPath path;
  int64_t iteration = 0;

  void serialize(auto& archive) { archive(loop, path, iteration); }
};

/// Stands for one process of a worker, or for those of an attempt in rank order. It comes from their shelves' secrets,
/// so no other process can show it, whatever name or certificate that has.
using ProcessMark = uint64_t;

/// A checkpoint in workers' memory. It serves for as long as some worker has each rank's copy.
struct QuickCheckpoint {
  runtime::CheckpointName name;
  uint32_t attempt = 0;
  Shared<std::map<plan::Rank, std::vector<runtime::SavedPiece>>> pieces;  ///< Of the ranks that have any.
  ResumedFrom point;
  double executed = 0;  ///< The run's `Seconds::execute` when it was taken.
  bool counts = false;  ///< Partners have had their copies.
  /// Who took each rank's copy, or was told to keep it. Nobody else's serves. It is stored at the end of the detail.
  std::set<std::pair<plan::Rank, ProcessMark>> keepers;
  Provenance provenance;  ///< So are these two.
  bool is_spare = false;  ///< See `runtime::ExtraMarks`. It stays with those who took it, unless the run stops.

  bool is_given_up() const { return keepers.empty() && !pieces->empty(); }
  void serialize(auto& archive) { archive(name, attempt, pieces, point, executed, counts); }
};

/// For working out what a restart would redo. See exposure.h.
struct Exposure {
  uint32_t attempt = 0;
  std::map<runtime::CheckpointName, protocol::Span> spans;  ///< Of that attempt's checkpoints.
  std::vector<runtime::CheckpointName> inherited;           ///< The quick ones that it began with.
  double inherited_seconds = 0;                             ///< The work that only those held.
  /// Once the attempt has ended, `inherited_seconds` is for the next, and this has what it was. It isn't stored.
  double earlier_seconds = 0;

  void serialize(auto& archive) { archive(attempt, spans, inherited, inherited_seconds); }
};

/// The packets that one worker wrote.
struct Messages {
  uint64_t data = 0;
  uint64_t control = 0;

  void serialize(auto& archive) { archive(data, control); }
};

/// A checkpoint that came to count. This is for people to read: it may have been replaced since.
struct CheckpointNote {
  uint32_t attempt = 0;
  ResumedFrom point;
  uint64_t bytes = 0;
  double date = 0;
  bool durable = true;

  void serialize(auto& archive) { archive(attempt, point, bytes, date, durable); }
};

/// What shows how a run is going, beside its report.
struct Activity {
  std::vector<float> computing;             ///< By rank: the share of its time that the worker computes.
  std::vector<CheckpointNote> checkpoints;  ///< The latest few, over all attempts.

  void serialize(auto& archive) { archive(computing, checkpoints); }
};

/// About one attempt.
struct Report {
  std::vector<protocol::WorkerId> workers;  ///< By rank, as are `peak_memory_bytes` and `messages`.
  std::vector<uint64_t> peak_memory_bytes;
  std::vector<ResumedFrom> resumed_from;
  Shared<std::vector<LoopReport>> loops;
  std::vector<Messages> messages;
  Activity activity;
  partition::PlacementReport placement;
  /// By rank, unless an earlier release wrote it. It is stored at the end of the detail.
  std::vector<std::vector<protocol::WorkerId>> lenders;

  /// The rank's head, and then its lenders.
  std::vector<protocol::WorkerId> team(size_t rank) const;
  void serialize(auto& archive) {
    archive(workers, peak_memory_bytes, resumed_from, loops, messages, activity, placement);
  }
};

/// An encoded `RunDetail`: here if it is that of a small submission, or else a range of a blob that a batch shares.
struct Document {
  Bytes text;
  store::Blob blob;
  uint64_t offset = 0;
  uint64_t bytes = 0;

  static Document whole(const store::Blob& blob) { return {.blob = blob, .bytes = blob.bytes()}; }
  bool is_inline() const { return !text.empty(); }
  bool operator==(const Document&) const = default;
  void serialize(auto& archive) { archive(text, blob, offset, bytes); }
};

/// Spares the next scheduler the compile, if it adopts that attempt. Only the present scheduler keeps it in the store.
struct StoredPlan {
  uint32_t attempt = 0;
  store::Blob blob;

  bool operator==(const StoredPlan&) const = default;
  void serialize(auto& archive) { archive(attempt, blob); }
};

/// The part of a run whose size has no small bound. It is replaced as a whole, so its parts always fit together.
struct RunDetail {
  Shared<Submission> submission;
  std::vector<Checkpoint> checkpoints;
  Log log;
  Report report;
  Outputs outputs;
  store::Blob timeline;
  RunLayout layout;   ///< Of the same attempt as `report`.
  std::string build;  ///< The one that wrote `checkpoints` and `log`.
  EarlyValues early_values;
  std::vector<QuickCheckpoint> quick_checkpoints;
  Log saved;  ///< The values of `ls.save`. The data of its entries, and of `early_saves`, is for `tiles_in`.
  EarlyValues early_saves;
  bool keeps_state = false;  ///< The run has failed for good, and keeps what it takes to read its checkpoints.
  Shared<std::vector<Emitted>> earlier_builds;  ///< The oldest first.
  Exposure exposure;
  LogSamples log_samples;
  double durable_at = 0;  ///< The run's `Seconds::execute` when it had the state that the store holds.
  Meaning meaning;        ///< To `build`. Releases up to 0.3.0 left none.
  std::map<std::string, std::vector<files::Checksum>> checksums;  ///< Of the blocks of the `outputs` in files.
  Shared<RunProfile> profile;  ///< Of the attempts that have ended, up to the one with the next number.
  uint32_t profiled_attempt = 0;
  /// The run's first detail, if `submission` is large. Later ones then leave that out.
  Document submitted;
  StoredPlan plan;

  /// For a build with another `meaning`, in which the run starts from its beginning. What users may have read moves to
  /// `earlier_builds`.
  void pass_to(const std::string& next_build);
  /// Of both logs. Each only grows, so this tells which of two details has more.
  uint64_t entries() const { return log.entries + saved.entries; }
  void serialize(auto& archive) {
    serialize_version_7(archive);
    archive(profile, profiled_attempt);
    archive(submitted, plan);
    for (Checkpoint& durable : checkpoints) archive(durable.stored_parts);
    std::optional<uint32_t> team = submission->options.team;
    archive(team);
    adopt_team(team);
    report.placement.serialize_teams(archive);
  }
  void serialize_version_7(auto& archive) {
    serialize_version_5(archive);
    files::RunFiles files = submission->files;
    archive(files, report.lenders, durable_at, meaning, checksums);
    adopt(std::move(files));
  }
  /// Those that were stored apart from the submission.
  void adopt(files::RunFiles files);
  void adopt_team(std::optional<uint32_t> team);
  void serialize_version_5(auto& archive) {
    serialize_version_4(archive);
    for (EarlyValues* early : {&early_values, &early_saves}) archive(early->segments, early->overflow);
    for (Checkpoint& durable : checkpoints) archive(durable.provenance);
    for (QuickCheckpoint& quick : quick_checkpoints) archive(quick.provenance, quick.is_spare);
  }
  void serialize_version_4(auto& archive) {
    serialize_version_3(archive);
    archive(log_samples);
    for (QuickCheckpoint& quick : quick_checkpoints) archive(quick.keepers);
  }
  void serialize_version_3(auto& archive) {
    serialize_version_2(archive);
    archive(earlier_builds, exposure);
  }
  void serialize_version_2(auto& archive) {
    archive(submission, checkpoints, log, report, outputs, timeline, layout, build, early_values.recent,
            quick_checkpoints, saved, early_saves.recent, keeps_state);
  }
};

struct Failure {
  uint32_t attempt = 0;
  protocol::WorkerId worker;  ///< Empty if none is to blame.
  std::string cause;
  double date = 0;

  void serialize(auto& archive) { archive(attempt, worker, cause, date); }
};

/// An attempt that the scheduler ended at a checkpoint, though nothing had failed.
struct Move {
  uint32_t attempt = 0;
  bool set_aside = false;  ///< The run went back into its user's queue.
  std::string reason;
  double date = 0;

  void serialize(auto& archive) { archive(attempt, set_aside, reason, date); }
};

/// An end of the run that its user undid by resuming it.
struct Pause {
  uint32_t attempt = 0;
  RunState state = RunState::cancelled;
  std::string error;
  double ended_at = 0;
  double resumed_at = 0;

  void serialize(auto& archive) { archive(attempt, state, error, ended_at, resumed_at); }
};

/// A quick checkpoint that was waited for in vain, or lost with its holders.
struct GivenUp {
  uint32_t attempt = 0;
  ResumedFrom point;
  std::string reason;
  double date = 0;

  void serialize(auto& archive) { archive(attempt, point, reason, date); }
};

struct Seconds {
  double queued = 0;  ///< As of when the run last got workers, or ended.
  double compile = 0;
  double execute = 0;

  void serialize(auto& archive) { archive(queued, compile, execute); }
};

/// In seconds. The upload comes before the run exists, and the others are parts of `Seconds::execute`.
struct Transfers {
  double upload = 0;
  double load = 0;
  double store = 0;

  void operator+=(const Transfers& more) { *this = {upload + more.upload, load + more.load, store + more.store}; }
  void serialize(auto& archive) { archive(upload, load, store); }
};

/// For the lists in a run's record, which keep the latest few.
template <class Event>
void add_latest(std::vector<Event>& events, Event event) {
  constexpr size_t kKept = 8;
  if (events.size() >= kKept) events.erase(events.begin());
  events.push_back(std::move(event));
}

/// Dates are seconds since 1970. They are for people: nothing is timed or erased by them.
struct RunRecord {
  RunId id = 0;
  std::string user;
  std::string key;
  store::Digest fingerprint{};  ///< Of the submission.
  int32_t priority = 0;
  RunState state = RunState::queued;
  std::string error;
  bool resumable = false;
  uint32_t attempts = 0;
  uint32_t strikes = 0;  ///< Failures since the last checkpoint.
  uint32_t workers = 0;
  std::vector<Failure> failures;
  double submitted_at = 0;
  double ended_at = 0;
  double ended_age = 0;  ///< The cluster's age at that time.
  Seconds seconds;
  double time_limit = 0;
  double limit_from = 0;  ///< What `seconds.execute` was when the time limit began, plus the work to be redone since.
  uint64_t logged = 0;    ///< The log entries in `detail`.
  Document detail;
  std::vector<Move> moves;
  std::vector<Pause> pauses;
  SmallInputs small_inputs;
  ProcessMark crew = 0;  ///< Of the latest attempt, until a run that has ended has let go of it.
  /// What `seconds.execute` was when the latest attempt began, until what that leaves to be redone is accounted for.
  std::optional<double> attempt_from;
  double to_redo = 0;  ///< The seconds that an attempt takes to get back to where the run had come.
  Seconds in_metrics;  ///< What `seconds` were when it last ended.
  std::vector<GivenUp> given_up;
  Transfers transfers;
  bool has_drafts = false;  ///< An attempt may have left some in its user's storage. See draft_sweeper.h.

  bool may_execute() const { return !has_ended(state) || resumable; }
  bool may_have_checkpoints() const { return may_execute() && attempts > 0; }
  /// All its time until that date in which it was neither compiled nor executed, and had not ended.
  double queued_by(double date) const {
    const double lived = date - (pauses.empty() ? submitted_at : pauses.back().resumed_at);
    const double busy = seconds.compile - in_metrics.compile + seconds.execute - in_metrics.execute;
    return in_metrics.queued + std::max(0.0, lived - busy);
  }
  bool has_just_moved() const { return !moves.empty() && moves.back().attempt == attempts; }
  /// Whether it waits for its turn, when it has no workers.
  bool takes_turns() const {
    return state == RunState::queued || (state == RunState::running && has_just_moved() && moves.back().set_aside);
  }
  void serialize(auto& archive) {
    serialize_version_5(archive);
    archive(has_drafts);
  }
  void serialize_version_5(auto& archive) {
    serialize_version_4(archive);
    archive(given_up, transfers);
  }
  void serialize_version_4(auto& archive) {
    serialize_version_3(archive);
    archive(attempt_from, to_redo, in_metrics);
  }
  void serialize_version_3(auto& archive) {
    serialize_version_2(archive);
    archive(pauses, small_inputs, crew);
  }
  void serialize_version_2(auto& archive) {
    serialize_version_1(archive);
    archive(moves);
  }
  void serialize_version_1(auto& archive) {
    archive(id, user, key, fingerprint, priority, state, error, resumable, attempts, strikes, workers, failures,
            submitted_at, ended_at, ended_age, seconds, time_limit, limit_from, logged, detail);
  }
};

constexpr Duration kAgeSavedEvery = std::chrono::minutes(1);

/// One with workers.
struct KnownMachine {
  uint32_t workers = 0;
  std::optional<double> away_since;  ///< The cluster's age.

  bool operator==(const KnownMachine&) const = default;
  void serialize(auto& archive) { archive(workers, away_since); }
};

struct ClusterRecord {
  RunId next_run = 1;             ///< No run below this is ever made again, even after its record is gone.
  std::set<std::string> drained;  ///< Workers and machines.
  std::map<std::string, UserLimits> limits;
  /// Seconds for which the cluster has had a scheduler, by monotonic clocks. Retention counts in these, so that a wrong
  /// date erases nothing. It is written once each `kAgeSavedEvery`.
  double age = 0;
  /// The memory of the workers, with those that were lost lately. It tells the next scheduler whether some are away.
  uint64_t workers_bytes = 0;
  std::map<std::string, KnownMachine> machines;  ///< See fleet/absentees.h.

  void serialize_version_1(auto& archive) { archive(next_run, drained, limits, age); }
  void serialize_version_2(auto& archive) {
    serialize_version_1(archive);
    archive(workers_bytes);
  }
  void serialize(auto& archive) {
    serialize_version_2(archive);
    archive(machines);
  }
};

/// A changing request that has been answered.
struct RequestRecord {
  RequestId id{};
  std::string user;
  double age = 0;  ///< The cluster's age from which it is kept for `kRequestsKeptFor`.
  RunId run = 0;   ///< The run that it named, if any.
  Bytes answer;    ///< An encoded `Reply`.

  void serialize(auto& archive) { archive(id, user, age, run, answer); }
};

/// What the last pass over the store found a user to have.
struct UsageRecord {
  std::string user;
  uint64_t bytes = 0;

  void serialize(auto& archive) { archive(user, bytes); }
};

/// All that a new scheduler starts from.
struct Snapshot {
  ClusterRecord cluster;
  std::vector<RunRecord> runs;
  std::vector<RequestRecord> requests;
  uint64_t nonce = 0;          ///< Tells apart schedulers of one epoch, as after a restart within a term, or a restore.
  std::set<RunId> fatal_runs;  ///< Each was in hand when two schedulers died. This isn't stored.
  std::map<std::string, uint64_t> usage;
};

constexpr size_t kMaxRequestsInCommit = 128;

/// `cluster`, `requests`, `writes` and the changes to the runs that those requests name become durable at once. Other
/// runs may be written before that, and erased after it.
struct Changes {
  std::optional<ClusterRecord> cluster;
  std::vector<RunRecord> runs;
  std::vector<RunId> erased;
  std::vector<RequestRecord> requests;
  std::map<Bytes, std::optional<Bytes>> writes;  ///< The API's keys. One with no value is erased.
  std::vector<RequestId> forgotten;
  std::map<std::string, uint64_t> usage;  ///< The record of a user who has nothing is erased.
};

/// For the records above, `RunDetail`, and vectors of `LogEntry`, `EarlyValue`, `SavedPieces` or `StoredTile`. The
/// first byte is the format's version.
template <class T>
Bytes to_stored(const T& value);
template <class T>
T from_stored(ByteView bytes);

std::vector<StoredTile> tiles_in(ByteView data);
void append_tile_chunks(ByteView data, std::vector<store::ChunkRef>& chunks);
using ReadBlob = std::function<Bytes(const store::Blob&)>;
using ReadDocument = std::function<Bytes(const Document&)>;
/// A large submission, or a checkpoint's large parts, are read when they are first looked at, which may throw.
RunDetail open_detail(const Document& document, const ReadDocument& read);
/// With those, and with the segments of early values, which only an attempt needs.
RunDetail read_whole_detail(const Document& document, const ReadDocument& read);
/// Those of the saved values in full segments, which the functions below can't see.
void append_sealed_chunks(const RunDetail& detail, const ReadBlob& read, std::vector<store::ChunkRef>& chunks);
void append_chunks(const store::Blob& blob, std::vector<store::ChunkRef>& chunks);
void append_chunks(const Submission& submission, std::vector<store::ChunkRef>& chunks);
/// Those that the run has made. Checkpoints count only if it may execute again, or keeps its state.
void append_made_chunks(const RunDetail& detail, bool may_execute, std::vector<store::ChunkRef>& chunks);
/// The chunks that the detail needs. Inputs count when checkpoints do.
void append_chunks(const RunDetail& detail, bool may_execute, std::vector<store::ChunkRef>& chunks);

/// About what an entry takes in memory and in the store.
uint64_t footprint_of(const LogEntry& entry);

}  // namespace loomsplit::coordinator
