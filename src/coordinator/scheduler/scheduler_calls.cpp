// How the scheduler answers calls.
#include <cmath>

#include "coordinator/scheduler/fleet/absentees.h"
#include "coordinator/scheduler/scheduler.h"

namespace loomsplit::coordinator {
namespace {

void require_admin(const Caller& caller, std::string_view action) {
  if (!caller.admin) fail(ErrorKind::denied, "only an admin may {}", action);
}

bool may_see(const Caller& caller, const RunRecord& run) { return caller.admin || run.user == caller.user; }

}  // namespace

void Scheduler::call(Request request, Respond respond) {
  note_uptime();
  if (request.ticket) return settle(std::move(request), std::move(respond));
  if (const auto* watch = std::get_if<call::Watch>(&request.call); watch != nullptr && watch->wait > Duration{}) {
    if (const RunRecord* run = context_.registry.find(watch->run); run != nullptr && may_see(request.caller, *run)) {
      context_.touched.insert(watch->run);
      watchers_.emplace(watch->run, Watcher{*watch, context_.now() + watch->wait, std::move(respond)});
      return;
    }
  }
  Reply outcome = carry_out(request);
  // A lease of a scheduler that has been replaced is harmless, and so is its choice of a successor.
  if (std::holds_alternative<Lease>(outcome) || std::holds_alternative<call::Reach>(request.call))
    return respond(std::move(outcome));
  // Even "no such run" would be false from one.
  reply(std::move(respond), std::move(outcome));
}

Reply Scheduler::carry_out(Request& request) {
  try {
    return std::visit([&](auto& call) -> Reply { return answer(request.caller, call); }, request.call);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::internal) throw;
    return Problem{error.kind(), error.what()};
  }
}

void Scheduler::reply(Respond respond, Reply reply) {
  context_.registry.when_durable(
      [respond = std::move(respond), held = std::make_shared<Reply>(std::move(reply))] { respond(std::move(*held)); });
}

std::vector<Receipt> Scheduler::answer(const Caller& caller, call::Submit& submit) {
  std::vector<Receipt> receipts;
  NewChunks added;
  for (NewRun& submission : submit.runs) {
    try {
      receipts.push_back({.run = accept(caller.user, std::move(submission), added)});
    } catch (const Error& error) {
      ++context_.counters.refused;
      receipts.push_back({.problem = Problem{error.kind(), error.what()}});
    }
  }
  return receipts;
}

std::monostate Scheduler::answer(const Caller& caller, call::Foresee& foresee) {
  admission_.foresee(caller.user, std::move(foresee));
  return {};
}

RunId Scheduler::accept(const std::string& user, NewRun submission, NewChunks& added) {
  if (const RunRecord* earlier = context_.registry.find(user, submission.key)) {
    if (is_same_submission(earlier->fingerprint, submission.fingerprint)) return earlier->id;
    fail(ErrorKind::refused, "the key '{}' belongs to run {}, which has another graph, other inputs or other options",
         submission.key, earlier->id);
  }
  if (submission.only_repeats) {
    fail(ErrorKind::not_found, "the run of the key '{}' and an upload that it names have been deleted", submission.key);
  }
  check_room_in_queue(user);
  if (const uint32_t bound = context_.policy.max_ended_runs; context_.registry.exceeds_share(user, bound)) {
    fail(ErrorKind::refused, "the cluster keeps {} ended runs, and user '{}' has a full share of them: delete some",
         bound, user);
  }
  check_quota(user, submission.chunks, added);
  const RunRecord& record =
      context_.registry.add({.user = user,
                             .key = std::move(submission.key),
                             .fingerprint = submission.fingerprint,
                             .priority = submission.priority,
                             .submitted_at = context_.host.date(),
                             .time_limit = submission.time_limit.value_or(to_seconds(context_.policy.time_limit)),
                             .detail = std::move(submission.detail),
                             .small_inputs = std::move(submission.small_inputs),
                             .transfers = {.upload = submission.upload_seconds}});
  context_.queue.add(record);
  // It may be short enough to pass one that waits for cores.
  if (context_.queue.head(user) == record.id || context_.slots.claimants() > 0) context_.admission_due = true;
  ++context_.counters.submitted;
  return record.id;
}

void Scheduler::check_room_in_queue(const std::string& user) {
  if (const uint32_t bound = *context_.limits_of(user).max_queued; context_.registry.unfinished(user) >= bound) {
    fail(ErrorKind::refused, "your queue is full: user '{}' may have at most {} unfinished runs", user, bound);
  }
  if (context_.registry.unfinished() >= context_.policy.max_queued) {
    fail(ErrorKind::refused, "the cluster's queue is full: it holds {} unfinished runs", context_.policy.max_queued);
  }
}

uint64_t Scheduler::stored_bytes(const std::string& user) const {
  const auto found = context_.stored_bytes.find(user);
  return found == context_.stored_bytes.end() ? 0 : found->second;
}

void Scheduler::check_quota(const std::string& user, std::span<const store::ChunkRef> chunks, NewChunks& added) const {
  const auto counted = context_.counted_chunks.find(user);
  std::set<store::ChunkRef> fresh;
  uint64_t more = added.bytes;
  for (const store::ChunkRef& chunk : chunks) {
    const bool is_counted = counted != context_.counted_chunks.end() && counted->second.contains(chunk);
    if (!is_counted && !added.chunks.contains(chunk) && fresh.insert(chunk).second) more += disk_bytes(chunk);
  }
  const uint64_t quota = *context_.limits_of(user).max_bytes, stored = stored_bytes(user);
  if ((knows_counted_chunks_ ? stored + more : std::max(stored, more)) > quota) {
    fail(ErrorKind::refused, "user '{}' may keep {} in the store, and has {}{}: delete uploads or ended runs", user,
         in_mebibytes(quota), in_mebibytes(stored),
         stored <= quota ? fmt::format(" before these {}", in_mebibytes(more)) : "");
  }
  added.chunks.merge(fresh);
  added.bytes = more;
}

void Scheduler::check_quota(const std::string& user, std::span<const store::ChunkRef> chunks) const {
  NewChunks added;
  check_quota(user, chunks, added);
}

const RunRecord& Scheduler::visible_run(const Caller& caller, RunId id) const {
  const RunRecord* record = context_.registry.find(id);
  if (record == nullptr || !may_see(caller, *record)) {
    fail(ErrorKind::not_found, "there is no run {} (one that has ended is kept for {:g} s)", id,
         to_seconds(context_.policy.retention));
  }
  return *record;
}

bool Scheduler::is_at_rest(RunId id) const {
  const auto live = runs_.find(id);
  return live == runs_.end() ? has_ended(context_.registry.at(id).state) : live->second->at_rest();
}

bool Scheduler::is_satisfied(const call::Watch& watch) const {
  const RunRecord& record = context_.registry.at(watch.run);
  if (!watch.logged) return has_ended(record.state);
  if (record.logged > *watch.logged || is_at_rest(watch.run)) return true;
  return !watch.awaits_checkpoint && has_ended(record.state) && runs_.at(watch.run)->unstored() == Unstored::checkpoint;
}

RunView Scheduler::view(RunId id) {
  RunView view{.record = context_.registry.at(id), .at_rest = is_at_rest(id), .date = context_.host.date()};
  if (const auto live = runs_.find(id); live != runs_.end()) live->second->describe(view);
  const bool in_queue = context_.queue.contains(view.record);
  if (view.record.state != RunState::queued && !in_queue) return view;
  const uint32_t place = in_queue ? context_.queue.place(view.record) : 1;
  if (place > 1)
    view.waiting = {place, fmt::format("{} of its user's runs {} ahead of it", place - 1, place == 2 ? "is" : "are")};
  if (!view.waiting) view.waiting = {place, "it is next among its user's runs"};
  return view;
}

RunView Scheduler::answer(const Caller& caller, const call::Watch& watch) {
  return view(visible_run(caller, watch.run).id);
}

RunView Scheduler::answer(const Caller& caller, const call::Cancel& cancel) {
  if (!has_ended(visible_run(caller, cancel.run).state)) {
    if (run(cancel.run).holds_off_cancel())
      fail(ErrorKind::unavailable, "the output files of run {} are just appearing: try again", cancel.run);
    run(cancel.run).end(RunState::cancelled, fmt::format("it was cancelled by {}", caller.user), /*resumable=*/true);
  }
  return view(cancel.run);
}

RunView Scheduler::answer(const Caller& caller, const call::Resume& resume) {
  const RunRecord& record = visible_run(caller, resume.run);
  if (has_ended(record.state)) {
    check_time_limit(resume.time_limit);
    require(record.state != RunState::succeeded, "run {} has succeeded: there is nothing to resume", record.id);
    require(record.resumable, "run {} can't be resumed, since it would fail again: {}", record.id, record.error);
    check_room_in_queue(record.user);
    if (record.error.starts_with(kFilledTheQuota)) check_quota(record.user, {});
    fatal_runs_.erase(record.id);
    run(record.id).resume(resume.time_limit);
  }
  return view(record.id);
}

/// A run that isn't there is no error, since the call may be a repeat.
std::monostate Scheduler::answer(const Caller& caller, const call::Erase& erase) {
  const RunRecord* record = context_.registry.find(erase.run);
  if (record == nullptr || !may_see(caller, *record)) return {};
  require(has_ended(record->state), "run {} is {}: cancel it first", record->id, name_of(record->state));
  if (!put_away(record->id)) fail(ErrorKind::unavailable, "run {} is still being put away", record->id);
  context_.registry.erase(record->id);
  return {};
}

RunPage Scheduler::answer(const Caller& caller, call::List& list) {
  if (list.query.user.value_or(caller.user) != caller.user) require_admin(caller, "list another user's runs");
  if (!caller.admin) list.query.user = caller.user;
  RunPage page = context_.registry.list(list.query);
  for (RunRecord& record : page.runs) record.detail = {};
  return page;
}

RunView Scheduler::answer(const Caller& caller, const call::Outline& outline) {
  RunView found = view(visible_run(caller, outline.run).id);
  if (const auto live = runs_.find(outline.run); live != runs_.end()) found.layout = live->second->layout();
  return found;
}

call::Profile::Answer Scheduler::answer(const Caller& caller, const call::Profile& profile) {
  call::Profile::Answer found{visible_run(caller, profile.run)};
  if (const auto live = runs_.find(profile.run); live != runs_.end()) found.profile = live->second->profile();
  return found;
}

QueueView Scheduler::answer(const Caller& caller, const call::Queue& /*queue*/) {
  constexpr size_t kShown = 100;
  std::vector<std::string> users = caller.admin ? context_.queue.waiting_users() : std::vector{caller.user};
  QueueView queue{.total = caller.admin ? context_.queue.size() : context_.queue.size(caller.user)};
  users.resize(std::min(users.size(), kShown));
  for (const std::string& user : users) {
    for (const RunId id : context_.queue.first(user, kShown / users.size())) {
      RunView waiter = view(id);
      waiter.record.detail = {};
      if (waiter.waiting) queue.runs.emplace_back(std::move(waiter.record), std::move(*waiter.waiting));
    }
  }
  std::ranges::sort(queue.runs, {}, [](const auto& run) { return std::pair(run.second.place, run.first.id); });
  return queue;
}

std::vector<WorkerView> Scheduler::answer(const Caller& /*caller*/, const call::Workers& /*workers*/) {
  std::vector<WorkerView> views;
  const Evidence& evidence = context_.pool.evidence();
  for (Worker* worker : context_.pool.ordered()) {
    const protocol::Hello& hello = worker->hello;
    views.push_back({hello.id, hello.machine, hello.pid, net::to_string(hello.address), std::string(state_of(*worker)),
                     static_cast<uint32_t>(worker->assignments.size()), hello.memory_bytes,
                     Room(*worker).used_bytes() + worker->room_left, hello.rack,
                     evidence.keeps_out(hello) || evidence.slowdown(hello.machine) > 1});
  }
  std::ranges::move(absent_workers(context_), std::back_inserter(views));
  return views;
}

std::string_view Scheduler::state_of(const Worker& worker) const {
  const auto may_need_it = [&](const auto& entry) { return entry.second->may_fall_back_on(worker); };
  const std::string_view state = worker.state();
  return state == "drained" && std::ranges::any_of(runs_, may_need_it) ? "draining" : state;
}

std::monostate Scheduler::answer(const Caller& caller, const call::Drain& drain) {
  require_admin(caller, "drain workers");
  std::set<std::string> names = context_.registry.cluster().drained;
  bool known = names.contains(drain.name) || context_.registry.cluster().machines.contains(drain.name);
  for (const WorkerView& absent : absent_workers(context_)) known |= absent.id == drain.name;
  for (const auto& [id, worker] : context_.pool.all()) {
    if (id != drain.name && worker.hello.machine != drain.name) continue;
    known = true;
    if (drain.drained) continue;
    require(drain.name == worker.hello.machine || !names.contains(worker.hello.machine),
            "the whole machine {} is drained: undrain that", worker.hello.machine);
    names.erase(id);
  }
  if (!known) fail(ErrorKind::not_found, "there is no worker or machine '{:.256}'", drain.name);
  if (drain.drained) {
    names.insert(drain.name);
  } else {
    names.erase(drain.name);
  }
  for (Worker* worker : context_.pool.by_id()) {
    if (!worker->drained) worker->last_undrained = context_.now();
  }
  context_.pool.set_drained(names);
  context_.registry.edit_cluster().drained = std::move(names);
  context_.admission_due = true;
  return {};
}

UserLimits Scheduler::answer(const Caller& caller, const call::Limits& limits) {
  if (limits.user != caller.user) require_admin(caller, "see another user's limits");
  if (const auto& replacement = limits.replacement) {
    require_admin(caller, "set limits");
    const double share = replacement->share.value_or(1);
    require(std::isfinite(share) && share > 0, "a share must be above 0, not {}", share);
    require(replacement->max_workers != 0U, "max_workers must be at least 1; to stop submissions set max_queued to 0");
    auto& all = context_.registry.edit_cluster().limits;
    all[limits.user] = *replacement;
    if (*replacement == UserLimits{}) all.erase(limits.user);
    for (const auto& [key, value] : limits.marks) context_.registry.ledger().write(key, value, context_.registry.age());
    context_.admission_due = true;
  }
  UserLimits in_force = context_.limits_of(limits.user);
  if (in_force.max_workers == std::numeric_limits<uint32_t>::max()) in_force.max_workers.reset();
  return in_force;
}

uint64_t Scheduler::answer(const Caller& caller, const call::Storage& storage) {
  if (storage.user != caller.user) require_admin(caller, "see what another user has stored");
  if (storage.more) check_quota(storage.user, *storage.more);
  return stored_bytes(storage.user);
}

std::monostate Scheduler::answer(const Caller& caller, call::ReportStorage& report) {
  require_admin(caller, "say what users have stored");
  context_.registry.set_usage(report.bytes);
  context_.stored_bytes = std::move(report.bytes);
  context_.counted_chunks = std::move(report.chunks);
  knows_counted_chunks_ = true;
  obstacle_to_collection_ = std::move(report.obstacle);
  return {};
}

Census Scheduler::answer(const Caller& /*caller*/, const call::Count& count) {
  Census census{.counters = context_.counters,
                .unfinished = context_.registry.unfinished(),
                .waiting = context_.queue.size(),
                .retained = context_.registry.runs().size(),
                .connected = static_cast<uint32_t>(context_.pool.connected())};
  census.counters.compiles = context_.plans.compiles();
  for (const auto& [id, worker] : context_.pool.all()) ++census.workers[std::string(state_of(worker))];
  for (const WorkerView& absent : absent_workers(context_)) ++census.workers[absent.state];
  if (const auto warning = warning_of_absentees(context_)) census.problems.push_back(*warning);
  census.is_storing = count.leaver ? holds_up(*count.leaver) : is_storing();
  handover_.describe(census, context_.now());
  std::ranges::copy(context_.pool.evidence().warnings(), std::back_inserter(census.problems));
  if (std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->cannot_store_checkpoint(); }))
    census.problems.emplace_back(
        "a checkpoint that should be durable is only in workers' memory, since the store fails to take it");
  if (std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->outruns_store(); })) {
    census.problems.push_back(fmt::format(
        "a run has over {:g} s of work that no durable checkpoint holds, since the store is too slow, full or away",
        to_seconds(context_.policy.durable_within)));
  }
  std::set<std::string> of_storage;
  for (const auto& [id, run] : runs_) run->add_storage_warnings(of_storage);
  std::ranges::copy(of_storage, std::back_inserter(census.problems));
  if (!obstacle_to_collection_.empty()) census.problems.push_back("nothing is collected: " + obstacle_to_collection_);
  return census;
}

std::optional<Successor> Scheduler::answer(const Caller& caller, call::Reach& reach) {
  require_admin(caller, "say what a coordinator reaches");
  if (reach.elected) context_.store_lacks_nodes = reach.store_shortfall > 0;
  const std::optional<Successor> successor = handover_.hear(std::move(reach), context_.now());
  return context_.clock.has_just_woken() ? std::nullopt : successor;  // The reports may be from before its pause.
}

Roots Scheduler::answer(const Caller& caller, const call::FindRoots& find) {
  require_admin(caller, "list what the store must keep");
  context_.registry.confirm_by_writing();
  Roots roots;
  if (find.hurried && leases_.void_everyones()) roots.attempts.emplace();
  const bool refuses_values =
      std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->has_refused_values(); });
  for (const auto& [id, run] : runs_) {
    if (find.hurried) run->make_way_for_collection(refuses_values);
    run->append_roots(roots);
  }
  context_.plans.append_chunks(roots.chunks);
  roots.documents.reserve(context_.registry.runs().size());
  for (const auto& [id, record] : context_.registry.runs()) {
    roots.documents.push_back({id, record.user, record.detail, record.may_execute()});
    if (roots.attempts && !is_at_rest(id) && record.attempts > 0)
      roots.attempts->push_back(store::holder_for(id, record.attempts));
  }
  return roots;
}

}  // namespace loomsplit::coordinator
