#include "coordinator/scheduler/runs/attempt.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rounding.h"
#include "coordinator/scheduler/checkpoints/exposure.h"
#include "coordinator/scheduler/fleet/blame.h"
#include "plan/checkpoint_limits.h"
#include "protocol/sealed_blobs.h"

namespace loomsplit::coordinator {
namespace {

/// A crash closes the worker's own channel at about the same time as its peers' connections.
constexpr Duration kGatherClosed = std::chrono::milliseconds(200);
/// Peers notice one silence up to a heartbeat apart.
constexpr Duration kGatherSilent = protocol::kHeartbeatPeriod;

/// Calls `visit(loop, rank, its stats, the leader's)` for each participant of each loop.
void for_each_participant(const CompiledPlan& plan, const std::vector<Shared<runtime::Stats>>& by_rank, auto visit) {
  std::vector<absl::flat_hash_map<LoopId, const runtime::LoopStats*>> known(by_rank.size());
  for (size_t rank = 0; rank < by_rank.size(); ++rank) {
    for (const runtime::LoopStats& stats : by_rank[rank]->loops) known[rank].emplace(stats.loop, &stats);
  }
  for (LoopId loop = 0; loop < plan.loops.size(); ++loop) {
    const auto stats_of = [&](plan::Rank rank) {
      const auto found = known[rank].find(loop);
      return found == known[rank].end() ? runtime::LoopStats{.loop = loop} : *found->second;
    };
    const runtime::LoopStats leader = stats_of(plan.loops[loop].leader);
    for (const plan::Rank rank : plan.loops[loop].participants) visit(loop, rank, stats_of(rank), leader);
  }
}

/// A state after all iterations of a loop that only groups enclose.
runtime::CheckpointName end_of(const CompiledPlan& plan, LoopId loop) {
  runtime::CheckpointName name{.loop = loop, .iteration = INT64_MAX};
  while (plan.layout.loops[loop].parent != plan::kRootFrame) {
    loop = plan::loop_of(plan.layout.loops[loop].parent);
    name.path.insert(name.path.begin(), {loop, 0});
  }
  return name;
}

/// Only these mean the same in every plan. Another width has other loops of rounds, or none.
runtime::Tally of_users_loops(const CompiledPlan& plan, runtime::Tally tally) {
  std::erase_if(tally, [&](const runtime::LoopTally& one) { return one.loop >= plan.users_loops(); });
  return tally;
}

/// Release 0.4.0 stored counts of rounds too.
CheckpointOrders without_rounds(const CompiledPlan& plan, CheckpointOrders orders) {
  for (Resumption& resume : orders.resumes) resume.inner = of_users_loops(plan, *resume.inner);
  return orders;
}

/// What earlier attempts did, and this one skips.
runtime::Tally skipped_work(const CompiledPlan& plan, const std::vector<Resumption>& resumes) {
  std::map<plan::Moment, const Resumption*> in_order;
  for (const Resumption& resume : resumes) in_order[plan.skipped_by(resume.name).second] = &resume;
  runtime::Tally tally;
  for (const auto& [moment, resume] : in_order) {
    const int64_t iteration = resume->name.iteration;
    add_to(tally, *resume->inner);
    add_to(tally, {resume->name.loop, /*instances=*/0, static_cast<uint64_t>(iteration), iteration});
  }
  return tally;
}

std::vector<LoopReport> report_loops(const CompiledPlan& plan, const std::vector<protocol::WorkerId>& workers,
                                     const std::vector<Shared<runtime::Stats>>& by_rank, const Path& failed_at,
                                     const runtime::Tally& skipped) {
  std::vector<LoopReport> loops;
  for (LoopId loop = 0; loop < plan.loops.size(); ++loop) {
    loops.push_back({plan.names.loops[loop], plan.loops[loop].window});
  }
  for_each_participant(plan, by_rank, [&](LoopId loop, plan::Rank rank, const auto& stats, const auto& leader) {
    loops[loop].leader = leader;
    loops[loop].workers[workers[rank]] = stats;
  });
  for (const runtime::LoopTally& earlier : skipped) {
    add_skipped(loops.at(earlier.loop).leader, earlier);
    for (auto& [worker, stats] : loops[earlier.loop].workers) add_skipped(stats, earlier);
  }
  // Other workers, the leader among them, may have run on past the failure.
  for (const auto& [loop, iteration] : failed_at) loops[loop].leader.iteration = iteration;
  loops.resize(plan.users_loops());
  return loops;
}

void locate_arrays(const RankPlan& rank, const PlanNames& names, const Submission& submission,
                   protocol::StartAttempt& order) {
  const auto& [access, inputs, outputs] = submission.files;
  order.inputs = rank.constants;
  order.files.access = access;
  for (const auto& [input, span] : rank.inputs) {
    if (const auto file = inputs.find(names.inputs[input]); file != inputs.end()) {
      order.files.inputs[input] = file->second.excerpt(span.begin, span.end);
    } else {
      const store::BlobIndex index(submission.inputs.at(names.inputs[input]).blob);
      order.inputs[input] = index.excerpt(span.begin, span.end - span.begin);
    }
  }
  for (const plan::ArrayRange& range : rank.outputs) {
    if (const auto file = outputs.find(names.outputs[range.array].first); file != outputs.end())
      order.files.outputs.try_emplace(range.array, file->second);
  }
}

protocol::ResumePoint resume_point(const Resumption& checkpoint, const RankPlan& rank, const std::string& host) {
  protocol::ResumePoint point{.name = checkpoint.name};
  const auto carried = rank.boxes_carried(checkpoint.name.loop);
  const auto is_needed = [&](const runtime::SavedPiece& piece) {
    const auto boxes = carried.find(piece.position);
    return boxes != carried.end() &&
           std::ranges::any_of(boxes->second, [&](const Box& box) { return piece.overlaps(box); });
  };
  for (const protocol::SavedPieces& part : *checkpoint.parts) {
    std::vector<runtime::SavedPiece> needed;
    std::ranges::copy_if(part.pieces, std::back_inserter(needed), is_needed);
    if (!needed.empty()) point.parts.push_back({part.blob, std::move(needed)});
  }
  for (const auto& [owner, whole] : checkpoint.held) {
    protocol::HeldPieces held = whole;
    std::ranges::stable_partition(held.shelves, [&](const auto& shelf) { return shelf.address.host == host; });
    std::ranges::copy_if(checkpoint.quick->pieces->at(owner), std::back_inserter(held.pieces), is_needed);
    if (!held.pieces.empty()) point.held.push_back(std::move(held));
  }
  return point;
}

}  // namespace

void add_skipped(runtime::LoopStats& stats, const runtime::LoopTally& skipped) {
  if (stats.instances == 0 && stats.iterations == 0) stats.iteration = skipped.trips;
  stats.instances += skipped.instances;
  stats.iterations += skipped.iterations;
}

Attempt::Attempt(Context& context, protocol::AttemptId id, PlanPtr plan, const std::vector<Team>& teams,
                 RunDetail& detail, CheckpointOrders checkpoints)
    : context_(context),
      id_(id),
      plan_(std::move(plan)),
      detail_(detail),
      checkpoints_(without_rounds(*plan_, std::move(checkpoints))),
      log_(plan_, detail.log, detail.early_values, room_for_log(*plan_, context.policy.max_logged_bytes),
           LogSampler(detail.log_samples)),
      saves_(plan_, detail.saved, detail.early_saves, context.policy.max_waiting_saves_bytes) {
  std::map<const Worker*, size_t> latest_ranks;
  for (const Team& team : teams) {
    uint32_t& local_count = local_counts_[team.front()->machine];
    Member& member =
        members_.emplace_back(Member{.worker = team.front(), .team = team, .part = id, .local_rank = local_count});
    if (const auto mate = latest_ranks.find(member.worker); mate != latest_ranks.end()) {
      member.part.berth = members_[mate->second].part.berth + 1;
      member.local_rank = members_[mate->second].local_rank;
    } else {
      local_count += team.size();
    }
    latest_ranks[member.worker] = members_.size() - 1;
  }
}

void Attempt::start() {
  const runtime::Tally skipped = skipped_work(*plan_, checkpoints_->resumes);
  for (LoopId loop = 0; loop < plan_->users_loops(); ++loop) {
    const auto own = std::ranges::equal_range(skipped, loop, {}, &runtime::LoopTally::loop);
    members_[plan_->loops[loop].leader].loops.push_back(
        {plan_->names.loops[loop], plan_->loops[loop].window, own.empty() ? runtime::LoopTally{loop} : own.front()});
  }
  started_ = true;
  began_ = last_work_ = context_.now();
  for (size_t rank = 0; rank < members_.size(); ++rank) {
    const Team& team = members_[rank].team;
    const store::Digest& key = plan_->ranks[rank].key;
    for (const Worker* lender : std::span(team).subspan(1))
      context_.host.send(lender->channel, protocol::Lend{id_, key, charter_of(rank, *lender)});
    send_start(static_cast<plan::Rank>(rank), !team.front()->remember_plan(protocol::key_of_linked(key, team.size())));
  }
}

void Attempt::adopt() {
  started_ = adopted_ = true;
  last_work_ = context_.now();
  protocol::Adopt order{id_};
  if (!plan_->logged.empty()) order.kept = all_reached_directly(detail_);
  for (size_t rank = 0; rank < members_.size(); ++rank) {
    replaying_.insert(rank);
    order.attempt = members_[rank].part;
    context_.host.send(members_[rank].worker->channel, order);
  }
}

bool Attempt::resumes_from_memory(const runtime::CheckpointName& name) const {
  return std::ranges::any_of(checkpoints_->resumes,
                             [&](const Resumption& resume) { return resume.name == name && resume.quick; });
}

bool Attempt::may_read_copies() const {
  constexpr Duration kLongestAwaited = std::chrono::seconds(30);
  const std::vector<Resumption>& resumes = checkpoints_->resumes;
  if (age() > kLongestAwaited || std::ranges::none_of(resumes, [](const auto& one) { return one.quick.has_value(); }))
    return false;
  const auto is_loading = [](const Member& member) { return member.stats->tasks == 0 && !member.finished; };
  return std::ranges::any_of(members_, is_loading) || (resumes.size() > plan::kResumesLoadedFirst && !has_checkpoint_);
}

protocol::Charter Attempt::charter_of(plan::Rank rank, const Worker& worker) const {
  const Member& member = members_[rank];
  return {rank, plan_->ranks[rank].bytes_each(member.team.size()), worker.assignments.at(id_.run).seat,
          member.worker->assignments.at(id_.run).seat};
}

void Attempt::send_start(plan::Rank rank, bool with_plan) {
  const RankPlan& part = plan_->ranks[rank];
  const Submission& submission = *detail_.submission;
  protocol::StartAttempt start{.attempt = members_[rank].part, .plan_key = part.key};
  if (submission.options.timeline) start.timeline = {plan_->names.loops, plan_->names.strings};
  start.team = members_[rank].team.size();
  start.logs = !plan_->logged.empty() || (checkpoints_->every && !plan_->fallible.empty());
  start.saves = part.saves;
  start.max_logged_bytes = plan_->target.max_logged_bytes;
  start.log_backlog_bytes = plan_->target.log_backlog_bytes();
  start.charter = charter_of(rank, *members_[rank].worker);
  start.charter.loops = members_[rank].loops;
  if (rank == 0) {
    start.charter.target = plan_->target;
    for (const Resumption& resume : checkpoints_->resumes) {
      start.charter.resumed.push_back(resume.name);
      start.charter.resumed_inner.push_back(*resume.inner);
    }
  }
  for (const plan::Rank peer : part.peers)
    start.peers.emplace_back(members_[peer].worker->as_peer(peer)).berth = members_[peer].part.berth;
  start.local_rank = members_[rank].local_rank;
  start.local_count = local_counts_.at(members_[rank].worker->machine);
  start.checkpoint_every = checkpoints_->every;
  for (const auto& [loop, interval] : checkpoints_->intervals) {
    if (plan_->loops[loop].leader == rank) start.intervals[loop] = interval;
  }
  for (const auto& [loop, marks] : checkpoints_->extra_marks) {
    if (plan_->loops[loop].leader == rank) start.extra_marks[loop] = marks;
  }
  context_.host.send_later(members_[rank].worker->channel,
                           [start = std::move(start), plan = plan_, &part, with_plan, submitted = detail_.submission,
                            any_folder = accepts_other_folders(context_.registry.at(id().run)),
                            checkpoints = checkpoints_, host = members_[rank].worker->hello.shelf.host] {
                             protocol::StartAttempt order = start;
                             if (with_plan) order.plan = part.encoded;
                             order.stored_plan = part.stored;
                             locate_arrays(part, plan->names, *submitted, order);
                             if (any_folder) forget_landmarks(order.files.outputs);
                             for (const Resumption& resume : checkpoints->resumes)
                               order.resumes.push_back(resume_point(resume, part, host));
                             return order;
                           });
}

std::optional<protocol::LogSaved> Attempt::log_receipt() {
  protocol::LogMarks marks = log_.take_marks();
  marks.merge(saves_.take_marks());
  if (marks.empty()) return std::nullopt;
  return protocol::LogSaved{id_, std::move(marks), detail_.entries(), detail_.log.truncated};
}

void Attempt::send_log_receipt(protocol::LogSaved receipt) {
  for (const Member& member : members_) {
    receipt.attempt = member.part;
    if (member.logs) context_.host.send(member.worker->channel, receipt);
  }
}

void Attempt::send_end(bool returning) {
  if (!started_) return;
  const bool restarts = returning && !context_.registry.at(id_.run).takes_turns();
  for (size_t rank = 0; const Member& member : members_) {
    const uint64_t bytes = plan_->ranks[rank++].bytes_each(member.team.size());
    for (Worker* worker : member.team) {
      if (!worker->connected()) continue;
      context_.host.send(worker->channel, protocol::EndAttempt{member.part, restarts});
      if (!member.finished) worker->leaving[member.part] = {bytes, returning, member.worker};
    }
  }
}

std::vector<std::pair<ChannelId, protocol::AttemptId>> Attempt::parts() const {
  std::vector<std::pair<ChannelId, protocol::AttemptId>> parts;
  for (const Member& member : members_) {
    for (const Worker* worker : member.team) parts.emplace_back(worker->channel, member.part);
  }
  return parts;
}

void Attempt::pulse(plan::Rank rank, const protocol::AttemptPulse& pulse) {
  Member& member = members_[rank];
  if (member.finished) return;
  if (!began_) began_ = context_.now() - pulse.age;
  if (pulse.working) last_computed_ = last_work_ = context_.now();
  member.last_pulse = context_.now();
  update_stats(member, pulse.stats);
  member.watch.note_pulse(pulse.working, pulse.stats.tasks, age().value_or(Duration{}));
  member.effort.update(pulse.effort);
  member.stages = pulse.stages;
  member.map_stall = pulse.map_stall;
  if (pulse.profile) member.profile = *pulse.profile;
  for (Worker* worker : member.team) worker->assignments.at(id_.run).computing = member.effort.recent_share();
}

/// A pulse can overtake other messages, or have older figures than they had.
void Attempt::update_stats(Member& member, runtime::Stats stats) {
  if (member.finished || stats.tasks < member.stats->tasks) return;
  if (stats.tasks > member.stats->tasks) last_computed_ = last_work_ = context_.now();
  if (stats.received_messages != member.stats->received_messages) last_work_ = context_.now();
  const Duration now = age().value_or(Duration{});
  // An adopted attempt may have been in a loop from its start.
  member.watch.update(*plan_, stats, now, adopted_ && member.stats->tasks == 0 ? Duration{} : now);
  member.stats = std::move(stats);
}

void Attempt::add_part(plan::Rank rank, protocol::CheckpointPart part) {
  const auto is_known = [&](LoopId loop) { return loop < plan_->loops.size(); };
  require(is_known(part.name.loop) && std::ranges::all_of(part.name.path, is_known, &LoopIteration::loop),
          "a checkpoint names a loop that the graph doesn't have");
  require(std::ranges::all_of(part.inner, is_known, &runtime::LoopTally::loop),
          "a checkpoint counts a loop that the graph doesn't have");
  part.inner = of_users_loops(*plan_, std::move(part.inner));
  if (part.stats) update_stats(members_[rank], *std::exchange(part.stats, {}));
  const plan::LoopSummary& loop = plan_->loops[part.name.loop];
  ledger_.add(loop, rank, std::move(part));
}

bool Attempt::follows_fault(const runtime::CheckpointName& name) const {
  return fault_ && fault_->moment < plan_->skipped_by(name).second;
}

bool Attempt::vouches_for(const runtime::CheckpointName& name) const {
  return !follows_fault(name) && !plan_->may_fail_between(frontier_, name);
}

std::optional<CheckpointLedger::Gathered> Attempt::take_checkpoint() {
  if (!replaying_.empty()) return std::nullopt;  // A worker may yet repeat a failure.
  auto gathered = ledger_.take([&](const runtime::CheckpointName& name) {
    return !follows_fault(name) && log_.can_keep(name) && saves_.whole().can_keep(name);
  });
  if (!gathered) return std::nullopt;
  has_checkpoint_ = true;
  log_.keep(gathered->name);
  saves_.whole().keep(gathered->name);
  runtime::Tally inner;
  for (const Resumption& resume : checkpoints_->resumes) {
    if (resume.name == gathered->name || supersedes(gathered->name, resume.name)) add_to(inner, *resume.inner);
  }
  add_to(inner, gathered->inner);
  gathered->inner = std::move(inner);
  gathered->is_in_doubt = !vouches_for(gathered->name);
  return gathered;
}

uint64_t Attempt::add_logged(plan::Rank rank, protocol::Logged logged) {
  members_[rank].logs |= !logged.values.empty();
  if (logged.stats) update_stats(members_[rank], *std::move(logged.stats));
  uint64_t saved_bytes = 0;
  const uint64_t held_before = saves_.whole().held_bytes(), logged_before = detail_.log.bytes;
  for (protocol::LoggedValue& value : logged.values) {
    if (value.is_stored && !expected_chunks_.empty()) {
      for (const store::ChunkRef& chunk : protocol::blob_of(value).chunks) expected_chunks_.extract(chunk);
    }
    if (plan_->saved_pieces.contains(value.node)) {
      saved_bytes += context_.counted_chunks[context_.registry.at(id_.run).user].add(saves_.add(value));
    } else {
      log_.add(std::move(value));
    }
  }
  saved_bytes += std::max(saves_.whole().held_bytes(), held_before) - held_before;
  advance_frontier(members_[rank], std::move(logged.frontier));
  return saved_bytes + detail_.log.bytes - logged_before;
}

void Attempt::advance_frontier(Member& member, plan::Moment frontier) {
  if (frontier <= member.frontier) return;
  member.frontier = std::move(frontier);
  frontier_ = std::ranges::min_element(members_, {}, &Member::frontier)->frontier;
  const plan::Moment& certain = fault_ ? std::min(frontier_, fault_->moment) : frontier_;
  log_.release_before(certain);
  saves_.whole().release_before(certain);
}

void Attempt::add_fault(runtime::Fault fault) {
  require(fault.node < plan_->names.nodes && fault.moment == plan_->order.moment_of(fault.node, fault.path),
          "a fault names a place that the graph doesn't have");
  if (fault_ && fault_->moment <= fault.moment) return;
  for (const Member& member : members_) {
    context_.host.send(member.worker->channel, protocol::FailureFound{member.part, fault.moment});
  }
  fault_ = std::move(fault);
}

std::optional<std::string> Attempt::error() const {
  if (!fault_ || frontier_ <= fault_->moment) return std::nullopt;
  return describe_failure(plan_->names.labels[plan_->order.position_of(fault_->node)], plan_->names.strings,
                          plan_->named(fault_->path), fault_->cause);
}

void Attempt::complain(plan::Rank rank, plan::Rank peer, bool closed) {
  require(peer < members_.size() && peer != rank, "a worker complains of a peer that it doesn't have");
  // It needs nothing more, and a peer that still needs something from it complains by itself.
  if (members_[rank].finished) return;
  complaints_.push_back({rank, peer, closed});
  if (!closed && !members_[peer].worker->suspect(context_.now()))
    context_.roll_call.doubt(*members_[rank].worker, *members_[peer].worker, context_.now());
  verdict_at_ = std::min(verdict_at_, context_.now() + (closed ? kGatherClosed : kGatherSilent));
}

bool Attempt::finish(plan::Rank rank, protocol::AttemptFinished finished) {
  Member& member = members_[rank];
  if (!member.finished) ++finished_;
  member.stats = std::move(finished.stats);
  member.effort.update(finished.effort);
  member.stages = finished.stages;
  member.profile = std::move(finished.profile);
  member.finished = std::move(finished);
  advance_frontier(member, plan::end_of_run());
  last_work_ = context_.now();
  return has_finished();
}

std::optional<Setback> Attempt::judge() {
  if (!started_) return std::nullopt;
  const Instant now = context_.now();
  for (const Complaint& complaint : complaints_) {
    const Worker& accused = *members_[complaint.accused].worker;
    if (accused.suspect(now)) return Setback{.worker = accused.hello.id, .cause = "went silent", .is_loss = true};
  }
  // One that can't hear the scheduler either proves nothing against its peer.
  for (const Complaint& complaint : complaints_) {
    if (const Worker& reporter = *members_[complaint.reporter].worker; reporter.is_deaf)
      return Setback{.worker = reporter.hello.id, .cause = "went deaf", .is_loss = true};
  }
  if (now >= verdict_at_ && !context_.roll_call.is_awaited(now)) return weigh_complaints();
  for (const Member& member : members_) {
    // Its order or its pulses are held up, so nothing is known of its work.
    const Instant transfer = member.worker->last_transfer;
    if (!member.finished && transfer > member.last_pulse + kSuspectAfter) last_work_ = std::max(last_work_, transfer);
  }
  if (now - last_work_ > kWatchdogTimeout) {
    return Setback{"", fmt::format("no worker did anything for {:g} s", to_seconds(kWatchdogTimeout))};
  }
  return std::nullopt;
}

/// Both ends of each complaint still reach the scheduler, so the fault is between them.
Setback Attempt::weigh_complaints() {
  const Instant now = context_.now();
  Evidence& cuts = context_.pool.evidence();
  Complaints<plan::Rank> pairs;
  for (const auto& [reporter, accused, closed] : complaints_) {
    const Worker &one = *members_[reporter].worker, &other = *members_[accused].worker;
    cuts.note_cut(one.hello, other.hello, closed || context_.roll_call.was_only_crowded(one, other, now),
                  began_.value_or(Instant()), now);
    pairs.add(reporter, accused);
  }
  context_.roll_call.confirm(now);
  context_.pool.weigh_evidence(now);
  const auto [blamed, partners] =
      pairs.take_most_to_blame([&](plan::Rank rank) { return cuts.shuns(members_[rank].worker->hello); });
  std::string cause = "lost contact with " + members_[*partners.begin()].worker->hello.id;
  if (partners.size() > 1) cause += fmt::format(" and {} more", partners.size() - 1);
  return {.worker = members_[blamed].worker->hello.id, .cause = cause, .is_loss = true};
}

Duration Attempt::map_stall() const {
  Duration longest{};
  for (const Member& member : members_) {
    if (!member.finished) longest = std::max(longest, member.map_stall);
  }
  return longest;
}

Duration Attempt::step_of(LoopId loop) const {
  Duration longest{};
  for (const Member& member : members_) {
    if (loop < member.watch.loops().size()) longest = std::max(longest, member.watch.loops()[loop].step());
  }
  return longest;
}

UnderWay Attempt::loops_under_way() const {
  UnderWay all{plan_.get()};
  std::map<LoopId, size_t> members;
  for (const Member& member : members_) {
    if (member.finished) continue;
    for (LoopId loop = 0; loop < member.watch.loops().size(); ++loop) {
      const LoopWatch::Loop& seen = member.watch.loops()[loop];
      if (!seen.since) continue;
      if (++members[loop] == 1) all.standing.insert(loop);
      if (!seen.stands()) all.standing.erase(loop);
      all.since[loop] = std::max(all.since[loop], *seen.since);
    }
  }
  // A leader that holds only a counter enters long before the others.
  std::erase_if(all.since,
                [&](const auto& loop) { return members[loop.first] < plan_->loops[loop.first].participants.size(); });
  // What follows a failure is never saved, and no restart needs it.
  if (fault_) std::erase_if(all.since, [&](const auto& loop) { return follows_fault(end_of(*plan_, loop.first)); });
  return all;
}

std::string Attempt::whereabouts_of(const protocol::WorkerId& worker) const {
  const auto member = std::ranges::find(members_, worker, [](const Member& one) { return one.worker->hello.id; });
  if (member == members_.end()) return {};
  if (const NamedPath own = last_position_of(*member); !own.empty())
    return fmt::format(" (last seen in {})", loomsplit::in_words(own));
  for (const Member& other : members_) {
    if (const NamedPath path = last_position_of(other); !path.empty())
      return fmt::format(" (while others were in {})", loomsplit::in_words(path));
  }
  return {};
}

NamedPath Attempt::last_position_of(const Member& member) const {
  Path path;
  // Of a frame's loops, the one under way has begun, and has the fewest exits.
  for (plan::FrameId frame = plan::kRootFrame;; frame = plan::frame_of(path.back().loop)) {
    const runtime::LoopStats* found = nullptr;
    for (const runtime::LoopStats& stats : member.stats->loops) {
      const bool is_here = stats.loop < plan_->users_loops() && plan_->users_parent(stats.loop) == frame;
      if (is_here && stats.iteration > 0 && (!found || stats.instances < found->instances)) found = &stats;
    }
    if (!found) return plan_->named(path);
    path.push_back({found->loop, found->iteration});
  }
}

Report Attempt::report(bool is_final) const {
  Report report{.activity = {.checkpoints = detail_.report.activity.checkpoints}};
  for (const Member& member : members_) {
    report.activity.computing.push_back(member.finished ? 0 : member.effort.recent_share());
    report.workers.push_back(member.worker->hello.id);
    std::vector<protocol::WorkerId>& lenders = report.lenders.emplace_back();
    for (const Worker* lender : std::span(member.team).subspan(1)) lenders.push_back(lender->hello.id);
    report.peak_memory_bytes.push_back(member.stats->peak_memory_bytes);
    report.messages.push_back({member.stats->data_messages, member.stats->control_messages});
  }
  for (const Resumption& checkpoint : checkpoints_->resumes) {
    const auto& [loop, path, iteration] = checkpoint.name;
    report.resumed_from.push_back({plan_->names.loops[loop], plan_->named(path), iteration});
  }
  auto count = [plan = plan_, workers = report.workers, stats = all_stats(), failed_at = fault_ ? fault_->path : Path(),
                checkpoints = checkpoints_, is_final] {
    std::vector<LoopReport> own = report_loops(*plan, workers, stats, failed_at, {});
    const auto iterates = [](const LoopReport& loop) { return loop.leader.iterations > 0; };
    if (checkpoints->resumes.empty() || !(is_final || std::ranges::any_of(own, iterates))) return own;
    return report_loops(*plan, workers, stats, failed_at, skipped_work(*plan, checkpoints->resumes));
  };
  // It is made as the detail is stored, and no figures are worth the checkpoints and the result beside them.
  report.loops = Shared<std::vector<LoopReport>>::lazily([count = std::move(count), run = id_.run] {
    try {
      return count();
    } catch (const std::exception& error) {
      spdlog::error("the report of run {} lacks its loops: {}", run, error.what());
      return std::vector<LoopReport>();
    }
  });
  return report;
}

Shared<RunProfile> Attempt::profile() const {
  if (detail_.profiled_attempt >= id_.number) return detail_.profile;  // It was taken over after it had been closed.
  std::vector<RankProfile> ranks;
  for (const Member& member : members_)
    ranks.push_back({member.profile, member.worker->hello.machine, static_cast<uint32_t>(member.team.size()),
                     member.finished.has_value()});
  // The earlier one is made now, or attempts that nobody looks at would form a chain that holds all their plans.
  return Shared<RunProfile>::lazily([earlier = *detail_.profile, plan = plan_, ranks = std::move(ranks)] {
    RunProfile all = earlier;
    all.add(combine_profiles(*plan, ranks));
    return all;
  });
}

Reading Attempt::reading() const {
  Reading reading;
  for (const Member& member : members_) reading.efforts.push_back(member.effort.total());
  reading.iterations_by_rank.resize(members_.size());
  for (size_t rank = 0; rank < members_.size(); ++rank) {
    for (const runtime::LoopStats& stats : members_[rank].stats->loops) {
      if (stats.loop >= plan_->saved_loops()) continue;
      const bool is_main = plan_->names.loops[stats.loop] == plan_->placement.chosen.prediction.loop;
      if (is_main) reading.iterations_by_rank[rank] += stats.iterations;
      if (plan_->loops[stats.loop].leader != rank) continue;
      reading.all_iterations += stats.iterations;
      if (!is_main) continue;
      reading.iterations += stats.iterations;
      reading.elapsed = members_[rank].effort.total().elapsed;
    }
  }
  return reading;
}

std::vector<Shared<runtime::Stats>> Attempt::all_stats() const {
  std::vector<Shared<runtime::Stats>> stats;
  std::ranges::transform(members_, std::back_inserter(stats), &Member::stats);
  return stats;
}

std::vector<float> Attempt::computing_overall() const {
  double longest = 0;
  for (const Member& member : members_) longest = std::max(longest, member.effort.total().elapsed);
  std::vector<float> shares;
  for (const Member& member : members_) {
    const protocol::Effort& total = member.effort.total();
    // One that finished early has been idle since. Of the others, only what they last said is known.
    shares.push_back(EffortHistory::share_of({total.computing, member.finished ? longest : total.elapsed}));
  }
  return shares;
}

double Attempt::computed_seconds() const {
  double seconds = 0;
  for (const Member& member : members_)
    seconds += member.effort.total().computing * static_cast<double>(member.team.size());
  return seconds;
}

Transfers Attempt::transfers() const {
  protocol::Stages last;
  bool all_store = true;
  for (const Member& member : members_) {
    const auto [loaded, computed, stored] = member.stages;
    last = {std::max(last.loaded, loaded), std::max(last.computed, computed), std::max(last.stored, stored)};
    all_store = all_store && computed < stored;
  }
  return {.load = last.loaded, .store = all_store ? last.stored - last.computed : 0};
}

size_t Attempt::writers_to_store() const {
  return std::ranges::count_if(
      members_, [](const Member& member) { return !member.finished && member.stages.computed < member.stages.stored; });
}

void Attempt::collect_result() {
  check_agreement();
  auto checksums = assemble_checksums();
  detail_.outputs = assemble_outputs();
  detail_.checksums = std::move(checksums);
  detail_.timeline = {};
  for (const Member& member : members_) coordinator::append_chunks(member.finished->timeline, detail_.timeline.chunks);
}

void Attempt::check_agreement() const {
  const auto counts = [](const runtime::LoopStats& stats) {
    return std::tuple(stats.instances, stats.iterations, stats.digest);
  };
  for_each_participant(
      *plan_, all_stats(), [&](LoopId loop, plan::Rank rank, const auto& executed, const auto& decided) {
        ensure(counts(executed) == counts(decided),
               "workers {} and {} disagree on the trip counts of loop '{}' ({} and {} iterations in all)",
               members_[plan_->loops[loop].leader].worker->hello.id, members_[rank].worker->hello.id,
               plan_->names.loops[loop], decided.iterations, executed.iterations);
      });
}

Outputs Attempt::assemble_outputs() const {
  const PlanNames& names = plan_->names;
  std::vector<std::map<uint64_t, const store::Blob*>> ranges(names.outputs.size());
  for (size_t rank = 0; rank < members_.size(); ++rank) {
    const std::vector<plan::ArrayRange>& planned = plan_->ranks[rank].outputs;
    const std::vector<store::Blob>& blobs = members_[rank].finished->outputs;
    ensure(blobs.size() == planned.size(), "worker {} left out outputs", members_[rank].worker->hello.id);
    for (size_t i = 0; i < planned.size(); ++i) {
      if (planned[i].bytes > 0) ranges[planned[i].array][planned[i].offset] = &blobs[i];
    }
  }
  Outputs outputs;
  for (size_t index = 0; index < names.outputs.size(); ++index) {
    const auto& [name, type] = names.outputs[index];
    StoredArray& array = outputs.emplace_back(name, StoredArray{.type = type}).second;
    if (detail_.submission->files.outputs.contains(name)) continue;
    uint64_t filled = 0;
    for (const auto& [offset, blob] : ranges[index]) {
      ensure(offset == filled, "the parts of output '{}' don't fit together", name);
      coordinator::append_chunks(*blob, array.blob.chunks);
      filled += blob->bytes();
    }
    ensure(std::cmp_equal(filled, array.type.bytes()), "output '{}' has the wrong size", name);
  }
  return outputs;
}

std::map<std::string, std::vector<files::Checksum>> Attempt::assemble_checksums() const {
  std::map<std::string, std::vector<files::Checksum>> all;
  for (const Member& member : members_) {
    for (const auto& [output, blocks] : member.finished->checksums) {
      ensure(output < plan_->names.outputs.size(), "worker {} wrote an unknown output", member.worker->hello.id);
      const auto& [name, type] = plan_->names.outputs[output];
      std::vector<files::Checksum>& sums = all[name];
      sums.resize(divide_up(type.bytes(), files::block_bytes_for(type.bytes())));
      for (const auto& [block, sum] : blocks) {
        ensure(block < sums.size(), "worker {} wrote past the end of an output", member.worker->hello.id);
        sums[block] += sum;
      }
    }
  }
  return all;
}

void Attempt::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  coordinator::append_chunks(plan_->annex, chunks);
  saves_.append_chunks(chunks);
  chunks.insert(chunks.end(), expected_chunks_.begin(), expected_chunks_.end());
  for (const Member& member : members_) {
    if (!member.finished) continue;
    for (const store::Blob& output : member.finished->outputs) coordinator::append_chunks(output, chunks);
    coordinator::append_chunks(member.finished->timeline, chunks);
  }
}

}  // namespace loomsplit::coordinator
