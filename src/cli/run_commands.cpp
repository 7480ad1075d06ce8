// The subcommands for runs that have been submitted.
#include <absl/strings/numbers.h>

#include "arrays/npz.h"
#include "base/file.h"
#include "cli/interrupt_watch.h"
#include "cli/profile_display.h"
#include "cli/run_display.h"
#include "cli/run_files.h"
#include "cli/run_logs.h"

namespace loomsplit::cli {
namespace {

constexpr std::chrono::minutes kTimelineTime{2};

struct Arguments {
  std::string run;
  std::filesystem::path out;
  std::optional<double> seconds;
  bool wait = false;
  std::string state;
  std::string user;
  size_t limit = 20;

  std::string path(std::string_view rest = "") const { return client::run_path(run) + std::string(rest); }
};

void status(const Context& context, const Arguments& arguments) {
  context.print(arguments.wait ? wait_for_run(context.session, arguments.run, arguments.seconds, {})
                               : context.session.get(arguments.path()),
                format_status);
}

void result(const Context& context, const Arguments& arguments) {
  check_result_path(arguments.out);
  const InterruptWatch interrupts;
  const Json status = wait_for_run(context.session, arguments.run, arguments.seconds, interrupts.token());
  save_result(context, status, arguments.out, interrupts.token());
}

std::string format_state(const Json& status) {
  return fmt::format("run {} {}\n", cell(status.at("id")), cell(status.at("state")));
}

void cancel(const Context& context, const Arguments& arguments) {
  context.print(context.session.send("POST", arguments.path("/cancel")), format_state);
}

/// Unlike a status, the list reads nothing from the store, which may have lost the run's data.
bool is_listed(const Context& context, const std::string& run) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(run, &id)) return false;
  const Json runs = context.session.get(fmt::format("/v1/runs?limit=1&before={}", id + 1)).at("runs");
  return !runs.empty() && runs.front().at("id") == run;
}

void erase(const Context& context, const Arguments& arguments) {
  // Deleting alone wouldn't tell of a mistyped id.
  if (!is_listed(context, arguments.run)) context.session.get(arguments.path());
  context.session.send("DELETE", arguments.path(""));
  context.print({{"id", arguments.run}}, [&](const Json&) { return "deleted run " + arguments.run + "\n"; });
}

void resume(const Context& context, const Arguments& arguments) {
  const Json body{{"time_limit", api::or_null(arguments.seconds)}};
  context.print(context.session.send("POST", arguments.path("/resume"), body), format_state);
}

void report(const Context& context, const Arguments& arguments) {
  context.print(context.session.get(arguments.path("/report")), format_report);
}

void profile(const Context& context, const Arguments& arguments) {
  context.print(context.session.get(arguments.path("/profile")), format_profile);
}

void timeline(const Context& context, const Arguments& arguments) {
  arrays::check_can_save(arguments.out);
  wait_for_run(context.session, arguments.run, std::nullopt, {});
  const client::Request request{.target = arguments.path("/timeline"), .extra_time = kTimelineTime};
  save_file(arguments.out, context.session.exchange(request));
  context.print({{"out", arguments.out.string()}}, [&](const Json&) {
    return fmt::format("saved {}; open it in Perfetto or chrome://tracing\n", arguments.out.string());
  });
}

void logs(const Context& context, const Arguments& arguments) {
  print_logs(context, arguments.run, arguments.wait, {});
}

std::string format_runs(const Json& runs) {
  Table rows{{"ID", "USER", "STATE", "WORKERS", "ATTEMPTS", "SUBMITTED", "ERROR"}};
  for (const Json& run : runs) {
    rows.push_back({cell(run.at("id")), cell(run.at("user")), cell(run.at("state")), cell(run.at("workers")),
                    cell(run.at("attempts")), format_date(run.at("submitted_at")),
                    fmt::format("{:.60}", cell(run.at("error")))});
  }
  return format_table(rows);
}

void list(const Context& context, const Arguments& arguments) {
  std::string filter, before;
  if (!arguments.state.empty()) filter += "&state=" + net::url_encode(arguments.state);
  if (!arguments.user.empty()) filter += "&user=" + net::url_encode(arguments.user);
  Json runs = Json::array();
  while (runs.size() < arguments.limit) {
    const Json page =
        context.session.get(fmt::format("/v1/runs?limit={}{}{}", arguments.limit - runs.size(), filter, before));
    for (const Json& run : page.at("runs")) runs.push_back(run);
    if (page.at("next").is_null()) break;
    before = "&before=" + net::url_encode(cell(page.at("next")));
  }
  context.print(runs, format_runs);
}

}  // namespace

void add_run_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, void (*action)(const Context&, const Arguments&)) {
    CLI::App* command =
        &add_remote_command(app, name, help, [=](const Context& context) { action(context, *arguments); });
    if (action != list) command->add_option("run", arguments->run, "The run's id")->required();
    return command;
  };

  CLI::App* command = add("status", "Show a run's state and progress", status);
  CLI::Option* wait = command->add_flag("--wait", arguments->wait, "First wait for it to end");
  command->add_option("--timeout", arguments->seconds, "Seconds to wait at most")->needs(wait);

  command = add("result", "Wait for a run and save its result", result);
  command->add_option("-o,--out", arguments->out, "Where to save the result")->required()->type_name("FILE.npz");
  command->add_option("--timeout", arguments->seconds, "Seconds to wait at most");

  add("cancel", "Stop a run", cancel);
  add("delete", "Forget a run that has ended, and free its outputs' space", erase);
  add("resume", "Carry on a cancelled or timed-out run from its checkpoints", resume)
      ->add_option("--time-limit", arguments->seconds, "A new limit, in seconds");
  add("report", "Show a run's times, trip counts, messages and memory", report);
  add("profile", "Show where a run's time has gone, by loop, line and machine", profile);
  add("logs", "Print the values that a run has logged", logs)
      ->add_flag("-f,--follow", arguments->wait, "Keep printing until the run ends");
  add("timeline", "Save the trace of a run that was submitted with --timeline", timeline)
      ->add_option("-o,--out", arguments->out, "Where to save it, in Chrome's trace format")
      ->required()
      ->type_name("FILE.json");

  command = add("list", "List runs, newest first", list);
  command->add_option("--state", arguments->state, "Only those in this state")
      ->check(CLI::IsMember({"queued", "running", "succeeded", "failed", "cancelled"}));
  command->add_option("--user", arguments->user, "For admins: only this user's");
  command->add_option("--limit", arguments->limit, "The most to list")->capture_default_str();
}

}  // namespace loomsplit::cli
