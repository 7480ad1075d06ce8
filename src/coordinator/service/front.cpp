#include "coordinator/service/front.h"

#include <fmt/ranges.h>

#include "coordinator/service/documents.h"
#include "coordinator/service/json.h"
#include "coordinator/service/metrics.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
/// The steps of a recovery start the other machines only once the first is healthy.
constexpr Duration kTimeToJoinARecovery = std::chrono::seconds(30);

auto unless_gone(const auto& read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::not_found) throw;
    return std::nullopt;
  }
}

}  // namespace

std::vector<Receipt> Front::submit_batch(const Change& change, std::vector<Submission> submissions) {
  require(submissions.size() <= kMaxBatch, "a batch may have at most {} runs, not {}", kMaxBatch, submissions.size());
  janitor_.check_room_in_etcd();
  std::vector<Receipt> receipts(submissions.size());
  call::Submit submit;
  for (size_t i = 0; i < submissions.size(); ++i) {
    // In a long commit, runs can become durable before the record of their request does.
    if (submissions[i].key.empty()) submissions[i].key = fmt::format("{:.32}/{}", store::to_hex(change.ticket.id), i);
    try {
      submit.runs.push_back(make_new_run(std::move(submissions[i])));
    } catch (const Error& error) {
      receipts[i].problem = {error.kind(), error.what()};
    }
  }
  store_large_documents(store_, submit.runs);
  const std::vector<Receipt> answers = router_.change(change, std::move(submit));
  auto answer = answers.begin();
  for (Receipt& receipt : receipts) {
    if (!receipt.problem) receipt = *answer++;
  }
  return receipts;
}

void Front::foresee(const Caller& caller, const Submission& submission) {
  if (submission.options.team) return;  // The plans would be for the teams that the cluster chooses.
  call::Foresee foresee{submission.graph, {}, submission.options.workers};
  for (const auto& [name, array] : submission.inputs) {
    if (!is_inexact(array.type.dtype)) foresee.inputs[name] = array.blob;
  }
  router_.call(caller, std::move(foresee));
}

std::optional<std::vector<Receipt>> Front::earlier_receipts(const Change& change) {
  std::optional<std::vector<Receipt>> receipts = router_.recall<call::Submit>(change);
  // The scheduler sees no run of a request whose options are wrong.
  return receipts && !receipts->empty() ? receipts : std::nullopt;
}

RunView Front::with_report(RunView view) {
  if (!view.report) view.report = view.record.attempts > 0 ? read_detail(store_, view.record.detail).report : Report{};
  return view;
}

JsonText Front::status(const Caller& caller, RunId run, Duration wait) {
  return status_of(router_.call(caller, call::Watch{run, capped(wait)}));
}

std::pair<JsonText, std::optional<Outputs>> Front::status_and_outputs(const Caller& caller, RunId run, Duration wait) {
  RunView view = router_.call(caller, call::Watch{run, capped(wait)});
  if (view.record.state != RunState::succeeded) return {status_of(std::move(view)), std::nullopt};
  RunDetail detail = read_detail(store_, view.record.detail);
  if (!view.report) view.report = std::move(detail.report);
  return {status_json(view), std::move(detail.outputs)};
}

JsonText Front::status_of(RunView view) {
  try {
    return status_json(with_report(view));
  } catch (const Error& error) {
    // It may have failed for this very reason, and its user must learn of that.
    if (error.kind() != ErrorKind::unavailable || view.record.state != RunState::failed || !view.record.resumable)
      throw;
    view.report = Report{};
    view.waiting = Waiting{.reason = fmt::format("its checkpoints can't be listed now: {}", error.what())};
    return status_json(view);
  }
}

JsonText Front::report(const Caller& caller, RunId run) {
  return report_json(with_report(router_.call(caller, call::Watch{run})));
}

JsonText Front::partition(const Caller& caller, RunId run) {
  const RunView view = router_.call(caller, call::Outline{run});
  if (view.layout && view.report) return partition_json(*view.layout, *view.report);
  const RunDetail detail = view.record.attempts > 0 ? read_detail(store_, view.record.detail) : RunDetail{};
  return partition_json(detail.layout, detail.report);
}

JsonText Front::queue(const Caller& caller) { return to_json(router_.call(caller, call::Queue{})); }

Outputs Front::outputs(const Caller& caller, RunId run) {
  const RunRecord record = router_.call(caller, call::Watch{run}).record;
  require(has_ended(record.state), "run {} has no result yet: it is {}", run, name_of(record.state));
  if (record.state != RunState::succeeded) fail(ErrorKind::run_failed, "run {} has no result: {}", run, record.error);
  return read_detail(store_, record.detail).outputs;
}

store::Blob Front::timeline(const Caller& caller, RunId run) {
  const RunRecord record = router_.call(caller, call::Watch{run}).record;
  require(record.state == RunState::succeeded, "only a run that has succeeded has a timeline, and run {} is {}", run,
          name_of(record.state));
  RunDetail detail = read_detail(store_, record.detail);
  require(detail.submission->options.timeline, "run {} wasn't submitted with the timeline option", run);
  return std::move(detail.timeline);
}

/// The change has taken effect, even if the detail that its answer names is lost, or a repeat finds it replaced or the
/// run deleted. The answer has no loops, which the status of a running run does.
JsonText Front::status_after(const Change& change, RunView answer) {
  const auto first = [&] { return *with_report(answer).report; };
  const auto present = [&] { return *with_report(router_.call(change.caller, call::Watch{answer.record.id})).report; };
  answer.report = unless_gone(first);
  if (!answer.report || answer.record.state == RunState::running) {
    answer.report = unless_gone(present).value_or(answer.report.value_or(Report{}));
  }
  return status_json(answer);
}

JsonText Front::cancel(const Change& change, RunId run) {
  return status_after(change, router_.change(change, call::Cancel{run}));
}

JsonText Front::resume(const Change& change, RunId run, std::optional<double> time_limit) {
  return status_after(change, router_.change(change, call::Resume{run, time_limit}));
}

void Front::erase(const Change& change, RunId run) { router_.change(change, call::Erase{run}); }

JsonText Front::list(const Caller& caller, const RunQuery& query) {
  return to_json(router_.call(caller, call::List{query}));
}

NamedArrays Front::inputs_of(const Caller& caller, const std::string& key) {
  if (key.empty()) return {};
  const RunPage page = router_.call(caller, call::List{{.user = caller.user, .key = key}});
  if (page.runs.empty()) return {};
  return read_detail(store_, router_.call(caller, call::Watch{page.runs.front().id}).record.detail).submission->inputs;
}

std::pair<std::string, files::RunFiles> Front::files_of(const Caller& caller, RunId run) {
  const RunRecord record = router_.call(caller, call::Watch{run}).record;
  const auto read = [&] {
    RunDetail detail = read_detail(store_, record.detail);
    files::RunFiles files = detail.submission->files;
    for (auto& [name, output] : files.outputs) output.checksums = std::move(detail.checksums[name]);
    return files;
  };
  return {record.user, unless_gone(read).value_or(files::RunFiles{})};
}

JsonText Front::workers(const Caller& caller) { return to_json(router_.call(caller, call::Workers{})); }

void Front::set_drained(const Change& change, const std::string& name, bool drained) {
  router_.change(change, call::Drain{name, drained});
}

UserLimits Front::set_limits(const Change& change, const std::string& user, const UserLimits& limits,
                             const std::map<Bytes, Bytes>& marks) {
  return router_.change(change, call::Limits{user, limits, marks});
}

UserLimits Front::limits(const Caller& caller, const std::string& user) {
  return router_.call(caller, call::Limits{user});
}

uint64_t Front::stored_bytes(const Caller& caller, const std::string& user) {
  return router_.call(caller, call::Storage{user});
}

void Front::check_quota(const Caller& caller, std::vector<store::ChunkRef> more) {
  router_.call(caller, call::Storage{caller.user, std::move(more)});
}

JsonText Front::write(const Change& change, const std::function<Write()>& prepare) {
  if (std::optional<JsonText> answer = router_.recall<call::Apply>(change)) return *std::move(answer);
  const Lease before_reading = renew(std::nullopt);
  return router_.change(change, call::Apply{prepare(), before_reading});
}

void Front::refuse(const Change& change, const Error& refusal) {
  // It is saved in etcd, and may quote the request.
  router_.refuse(change, {refusal.kind(), fmt::format("{:.10000}", refusal.what())});
}

Lease Front::renew(const std::optional<Lease>& lease) { return router_.call({}, call::Renew{lease}); }

void Front::void_leases(const std::string& user) { router_.call({}, call::VoidLeases{user}); }

std::string Front::metrics() {
  try {
    if (router_.elected()) {
      return metrics_text(ClusterFigures{router_.call({}, call::Count{}, kProbeTimeout),
                                         etcd_.size(Clock::now() + kProbeTimeout), janitor_.last_report()});
    }
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::unavailable) throw;
  }
  return metrics_text(std::nullopt);
}

void Front::add_store_troubles(Health& health, const CoordinatorsHealth& coordinators) const {
  for (const std::string& node : store_watch_.short_of_room()) {
    health.warnings.push_back(fmt::format("the storage node {} is short of room: delete runs or uploads", node));
  }
  std::set<std::string> unwritable;
  for (const std::string& node : store_watch_.read_only()) {
    unwritable.insert(node);
    health.warnings.push_back(fmt::format("the disk of the storage node {} is read-only", node));
  }
  const auto add = [&](const std::vector<std::string>& nodes) { unwritable.insert(nodes.begin(), nodes.end()); };
  add(store_watch_.silent());
  add(coordinators.waiting_stores);
  const bool lacks_nodes = store_watch_.shortfall(unwritable.size()) > 0;
  add(store_watch_.full());
  if (!health.ok || store_watch_.shortfall(unwritable.size()) == 0 || !coordinators.against_changes.empty()) return;
  health.ok = false;
  health.lacks_only_room = !lacks_nodes;
  health.problem = fmt::format("no run can start or end, since the store on {} takes no writes{}",
                               fmt::join(unwritable, ", "), lacks_nodes ? "" : ": a disk is full");
  for (const std::string& trouble : coordinators.troubles) health.problem += "; " + trouble;
}

bool Front::has_just_recovered(const CoordinatorsHealth& coordinators) {
  if (coordinators.against_changes.empty() && !coordinators.awaits_stores) {
    recovery_seen_at_ = Instant();
    return false;
  }
  Instant since;
  return recovery_seen_at_.compare_exchange_strong(since, Clock::now()) || Clock::now() < since + kTimeToJoinARecovery;
}

void Front::add_full_records(Health& health) const {
  try {
    janitor_.check_room_in_etcd();
  } catch (const Error& error) {
    health.ok = false;
    health.lacks_only_room = true;
    health.problem = error.what();
  }
}

Health Front::health() {
  Health health;
  try {
    const Census census = router_.call({}, call::Count{}, kProbeTimeout);
    health = {.ok = census.outdone.empty(),
              .workers = census.connected,
              .problem = census.outdone,
              .warnings = census.problems};
    const CoordinatorsHealth coordinators = router_.coordinators_health();
    std::ranges::copy(coordinators.troubles, std::back_inserter(health.warnings));
    const bool schedules = health.ok;
    add_store_troubles(health, coordinators);
    if (health.ok && !coordinators.against_changes.empty()) {
      health.ok = false;
      health.problem = coordinators.against_changes;
    }
    if (schedules && has_just_recovered(coordinators) && !health.lacks_only_room) health.ok = true;
    const store::MaintenanceReport report = janitor_.last_report().value_or(store::MaintenanceReport());
    if (!report.site_failure.empty()) health.warnings.push_back("repair and collection wait: " + report.site_failure);
    if (!report.lost.empty()) {
      health.warnings.emplace_back("the store has lost data that is in use: `loomsplit await-repair` says whose");
    }
    if (!report.withheld.empty())
      health.warnings.emplace_back("the site's store fails to give data in use: `loomsplit await-repair` says whose");
    std::ranges::copy(coordinators.advice, std::back_inserter(health.warnings));
    if (health.ok) add_full_records(health);
  } catch (const Error& error) {
    health.problem = error.what();
  }
  health.elected = router_.elected();
  health.scheduler = router_.leader().value_or(state::ElectedMember{}).name;
  return health;
}

}  // namespace loomsplit::coordinator
