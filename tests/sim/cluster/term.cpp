#include "sim/cluster/term.h"

#include "coordinator/compiler/jobs.h"
#include "graph/file.h"
#include "graph/prune.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/node.h"

namespace loomsplit::sim::cluster {

using namespace coordinator;

namespace {

/// What a long commit may have written before the transaction that holds its requests.
Changes first_part_of(Changes changes, Random& random) {
  for (const RequestRecord& request : changes.requests) {
    std::erase_if(changes.runs, [&](const RunRecord& run) { return run.id == request.run; });
  }
  changes.runs.resize(random.below(changes.runs.size() + 1));
  return {.runs = std::move(changes.runs)};
}

void note_part(Stage& stage, const protocol::StartAttempt& order, const Node& node) {
  Crew& crew = stage.crews[order.attempt.whole()];
  crew.began = stage.world.now();
  crew.parts.emplace(order.plan_key, &node);
  crew.team_sizes.insert(order.team);
  stage.coverage.note(Feature::uneven_teams, crew.team_sizes.size() > 1);
  stage.coverage.note(Feature::guest_rank, order.attempt.berth > 0);
}

/// The programs are too small to fill a worker.
void add_ballast(const Stage& stage, CompiledPlan& plan) {
  if (stage.divided_bytes + stage.undivided_bytes == 0) return;
  for (RankPlan& rank : plan.ranks)
    rank.memory_bytes += stage.divided_bytes * rank.team / plan.width() + stage.undivided_bytes;
  plan.placement.chosen.prediction.memory_bytes = plan.most_memory_bytes();
}

}  // namespace

Term::Term(Stage& stage, const Policy& policy, int coordinator_id)
    : stage_(stage),
      coordinator_id_(coordinator_id),
      epoch_(++stage.etcd.fence),
      clock_error_(stage.random.between(0, 1000)) {
  stage.write(fmt::format("term {} begins", epoch_));
  Snapshot snapshot{.cluster = stage.etcd.cluster};
  for (const auto& [id, record] : stage.etcd.runs) snapshot.runs.push_back(record);
  for (const auto& [id, record] : stage.etcd.requests) snapshot.requests.push_back(record);
  scheduler_.emplace(static_cast<Host&>(*this), policy, epoch_, std::move(snapshot));
  stage.terms.push_back(this);
  tick();
}

void Term::tick() {
  if (pauses_ == 0) post([] {});
  if (alive_) stage_.world.after(kTick, [this] { tick(); });
}

void Term::post(Action event) {
  if (!alive_) return;
  if (pauses_ > 0) return mailbox_.push_back(std::move(event));
  event();
  if (alive_) scheduler_->advance();
}

void Term::pause(Duration duration) {
  ++pauses_;
  stage_.world.after(duration, [this] {
    --pauses_;
    for (Action& event : std::exchange(mailbox_, {})) post(std::move(event));
  });
}

void Term::end(bool closes_connections) {
  if (!std::exchange(alive_, false)) return;
  stage_.write(fmt::format("term {} ends", epoch_));
  while (closes_connections && !open_.empty()) disconnect(*open_.begin());
  for (const auto& [number, respond] : std::exchange(callers_, {})) respond(std::nullopt);
}

Channel& Term::accept(Node& node) {
  open_.insert(channels_.size() + 1);
  const auto up = [this, &node] {
    return stage_.reaches(node.party(), kCoordinators) &&
           stage_.reaches(node.party(), coordinator_party(coordinator_id_));
  };
  const auto down = [this, &node] {
    return stage_.reaches(kCoordinators, node.party()) &&
           stage_.reaches(coordinator_party(coordinator_id_), node.party()) && !node.paused();
  };
  return *channels_.emplace_back(std::make_unique<Channel>(
      Channel{&node, this, channels_.size() + 1, std::make_shared<Wire>(stage_.world, up, stage_.uplink_latency),
              std::make_shared<Wire>(stage_.world, down)}));
}

void Term::receive(const Channel& channel, protocol::ToScheduler message) {
  post(
      [this, id = channel.id, message = std::move(message)]() mutable { scheduler_->receive(id, std::move(message)); });
}

void Term::closed(const Channel& channel) {
  post([this, id = channel.id] {
    open_.erase(id);
    scheduler_->closed(id);
  });
}

void Term::call(Request request, Respond respond) {
  if (!alive_) return respond(std::nullopt);
  callers_[++calls_] = std::move(respond);
  post([this, number = calls_, request = std::move(request)] {
    scheduler_->call(request, [this, number](Reply reply) { callers_.extract(number).mapped()(std::move(reply)); });
  });
}

void Term::send(ChannelId id, protocol::ToWorker message) {
  if (auto* order = std::get_if<protocol::StartAttempt>(&message)) {
    audit_start(stage_, epoch_, *order);
    note_part(stage_, *order, *channels_[id - 1]->node);
    order->log_backlog_bytes = stage_.log_backlog_bytes.value_or(order->log_backlog_bytes);
  }
  if (const auto* order = std::get_if<protocol::Lend>(&message)) {
    stage_.loans[{order->attempt, order->charter.rank}][channels_[id - 1]->node] = order->charter.memory_bytes;
    stage_.crews[order->attempt].parts.emplace(order->plan_key, channels_[id - 1]->node);
    stage_.coverage.note(Feature::lent);
  }
  if (const auto* order = std::get_if<protocol::EndAttempt>(&message))
    stage_.crews[order->attempt.whole()].ended = stage_.world.now();
  if (!open_.contains(id)) return;
  Channel& channel = *channels_[id - 1];
  channel.down->send([&channel, message = std::move(message)] { channel.node->receive(channel, message); });
}

void Term::disconnect(ChannelId id) {
  if (open_.erase(id) == 0) return;
  Channel& channel = *channels_[id - 1];
  channel.down->send([&channel] { channel.node->closed(channel); });
}

/// A write that is on its way lands even if the term has ended, unless another has begun.
void Term::commit(Changes changes, Action done) {
  stage_.world.after(stage_.world.delay(stage_.etcd.latency), [this, changes = std::move(changes), done]() mutable {
    if (stage_.etcd.fence != epoch_) {
      stage_.coverage.note(Feature::fenced_write, !changes.runs.empty());
      return post([this] { end(/*closes_connections=*/true); });
    }
    if (after_doomed_commit_ && !changes.runs.empty()) {
      if (stage_.random.chance(0.5)) changes = first_part_of(std::move(changes), stage_.random);
      stage_.coverage.note(changes.runs.empty() ? Feature::failed_write : Feature::unseen_write);
      apply(changes);
      end(/*closes_connections=*/true);
      return std::exchange(after_doomed_commit_, {})();
    }
    apply(changes);
    stage_.world.after(stage_.world.delay(stage_.etcd.latency), [this, done] { post(done); });
  });
}

void Term::apply(const Changes& changes) {
  expect(changes.erased.empty(), "lost: a record is erased within its retention");
  if (changes.cluster) stage_.etcd.cluster = *changes.cluster;
  for (const RequestRecord& record : changes.requests) stage_.etcd.requests[record.id] = record;
  for (const RequestId& id : changes.forgotten) stage_.etcd.requests.erase(id);
  for (const auto& [key, value] : changes.writes) {
    Register& written = stage_.etcd.registers[key];
    const uint64_t number = std::stoul(value.value());
    expect(written.values.insert(number).second, "once: write {} of {} takes effect twice", number, key);
    expect(number > written.acknowledged, "late: write {} of {} takes effect after write {} was acknowledged", number,
           key, written.acknowledged);
  }
  for (const RunRecord& record : changes.runs) {
    audit_write(stage_, record);
    stage_.etcd.runs[record.id] = from_stored<RunRecord>(to_stored(record));
  }
}

template <class T>
void Term::use_store(std::function<T()> work, Done<T> done) {
  stage_.world.after(stage_.world.delay(stage_.reaches_store(coordinator_id_) ? 5ms : 100ms), [=, this] {
    if (!alive_) return;
    const Result<T> result = !stage_.reaches_store(coordinator_id_)
                                 ? Result<T>(Problem{ErrorKind::unavailable, "the store is down"})
                                 : work();
    post([=] { done(result); });
  });
}

void Term::save(std::function<Bytes()> encode, Done<store::Blob> done) {
  use_store<store::Blob>([this, encode = std::move(encode)] { return stage_.store.put(encode()); }, std::move(done));
}

void Term::release(store::Claim claim) {
  stage_.world.after(stage_.world.delay(5ms), [=, this] {
    if (!stage_.reaches_store(coordinator_id_)) return;
    stage_.store.release(claim);
    stage_.coverage.note(Feature::released);
    for (const auto& [id, record] : stage_.etcd.runs) audit_chunks(stage_, record);
  });
}

void Term::load_detail(Document document, Done<RunDetail> done) {
  use_store<RunDetail>(
      [=, this] {
        return read_whole_detail(document, [this](const Document& part) {
          return stage_.store.read(part.blob).substr(part.offset, part.bytes);
        });
      },
      std::move(done));
}

void Term::survey(store::Blob graph, Requester /*requester*/, Done<SurveyPtr> done) {
  use_store<SurveyPtr>(
      [=, this] { return std::make_shared<GraphSurvey>(survey_graph(prune(load_graph(stage_.store.read(graph))))); },
      std::move(done));
}

void Term::compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) {
  const auto work = [=, this] {
    std::map<uint32_t, IndexData> indices;
    for (const auto& [input, blob] : source.indices) indices[input] = {blob, stage_.store.read(blob)};
    // These plans are all small, so for some graphs they count as large.
    const bool through_store = source.graph.chunks.at(0).digest[0] % 3 == 0;
    CompiledPlan plan = compile_graph(
        prune(load_graph(stage_.store.read(source.graph))), source.graph, indices, target,
        [&](ByteView annex) { return stage_.store.put(annex); }, through_store ? 0 : kMostSentPlanBytes);
    const store::Digest graph = store::digest_of(stage_.store.read(source.graph));
    if (stage_.meanings.try_emplace(graph, plan.meaning).first->second != plan.meaning)
      stage_.world.after(0s, [] { throw Violation("checkpoint: two plans of one graph have different meanings"); });
    if (stage_.work_divides) {
      partition::Prediction& time = plan.placement.chosen.prediction;
      time.iteration = time.executing = time.busiest = 1.0 / static_cast<double>(target.machines.size());
    }
    if (stage_.work_is_even) {
      partition::Prediction& time = plan.placement.chosen.prediction;
      time.iteration = 0.25;
      time.executing = time.busiest = 1000 * time.iteration;
      time.work_by_rank.clear();
      for (const RankPlan& rank : plan.ranks) time.work_by_rank.push_back(rank.inputs.empty() ? 0 : 0.25F);
      time.is_work_sure = true;
    }
    if (stage_.predicted_work) plan.placement.chosen.prediction.work = *stage_.predicted_work;
    add_ballast(stage_, plan);
    stage_.compiled.push_back(target);
    using Answer = Result<CompiledPlan>;
    return std::make_shared<CompiledPlan>(
        std::get<CompiledPlan>(compiler::from_message<Answer>(compiler::to_message<Answer>(std::move(plan)))));
  };
  const bool is_new = std::ranges::count(stage_.compiled, target) == 0;
  stage_.world.after(stage_.world.delay(5ms) + (is_new ? stage_.time_for_a_new_plan : 0s), [=, this] {
    // An unwanted run's graph may be gone.
    if (!requester.stop.stop_requested()) use_store<PlanPtr>(work, done);
  });
}

void Term::note(const std::string& event) {
  stage_.write(fmt::format("term {}: {}", epoch_, event));
  expect(event.find("broke the protocol") == std::string::npos, "protocol: {}", event);
}

}  // namespace loomsplit::sim::cluster
