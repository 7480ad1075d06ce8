#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

const Problem kStoreDown{ErrorKind::unavailable, "the store is down"};

size_t rank_in(const protocol::StartAttempt& start) {
  size_t rank = 0;
  while (rank < start.peers.size() && start.peers[rank].rank == rank) ++rank;
  return rank;
}

std::vector<size_t> even_machines(size_t workers, size_t on_each) {
  std::vector<size_t> machines(workers / on_each, on_each);
  machines.push_back(workers % on_each);
  return machines;
}

/// Of a million iterations.
partition::PlacementOption fake_option(const Job& job, const partition::Target& target) {
  const auto width = static_cast<uint32_t>(target.machines.size());
  const double work = job.work_us.value_or(1e9);
  const double waits = target.machine_count() > 1 ? 2 * target.between_machines.latency_us : 0;
  return {width,
          target.machine_count(),
          {.loop = "inner",
           .iteration = (work / width + waits) / 1e6,
           .executing = work / width + waits,
           .busiest = work / width + waits / 2,
           .work = work,
           .hops = 2e6,
           .workers = width,
           .memory_bytes = job.bytes / width,
           .loading = job.loading / target.machine_count(),
           .working_bytes = job.working_bytes}};
}

void cut(const Job& job, const partition::Target& teams, partition::Prediction& predicted) {
  const auto pace = [&](size_t rank) {
    return job.cuts != Job::Cuts::fixed ? teams.speed_of(teams.machines[rank]).pace : 1;
  };
  double all = 0;
  for (size_t rank = 0; rank < teams.machines.size(); ++rank) all += pace(rank) * teams.team_of(rank);
  for (size_t rank = 0; rank < teams.machines.size(); ++rank)
    predicted.work_by_rank.push_back(static_cast<float>(predicted.work / 1e6 * pace(rank) / all));
  const double more = 1e6 * std::ranges::max(predicted.work_by_rank) - predicted.work / predicted.workers;
  predicted.iteration += more / 1e6;
  predicted.executing += more;
  predicted.busiest += more;
  predicted.is_work_sure = job.cuts != Job::Cuts::with_exchanges;
  if (job.cuts == Job::Cuts::bound_by_links) predicted.limit = partition::Limit::bandwidth;
}

}  // namespace

std::shared_ptr<CompiledPlan> fake_plan(size_t ranks, uint64_t bytes) {
  auto plan = std::make_shared<CompiledPlan>();
  Graph graph;
  graph.nodes = {{.op = Op::take, .source = 2, .type = {DType::boolean, {static_cast<int64_t>(ranks)}}}};
  graph.nodes.push_back({.op = Op::emit, .attrs = {1}});
  graph.strings = {"", "loss", "solver.py:12"};
  graph.nodes.push_back({.op = Op::loop, .attrs = {kOuter}});
  graph.nodes.push_back({.op = Op::loop, .attrs = {kInner}});
  graph.loops = {{.name = "outer", .condition = 1, .body = 2}, {.name = "inner", .condition = 1, .body = 3}};
  graph.regions = {{.nodes = {2}}, {}, {.nodes = {3}}, {.nodes = {kLoss, kTake}}};
  plan->order = plan::ProgramOrder(graph);
  graph.inputs = {{"x", 0}};
  graph.outputs = {{"y", 0}};
  plan->names = PlanNames::of(graph);
  plan->logged[kLoss].stream = {1, kInner};
  plan->logged[kLoss].type.dtype = DType::boolean;
  plan->fallible = {plan->order.position_of(2)};
  plan->loops.resize(2);
  plan->layout.loops = {{"outer"}, {"inner", plan::frame_of(kOuter)}};
  for (plan::Rank rank = 0; rank < ranks; ++rank) {
    for (plan::LoopSummary& loop : plan->loops) loop.participants.push_back(rank);
    RankPlan part{.encoded = fmt::format("rank {} of {}, {}", rank, ranks, bytes),
                  .memory_bytes = bytes / ranks,
                  .state = {{kOuter, {{.box = {{rank}, {1}}}}}, {kInner, {{.box = {{rank}, {1}}}}}},
                  .outputs = {{.offset = ranks - 1 - rank, .bytes = 1}}};
    part.key = store::digest_of(part.encoded);
    if (rank == 0) part.inputs[0] = {0, 1};
    for (plan::Rank peer = 0; peer < ranks; ++peer) {
      if (peer != rank) part.peers.push_back(peer);
    }
    plan->ranks.push_back(std::move(part));
  }
  return plan;
}

plan::Moment moment_of(NodeId node, int64_t outer, int64_t inner) {
  return fake_plan(1, 0)->order.moment_of(node, {{kOuter, outer}, {kInner, inner}});
}

World::World(size_t worker_count, Policy rules, size_t per_machine)
    : World(even_machines(worker_count, per_machine), rules) {}

World::World(const std::vector<size_t>& machines, Policy rules) : policy(rules) {
  std::vector<std::string> homes;
  for (size_t index = 0; const size_t size : machines) homes.resize(homes.size() + size, fmt::format("m{}", index++));
  workers.resize(homes.size());
  if (policy.expected_workers == 0) policy.expected_workers = workers.size();
  replace_scheduler();
  for (size_t i = 0; i < workers.size(); ++i) {
    const std::string& machine = homes[i];
    workers[i].hello = {.id = fmt::format("{}/{}", machine, i), .machine = machine, .memory_bytes = kWorkerMemory};
    workers[i].hello.pid = workers[i].hello.shelf.port = workers[i].hello.address.port = i;
    join(i);
  }
}

void World::replace_scheduler() {
  for (Queue* queue : {&commits_, &compiles_, &held_saves_, &others_}) queue->clear();
  for (const FakeWorker& worker : workers) disconnect(worker.channel);
  Snapshot snapshot{.cluster = cluster, .nonce = ++terms_, .fatal_runs = std::exchange(fatal_runs, {})};
  for (const auto& [id, record] : requests) snapshot.requests.push_back(from_stored<RequestRecord>(to_stored(record)));
  for (const auto& [id, record] : records) snapshot.runs.push_back(from_stored<RunRecord>(to_stored(record)));
  scheduler_.emplace(*this, policy, /*epoch=*/1, std::move(snapshot));
}

void World::join(size_t worker) {
  workers[worker] = {.hello = workers[worker].hello, .channel = ++last_channel_, .copies = workers[worker].copies};
  scheduler_->receive(workers[worker].channel, workers[worker].hello);
  for (const protocol::CopyId& copy : std::set(workers[worker].copies)) {
    scheduler_->receive(workers[worker].channel, protocol::CopyHeld{.copy = copy, .bytes = copy_bytes, .team = team()});
  }
  settle();
}

void World::crash(size_t worker) {
  ++workers[worker].hello.incarnation;
  workers[worker].copies.clear();
  hang_up(worker);
}

void World::hang_up(size_t worker) {
  scheduler_->closed(workers[worker].channel);
  settle();
}

void World::say(size_t worker, protocol::ToScheduler message) {
  scheduler_->receive(workers[worker].channel, std::move(message));
  settle();
}

void World::settle() {
  while (true) {
    scheduler_->advance();
    Queue* queue = !others_.empty()                       ? &others_
                   : !hold_saves && !held_saves_.empty()  ? &held_saves_
                   : !hold_compiles && !compiles_.empty() ? &compiles_
                   : !hold_commits && !commits_.empty()   ? &commits_
                                                          : nullptr;
    if (queue == nullptr) return;
    const auto work = std::move(queue->front());
    queue->pop_front();
    work();
  }
}

void World::pass(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end; settle()) {
    now_ += kTick;
    for (const FakeWorker& worker : workers) {
      if (worker.channel == 0 || !worker.beating) continue;
      protocol::WorkerHeartbeat heartbeat{.stuck = worker.stuck,
                                          .round_trip_us = round_trip_us,
                                          .quiet_peers = worker.quiet_peers,
                                          .lossy_peers = worker.lossy_peers,
                                          .is_crowded = links_are_only_full,
                                          .starved = worker.starved};
      for (const auto& [run, start] : worker.attempts) {
        const auto pulse = worker.pulses.find(start.attempt);
        heartbeat.attempts.push_back(
            pulse != worker.pulses.end() ? pulse->second : protocol::AttemptPulse{start.attempt, worker.working});
        heartbeat.attempts.back().age = age_of(start.attempt);
      }
      scheduler_->receive(worker.channel, heartbeat);
    }
  }
}

std::shared_ptr<std::optional<Reply>> World::start_call(Request request) {
  auto answer = std::make_shared<std::optional<Reply>>();
  scheduler_->call(decode_request(encode(request)),
                   [answer](const Reply& reply) { *answer = decode_reply(encode(reply)); });
  settle();
  return answer;
}

Request World::submission(const Job& job) {
  const store::Blob graph = blob_of(fmt::format("{} {} {}", job.devices, job.bytes, job.work_us.value_or(0)));
  RunOptions options = job.options;
  if (!job.work_us && !options.workers) options.workers = partition::kMaxWorkers;
  jobs_[graph.chunks[0].digest] = job;
  const Type type = job.loading > 0 ? Type{DType::float64, {1 << 20}} : Type{};
  const Submission submission{graph, {{"x", {type, blob_of("input")}}}, options, job.key};
  return {{job.user}, call::Submit{{make_new_run(submission)}}};
}

Receipt World::try_submit(const Job& job) {
  return std::get<std::vector<Receipt>>(start_call(submission(job))->value()).at(0);
}

RunId World::submit(const Job& job) {
  const Receipt receipt = try_submit(job);
  if (receipt.problem) throw Error(receipt.problem->kind, receipt.problem->message);
  return receipt.run;
}

std::vector<size_t> World::crew(RunId run) const {
  std::map<size_t, size_t> by_rank;
  for (size_t i = 0; i < workers.size(); ++i) {
    if (workers[i].attempts.contains(run)) by_rank[rank_in(workers[i].attempts.at(run))] = i;
    for (const auto& [part, start] : workers[i].guests) {
      if (part.run == run) by_rank[rank_in(start)] = i;
    }
  }
  std::vector<size_t> members;
  for (const auto& [rank, worker] : by_rank) members.push_back(worker);
  return members;
}

protocol::AttemptFinished World::result_of(RunId run, size_t rank) const {
  return {.attempt = order(run).attempt,
          .outputs = {blob_of(std::string(1, static_cast<char>(rank)))},
          .stats = {.loops = {{kOuter, 1, 5, 77}, {kInner, 5, 50, 88}}, .data_messages = 10}};
}

void World::finish(RunId run) {
  const std::vector<size_t> members = crew(run);
  ASSERT_FALSE(members.empty()) << "run " << run << " isn't executing";
  for (size_t rank = 0; rank < members.size(); ++rank) say(members[rank], result_of(run, rank));
}

void World::take_part(RunId run, size_t rank, const runtime::CheckpointName& name) {
  const size_t worker = crew(run).at(rank);
  const protocol::CopyId copy{order(run).attempt, name, static_cast<plan::Rank>(rank)};
  workers[worker].copies.insert(copy);
  say(worker, protocol::CopyHeld{copy, copy_bytes, protocol::CopyHeld::State::taken, team()});
  say(worker,
      protocol::CheckpointPart{
          copy.attempt, name, {{.box = {{static_cast<int64_t>(rank)}, {1}}}}, {}, {entered, age_of(copy.attempt)}});
}

void World::checkpoint(RunId run, const runtime::CheckpointName& name) {
  const size_t ranks = crew(run).size();
  for (size_t rank = 0; rank < ranks; ++rank) take_part(run, rank, name);
}

void World::spread(ChannelId channel, const protocol::SpreadCopy& order) {
  using enum protocol::CopySpread::Outcome;
  protocol::CopySpread result{order.copy, order.claim, done};
  if (order.partner && partners_refuse) {
    result.outcome = failed;
  } else if (order.partner) {
    FakeWorker& partner = workers.at(order.partner->address.port);
    result.cost = quick_cost;
    partner.copies.insert(order.copy);
    scheduler_->receive(partner.channel, protocol::CopyHeld{.copy = order.copy, .bytes = copy_bytes, .team = team()});
  } else if (store_down || cut_from_store.contains(channel)) {
    result.outcome = failed;
  } else if (store_full) {
    result.outcome = no_room;
  } else {
    result.cost = durable_cost;
    result.blob = blob_of(fmt::format("piece {} at {}", order.copy.rank, order.copy.name.iteration));
    result.blob.chunks.resize(chunks_a_copy, result.blob.chunks[0]);
    claims.insert(order.claim);
  }
  scheduler_->receive(channel, std::move(result));
}

void World::finish_writes() {
  for (const FakeWorker& worker : std::vector(workers)) {
    for (const protocol::SpreadCopy& order : worker.unanswered)
      others_.emplace_back([this, channel = worker.channel, order] { spread(channel, order); });
  }
  for (FakeWorker& worker : workers) worker.unanswered.clear();
  settle();
}

void World::call_roll(const FakeWorker& worker, const protocol::CallRoll& order) {
  ++roll_calls;
  dials += order.machines.size();
  protocol::RollCalled answer{order.number, {}, !store_down && !cut_from_store.contains(worker.channel)};
  for (uint32_t index = 0; index < order.machines.size(); ++index) {
    const std::string &one = worker.hello.machine, &other = workers[order.machines[index].port].hello.machine;
    if (parted.contains(one) != parted.contains(other) || now_ < cut_until_[{one, other}])
      answer.unreached.insert(index);
  }
  others_.emplace_back([this, channel = worker.channel, answer] { scheduler_->receive(channel, answer); });
}

void World::complain(RunId run, size_t reporter, size_t accused, protocol::FailureKind kind) {
  const auto peer = static_cast<plan::Rank>(rank_in(workers[accused].attempts.at(run)));
  if (kind == protocol::FailureKind::peer_silent && !links_are_only_full)
    cut_until_[{workers[reporter].hello.machine, workers[accused].hello.machine}] = now_ + 1s;
  say(reporter, protocol::AttemptFailed{.attempt = order(run).attempt, .kind = kind, .peer = peer});
}

void World::send(ChannelId channel, protocol::ToWorker message) {
  const auto worker = std::ranges::find(workers, channel, &FakeWorker::channel);
  ASSERT_TRUE(channel != 0 && worker != workers.end());
  if (const auto* start = std::get_if<protocol::StartAttempt>(&message)) {
    EXPECT_EQ(records.at(start->attempt.run).attempts, start->attempt.number) << "the number must be durable first";
    (start->attempt.berth > 0 ? worker->guests[start->attempt] : worker->attempts[start->attempt.run]) = *start;
    began_.try_emplace(start->attempt, now_);
  }
  if (const auto* loan = std::get_if<protocol::Lend>(&message)) worker->loans[loan->attempt.run] = *loan;
  if (const auto* room = std::get_if<protocol::LeaveRoom>(&message)) worker->room_left = room->bytes;
  if (const auto* order = std::get_if<protocol::KillHead>(&message)) {
    worker->killed.insert(order->pid);
    worker->spares_running_heads = order->only_if_paused;
  }
  if (const auto* end = std::get_if<protocol::EndAttempt>(&message)) {
    EXPECT_GE(records.at(end->attempt.run).attempts, end->attempt.number) << "the number must be durable first";
    worker->attempts.erase(end->attempt.run);
    worker->guests.erase(end->attempt);
    worker->loans.erase(end->attempt.run);
    if (worker->lets_go && worker->beating) {
      others_.emplace_back(
          [this, channel, id = end->attempt] { scheduler_->receive(channel, protocol::AttemptGone{id}); });
    }
  }
  if (const auto* order = std::get_if<protocol::SpreadCopy>(&message)) {
    if (worker->spreads && (order->partner || !store_slow)) {
      others_.emplace_back([this, channel, order = *order] { spread(channel, order); });
    } else {
      worker->unanswered.push_back(*order);
    }
  }
  if (const auto* order = std::get_if<protocol::PauseAttempt>(&message)) {
    worker->paused.erase(order->attempt);
    if (order->is_paused) worker->paused.insert(order->attempt);
  }
  if (const auto* order = std::get_if<protocol::CheckpointsSpaced>(&message); order && order->loop == kOuter)
    worker->interval = order->interval;
  if (const auto* wanted = std::get_if<protocol::CheckpointsWanted>(&message)) {
    worker->stopping.insert(wanted->attempt.run);
  }
  if (const auto* beat = std::get_if<protocol::SchedulerHeartbeat>(&message)) {
    ++worker->heartbeats;
    worker->delivered += worker->is_cut ? 0 : 1;
    worker->is_missed = beat->misses_worker;
  }
  if (const auto* adopt = std::get_if<protocol::Adopt>(&message); adopt && replays_end) {
    others_.emplace_back(
        [this, channel, id = adopt->attempt] { scheduler_->receive(channel, protocol::ReplayDone{id}); });
  }
  if (const auto* answer = std::get_if<protocol::LeaveAnswer>(&message)) worker->is_needed = answer->is_needed;
  worker->log_answers += std::holds_alternative<protocol::LogHeard>(message) ? 1 : 0;
  if (const auto* drop = std::get_if<protocol::DropCopy>(&message)) worker->copies.erase(drop->copy);
  if (const auto* order = std::get_if<protocol::CallRoll>(&message); order && worker->beating)
    call_roll(*worker, *order);
  if (const auto* order = std::get_if<protocol::TryStorage>(&message)) {
    const protocol::StorageTried answer{order->run, order->number, !cut_from_files.contains(worker->hello.machine)};
    others_.emplace_back([this, channel, answer] { scheduler_->receive(channel, answer); });
  }
  if (const auto* trial = std::get_if<protocol::TimeRoutes>(&message)) worker->trial = *trial;
  if (const auto* probe = std::get_if<protocol::LinkProbe>(&message)) {
    worker->probed = true;
    worker->probed_bytes = probe->padding.size();
  }
  if (const auto* settled = std::get_if<protocol::CheckpointSettled>(&message)) {
    worker->settled.push_back(settled->loop);
    worker->interval = settled->interval.value_or(worker->interval);
  }
}

void World::try_chunk(const store::ChunkRef& /*chunk*/, const Done<std::monostate>& done) {
  others_.emplace_back([this, done] { chunks_unreadable ? done(Problem{ErrorKind::unavailable}) : done({}); });
}

void World::disconnect(ChannelId channel) {
  for (FakeWorker& worker : workers) {
    if (worker.channel == channel) worker = {.hello = worker.hello, .copies = worker.copies};
  }
}

Outflow World::outflow(ChannelId channel, uint16_t /*port*/) {
  const FakeWorker& worker = *std::ranges::find(workers, channel, &FakeWorker::channel);
  return {worker.delivered, worker.is_cut};
}

void World::commit(Changes changes, std::function<void()> done) {
  EXPECT_TRUE(commits_.empty());
  commits_.emplace_back([this, changes = std::move(changes), done = std::move(done)] {
    ++commits;
    if (changes.cluster) cluster = from_stored<ClusterRecord>(to_stored(*changes.cluster));
    for (const RunRecord& record : changes.runs) records[record.id] = record;
    for (const RunId id : changes.erased) records.erase(id);
    EXPECT_LE(changes.requests.size(), kMaxRequestsInCommit);
    for (const RequestRecord& record : changes.requests) requests[record.id] = record;
    for (const RequestId& id : changes.forgotten) requests.erase(id);
    done();
  });
}

void World::save(std::function<Bytes()> encode, Done<store::Blob> done) {
  (hold_saves ? held_saves_ : others_).emplace_back([this, encode = std::move(encode), done = std::move(done)] {
    const Bytes bytes = encode();
    if (store_down) return done(kStoreDown);
    blobs_[store::digest_of(bytes)] = bytes;
    saved_bytes.push_back(bytes.size());
    done(blob_of(bytes));
  });
}

RunDetail World::detail_of(const Document& document) const {
  return read_whole_detail(document, [this](const Document& part) { return blobs_.at(part.blob.chunks.at(0).digest); });
}

Document World::put(const Bytes& text) {
  blobs_[store::digest_of(text)] = text;
  return Document::whole(blob_of(text));
}

void World::load_plan(const store::Blob& blob, const Done<PlanPtr>& done) {
  others_.emplace_back(
      [=, this] { done(coordinator::result_of([&] { return decode_plan(blobs_.at(blob.chunks.at(0).digest)); })); });
}

void World::load_detail(Document document, Done<RunDetail> done) {
  others_.emplace_back([=, this] { store_down ? done(kStoreDown) : done(detail_of(document)); });
}

void World::survey(store::Blob graph, Requester /*requester*/, Done<SurveyPtr> done) {
  others_.emplace_back([=, this] {
    if (store_down) return done(kStoreDown);
    done(std::make_shared<GraphSurvey>(GraphSurvey{jobs_.at(graph.chunks[0].digest).devices}));
  });
}

void World::compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) {
  compiled.push_back(target);
  requesters.push_back(std::move(requester));
  compiles_.emplace_back([=, this] {
    if (compile_error) return done(Problem{*compile_error, "an input can't be read"});
    if (compiler_broken) return done(Problem{ErrorKind::internal, "out of memory"});
    Job job = jobs_.at(source.graph.chunks[0].digest);
    if (job.gathers && target.machines.size() > 1) job.bytes *= 2 * target.machines.size();
    if (job.work_us && target.is_hasty) *job.work_us *= job.hasty_slowdown;
    const partition::Target teams = partition::in_teams(target, team());
    if (job.is_undivided) job.bytes *= teams.machines.size();
    const auto plan = fake_plan(teams.machines.size(), job.bytes);
    for (size_t rank = 0; rank < plan->ranks.size(); ++rank) plan->ranks[rank].team = teams.team_of(rank);
    for (RankPlan& rank : plan->ranks) rank.state_bytes = {{kOuter, copy_bytes}, {kInner, copy_bytes}};
    if (job.bytes_if_roomy > 0 && job.bytes_if_roomy <= target.memory_bytes) {
      for (RankPlan& rank : plan->ranks) rank.memory_bytes = job.bytes_if_roomy;
    }
    if (plan->ranks.size() >= job.rounds_from) {
      plan->loops.emplace_back(plan->loops.back()).is_rounds = true;
      plan->layout.loops.push_back({plan->names.loops.emplace_back("rounds"), plan::frame_of(kOuter)});
    }
    if (job.loops_are_side_by_side) plan->layout.loops[kInner].parent = plan::kRootFrame;
    plan->is_slow_to_tune = job.is_slow_to_tune && !target.is_hasty;
    plan->seconds_to_compile = job.seconds_to_compile;
    plan->source = source;
    if (compiler_confused) plan->source.indices[0] = blob_of("another run's indices");
    plan->target = target;
    plan->placement.chosen = fake_option(job, target);
    if (job.cuts != Job::Cuts::unknown) cut(job, teams, plan->placement.chosen.prediction);
    if (job.is_undivided) plan->placement.chosen.prediction.memory_bytes = plan->most_memory_bytes();
    done(plan);
  });
}

}  // namespace loomsplit::coordinator
