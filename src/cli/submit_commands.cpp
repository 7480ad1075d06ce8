// `run` and `submit`.
#include "cli/file_arguments.h"
#include "cli/interrupt_watch.h"
#include "cli/run_display.h"
#include "cli/run_files.h"
#include "cli/run_logs.h"
#include "graph/prune.h"
#include "graph/validate.h"

namespace loomsplit::cli {
namespace {

struct Arguments {
  std::filesystem::path graph;
  std::vector<std::string> inputs;
  TableArguments tables;
  coordinator::RunOptions options;
  std::optional<std::string> key;
  std::filesystem::path out;
  std::vector<std::string> file_outputs;
  bool local = false;
  bool follow = false;
};

void add_arguments(CLI::App& command, Arguments& arguments) {
  command.add_option("graph", arguments.graph, "A file that `graph.save` wrote")->required()->type_name("FILE");
  command
      .add_option("-i,--input", arguments.inputs,
                  "[NAME=]FILE (.npy, .npz, .mtx, .csv), NAME=NUMBER, NAME=upload:ID, NAME=run:ID/OUTPUT or, for the "
                  "workers to read, NAME=file:PATH[#DATASET] or NAME=copy:PATH[#DATASET]; repeatable")
      ->allow_extra_args(false);
  arguments.tables.add_to(command);
  coordinator::RunOptions& options = arguments.options;
  command.add_option("--workers", options.workers, "The workers to use; by default, the quickest number");
  command.add_option("--team", options.team, "The most workers of a team; by default, the cluster chooses");
  command.add_option("--checkpoint-every", options.checkpoint_every, "Seconds between checkpoints; 0 turns them off");
  command.add_option("--time-limit", options.time_limit, "Seconds of running, after which the run is stopped");
  command.add_option("--priority", options.priority, "Of your own runs, a higher one goes first");
  command.add_flag("--timeline", options.timeline, "Record a trace, for `loomsplit timeline`");
  command
      .add_option("--write", arguments.file_outputs,
                  "Have the workers write an output to a new .npy or .zarr; repeatable")
      ->type_name("NAME=PATH")
      ->allow_extra_args(false);
  command.add_option("--key", arguments.key, "The same key gives the same run, so a script can safely try again");
}

/// Finds wrong inputs before they are uploaded. Only the cluster knows a handle's type, and it checks again.
void check_before_upload(const Graph& graph, const Inputs& inputs) {
  std::map<std::string, Type> types;
  for (const auto& [name, array] : inputs.arrays) types.emplace(name, array.type);
  for (const NamedValue& input : graph.inputs) {
    if (inputs.handles.contains(input.name)) types.emplace(input.name, graph[input.node].type);
  }
  check_inputs(graph, types);
}

std::string submit(client::Session& session, const Arguments& arguments, const GraphFile& file, Inputs inputs,
                   const std::stop_token& stop) {
  check_before_upload(file.graph, inputs);
  const coordinator::RunOptions& options = arguments.options;
  require(std::isfinite(options.time_limit.value_or(0) + options.checkpoint_every.value_or(0)), "times must be finite");
  require(arguments.key != "", "a key can't be empty");
  session.check_release(stop);
  client::Upload upload;
  Json body{{"graph", upload.add(client::cut_graph(file.bytes, stop))},
            {"inputs", inputs.handles},
            {"workers", api::or_null(options.workers)},
            {"checkpoint_every", api::or_null(options.checkpoint_every)},
            {"time_limit", api::or_null(options.time_limit)},
            {"priority", options.priority},
            {"timeline", options.timeline},
            {"key", api::or_null(arguments.key)}};
  if (options.team) body["team"] = *options.team;
  if (!arguments.file_outputs.empty()) body["outputs"] = parse_file_outputs(arguments.file_outputs);
  for (const auto& [name, array] : inputs.arrays) body["inputs"][name] = upload.add(array);
  for (const Json& handle : inputs.handles) {
    if (handle.contains("run")) wait_for_run(session, handle["run"], std::nullopt, stop);
  }
  ProgressLine progress;
  return api::field<std::string>(upload.post(session, "/v1/runs", body, progress.follow("uploading", stop)), "id");
}

void run_here(const Context& context, const Arguments& arguments, const Graph& graph, Inputs inputs,
              const std::stop_token& stop) {
  const LocalFileOutputs file_outputs(parse_file_outputs(arguments.file_outputs), graph);
  inputs.read_files_here(stop);
  require(inputs.handles.empty(), "with --local, all inputs must be files");
  const Instant start = Clock::now();
  const auto seconds = [&] { return to_seconds(Clock::now() - start); };
  const auto poll = [&] {
    if (stop.stop_requested()) throw client::Stopped();
    if (const auto limit = arguments.options.time_limit; limit && seconds() > *limit) {
      fail(ErrorKind::run_failed, "the run reached its time limit of {} s", *limit);
    }
  };
  const Graph pruned = prune(graph);
  LogPrinter printer(context, pruned);
  arrays::Arrays outputs =
      reference::run_local(pruned, inputs.arrays, {.observer = arguments.follow ? &printer : nullptr, .poll = poll});
  const Json in_files = file_outputs.write(outputs);
  save_outputs(context, outputs, arguments.out, {{"state", "succeeded"}, {"seconds", {{"total", seconds()}}}},
               in_files);
}

void cancel_after_interrupt(client::Session& session, const std::string& run) {
  try {
    const Json status = session.send("POST", client::run_path(run) + "/cancel");
    fmt::print(stderr, "run {} {}\n", run, cell(status.at("state")));
  } catch (const Error& error) {
    fail(error.kind(), "run {0} may still be going, so try `loomsplit cancel {0}`: {1}", run, error.what());
  }
}

void run(const Context& context, const Arguments& arguments) {
  check_result_path(arguments.out);
  const GraphFile file = read_graph_file(arguments.graph);
  Inputs inputs = read_inputs(arguments.inputs, arguments.tables, file.graph);
  const InterruptWatch interrupts;
  if (arguments.local) return run_here(context, arguments, file.graph, std::move(inputs), interrupts.token());

  const std::string id = submit(context.session, arguments, file, std::move(inputs), interrupts.token());
  if (!context.json) fmt::print(stderr, "submitted run {}\n", id);
  try {
    if (arguments.follow) print_logs(context, id, true, interrupts.token());
    const Json status = wait_for_run(context.session, id, std::nullopt, interrupts.token());
    save_result(context, status, arguments.out, interrupts.token());
  } catch (const client::Stopped&) {
    cancel_after_interrupt(context.session, id);
    throw;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::unavailable) throw;
    fail(error.kind(), "{}; the run is not lost: `loomsplit result {} --out FILE`", error.what(), id);
  }
}

}  // namespace

void add_submit_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& run_command = add_remote_command(app, "run", "Run a graph, show its progress and save its result",
                                             [=](const Context& context) { run(context, *arguments); });
  add_arguments(run_command, *arguments);
  run_command.add_option("-o,--out", arguments->out, "Where to save the result")->required()->type_name("FILE.npz");
  run_command.add_flag("--local", arguments->local, "Run in this process, with no cluster");
  run_command.add_flag("-f,--follow", arguments->follow, "Print the values of `ls.log` as they come");

  const auto submit_only = [=](const Context& context) {
    const GraphFile file = read_graph_file(arguments->graph);
    const std::string id =
        submit(context.session, *arguments, file, read_inputs(arguments->inputs, arguments->tables, file.graph), {});
    context.print({{"id", id}}, [&](const Json&) { return id + "\n"; });
  };
  add_arguments(add_remote_command(app, "submit", "Queue a run and print its id", submit_only), *arguments);
}

}  // namespace loomsplit::cli
