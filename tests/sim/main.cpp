// simulate: runs the partitioner and the executors on random programs, under a hostile network.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "arrays/inputs.h"
#include "base/file.h"
#include "graph/file.h"
#include "graph/prune.h"
#include "sim/cluster/trial.h"
#include "sim/trial.h"

namespace loomsplit::sim {
namespace {

struct Options {
  uint64_t first = 0;
  uint64_t last = 0;
  unsigned jobs = std::max(1u, std::thread::hardware_concurrency());
  size_t max_failures = 10;
  bool require_coverage = false;
  Subject subject = Subject::loops;
  std::optional<GivenProgram> given;
};

struct Totals {
  uint64_t programs = 0;
  uint64_t attempts = 0;
  uint64_t events = 0;
  std::array<uint64_t, std::size(kFeatureNames)> covered{};
  std::map<uint64_t, Outcome> failures;
};

thread_local uint64_t current_seed = 0;

void report_crash(int signal) {
  char line[64];
  const auto end = fmt::format_to_n(line, sizeof line, "seed {}: crash: signal {}\n", current_seed, signal).out;
  std::ignore = write(STDOUT_FILENO, line, end - line);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Totals run_all(const Options& options) {
  Totals totals;
  std::mutex mutex;
  std::atomic<uint64_t> next = options.first;
  std::atomic<bool> enough = false;
  const auto work = [&] {
    while (!enough && (current_seed = next++) <= options.last) {
      Outcome outcome = options.given                         ? run_trial(current_seed, *options.given)
                        : options.subject == Subject::cluster ? cluster::run_trial(current_seed)
                                                              : run_trial(current_seed, options.subject);
      const std::lock_guard lock(mutex);
      ++totals.programs;
      totals.attempts += outcome.attempts;
      totals.events += outcome.events;
      for (size_t k = 0; k < totals.covered.size(); ++k) totals.covered[k] += outcome.coverage.seen[k];
      if (outcome.violation) totals.failures.emplace(current_seed, std::move(outcome));
      enough = totals.failures.size() >= options.max_failures;
    }
  };
  std::vector<std::jthread> threads;
  for (unsigned k = 0; k < options.jobs; ++k) threads.emplace_back(work);
  threads.clear();
  return totals;
}

/// Returns whether all is well.
bool report(const Totals& totals, const Options& options) {
  bool covered = true;
  if (totals.failures.empty()) {
    fmt::print("Programs with each feature:\n");
    for (size_t k = 0; k < totals.covered.size(); ++k) {
      if (subject_of(static_cast<Feature>(k)) != options.subject) continue;
      if (options.subject == Subject::cluster && !cluster::is_expected(static_cast<Feature>(k), options.first))
        continue;
      fmt::print("  {:<22}{:>7}{}\n", kFeatureNames[k], totals.covered[k], totals.covered[k] ? "" : "  never covered");
      covered = covered && totals.covered[k] > 0;
    }
  } else {
    const auto& [seed, outcome] =
        *std::ranges::min_element(totals.failures, {}, [](const auto& failure) { return failure.second.story.size(); });
    fmt::print("Seed {} is the smallest that fails.\n\n{}\n", seed, outcome.story);
  }
  for (const auto& [seed, outcome] : totals.failures) fmt::print("seed {}: {}\n", seed, *outcome.violation);
  fmt::print("{} programs, {} attempts, {} events: {} failed\n", totals.programs, totals.attempts, totals.events,
             totals.failures.size());
  return totals.failures.empty() && (covered || !options.require_coverage);
}

void read_program(const std::vector<std::string>& files, Options& options) {
  Program program{prune(load_graph(read_file(files[0])))};
  for (auto& [name, array] : arrays::read_inputs(files[1], std::nullopt, arrays::signature_of(program.graph)))
    program.inputs[name] = {array.type, Bytes(array.data)};
  options.given = {program, *find_truth(program, UINT64_MAX)};
  options.subject = Subject::arrays;
}

void parse_seeds(const std::string& text, Options& options) {
  const std::vector<std::string> ends = absl::StrSplit(text, "..");
  if (ends.size() > 2 || !absl::SimpleAtoi(ends.front(), &options.first) ||
      !absl::SimpleAtoi(ends.back(), &options.last) || options.first > options.last) {
    throw CLI::ValidationError("--seeds", "expected a seed, or a range such as 1..1000");
  }
}

}  // namespace
}  // namespace loomsplit::sim

int main(int argc, char** argv) {
  using namespace loomsplit::sim;
  Options options;
  CLI::App app("Checks the partitioner and the executors against the reference, on random programs.");
  app.add_option_function<std::string>(
         "--seeds", [&](const std::string& text) { parse_seeds(text, options); }, "A seed, or A..B with both included")
      ->required();
  app.add_option("--jobs", options.jobs, "Threads; by default one for each core")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failures, "Stop after this many")->check(CLI::PositiveNumber);
  app.add_flag("--require-coverage", options.require_coverage, "Fail if some feature never came up");
  app.add_flag_callback(
      "--arrays", [&] { options.subject = Subject::arrays; }, "Use programs over whole arrays");
  app.add_flag_callback(
      "--idle", [&] { options.subject = Subject::idle; }, "Use programs that mostly pass arrays on, and long chains");
  app.add_flag_callback(
      "--rows", [&] { options.subject = Subject::rows; }, "Use programs that hold each row as an array of its own");
  app.add_flag_callback(
      "--halos", [&] { options.subject = Subject::halos; }, "Use stencil programs, whose halos get deepened");
  app.add_flag_callback(
      "--forecasts", [&] { options.subject = Subject::forecasts; }, "Use solvers, whose sums get forecast");
  app.add_flag_callback(
      "--cluster", [&] { options.subject = Subject::cluster; },
      "Simulate a cluster, with the real scheduler and workers, and faults");
  app.add_option_function<std::vector<std::string>>(
         "--program", [&](const std::vector<std::string>& files) { read_program(files, options); },
         "Use this graph file and archive of inputs")
      ->expected(2);
  std::optional<uint32_t> workers;
  app.add_option("--workers", workers, "Give that program about so many, instead of a few")->needs("--program");
  CLI11_PARSE(app, argc, argv);
  if (options.given) options.given->workers = workers;
  spdlog::set_level(spdlog::level::off);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGABRT}) std::signal(signal, report_crash);
  return report(run_all(options), options) ? 0 : 1;
}
