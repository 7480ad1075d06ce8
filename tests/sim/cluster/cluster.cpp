#include "sim/cluster/cluster.h"

#include <algorithm>

#include "sim/cluster/audit.h"

namespace loomsplit::sim::cluster {
namespace {

using namespace coordinator;

/// From the loss of the elected coordinator to the next election.
constexpr Duration kElectionTime = 5s;
/// For a coordinator that wakes up to find that its term is over.
constexpr Duration kNoticeTime = 1s;
constexpr Duration kCollectEvery = 2s;

}  // namespace

Cluster::Cluster(Stage& stage, int workers, bool tight, std::optional<int> workers_per_machine)
    : stage_(stage),
      workers_per_machine_(
          workers_per_machine.value_or(tight ? 1 : std::max<int>(stage.team, stage.random.among({1, 2, 8})))) {
  policy_.expected_workers = stage.random.among({0, workers});
  policy_.runs_per_worker = tight ? 1 : stage.random.among({1, 2, 2});
  if (tight) policy_.express_workers = 0;
  policy_ = stage.policy.value_or(policy_);
  policy_.team = stage.team;
  if (stage.hears_machines) policy_.expected_workers = kManyWorkers + 1;
  terms_.push_back(std::make_unique<Term>(stage_, policy_, 0));
  stage.nodes.resize(workers);
  for (Party party = 0; party < workers; ++party) start_worker(party);
  collect();
}

void Cluster::start_worker(Party party) {
  const std::string machine =
      fmt::format("m{}", stage_.machines.empty() ? party / workers_per_machine_ : stage_.machines[party]);
  const uint32_t place = stage_.hears_machines ? party % workers_per_machine_ : 0;
  stage_.contacts.try_emplace(machine, workers_per_machine_);
  stage_.nodes[party] = nodes_.emplace_back(std::make_unique<Node>(stage_, party, machine, place)).get();
}

void Cluster::elect_after(Duration delay) {
  stage_.world.after(delay, [this, fence = stage_.etcd.fence] {
    if (stage_.etcd.fence != fence) return;
    terms_.push_back(
        std::make_unique<Term>(stage_, policy_, (terms_.back()->coordinator_id() + 1) % kCoordinatorCount));
  });
}

void Cluster::post_lookouts() { lookouts_.emplace(stage_, std::bind_front(&Cluster::hand_over, this)); }

void Cluster::hand_over(int successor) {
  // A cut takes this long to be forgotten.
  constexpr Duration kAftermath = 4s;
  Term& term = *terms_.back();
  const std::optional<Instant> until = stranded_until_[term.coordinator_id()];
  expect(until && stage_.world.now() < *until + kAftermath, "flap: a scheduler that isn't cut off hands over");
  stage_.world.after(stage_.world.delay(100ms), [this, &term, successor] {
    if (&term != terms_.back().get()) return;
    ++handovers_;
    terms_.push_back(std::make_unique<Term>(stage_, policy_, successor));
    stage_.world.after(kNoticeTime / 2, [&term] { term.end(/*closes_connections=*/true); });
  });
}

bool Cluster::strand_scheduler(Duration lasting) {
  const int coordinator_id = terms_.back()->coordinator_id();
  const Party victim = coordinator_party(coordinator_id);
  stranded_until_[coordinator_id] =
      std::max(stranded_until_[coordinator_id].value_or(Instant{}), stage_.world.now() + lasting);
  const int64_t workers = std::ssize(stage_.nodes);
  const int64_t parted = stage_.random.among({int64_t{0}, workers / 2 + 1, workers});
  stage_.write(fmt::format("coordinator {} is cut from {} for {:.1f} s", coordinator_id,
                           parted == 0 ? "the store" : fmt::format("{} workers", parted), to_seconds(lasting)));
  stage_.coverage.note(parted == 0 ? Feature::cut_from_store : Feature::cut_from_workers);
  if (parted == 0) {
    cut(victim, kCoordinators, lasting);
    return true;
  }
  const int64_t ways = stage_.random.between(1, 3);
  for (Party worker = 0; worker < parted; ++worker) {
    if (ways != 1) cut(victim, worker, lasting);
    if (ways != 2) cut(worker, victim, lasting);
  }
  return ways != 1 || parted == workers;
}

void Cluster::lose_majority(Duration lasting) {
  stage_.write(fmt::format("there is no majority for {:.1f} s", to_seconds(lasting)));
  terms_.back()->end(/*closes_connections=*/stage_.random.chance(0.5));
  elect_after(lasting);
}

void Cluster::submit(Job job, Duration delay, std::string user) {
  // By the seed, so that the other draws stay as they were. Costly checkpoints are mostly quick ones.
  if (const uint64_t kind = (stage_.seed / 7 + stage_.jobs.size()) % 3; kind > 0) {
    job.quick_cost = kind == 1 ? 2ms : 30ms;
    job.durable_cost = 120ms;
  }
  stage_.jobs.push_back(std::move(job));
  if (user.empty()) user = stage_.random.among({"ann", "bob", "cyd"});
  clients_.push_back(std::make_unique<Client>(stage_, stage_.jobs.size() - 1, user, delay));
}

void Cluster::add_scribe(uint64_t writes) {
  scribes_.push_back(std::make_unique<Scribe>(stage_, fmt::format("key{}", scribes_.size()), writes));
}

bool Cluster::done() const {
  return std::ranges::all_of(clients_, &Client::done) && std::ranges::all_of(scribes_, &Scribe::done);
}

void Cluster::collect() {
  const auto sweep = [this, began = stage_.world.now()](std::optional<Reply> reply) {
    stage_.world.after(kCollectEvery, [this] { collect(); });
    if (!reply || std::get<Roots>(*reply).partial) return;
    Roots& roots = std::get<Roots>(*reply);
    for (const RootDocument& root : roots.documents) {
      append_chunks(root.document.blob, roots.chunks);
      const RunDetail detail = stage_.store.read(root.document);
      append_chunks(detail, root.may_execute, roots.chunks);
      append_sealed_chunks(
          detail, [&](const store::Blob& blob) { return stage_.store.read(blob); }, roots.chunks);
    }
    if (stage_.store.sweep(roots.chunks, began) == 0) return;
    stage_.coverage.note(Feature::collected);
    for (const auto& [id, record] : stage_.etcd.runs) audit_chunks(stage_, record);
  };
  terms_.back()->call({{.admin = true}, call::FindRoots{}}, sweep);
}

void Cluster::check_at_rest() {
  for (const auto& client : clients_) client->check_durable();
  for (const auto& [id, record] : stage_.etcd.runs) audit_moves(stage_, record);
  for (Node* node : stage_.nodes) {
    expect(node->parts().empty(), "free: worker {} keeps an attempt", node->party());
    expect(!node->holds_copies(), "free: worker {} keeps a checkpoint", node->party());
    expect(node->lent_bytes() == 0, "free: worker {} still lends its memory", node->party());
  }
  std::optional<std::optional<Reply>> answer;
  terms_.back()->call({{.admin = true}, call::Workers{}}, [&](std::optional<Reply> reply) { answer = reply; });
  const Instant deadline = stage_.world.now() + 5s;
  while (!answer && stage_.world.now() < deadline) stage_.world.step();
  expect(answer && *answer, "hang: the scheduler doesn't answer");
  const auto& workers = std::get<std::vector<WorkerView>>(**answer);
  const size_t idle = std::ranges::count_if(workers, [&](const WorkerView& worker) {
    const auto drained = drained_.find(worker.machine);
    return worker.state == (drained != drained_.end() && drained->second ? "drained" : "idle");
  });
  expect(idle == stage_.nodes.size(), "free: {} of {} workers are idle", idle, stage_.nodes.size());
}

void Cluster::cut(Party from, Party to, Duration lasting) {
  stage_.upheavals.insert({stage_.world.now(), stage_.world.now() + lasting});
  stage_.world.after(lasting, [this, entry = stage_.cuts.emplace(from, to)] { stage_.cuts.erase(entry); });
}

void Cluster::part(const std::set<Party>& some, bool from_store_too, Duration lasting) {
  stage_.write(
      fmt::format("{} workers are parted from the others{}", some.size(), from_store_too ? " and the store" : ""));
  for (const Party one : some) {
    for (Party other = 0; other < std::ssize(stage_.nodes); ++other) {
      if (some.contains(other)) continue;
      cut(one, other, lasting);
      cut(other, one, lasting);
    }
  }
  if (from_store_too) stage_.cut_from_store = some;
  stage_.world.after(lasting, [this] { stage_.cut_from_store.clear(); });
}

void Cluster::cut_from_all(Party victim, bool inwards, bool outwards, Duration lasting) {
  for (Party other = kCoordinators; other < std::ssize(stage_.nodes); ++other) {
    if (inwards) cut(other, victim, lasting);
    if (outwards) cut(victim, other, lasting);
  }
}

void Cluster::inflict(Feature fault, Party victim, Party other, Duration lasting) {
  stage_.write(fmt::format("{} (worker {}, other {}, {:.1f} s)", kFeatureNames[static_cast<size_t>(fault)], victim,
                           other, to_seconds(lasting)));
  stage_.coverage.note(fault, !done());
  stage_.upheavals.insert({stage_.world.now(), stage_.world.now() + lasting});
  Node& node = *stage_.nodes[victim];
  const bool coin = stage_.random.chance(0.5);
  switch (fault) {
    case Feature::worker_crash:
      if (node.alive()) stage_.world.after(lasting, [this, victim] { start_worker(victim); });
      return node.crash();
    case Feature::worker_pause:
      return node.pause(lasting);
    case Feature::worker_stuck:
      return node.stall(lasting);
    case Feature::full_cut:
      return cut_from_all(victim, true, true, lasting);
    case Feature::one_way_cut:
      return cut_from_all(victim, coin, !coin, lasting);
    case Feature::pair_cut:
      if (coin) cut(other, victim, lasting);
      return cut(victim, other, lasting);
    case Feature::store_outage:
      ++stage_.store.outages;
      return stage_.world.after(lasting, [this] { --stage_.store.outages; });
    case Feature::pieces_damaged:
      return stage_.store.damage_pieces(coin ? 1 : 0.3);
    case Feature::old_messages:
      for (Node* each : stage_.nodes) each->after(0s, [each] { each->repeat_old_messages(); });
      return;
    case Feature::cancel_asked:
      return clients_[stage_.random.below(clients_.size())]->cancel_soon();
    default:
      return harm_scheduler(fault, lasting);
  }
}

void Cluster::give_notice(Party victim, Duration lasting) {
  Node& node = *stage_.nodes[victim];
  stage_.coverage.note(Feature::notice_given);
  stage_.upheavals.insert(stage_.world.now());
  node.after(20ms, [=, this, &node] {
    node.may_leave() ? inflict(Feature::worker_crash, victim, 0, lasting) : give_notice(victim, lasting);
  });
}

void Cluster::drain(const std::string& machine, bool drained) {
  stage_.write(fmt::format("{} is {}", machine, drained ? "drained" : "put back"));
  stage_.upheavals.insert(stage_.world.now());
  drained_[machine] = drained;
  stage_.terms.back()->call({{.admin = true}, call::Drain{machine, drained}}, [=, this](std::optional<Reply> reply) {
    if (!reply) stage_.world.after(1s, [=, this] { drain(machine, drained_[machine]); });
  });
}

void Cluster::harm_scheduler(Feature fault, Duration lasting) {
  Term& term = *terms_.back();
  switch (fault) {
    case Feature::scheduler_crash:
      term.end(/*closes_connections=*/stage_.random.chance(0.5));
      return elect_after(std::min(lasting, kElectionTime));
    case Feature::scheduler_pause:
      term.pause(lasting);
      if (lasting <= kElectionTime) return;
      elect_after(kElectionTime);
      return stage_.world.after(lasting + kNoticeTime, [&term] { term.end(/*closes_connections=*/true); });
    case Feature::scheduler_deposed:
      elect_after(0s);
      return stage_.world.after(std::min(lasting, kElectionTime), [&term] { term.end(/*closes_connections=*/true); });
    case Feature::etcd_slow:
      stage_.etcd.latency += 100ms;
      return stage_.world.after(lasting, [this] { stage_.etcd.latency -= 100ms; });
    default:
      return term.doom_next_commit([this] { elect_after(1s); });
  }
}

}  // namespace loomsplit::sim::cluster
