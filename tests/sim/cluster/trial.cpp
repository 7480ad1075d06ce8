#include "sim/cluster/trial.h"

#include <algorithm>

#include "graph/text.h"
#include "sim/cluster/cluster.h"
#include "sim/hazards.h"

namespace loomsplit::sim::cluster {
namespace {

using enum Feature;

/// Virtual time in which all runs must end, once the faults are over.
constexpr Duration kPatience = 15min;
/// A leader marks between bursts of decisions, and the save takes time too.
constexpr double kIntervalsPerLevel = 1.5;
/// Beyond a run's own patience: 2 s without room, the other's shortest stint, and one of its outer iterations.
constexpr Duration kMostWaitForATurn = 2s + 3s + 11s;
/// Those that were released while the last checkpoint was on its way.
constexpr size_t kMostRedoneAMove = 3;
/// The seeds from here on have a store that takes no checkpoints.
constexpr uint64_t kFirstRefusal = 1'000'000'000;
/// And from here on, workers form teams.
constexpr uint64_t kFirstWithTeams = 2'000'000'000;
/// In the million before those, machines name their racks.
constexpr uint64_t kFirstWithRacks = kFirstWithTeams - 1'000'000;
/// From here on, runs claim cores.
constexpr uint64_t kFirstWithClaims = 3'000'000'000;
/// From here on, there are enough machines to measure their lags.
constexpr uint64_t kFirstWithLags = 4'000'000'000;
/// From here on, new plans are slow to come, so restarts keep theirs.
constexpr uint64_t kFirstWithKeptPlans = 7'000'000'000;
/// From here on, workers are long without a scheduler, or are told to stop without one.
constexpr uint64_t kFirstWithAbsence = 8'000'000'000;
/// From here on, machines differ in size, memory is tight, and runs are drained or narrowed.
constexpr uint64_t kFirstWithReshuffles = 9'000'000'000;

Duration recovery_limit(Feature fault) {
  if (fault == worker_crash) return 1s;
  return fault >= scheduler_crash ? 10s : 5s;
}

class Trial {
 public:
  explicit Trial(uint64_t seed) : seed_(seed), stage_(seed, outcome_.coverage) {
    if (seed % 7 < 3) stage_.limits = {.log_piece_bytes = 16, .shelf_write_bytes = 24, .shelf_read_bytes = 24};
    if (seed % 5 < 2) stage_.limits.resumes_loaded_first = seed % 5;
  }

  Outcome run() && {
    try {
      if (seed_ >= kFirstWithReshuffles) {
        seed_ % 20 == 0 ? narrowing() : seed_ % 20 == 1 ? retries_in_elections() : reshuffling();
      } else if (seed_ >= kFirstWithAbsence) {
        seed_ % 2 == 0 ? long_absence() : notice_in_an_election();
      } else if (seed_ >= kFirstWithKeptPlans) {
        with_kept_plans();
      } else if (seed_ >= kFirstWithLags) {
        lagging();
      } else if (seed_ >= kFirstWithClaims) {
        with_claims();
      } else if (seed_ >= kFirstWithTeams) {
        with_teams();
      } else if (seed_ >= kFirstWithRacks) {
        loss_of_a_rack();
      } else if (seed_ >= kFirstRefusal) {
        refusal();
      } else if (seed_ % 16 == 5) {
        stranding();
      } else if (seed_ % 16 == 13) {
        succession();
      } else if (seed_ % 16 == 1 || seed_ % 16 == 14) {
        interregnum();
      } else if (seed_ % 64 == 25) {
        seed_ % 128 == 25 ? turns() : exposure();
      } else if (seed_ % 256 == 57) {
        poisoning();
      } else if (seed_ % 256 == 185) {
        long_row();
      } else if (seed_ % 16 == 9) {
        moving();
      } else if (seed_ % 16 == 10) {
        outage();
      } else if (seed_ % 64 == 23) {
        long_replays();
      } else if (seed_ % 32 == 7) {
        cancellation();
      } else if (seed_ % 64 == 47) {
        troubled_cancellation();
      } else if (seed_ % 32 == 12) {
        partition();
      } else if (seed_ % 128 == 19) {
        crowding();
      } else if (seed_ % 128 == 63) {
        overtaking();
      } else {
        random_.chance(0.3) ? drill() : storm();
      }
    } catch (const std::exception& error) {
      outcome_.violation = error.what();
      for (const Job& job : stage_.jobs) outcome_.story += to_string(job.program.graph) + "\n";
      outcome_.story += stage_.diary;
    }
    outcome_.attempts = stage_.epochs.size();
    return std::move(outcome_);
  }

 private:
  Duration up_to(Duration most) { return from_seconds(to_seconds(most) * random_.fraction()); }

  void pass(Duration duration) {
    bool over = false;
    stage_.world.after(duration, [&] { over = true; });
    while (!over && stage_.world.step()) ++outcome_.events;
  }

  void finish(Cluster& cluster) {
    for (const Instant deadline = stage_.world.now() + kPatience; !cluster.done(); pass(1s)) {
      expect(stage_.world.now() < deadline, "hang: a run doesn't end");
    }
    pass(15s);
    while (seed_ >= kFirstWithReshuffles &&
           stage_.upheavals.upper_bound(stage_.world.now() - 15s) != stage_.upheavals.end())
      pass(1s);
    cluster.check_at_rest();
  }

  void storm() {
    // The programs are all light, so only a scheduler that knows no round trip spreads them over busy machines.
    if (seed_ % 3 != 0) stage_.round_trip_us = 0;
    const int workers = random_.between(2, 7);
    Cluster cluster(stage_, workers);
    for (int64_t jobs = random_.between(1, 4); jobs > 0; --jobs) {
      Job job = random_.chance(0.15) ? timed_job(random_) : random_job(random_);
      cluster.submit(std::move(job), up_to(4s));
    }
    stage_.requests_stray = true;
    for (int64_t scribes = random_.between(0, 3); scribes > 0; --scribes) cluster.add_scribe(random_.between(1, 20));
    const auto hazards = [](Random& random) { return generate_hazards(random, /*endless=*/false); };
    if (seed_ % 2 == 0) cluster.submit(random_job(random_, hazards), up_to(4s));
    if (seed_ % 5 == 1) cluster.submit(snapshots_job(random_), up_to(4s));
    if (seed_ % 50 == 0) cluster.submit(solves_job(), 0s);
    if (seed_ % 4 == 3) cluster.post_lookouts();
    for (int64_t faults = random_.between(1, 12); faults > 0; --faults) {
      if (seed_ % 8 == 3 && random_.chance(0.3)) cluster.strand_scheduler(up_to(20s));
      pass(up_to(random_.among<Duration>({10ms, 1s, 5s})));
      const auto fault = static_cast<Feature>(random_.between(int(worker_crash), int(etcd_fails)));
      const Party victim = random_.below(workers);
      const Party other = (victim + random_.between(1, workers - 1)) % workers;
      if (seed_ >= kFirstWithKeptPlans && random_.chance(0.3)) cluster.give_notice(other, up_to(10s));
      cluster.inflict(fault, victim, other, up_to(random_.among<Duration>({500ms, 4s, 10s})));
    }
    finish(cluster);
  }

  void with_claims() {
    stage_.policy = coordinator::Policy{};
    stage_.work_divides = true;
    stage_.predicted_work = 1;
    stage_.team = random_.between(1, 2);
    storm();
  }

  void with_teams() {
    stage_.team = random_.between(2, 3);
    stage_.hears_machines = seed_ % 2 == 1;
    std::invoke(random_.among({&Trial::storm, &Trial::storm, &Trial::interregnum, &Trial::succession,
                               &Trial::cancellation, &Trial::loss_of_a_member}),
                this);
  }

  /// A team fails together, and as cheaply as one worker, whether its head is struck or a lender.
  void loss_of_a_member() {
    stage_.round_trip_us = 0;
    Cluster cluster(stage_, 6);
    cluster.submit(timed_job(random_), 1s);
    pass(5s + up_to(12s));
    std::vector<Party> members;
    for (Node* node : stage_.nodes) {
      if (node->lends() || !node->parts().empty()) members.push_back(node->party());
    }
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(std::ranges::any_of(stage_.nodes, &Node::lends) && members.size() == record.workers,
           "loan: {} of the run's {} workers take part in its teams", members.size(), record.workers);
    const Feature fault = random_.among({worker_crash, worker_pause, worker_stuck, full_cut});
    const Instant struck = stage_.world.now();
    const Party victim = random_.among(members);
    // A lender for which a neighbour speaks needs no network.
    const bool is_harmless = fault == full_cut && stage_.hears_machines && stage_.nodes[victim]->lends();
    cluster.inflict(fault, victim, 0, 12s);
    pass(recovery_limit(fault));
    const Job& job = stage_.jobs[0];
    expect(job.iterating > 1 || is_harmless, "recovery: the run isn't iterating again after {} s",
           to_seconds(recovery_limit(fault)));
    finish(cluster);
    check_undone(job, struck);
  }

  void with_kept_plans() {
    stage_.team = random_.between(1, 2);
    if (seed_ % 2 == 0) return replacement();
    stage_.time_for_a_new_plan = 2s;
    std::invoke(random_.among({&Trial::storm, &Trial::interregnum}), this);
  }

  std::map<plan::Rank, const Node*> heads() const {
    std::map<plan::Rank, const Node*> by_rank;
    for (const Node* node : stage_.nodes) {
      for (const auto& [id, part] : node->parts()) {
        if (node->alive() && id.number == stage_.jobs[0].iterating) by_rank[part->rank()] = node;
      }
    }
    return by_rank;
  }

  /// A machine goes, with or without notice or a spare. That is one restart, in which only its own ranks move. The next
  /// scheduler adopts the result.
  void replacement() {
    stage_.round_trip_us = 0;
    const int each = random_.between(stage_.team, 2);
    Cluster cluster(stage_, each * random_.between(3, 5), /*tight=*/true, each);
    cluster.submit(long_job(random_), 1s);
    pass(5s);
    stage_.time_for_a_new_plan = 1min;
    // The next scheduler has no standby plan.
    stage_.compiled.resize(1);
    cluster.inflict(scheduler_crash, 0, 0, 1s);
    pass(8s + up_to(4s));
    const auto before = heads();
    const std::string machine = before.at(random_.below(before.size()))->machine();
    const bool has_notice = random_.chance(0.4);
    const Feature fault = has_notice ? full_cut : random_.among({worker_crash, full_cut});
    const Instant struck = stage_.world.now();
    for (const Node* node : std::vector(stage_.nodes)) {
      if (node->machine() != machine) continue;
      has_notice ? cluster.give_notice(node->party(), 20s) : cluster.inflict(fault, node->party(), 0, 20s);
    }
    pass(recovery_limit(fault));
    const Job& job = stage_.jobs[0];
    expect(job.iterating == 2, "recovery: after one loss, attempt {} is the last to have iterated", job.iterating);
    auto after = heads();
    for (const auto& [rank, node] : before)
      expect(node->machine() == machine || after[rank] == node, "recovery: rank {} has left a sound worker", rank);
    cluster.inflict(scheduler_crash, 0, 0, 1s);
    pass(10s);
    expect(stage_.etcd.runs.at(1).attempts == 2, "adoption: the attempt after a loss was given up");
    finish(cluster);
    check_undone(job, struck);
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(!has_notice || (record.failures.empty() && job.redone.size() <= kMostRedoneAMove * record.moves.size()),
           "move: with notice, {} iterations are done twice", job.redone.size());
  }

  /// Gives the size of each. The run fits on the first one at least, or else on all together.
  std::vector<int> draw_uneven_machines() {
    std::vector<int> sizes(random_.between(2, 4));
    for (int& size : sizes) size = random_.between(1, 3);
    std::ranges::sort(sizes, std::greater{});
    for (int machine = 0; const int size : sizes) stage_.machines.insert(stage_.machines.end(), size, machine++);
    stage_.team = random_.between(1, 3);
    const uint64_t nearly_all = stage_.worker_memory_bytes / 10 * 9;
    if (random_.chance(0.4)) {
      stage_.undivided_bytes = nearly_all * (std::cmp_less(stage_.team, sizes[0]) ? 1 : sizes[0]);
    } else if (random_.chance(0.6)) {
      stage_.divided_bytes = nearly_all * random_.between(1, std::min<int64_t>(3, std::ssize(stage_.machines)));
    }
    return sizes;
  }

  /// Machines are drained, stopped, lost and put back. Drains alone are never undone, and must strand no run.
  void reshuffling() {
    const std::vector<int> sizes = draw_uneven_machines();
    stage_.round_trip_us = random_.among({0, 200});
    stage_.work_divides = random_.chance(0.5);
    stage_.users_await_rest = true;
    Cluster cluster(stage_, std::ssize(stage_.machines));
    for (int64_t jobs = random_.among({1, 1, 2}); jobs > 0; --jobs) {
      Job job = random_.chance(0.3) ? shuffling_job(random_) : long_job(random_);
      if (random_.chance(0.3)) job.options.workers.reset();
      cluster.submit(std::move(job), 3s);
    }
    pass(6s);
    stage_.time_for_a_new_plan = random_.among<Duration>({0s, 0s, 3s});
    const bool only_drains = stage_.jobs.size() == 1 && random_.chance(0.5);
    for (int64_t changes = random_.between(1, 5); changes > 0; --changes) {
      const int machine = random_.below(sizes.size());
      only_drains ? drain_for_good(cluster, machine, sizes) : disturb(cluster, machine);
      pass(up_to(random_.among<Duration>({300ms, 3s, 10s})));
    }
    finish(cluster);
    expect(!only_drains || stage_.etcd.runs.at(1).strikes == 0, "drain: it counts against the run");
  }

  void drain_for_good(Cluster& cluster, int machine, const std::vector<int>& sizes) {
    const std::string name = fmt::format("m{}", machine);
    cluster.drain(name);
    if (random_.chance(0.5)) return;
    pass(25s);
    const bool stays = std::ranges::any_of(
        stage_.nodes, [&](Node* node) { return node->machine() == name && (node->lends() || !node->parts().empty()); });
    outcome_.coverage.note(stays ? stayed_drained : drained, !cluster.done());
    const uint64_t bytes = stage_.divided_bytes + stage_.undivided_bytes;
    for (size_t other = 0; other < sizes.size(); ++other) {
      const uint64_t together =
          stage_.divided_bytes > 0 || std::cmp_less_equal(sizes[other], stage_.team) ? sizes[other] : 1;
      const bool is_free = !stage_.etcd.cluster.drained.contains(fmt::format("m{}", other));
      expect(!stays || !is_free || bytes >= together * stage_.worker_memory_bytes,
             "drain: the run stays on {}, though m{} has room", name, other);
    }
  }

  void disturb(Cluster& cluster, int machine) {
    const Duration lasting = up_to(random_.among<Duration>({1s, 10s, 40s}));
    const Feature change = random_.among(
        {drained, drained, notice_given, worker_crash, worker_crash, worker_pause, scheduler_crash, cancel_asked});
    const std::string name = fmt::format("m{}", machine);
    if (change == scheduler_crash || change == cancel_asked) return cluster.inflict(change, 0, 0, lasting);
    if (change == drained) {
      cluster.drain(name);
      return stage_.world.after(lasting, [&cluster, name] { cluster.drain(name, false); });
    }
    const bool strikes_all = random_.chance(0.6);
    for (const Node* node : std::vector(stage_.nodes)) {
      if (node->machine() != name || !(strikes_all || random_.chance(0.5))) continue;
      change == notice_given ? cluster.give_notice(node->party(), lasting)
                             : cluster.inflict(change, node->party(), 0, lasting);
    }
  }

  /// A run that asked for every machine does without a slow one.
  void narrowing() {
    stage_.round_trip_us = 0;
    stage_.work_divides = true;
    Cluster cluster(stage_, 3, /*tight=*/true);
    cluster.submit(long_job(random_), 3s);
    pass(8s);
    stage_.slow_machine = fmt::format("m{}", random_.below(3));
    const Job& job = stage_.jobs[0];
    const int64_t done = std::ssize(job.first_done);
    pass(15s);
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    const bool is_unhindered = (std::ssize(job.first_done) - done) * job.iteration_time / 2 > 12s;
    if (record.attempts == 1 && (is_unhindered || cluster.done()))
      return finish(cluster);  // It may have only a counter.
    expect(record.attempts == 2 && record.workers == 2, "move: attempt {} has {} workers", record.attempts,
           record.workers);
    for (const auto& [key, node] : stage_.crews.at({1, 2}).parts)
      expect(node->machine() != stage_.slow_machine, "move: the run is on the slow machine");
    outcome_.coverage.note(narrowed);
    finish(cluster);
  }

  /// A run leaves a machine that lags, at once or at a checkpoint. Mostly a fault strikes as it does.
  void lagging() {
    constexpr int kWorkers = 11, kWidth = 9;
    stage_.round_trip_us = 0;
    stage_.work_is_even = true;
    Cluster cluster(stage_, kWorkers, /*tight=*/true, 1);
    Job job = long_job(random_, kWidth);
    job.options.workers = kWidth;
    const bool is_young = random_.chance(0.6);
    if (is_young) job.options.checkpoint_every = random_.among({0.0, 1.0, 30.0});
    cluster.submit(std::move(job), 0s);
    while (stage_.crews.empty()) pass(10ms);
    pass(100ms);
    if (!is_young) pass(20s);
    stage_.slow_machine = second_busy_machine();
    const auto has_moved = [&] { return !stage_.etcd.runs.at(1).moves.empty(); };
    for (const Instant deadline = stage_.world.now() + 15s; !has_moved(); pass(10ms))
      expect(stage_.world.now() < deadline, "move: the run stays where it is");
    const coordinator::Move move = stage_.etcd.runs.at(1).moves.front();
    expect(!is_young || move.reason.starts_with("some machines are slow"), "move: it is because {}", move.reason);
    if (random_.chance(0.7)) {
      pass(up_to(random_.among<Duration>({10ms, 300ms, 2s})));
      const auto fault = static_cast<Feature>(random_.between(int(worker_crash), int(etcd_fails)));
      const Party victim = random_.below(kWorkers);
      cluster.inflict(fault, victim, (victim + 1) % kWorkers, up_to(8s));
      return finish(cluster);
    }
    finish(cluster);
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(record.attempts == 2 && record.failures.empty(), "move: the run has {} attempts", record.attempts);
  }

  /// Schedulers die between a write and its answer.
  void retries_in_elections() {
    Cluster cluster(stage_, 1);
    cluster.add_scribe(20);
    for (int64_t faults = random_.between(1, 4); faults > 0; --faults) {
      const size_t written = stage_.etcd.registers["key0"].values.size();
      while (stage_.etcd.registers["key0"].values.size() == written && !cluster.done()) stage_.world.step();
      cluster.inflict(scheduler_crash, 0, 0, up_to(2s));
      outcome_.coverage.note(answer_outlived_term, !cluster.done());
    }
    finish(cluster);
  }

  /// The workers give up their attempt, but none of their copies.
  void long_absence() {
    stage_.store.refuses_pieces = true;
    Cluster cluster(stage_, random_.between(3, 5));
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(12s));
    const Instant struck = stage_.world.now();
    cluster.lose_majority(35s + up_to(5min));
    finish(cluster);
    check_undone(stage_.jobs[0], struck);
  }

  /// The worker stays until the next scheduler has adopted its run, and moved it.
  void notice_in_an_election() {
    stage_.round_trip_us = 0;
    Cluster cluster(stage_, random_.between(3, 5), /*tight=*/true, 1);
    cluster.submit(long_job(random_), 1s);
    pass(5s + up_to(8s));
    const Party leaver = random_edge(std::nullopt).first;
    cluster.inflict(scheduler_crash, 0, 0, 5s);
    pass(up_to(3s));
    cluster.give_notice(leaver, 10s);
    finish(cluster);
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(record.failures.empty() && stage_.jobs[0].redone.size() <= kMostRedoneAMove * record.moves.size(),
           "move: with notice, {} iterations are done twice", stage_.jobs[0].redone.size());
  }

  void drill() {
    Cluster cluster(stage_, random_.between(3, 5));
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(12s));
    const Job& job = stage_.jobs[0];
    expect(job.iterating == 1, "recovery: with no fault, the run is in attempt {}", job.iterating);

    const Feature fault = random_.chance(0.4) ? worker_crash
                                              : random_.among({worker_pause, worker_stuck, full_cut, one_way_cut,
                                                               pair_cut, scheduler_crash, scheduler_pause});
    const auto [victim, other] = random_edge(seed_ % 2 == 0 ? await_spreading() : std::nullopt);
    const Instant struck = stage_.world.now();
    const std::optional<Path> under_way = job.unsettled;
    cluster.inflict(fault, victim, other, 12s);
    pass(recovery_limit(fault));
    if (fault >= scheduler_crash) return expect_survival(cluster);
    expect(job.iterating > 1, "recovery: the run isn't iterating again after {} s", to_seconds(recovery_limit(fault)));
    finish(cluster);
    check_rework(job, fault, struck, under_way);
  }

  /// One cut parts the machines into two groups, of which one may lack the store. That costs one attempt, and no work
  /// unless all the holders of a piece are in such a group.
  void partition() {
    const int workers = random_.between(4, 10);
    Cluster cluster(stage_, workers, /*tight=*/true);
    stage_.round_trip_us = 0;
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(12s));
    const auto [inside, outside] = random_edge(seed_ % 64 == 12 ? await_spreading() : std::nullopt);
    std::set<Party> some{inside};
    for (Party party = 0; party < workers; ++party) {
      if (party != outside && random_.chance(0.5)) some.insert(party);
    }
    const bool from_store_too = random_.chance(0.5);
    const Instant struck = stage_.world.now();
    cluster.part(some, from_store_too, 90s);
    pass(recovery_limit(pair_cut));
    const Job& job = stage_.jobs[0];
    expect(job.iterating > 1, "recovery: the run isn't iterating 5 s after a partition");
    finish(cluster);
    expect(stage_.etcd.runs.at(1).failures.size() == 1, "recovery: a partition cost {} attempts",
           stage_.etcd.runs.at(1).failures.size());
    if (!from_store_too) check_undone(job, struck);
  }

  /// Connections that stand still in full queues cost no attempt, and a cut among them is noticed as soon as ever.
  void crowding() {
    Cluster cluster(stage_, random_.between(3, 6), /*tight=*/true);
    stage_.round_trip_us = 0;
    cluster.submit(long_job(random_), 0s);
    pass(4s + up_to(4s));
    for (int64_t jams = random_.between(2, 6); jams > 0; --jams) {
      const auto jam = stage_.jams.insert(random_edge(std::nullopt));
      stage_.world.after(4s + up_to(8s), [this, jam] { stage_.jams.erase(jam); });
      pass(up_to(3s));
    }
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    const bool is_cut = random_.chance(0.5);
    if (is_cut) {
      const auto [victim, other] = random_edge(std::nullopt);
      cluster.inflict(pair_cut, victim, other, 12s);
      pass(recovery_limit(pair_cut));
      expect(stage_.jobs[0].iterating > 1, "recovery: the run isn't iterating 5 s after a cut among crowded links");
    }
    finish(cluster);
    expect(record.failures.size() == (is_cut ? 1 : 0), "recovery: crowded links cost an attempt");
  }

  /// The first job's first attempt goes on taking checkpoints, and is its last.
  void expect_survival(Cluster& cluster) {
    const Job& job = stage_.jobs[0];
    const std::optional<Path> unsettled = job.unsettled;
    pass(5s);
    expect(!unsettled || job.unsettled != unsettled || has_ended(stage_.etcd.runs.at(1).state),
           "adoption: a checkpoint is never settled");
    finish(cluster);
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(record.attempts == 1 && record.failures.empty() && job.redone.empty(),
           "adoption: the run took {} attempts, and did {} iterations twice", record.attempts, job.redone.size());
  }

  /// One scheduler after another fails, often in the middle of adopting, and nothing else does.
  void succession() {
    Cluster cluster(stage_, random_.between(3, 5));
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(20s));
    for (int64_t faults = random_.between(1, 4); faults > 0; --faults) {
      const Duration lasting = up_to(random_.among<Duration>({1s, 5s, 8s}));
      const size_t terms = stage_.terms.size();
      cluster.inflict(random_.among({scheduler_crash, scheduler_pause, etcd_fails}), 0, 0, lasting);
      for (const Instant end = stage_.world.now() + lasting;
           stage_.terms.size() == terms && stage_.world.now() < end;) {
        pass(10ms);
      }
      pass(up_to(random_.among<Duration>({300ms, 2s})));
    }
    pass(10s);
    expect_survival(cluster);
  }

  /// Any programs lose their scheduler again and again, with other faults before and while they are adopted.
  void interregnum() {
    stage_.round_trip_us = 0;
    if (random_.chance(0.25)) stage_.log_backlog_bytes = random_.between(100, 2000);
    const int workers = random_.between(2, 6);
    Cluster cluster(stage_, workers);
    const auto hazards = [](Random& random) { return generate_hazards(random, /*endless=*/false); };
    cluster.submit(random_.chance(0.5) ? timed_job(random_) : random_job(random_), 0s);
    cluster.submit(random_job(random_, hazards), up_to(4s));
    const auto harm = [&](Feature fault, Duration most) {
      const Party victim = random_.below(workers);
      cluster.inflict(fault, victim, (victim + 1) % workers, up_to(most));
      pass(up_to(random_.among<Duration>({20ms, 500ms, 3s})));
    };
    for (int64_t rounds = random_.between(1, 6); rounds > 0; --rounds) {
      pass(up_to(4s));
      if (random_.chance(0.25)) harm(store_outage, 10s);
      if (random_.chance(0.25)) harm(worker_crash, 500ms);
      if (random_.chance(0.1)) {
        const Duration lasting = up_to(40s);
        cluster.lose_majority(lasting);
        pass(lasting);
      } else {
        harm(random_.among({scheduler_crash, scheduler_crash, scheduler_pause, scheduler_deposed, etcd_fails}), 4s);
      }
      if (random_.chance(0.5)) harm(static_cast<Feature>(random_.between(int(worker_crash), int(etcd_fails))), 4s);
    }
    finish(cluster);
  }

  /// Workers have much to repeat, over slow links, and schedulers collect the store or fail meanwhile.
  void long_replays() {
    stage_.round_trip_us = 0;
    stage_.uplink_latency = 60ms;
    stage_.limits = {.log_piece_bytes = 16};
    stage_.log_backlog_bytes = 1 << 20;
    Cluster cluster(stage_, random_.between(2, 4));
    cluster.submit(timed_job(random_), 0s);
    cluster.submit(snapshots_job(random_), 0s);
    pass(2s + up_to(4s));
    const Duration lasting = 12s + up_to(8s);
    cluster.lose_majority(lasting);
    pass(lasting);
    for (int64_t faults = random_.between(0, 3); faults > 0; --faults) {
      pass(500ms + up_to(1s));
      cluster.inflict(scheduler_deposed, 0, 0, 0s);
    }
    finish(cluster);
  }

  /// A scheduler that is cut off hands over, once. One whose workers or store are gone for everyone stays.
  void stranding() {
    const int workers = random_.between(3, 5);
    Cluster cluster(stage_, workers);
    cluster.post_lookouts();
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(6s));
    const bool stranded = random_.chance(0.75);
    if (stranded) {
      const bool known_alive = cluster.strand_scheduler(60s);
      pass(10s);
      const Job& job = stage_.jobs[0];
      const bool adopted = outcome_.coverage.has(Feature::adopted);
      expect(cluster.handovers() > 0 && (adopted || stage_.epochs.at({1, job.iterating}) > 1),
             "recovery: the run isn't iterating under another scheduler after 10 s");
      if (known_alive) expect_survival(cluster);
    } else {
      outcome_.coverage.note(workers_gone);
      const Feature fault = random_.among({worker_crash, worker_pause, full_cut, store_outage});
      for (Party worker = 0; worker < workers; ++worker) cluster.inflict(fault, worker, 0, 20s);
    }
    finish(cluster);
    expect(cluster.handovers() == (stranded ? 1 : 0), "flap: there were {} handovers", cluster.handovers());
  }

  /// A long run makes way, widens, or leaves a slow machine. Mostly a fault strikes as it does.
  void moving() {
    const Feature kind = random_.among({set_aside, widened, left_straggler});
    const int workers = kind == left_straggler ? 5 : 3;
    Cluster cluster(stage_, workers, /*tight=*/true);
    Job job = long_job(random_);
    if (kind == widened) cluster.inflict(worker_crash, 1, 0, 10s);
    if (kind == widened) cluster.inflict(worker_crash, 2, 0, 10s);
    stage_.round_trip_us = 0;
    stage_.work_divides = kind == widened;
    cluster.submit(std::move(job), 0s, "ann");
    pass(10s);
    if (kind == set_aside) cluster.submit(timed_job(random_), 0s, "bob");
    if (kind == left_straggler) stage_.slow_machine = second_busy_machine();

    const Instant deadline = stage_.world.now() + (kind == set_aside ? 5s : 15s);
    while (stage_.stops == 0 && stage_.world.now() < deadline) pass(1ms);
    expect(stage_.stops > 0, "move: the run stays where it is");
    if (random_.chance(0.3)) {
      pass(deadline - stage_.world.now());
      check_move(kind);
    } else {
      pass(up_to(random_.among<Duration>({10ms, 300ms, 2s})));
      const auto fault = static_cast<Feature>(random_.between(int(worker_crash), int(etcd_fails)));
      const Party victim = random_.below(workers);
      cluster.inflict(fault, victim, (victim + 1) % workers, up_to(8s));
      outcome_.coverage.note(fault_in_move);
    }
    finish(cluster);
  }

  /// Two long runs that don't fit together take turns. Neither loses work, and neither waits for longer than is stated.
  void turns() {
    Cluster cluster(stage_, 3, /*tight=*/true);
    stage_.round_trip_us = 0;
    Job second = awkward_job(random_);
    const bool stays_put = random_.chance(0.3);
    if (stays_put) second.options.checkpoint_every = 0;
    cluster.submit(awkward_job(random_), 0s, "ann");
    cluster.submit(std::move(second), 5s + up_to(20s), "bob");
    std::map<coordinator::RunId, Instant> last_had_room;
    for (const Instant deadline = stage_.world.now() + kPatience; !cluster.done(); pass(100ms)) {
      expect(stage_.world.now() < deadline, "hang: a run doesn't end");
      for (const auto& [id, record] : stage_.etcd.runs) {
        const Instant since = last_had_room.try_emplace(id, stage_.world.now()).first->second;
        if (!record.takes_turns() || (stays_put && id == 2)) last_had_room[id] = stage_.world.now();
        const double waited = to_seconds(stage_.world.now() - since);
        expect(waited <= record.seconds.execute + to_seconds(kMostWaitForATurn), "wait: run {} has waited for {:.1f} s",
               id, waited);
      }
    }
    finish(cluster);
    for (const auto& [id, record] : stage_.etcd.runs) {
      const size_t redone = stage_.jobs[id - 1].redone.size();
      expect(redone <= kMostRedoneAMove * (record.attempts - 1), "move: {} iterations are done twice in {} attempts",
             redone, record.attempts);
      outcome_.coverage.note(took_turns, record.attempts > 2);
    }
  }

  /// The store stops taking checkpoints while two users want the same workers, whose plans may leave no room for
  /// copies. Both runs end, and without a fault no work is lost.
  void refusal() {
    if (random_.chance(0.7)) stage_.worker_memory_bytes = 6 << 20;
    stage_.round_trip_us = 0;
    Cluster cluster(stage_, 3, /*tight=*/true);
    cluster.submit(long_job(random_), 0s, "ann");
    cluster.submit(timed_job(random_), 8s, "bob");
    pass(up_to(11s));
    stage_.store.refuses_pieces = true;
    if (random_.chance(0.5)) stage_.world.after(up_to(1min), [this] { stage_.store.refuses_pieces = false; });
    const int64_t faults = random_.between(0, 2);
    for (int64_t fault = 0; fault < faults; ++fault) {
      pass(up_to(8s));
      const Party victim = random_.below(3);
      cluster.inflict(random_.among({cancel_asked, cancel_asked, worker_crash, worker_pause, scheduler_crash}), victim,
                      0, up_to(8s));
    }
    finish(cluster);
    for (const auto& [id, record] : stage_.etcd.runs) {
      const size_t redone = stage_.job_of(id).redone.size();
      expect(faults > 0 || (record.given_up.empty() && redone <= kMostRedoneAMove * (record.attempts - 1)),
             "move: with no fault, run {} does {} iterations twice", id, redone);
    }
  }

  /// The status says what a crash then costs, and a row of short loops keeps its work.
  void exposure() {
    Cluster cluster(stage_, 4, /*tight=*/true);
    stage_.round_trip_us = 0;
    cluster.submit(awkward_job(random_), 0s, "ann");
    pass(4s + up_to(30s));
    if (random_.chance(0.5)) {
      cluster.inflict(scheduler_crash, 0, 0, 1s);
      pass(10s);
    }
    std::optional<coordinator::Reply> reply;
    stage_.terms.back()->call({{"ann"}, coordinator::call::Watch{1}}, [&](auto answer) { reply = std::move(answer); });
    const Instant asked = stage_.world.now();
    cluster.inflict(worker_crash, random_edge(std::nullopt).first, 0, 1s);
    finish(cluster);
    const Job& job = stage_.jobs[0];
    const double stated = std::get<coordinator::RunView>(reply.value()).work_at_risk.value().any;
    const auto was_done = [&](const Path& path) { return job.first_done.at(path) <= asked; };
    const double redone = to_seconds(job.iteration_time * std::ranges::count_if(job.redone, was_done));
    // A checkpoint that is taken, and doesn't yet count, may serve all the same.
    expect(redone <= stated + 0.5 && stated <= redone + 1 + std::min(*job.options.checkpoint_every, 3.0),
           "risk: the status gave {:.1f} s, and {:.1f} s were done twice", stated, redone);
    const bool is_a_row = job.program.graph.loops.size() > 3;
    expect(!is_a_row || redone <= *job.options.checkpoint_every, "rework: {:.1f} s of short loops are done twice",
           redone);
    outcome_.coverage.note(risk_was_true);
  }

  /// A crash late in a row of loops costs an interval, though none of them is worth a checkpoint.
  void long_row() {
    Cluster cluster(stage_, random_.between(2, 4), /*tight=*/true);
    stage_.round_trip_us = 0;
    cluster.submit(row_job(random_), 0s);
    const Job& job = stage_.jobs[0];
    for (const size_t done = random_.between(150, 270); job.first_done.size() < done; pass(10ms))
      expect(stage_.world.now() < Instant() + kPatience, "hang: a run doesn't end");
    cluster.inflict(worker_crash, random_edge(std::nullopt).first, 0, 1s);
    finish(cluster);
    const double redone = to_seconds(job.iteration_time * std::ssize(job.redone));
    expect(redone <= *job.options.checkpoint_every, "rework: {:.1f} s of a row of loops are done twice", redone);
    outcome_.coverage.note(row_skipped, job.iterating > 1);
  }

  /// A later loop's values wait for an earlier loop through any fault, and those that have no room are made again.
  void overtaking() {
    stage_.round_trip_us = 0;
    stage_.policy = {.max_waiting_saves_bytes = random_.among<uint64_t>({3000, 1 << 20})};
    if (seed_ % 256 == 191) stage_.log_backlog_bytes = 20'000;
    Cluster cluster(stage_, 3);
    cluster.submit(overtaking_job(), 0s);
    for (int64_t faults = random_.between(0, 3); faults > 0; --faults) {
      pass(up_to(8s));
      const Party victim = random_.below(3);
      if (random_.chance(0.5)) cluster.inflict(worker_crash, victim, 0, 1s);
      const auto fault = static_cast<Feature>(random_.between(int(worker_crash), int(etcd_fails)));
      cluster.inflict(fault, victim, (victim + 1) % 3, up_to(4s));
    }
    finish(cluster);
    const auto is_for_saves = [](const auto& failure) { return failure.cause.starts_with("more logged or saved"); };
    outcome_.coverage.note(saved_again, std::ranges::any_of(stage_.etcd.runs.at(1).failures, is_for_saves));
  }

  /// One run crashes the worker that it shares with another, which waits no longer than is stated and doesn't fail,
  /// even if an unrelated crash strikes while it is tried alone.
  void poisoning() {
    stage_.policy = {.runs_per_worker = 2, .max_fruitless_attempts = 3};
    Cluster cluster(stage_, 1);
    const size_t culprit = random_.below(2);
    for (size_t index = 0; index < 2; ++index) {
      Job job = long_job(random_);
      job.options.checkpoint_every = 0;
      job.crashes_workers = index == culprit;
      cluster.submit(std::move(job), index * 1s);
    }
    const auto has_part = [&](size_t job) {
      const auto is_its = [&](const auto& part) { return &stage_.job_of(part.first.run) == &stage_.jobs[job]; };
      return stage_.nodes[0]->alive() && std::ranges::any_of(stage_.nodes[0]->parts(), is_its);
    };
    const Duration fuse = 3s + up_to(20s);
    Duration burnt{}, alone{}, waited{};
    bool is_unlucky = random_.chance(0.5);
    const auto is_over = [](const auto& run) { return has_ended(run.second.state); };
    for (; std::ranges::count_if(stage_.etcd.runs, is_over) < 2; pass(100ms)) {
      expect(stage_.world.now() < Instant() + kPatience, "hang: a run doesn't end");
      burnt = has_part(culprit) ? burnt + 100ms : 0s;
      alone = has_part(1 - culprit) && !has_part(culprit) ? alone + 100ms : 0s;
      waited =
          stage_.nodes[0]->parts().size() == 1 && std::ranges::none_of(stage_.etcd.runs, is_over) ? waited + 100ms : 0s;
      expect(waited <= coordinator::kLongestWaitForSuspects, "wait: a run waits too long behind a suspect");
      if (burnt >= fuse || (alone >= 5s && std::exchange(is_unlucky, false)))
        cluster.inflict(worker_crash, 0, 0, 200ms);
    }
  }

  /// A whole machine dies; or its partner too; or all workers and the scheduler.
  void outage() {
    Cluster cluster(stage_, random_.between(4, 6));
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(12s));
    const Job& job = stage_.jobs[0];
    const Party first = random_edge(random_.chance(0.5) ? await_spreading() : std::nullopt).first;
    if (job.program.graph.loops.size() == 1) {
      expect(stage_.store.claims() <= 3, "disk: the store has {} checkpoints of one loop", stage_.store.claims());
    }
    const Feature extent = random_.among({machine_lost, machine_lost, partner_lost_too, power_lost});
    const auto machine_of = [&](Party party) { return stage_.nodes[party]->machine(); };
    const Party workers = std::ssize(stage_.nodes);
    Party partner = first;
    for (Party step = 0; step < workers && machine_of(partner) == machine_of(first); ++step)
      partner = (partner + 1) % workers;
    const Instant struck = stage_.world.now();
    for (Party party = 0; party < workers; ++party) {
      const bool is_partner = extent == partner_lost_too && machine_of(party) == machine_of(partner);
      if (extent == power_lost || is_partner || machine_of(party) == machine_of(first)) {
        cluster.inflict(worker_crash, party, 0, 12s);
      }
    }
    if (extent == power_lost) cluster.inflict(scheduler_crash, 0, 0, 12s);
    outcome_.coverage.note(extent);
    finish(cluster);
    if (extent == machine_lost && machine_of(partner) != machine_of(first)) check_rework(job, worker_crash, struck);
  }

  /// A rack costs no more work than a machine, however the ranks lie in the racks, and with no help from the store.
  void loss_of_a_rack() {
    stage_.racks = {"r0", "r0", "r1"};
    for (int64_t more = random_.between(1, 6); more > 0; --more)
      stage_.racks.insert(stage_.racks.begin() + random_.below(4), fmt::format("r{}", random_.below(4)));
    stage_.round_trip_us = 0;
    stage_.store.refuses_pieces = true;
    Cluster cluster(stage_, std::ssize(stage_.racks), /*tight=*/true);
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(12s));
    const std::string rack = stage_.racks[random_edge(random_.chance(0.5) ? await_spreading() : std::nullopt).first];
    const Instant struck = stage_.world.now();
    for (Party party = 0; party < std::ssize(stage_.racks); ++party) {
      if (stage_.racks[party] == rack) cluster.inflict(worker_crash, party, 0, 12s);
    }
    outcome_.coverage.note(rack_lost);
    finish(cluster);
    check_rework(stage_.jobs[0], worker_crash, struck);
  }

  /// It frees the workers within a second, and saves the work that was done.
  void cancellation() {
    Cluster cluster(stage_, random_.between(3, 5));
    const auto is_brisk = [](const Job& job) {
      return job.program.graph.loops.size() == 1 && job.iteration_time < 200ms;
    };
    Job drawn = timed_job(random_);
    for (const bool brisk = random_.chance(0.5); brisk && !is_brisk(drawn);) drawn = timed_job(random_);
    cluster.submit(std::move(drawn), 0s);
    pass(4s + up_to(12s));
    const Job& job = stage_.jobs[0];
    const auto is_cancelled = [&] { return stage_.etcd.runs.at(1).state == coordinator::RunState::cancelled; };
    int64_t done = 0;
    cluster.inflict(cancel_asked, 0, 0, 0s);
    for (; stage_.etcd.runs.at(1).state == coordinator::RunState::running; pass(1ms)) done = std::ssize(job.first_done);
    pass(980ms);
    for (const Node* node : stage_.nodes) expect(!node->parts().contains({1, 1}), "free: a cancelled run computes on");
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    if (is_cancelled() && is_brisk(job)) {
      const auto saved = stage_.store.read(record.detail).checkpoints;
      expect(!saved.empty() && saved.back().name.iteration >= done, "saved: a cancelled run loses work");
      outcome_.coverage.note(saved_on_cancel);
    }
    finish(cluster);
  }

  /// One fault, just before or after a cancel, costs no more work than at any other time.
  void troubled_cancellation() {
    Cluster cluster(stage_, random_.between(3, 5));
    cluster.submit(timed_job(random_), 0s);
    pass(4s + up_to(8s));
    const Feature fault = random_.among(
        {worker_crash, worker_pause, full_cut, store_outage, scheduler_crash, scheduler_pause, scheduler_deposed});
    const Party victim = random_edge(std::nullopt).first;
    const Instant struck = stage_.world.now();
    cluster.inflict(cancel_asked, 0, 0, 0s);
    if (random_.chance(0.7)) {
      while (stage_.etcd.runs.at(1).state == coordinator::RunState::running) pass(1ms);
      pass(up_to(random_.among<Duration>({20ms, 300ms, 1s})));
    }
    cluster.inflict(fault, victim, 0, 8s);
    finish(cluster);
    check_undone(stage_.jobs[0], struck);
  }

  /// A run gets the first workers that join, which may be any.
  std::string second_busy_machine() const {
    std::vector<std::string> machines;
    for (const Node* node : stage_.nodes) {
      if (!node->parts().empty()) machines.push_back(node->machine());
    }
    return machines.at(1);
  }

  void check_move(Feature kind) {
    const coordinator::RunRecord& record = stage_.etcd.runs.at(1);
    expect(record.moves.size() == 1 && record.failures.empty() && record.strikes == 0,
           "move: there are {} moves and {} failures on record", record.moves.size(), record.failures.size());
    const Job& job = stage_.jobs[0];
    if (kind == set_aside) {
      expect(stage_.jobs[1].iterating > 0, "move: the other user's run hasn't started after 5 s");
      expect(job.iterating == 1 || stage_.jobs[1].iterating > 1, "move: a run that was set aside didn't wait");
      const std::vector<coordinator::Checkpoint>& saved = stage_.saved_when_queued[1];
      expect(std::ranges::any_of(saved, [&](const auto& kept) { return kept.name == stage_.last_taken.at(1); }),
             "move: a run is set aside, and its last checkpoint isn't durable");
    } else {
      expect(job.iterating == 2 && record.workers >= 3, "move: attempt {} has {} workers", job.iterating,
             record.workers);
      for (const Node* node : stage_.nodes) {
        expect(node->machine() != stage_.slow_machine || node->parts().empty(), "move: the run is on the slow machine");
      }
    }
    outcome_.coverage.note(kind);
  }

  /// Stops just as some worker begins to write a copy to its partner or the store, if one does in time.
  std::optional<Party> await_spreading() {
    stage_.spreading.reset();
    // Later, a timed job may be in its last iteration, where a leader has finished and no fault of it matters.
    const Instant deadline = Instant() + 16s;
    while (!stage_.spreading && stage_.world.now() < deadline) stage_.world.step();
    outcome_.coverage.note(struck_while_spreading, stage_.spreading.has_value());
    return stage_.spreading;
  }

  /// Two workers that exchange packets.
  std::pair<Party, Party> random_edge(std::optional<Party> from) {
    std::vector<std::pair<Party, Party>> edges;
    for (const Node* node : stage_.nodes) {
      if (from && node->party() != from) continue;
      for (const auto& [attempt, part] : node->parts()) {
        for (const auto& [rank, peer] : part->peers()) edges.emplace_back(node->party(), peer.node->party());
      }
    }
    return random_.among(edges);
  }

  static double allowed_intervals(const Job& job) {
    return job.program.graph.loops.size() * *job.options.checkpoint_every * kIntervalsPerLevel;
  }

  static void limit_redone(const Job& job, std::string_view check, size_t iterations, double allowed) {
    const double iteration = to_seconds(job.iteration_time);
    expect(iterations * iteration <= allowed,
           "{}: {:.2f} s is done twice, with {} levels, iterations of {:.2f} s and an interval of {} s", check,
           iterations * iteration, job.program.graph.loops.size(), iteration, *job.options.checkpoint_every);
  }

  /// However long an iteration is, the run may have to do one again.
  static void check_undone(const Job& job, Instant struck) {
    const auto was_before_fault = [&](const Path& path) { return job.first_done.at(path) <= struck; };
    limit_redone(job, "undone", std::ranges::count_if(job.redone, was_before_fault),
                 std::max(allowed_intervals(job), to_seconds(job.iteration_time)));
  }

  void check_rework(const Job& job, Feature fault, Instant struck, const std::optional<Path>& under_way = {}) {
    const size_t depth = job.program.graph.loops.size();
    const double interval = *job.options.checkpoint_every;
    const double iteration = to_seconds(job.iteration_time);
    const double intervals = allowed_intervals(job);
    check_undone(job, struck);

    // A worker that goes silent as it saves looks like a slow store, for which a loop must not wait. So the others may
    // finish the iteration after that checkpoint, as well as the one before it, where iterations are so long that
    // each has a checkpoint. One that is cut off in one direction can take part in an iteration more than it saves.
    const bool worker_silent = fault > worker_crash;
    const auto is_redone = [&](const std::optional<Path>& path) { return std::ranges::count(job.redone, path) > 0; };
    const bool excused =
        worker_silent && ((iteration > intervals && is_redone(job.unsettled)) ||
                          (fault == one_way_cut && iteration > depth * interval && is_redone(under_way)));
    limit_redone(job, "rework", job.redone.size() - (excused ? 1 : 0), intervals + iteration);
    const double outer_trips = job.truth.instances[0].at(0).trips;
    outcome_.coverage.note(long_flat_loop, depth == 1 && iteration > interval);
    outcome_.coverage.note(long_outer_loop, depth > 1 && outer_trips <= 5);
  }

  const uint64_t seed_;
  Outcome outcome_;
  Stage stage_;
  Random& random_ = stage_.random;
};

}  // namespace

Outcome run_trial(uint64_t seed) { return Trial(seed).run(); }

bool is_expected(Feature feature, uint64_t seed) {
  const auto among = [&](std::initializer_list<Feature> features) { return std::ranges::count(features, feature) > 0; };
  if (seed >= kFirstWithReshuffles)
    return feature >= uneven_teams || among({shrunk_team, notice_given, resumed_by_user});
  if (seed >= kFirstWithAbsence) return among({let_go, notice_given, adopted, restarted_quick});
  if (seed >= kFirstWithKeptPlans) return among({shrunk_team, guest_rank, notice_given, adopted_resumed});
  if (seed >= kFirstWithClaims) return feature <= etcd_fails;
  if (seed >= kFirstWithTeams) return feature <= etcd_fails || among({lent, adopted, restarted_quick, saved_on_cancel});
  if (seed >= kFirstWithRacks) return among({rack_lost, struck_while_spreading, restarted_quick});
  if (seed >= kFirstRefusal) return among({piece_not_saved, cancelled, adopted, restarted_quick});
  return feature < lent;
}

}  // namespace loomsplit::sim::cluster
