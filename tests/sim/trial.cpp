#include "sim/trial.h"

#include <fmt/format.h>

#include <algorithm>

#include "graph/text.h"
#include "partition/explain.h"
#include "partition/simplify/groups.h"
#include "partition/verify.h"
#include "sim/arrays/any_layout.h"
#include "sim/arrays/author.h"
#include "sim/attempt.h"
#include "sim/coverage.h"
#include "sim/descents.h"
#include "sim/hazards.h"
#include "sim/rows.h"
#include "sim/stencils.h"

namespace loomsplit::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMaxOperations = 20'000;
constexpr uint64_t kMaxHazardOperations = 2000;
constexpr uint64_t kMaxEvents = 3'000'000;
constexpr int kMaxWorkers = 20;
constexpr int kMostGivenDevices = 9;
/// From this seed on, pieces are cut for machines that lag.
constexpr uint64_t kWithLags = 4'000'000'000;

partition::LinkCost random_link(Random& random) {
  return {.latency_us = random.among({0.5, 2.0, 10.0, 100.0, 5000.0}),
          .message_us = random.among({0.01, 0.2, 6.0, 50.0})};
}

/// What a graph whose plan doesn't fit is compiled for, the second or third time.
partition::Target low_memory(partition::Target target, size_t further_tries) {
  target.spare_bytes = 0;
  if (further_tries > 1) target.between_machines = partition::kSharedMemory;
  return target;
}

/// Plays the scheduler.
class Trial {
 public:
  Trial(uint64_t seed, Subject subject)
      : subject_(subject),
        world_(seed),
        random_(world_.random()),
        routes_(seed),
        widths_(~seed),
        hazardous_(subject == Subject::loops && seed % 5 == 0),
        endless_(hazardous_ && seed % 10 == 0),
        is_grouped_(seed % 7 == 3 || seed % 7 == 4),
        has_lags_(seed >= kWithLags) {}

  Outcome run(const GivenProgram* given = nullptr) && {
    try {
      given != nullptr ? adopt(*given) : choose_program();
      group_program();
      if (subject_ == Subject::arrays || subject_ == Subject::idle)
        arrays::check_any_layout(program_, truth_, random_, outcome_.coverage);
      const uint64_t events = run_attempt({}, std::nullopt);
      store_.clear();
      for (int64_t crashes = random_.between(1, 3); crashes >= 0; --crashes) {
        const Orders orders{.resumes = choose_resumes(store_, random_),
                            .checkpoint_every = random_.among<Duration>({1us, 50us, 1ms, 10ms})};
        run_attempt(orders, crashes > 0 ? std::optional(random_.below(events)) : std::nullopt);
      }
    } catch (const std::exception& error) {
      outcome_.violation = error.what();
      outcome_.story = fmt::format("{}\n{}\n{}", to_string(program_.graph), diary_,
                                   plan_ ? partition::explain_text(*plan_) : "There is no plan.\n");
    }
    return std::move(outcome_);
  }

 private:
  void choose_program() {
    std::optional<Truth> truth;
    while (!truth || (truth->operations < 10 && subject_ != Subject::idle)) {
      program_ = hazardous_                       ? generate_hazards(random_, endless_)
                 : subject_ == Subject::arrays    ? arrays::generate(random_)
                 : subject_ == Subject::idle      ? arrays::generate_idle(random_)
                 : subject_ == Subject::rows      ? generate_rows(random_)
                 : subject_ == Subject::halos     ? generate_stencils(random_)
                 : subject_ == Subject::forecasts ? generate_descent(random_)
                                                  : generate(random_);
      truth = find_truth(program_, hazardous_ ? kMaxHazardOperations : kMaxOperations);
    }
    truth_ = std::move(*truth);
    note_graph(program_.graph, outcome_.coverage);
  }

  void adopt(const GivenProgram& given) {
    program_ = given.program;
    program_.devices = random_.between(2, kMostGivenDevices);
    truth_ = given.truth;
    given_workers_ = given.workers;
  }

  /// These programs' rows are short, so some get groups of single loops. The truth is then that of the grouped graph,
  /// once a user couldn't tell it from the other.
  void group_program() {
    const partition::Grouping eager{.loops = 0.5, .loop_nanoseconds = 1e-3};
    std::optional<Graph> grouped = partition::group_loops(program_.graph, is_grouped_ ? eager : partition::Grouping{});
    if (!grouped) return;
    program_.graph = *std::move(grouped);
    const Truth written = std::exchange(truth_, *find_truth(program_, UINT64_MAX));
    const auto seen = [&](const Truth& truth) {
      std::vector<std::string> texts{truth.fault ? truth.fault->error : ""};
      for (const auto& [name, array] : truth.outputs) texts.push_back(name + array.data);
      for (const auto& [name, path, data] : truth.logs)
        texts.push_back(program_.graph.strings[name] + describe(program_.graph, path) + data);
      return texts;
    };
    expect(seen(truth_) == seen(written), "groups: they change the program's outputs, log or failure");
  }

  partition::Target wide_target(uint32_t most) {
    const bool has_teams = most > partition::kMaxRanks;
    const uint32_t on_each = has_teams ? 128 : 8;
    partition::Target target{.spare_bytes = random_.among<uint64_t>({0, 3000})};
    const int64_t workers = most - random_.between(0, 8);
    for (uint32_t rank = 1; rank < workers; ++rank) target.machines.push_back(rank / on_each);
    return in_teams(target, has_teams ? 32 : 1);
  }

  partition::Target random_target() {
    partition::Target target{.within_machine = random_link(random_), .between_machines = random_link(random_)};
    const int most = random_.chance(0.15) ? kMaxWorkers : program_.devices;
    const bool is_alone = subject_ == Subject::forecasts && random_.chance(0.3);
    const int workers = is_alone ? 1 : random_.chance(0.55) ? program_.devices : random_.between(1, most);
    const double new_machine = random_.among({0.0, 0.3, 1.0});
    for (int rank = 1; rank < workers; ++rank) {
      target.machines.push_back(target.machines.back() + random_.chance(new_machine));
    }
    if (target.machine_count() == 1 && target.within_machine.latency_us < 5)
      target.within_machine = partition::kSharedMemory;
    if (plan_ && random_.chance(0.15))
      target.memory_bytes = plan_->workers[0].memory.without_overhead() * random_.fraction();
    if (random_.chance(0.5)) target.spare_bytes = random_.among({0, 0, 300, 3000, 30000});
    if (random_.chance(0.5)) target.most_gathered_bytes = 0;
    if (subject_ == Subject::idle) target.use_every_worker = random_.chance(0.5);
    // On such a machine, short rows get the treatment of large arrays.
    const partition::MachineSpeed cramped{.core_cache_bytes = 8, .shared_cache_bytes = 8, .core_bytes_a_ns = 1e-6};
    const bool has_passes = subject_ == Subject::rows || subject_ == Subject::halos || subject_ == Subject::arrays;
    if (has_passes && random_.chance(0.5)) target.speeds.assign(target.machine_count(), cramped);
    if (subject_ == Subject::forecasts && random_.chance(0.8)) {
      // With the larger caches, a pass becomes a pipeline.
      const double cache = random_.among({8, 16 << 10, 24 << 10});
      const partition::MachineSpeed speed{
          .core_cache_bytes = cache, .shared_cache_bytes = 8, .core_bytes_a_ns = is_alone ? 0.1 : 1e-3};
      target.spare_bytes = 30000;
      target.speeds.assign(target.machine_count(), speed);
    }
    // On such links, even a short row that settles is worth sending as its changes.
    if (has_passes && random_.chance(0.3)) target.between_machines = {.latency_us = 0.5, .byte_ns = 100};
    if (routes_.chance(0.4))
      target.routes[std::bit_ceil(target.machine_count())] = {routes_.among({1U, 2U, 3U, 32U}),
                                                              routes_.among({2U, 8U})};
    // So a few workers get the treatment of hundreds.
    if (widths_.chance(0.3)) target.few_workers = widths_.among({2U, 3U, 5U});
    if (!plan_ && widths_.chance(0.4)) target.teams.assign(workers, widths_.among({3U, 16U}));
    if (has_lags_) {
      target.speeds.resize(target.machine_count());
      for (partition::MachineSpeed& speed : target.speeds) speed.pace = random_.among({1.0, 1.0, 0.83, 0.48, 0.16});
    }
    return target;
  }

  bool is_made_for(const plan::Plan& plan, const partition::Target& target,
                   const partition::PassWatcher& watch = {}) const {
    const auto encoded = [](const plan::WorkerPlan& worker) { return plan::encode(worker); };
    return std::ranges::equal(plan.workers,
                              partition::partition(program_.graph, target, known_inputs(program_), watch).workers, {},
                              encoded, encoded);
  }

  /// The program lacks the loops that the compiler makes, so the reference runs the graph that they first appear in.
  void note_rounds(const plan::Plan& plan, const Graph& in_pieces) {
    const size_t written = program_.graph.loops.size();
    truth_.instances.resize(written);
    if (plan.loops.size() == written) return;
    const Truth pieces = truth_of_pieces({in_pieces, program_.inputs}, plan.graph.loops);
    truth_.instances.insert(truth_.instances.end(), pieces.instances.begin() + written, pieces.instances.end());
  }

  void replan() {
    const partition::Target target = given_workers_ ? wide_target(*given_workers_) : random_target();
    diary_ += fmt::format("Attempt {} on machines {}\n", ++outcome_.attempts, fmt::join(target.machines, " "));
    plan_.reset();
    std::vector<Graph> in_pieces;
    const auto watch = [&](std::string_view pass, const Graph& graph) {
      if (pass == "expand") in_pieces.push_back(graph);
    };
    plan::Plan plan = partition::partition(program_.graph, target, known_inputs(program_), watch);
    partition::verify(plan);
    // A try without pipelines may come between, so the graph is that of the compile which gives the plan again.
    size_t tries = std::min<size_t>(in_pieces.size() - 1, 2);
    while (tries > 0 && !is_made_for(plan, low_memory(target, tries), watch)) --tries;
    note_rounds(plan, tries > 0 ? in_pieces.back() : in_pieces.front());
    if (random_.chance(0.05)) expect(is_made_for(plan, target), "plan: the same graph and target give another plan");
    plan_ = std::make_shared<plan::Plan>(std::move(plan));
    note_plan(*plan_, target, outcome_.coverage);
  }

  /// Returns the number of events that it took.
  uint64_t run_attempt(Orders orders, std::optional<uint64_t> crash_after) {
    replan();
    orders.plan = plan_;
    orders.endless = endless_;
    for (const auto& [loop, path, iteration] : orders.resumes) {
      diary_ += fmt::format("  resumes loop {} at '{}' from {}\n", loop, describe(program_.graph, path), iteration);
    }
    Attempt attempt(world_, program_, truth_, orders, store_, outcome_.coverage);
    uint64_t events = 0;
    for (; events != crash_after && !attempt.over() && world_.step(); ++events) {
      expect(events < kMaxEvents, "hang: the workers keep busy without finishing");
    }
    outcome_.events += events;
    if (events == crash_after) {
      diary_ += "  crashes\n";
      outcome_.coverage.note(Feature::crash);
      attempt.check_so_far();
    } else {
      attempt.check_end();
      note_instances(*plan_, after_resuming(truth_, orders.resumes), outcome_.coverage);
    }
    return events;
  }

  Subject subject_;
  World world_;
  Random& random_;
  Random routes_;
  Random widths_;
  std::optional<uint32_t> given_workers_;
  const bool hazardous_;
  const bool endless_;
  const bool is_grouped_;
  const bool has_lags_;
  Program program_;
  Truth truth_;
  std::shared_ptr<const plan::Plan> plan_;
  CheckpointStore store_;
  std::string diary_;
  Outcome outcome_;
};

}  // namespace

Outcome run_trial(uint64_t seed, Subject subject) { return Trial(seed, subject).run(); }

Outcome run_trial(uint64_t seed, const GivenProgram& given) { return Trial(seed, Subject::arrays).run(&given); }

}  // namespace loomsplit::sim
