// `explain` and `show`, which need no cluster.
#include <fmt/format.h>

#include "base/parallel.h"
#include "cli/run_files.h"
#include "coordinator/service/json.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "kernels/share.h"
#include "partition/explain.h"
#include "partition/partition.h"

namespace loomsplit::cli {
namespace {

struct Arguments {
  std::filesystem::path graph;
  std::vector<std::string> inputs;
  TableArguments tables;
  std::optional<uint32_t> workers;
  std::optional<uint32_t> team;
  uint32_t machines = 1;
  uint32_t cores = std::min(processor_count(), partition::kMaxWorkers);
  double round_trip_us = 2 * partition::Target{}.between_machines.latency_us;
  double bandwidth = 1000 / partition::Target{}.between_machines.byte_ns;
  uint64_t memory_bytes = partition::Target{}.memory_bytes;
  std::string transport = "auto";
  std::string after;
  bool dot = false;
  bool json = false;
  bool pruned = false;
};

Json to_json(const partition::ParticipantFigures& participant) {
  return {{"rank", participant.rank},
          {"decisions_from", api::or_null(participant.decisions_from)},
          {"decisions_to", participant.decisions_to},
          {"progress_from", participant.progress_from},
          {"progress_to", api::or_null(participant.progress_to)},
          {"blocks", participant.blocks},
          {"gated_tasks", participant.gated_tasks}};
}

Json to_json(const partition::LoopFigures& loop) {
  Json participants = Json::array();
  for (const auto& participant : loop.participants) participants.push_back(to_json(participant));
  return {{"name", loop.name},
          {"parent", api::or_null(loop.parent)},
          {"window", loop.window},
          {"leader", loop.leader},
          {"participants", std::move(participants)},
          {"decision_hops", loop.decision_hops},
          {"progress_hops", loop.progress_hops},
          {"blocks", loop.blocks},
          {"values_per_iteration", loop.values_per_iteration},
          {"messages_per_iteration", loop.messages_per_iteration},
          {"bytes_per_iteration", loop.bytes_per_iteration},
          {"link_bytes_per_iteration", loop.link_bytes_per_iteration},
          {"halo_period", loop.halo_period},
          {"forecasts_sums", loop.forecasts_sums},
          {"pipelines", loop.pipelines},
          {"longest_leap", loop.longest_leap},
          {"control_edges", loop.control_edges},
          {"control_edges_on_data", loop.control_edges_on_data}};
}

Json to_json(const partition::Explanation& explanation) {
  Json workers = Json::array(), loops = Json::array();
  for (const partition::WorkerFigures& worker : explanation.workers) {
    workers.push_back(
        {{"rank", worker.rank},
         {"team", worker.team},
         {"operations", worker.operations},
         {"blocks", worker.blocks},
         {"peers", worker.peers},
         {"received_bytes", worker.received_bytes},
         {"memory_bytes", worker.memory.total()},
         {"array_bytes", worker.memory.inputs + worker.memory.slots + worker.memory.scratch + worker.memory.team}});
  }
  for (const auto& loop : explanation.loops) loops.push_back(to_json(loop));
  return {{"operations", explanation.operations},
          {"values_outside_loops", explanation.values_outside_loops},
          {"bytes_outside_loops", explanation.bytes_outside_loops},
          {"workers", std::move(workers)},
          {"loops", std::move(loops)}};
}

void print_after(const std::string& wanted, const Graph& source, const partition::Target& target,
                 const partition::KnownInputs& known) {
  std::vector<std::string> passes;
  partition::partition(source, target, known, [&](std::string_view pass, const Graph& graph) {
    if (passes.emplace_back(pass) == wanted) fmt::print("{}", to_string(graph));
  });
  require(std::ranges::count(passes, wanted) > 0, "there is no pass '{}'; they are {}", wanted,
          fmt::join(passes, ", "));
}

/// Machines of typical speed.
partition::Target imagine_cluster(const Arguments& arguments) {
  const uint32_t workers = arguments.workers.value_or(arguments.machines * arguments.cores);
  require(arguments.machines <= workers, "{} workers can't fill {} machines", workers, arguments.machines);
  partition::Target cluster{.machines = std::vector<uint32_t>(workers),
                            .use_every_worker = arguments.workers.has_value(),
                            .team = arguments.team};
  for (uint64_t rank = 0; rank < workers; ++rank) cluster.machines[rank] = rank * arguments.machines / workers;
  cluster.speeds.assign(arguments.machines, {.cores = arguments.cores});
  if (arguments.transport == "tcp") cluster.within_machine = partition::kLoopbackTcp;
  cluster.between_machines.latency_us = arguments.round_trip_us / 2;
  cluster.between_machines.byte_ns = 1000 / arguments.bandwidth;
  cluster.memory_bytes = arguments.memory_bytes;
  return cluster;
}

/// As the cluster would know them. Without them the plan is right, but may gather what it needn't.
partition::KnownInputs known_among(const arrays::Arrays& given, const Graph& graph) {
  partition::KnownInputs known;
  for (const uint32_t input : partition::inputs_worth_knowing(graph)) {
    const auto& [name, node] = graph.inputs[input];
    const auto found = given.find(name);
    if (found == given.end()) {
      fmt::print(stderr, "A run's plan also depends on the indices in the input '{}'. Give it with -i.\n", name);
      continue;
    }
    require(found->second.type == graph[node].type, "the input '{}' must be {}, but is {}", name,
            to_string(graph[node].type), to_string(found->second.type));
    known.emplace(input, found->second.data);
  }
  return known;
}

void explain(const Arguments& arguments) {
  const Graph source = read_graph_file(arguments.graph).graph, graph = prune(source);
  Inputs inputs = read_inputs(arguments.inputs, arguments.tables, source);
  inputs.read_files_here();
  const partition::KnownInputs known = known_among(inputs.arrays, graph);
  partition::CandidateSearch search(
      partition::first_workers(imagine_cluster(arguments), partition::most_workers(graph)));
  std::map<size_t, plan::Plan> plans;
  for (std::vector<size_t> round; !(round = search.next()).empty();) {
    for (const size_t index : round) {
      const partition::Target target = search.candidates()[index].target;
      const plan::Plan& plan = plans[index] = partition::partition(graph, target, known);
      search.learn(index, partition::predict(plan, target), plan.graph.nodes.size());
    }
  }
  const size_t chosen = partition::quickest(search.candidates());
  partition::Target target = search.candidates()[chosen].target;
  const plan::Plan& plan = plans.at(chosen);
  target.team = plan.largest_team();
  if (!arguments.after.empty()) return print_after(arguments.after, graph, target, known);
  if (arguments.dot) return fmt::print("{}", partition::explain_graphviz(plan));

  partition::PlacementReport placement =
      partition::report_placement(plan, target, search.candidates()[chosen].prediction);
  placement.add_alternatives(search.candidates());
  if (!arguments.json) return fmt::print("{}", partition::explain_text(plan, placement));
  Json json = to_json(partition::explain(plan, partition::in_teams(target, plan.largest_team()).machines));
  json["placement"] = Json::parse(coordinator::placement_json(placement));
  json["divided"] = Json::array();
  for (const auto& [type, parts, source, count] : plan.divided) {
    json["divided"].push_back({{"dtype", name_of(type.dtype)},
                               {"shape", type.shape},
                               {"parts", parts},
                               {"line", plan.graph.strings[source]},
                               {"count", count}});
  }
  fmt::print("{}\n", api::to_text(json));
}

void show(const Arguments& arguments) {
  const Graph graph = read_graph_file(arguments.graph).graph;
  fmt::print("{}", arguments.pruned ? to_string(prune(graph)) : to_string(graph));
}

}  // namespace

void add_graph_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, void (*action)(const Arguments&)) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("graph", arguments->graph, "A file that `graph.save` wrote")->required()->type_name("FILE");
    set_action(*command, [=] { action(*arguments); });
    return command;
  };
  const CLI::Range counts(1U, partition::kMaxWorkers);
  CLI::App* command = add("explain", "Show how a graph is split: placement, control, messages and memory", explain);
  command->add_option("-i,--input", arguments->inputs, "A sparse matrix, or other indices, as for `run`")
      ->type_name("[NAME=]FILE")
      ->allow_extra_args(false);
  arguments->tables.add_to(*command);
  command->add_option("--workers", arguments->workers, "By default, the quickest number")->check(counts);
  command->add_option("--team", arguments->team, "The most workers in a team; by default, the quickest number")
      ->check(CLI::Range(1U, kernels::Share::kMostMembers));
  command->add_option("--machines", arguments->machines, "Spread the workers over this many machines")
      ->check(CLI::Range(1U, partition::kMaxRanks));
  command->add_option("--cores", arguments->cores, "Of each machine; by default, this one's")->check(counts);
  command->add_option("--round-trip", arguments->round_trip_us, "Between machines, in microseconds")
      ->check(CLI::Range(1.0, 1e7));
  command->add_option("--bandwidth", arguments->bandwidth, "Of a machine's link, in MB/s")->check(CLI::Range(1.0, 1e6));
  command->add_option("--memory", arguments->memory_bytes, "Of each worker, such as 4GiB")
      ->transform(CLI::AsSizeValue(true));
  command->add_option("--transport", arguments->transport, "Between workers of one machine")
      ->check(CLI::IsMember({"auto", "tcp"}));
  CLI::Option* dot = command->add_flag("--dot", arguments->dot, "Print a drawing for Graphviz");
  CLI::Option* json = command->add_flag("--json", arguments->json, "Print JSON, for scripts")->excludes(dot);
  command->add_option("--after", arguments->after, "Print the graph as this pass of the compiler leaves it")
      ->type_name("PASS")
      ->excludes(dot, json);

  add("show", "Print a graph as text", show)->add_flag("--pruned", arguments->pruned, "Leave out what never runs");
}

}  // namespace loomsplit::cli
