// `workers`, `health`, `drain` and `user`.
#include "api/token.h"
#include "cli/run_display.h"
#include "cli/subcommand.h"
#include "files/marker.h"

namespace loomsplit::cli {
namespace {

struct Arguments {
  std::string name;
  bool undo = false;
  bool admin = false;
  bool replace = false;
  coordinator::UserLimits limits;
  files::Access folders;

  std::string user_path() const { return "/v1/users/" + net::url_encode(name); }
  bool has_limits() const { return limits != coordinator::UserLimits{}; }
};

std::string format_workers(const Json& workers) {
  Table rows{{"ID", "HOST", "PID", "STATE", "RUNS", "PLANNED", "MEMORY", "RACK"}};
  for (const Json& worker : workers) {
    const std::string state = cell(worker.at("state")) + (worker.value("avoided", false) ? ", avoided" : "");
    rows.push_back({cell(worker.at("id")), cell(worker.at("host")), cell(worker.at("pid")), state,
                    cell(worker.at("runs")), format_bytes(worker.at("planned_bytes")),
                    format_bytes(worker.at("memory_bytes")), worker.value("rack", "")});
  }
  return format_table(rows);
}

void workers(const Context& context, const Arguments&) {
  context.print(context.session.get("/v1/workers").at("workers"), format_workers);
}

void health(const Context& context, const Arguments&) {
  context.print(context.session.get("/v1/health"), [](const Json& health) {
    const Json warnings = health.value("warnings", Json::array());
    std::string text = fmt::format("{}: {} schedules {} workers\nbuild {}\n", warnings.empty() ? "ok" : "degraded",
                                   cell(health.at("scheduler")), cell(health.at("workers")), cell(health.at("build")));
    for (const Json& warning : warnings) text += fmt::format("warning: {}\n", warning.get<std::string>());
    return text;
  });
}

void drain(const Context& context, const Arguments& arguments) {
  const Json body{{"name", arguments.name}, {"drained", !arguments.undo}};
  context.session.send("POST", "/v1/drain", body);
  context.print(body, [&](const Json&) {
    return arguments.name +
           (arguments.undo ? " takes runs again\n" : " is draining; `loomsplit workers` shows when done\n");
  });
}

Json put_limits(client::Session& session, const Arguments& arguments) {
  return session.send("PUT", arguments.user_path() + "/limits",
                      {{"share", api::or_null(arguments.limits.share)},
                       {"max_queued", api::or_null(arguments.limits.max_queued)},
                       {"max_workers", api::or_null(arguments.limits.max_workers)},
                       {"max_bytes", api::or_null(arguments.limits.max_bytes)}});
}

bool has_user(client::Session& session, const std::string& name) {
  const Json users = session.get("/v1/users").at("users");
  return std::ranges::any_of(users, [&](const Json& user) { return user.at("name") == name; });
}

/// The token is made here, so that it never reaches the cluster's disks, and a repeated request means the same.
void add_user(const Context& context, const Arguments& arguments) {
  const std::string token = api::make_token();
  const Json body{{"token_hash", api::hash_token(token)}, {"admin", arguments.admin}, {"replace", arguments.replace}};
  try {
    context.session.send("PUT", arguments.user_path(), body);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::denied || !arguments.admin || !arguments.replace) throw;
    // A try whose answer was lost may have replaced the caller's own token.
    client::SessionOptions successor = context.session.options();
    successor.token = token;
    client::Session(successor).send("PUT", arguments.user_path(), body);
  }
  context.print({{"name", arguments.name}, {"admin", arguments.admin}, {"token", token}}, [&](const Json&) {
    fmt::print(stderr, "This is the token of {}, for LOOMSPLIT_TOKEN. It can't be shown again.\n", arguments.name);
    return token + "\n";
  });
  if (arguments.has_limits()) put_limits(context.session, arguments);
}

void remove_user(const Context& context, const Arguments& arguments) {
  // Deleting alone wouldn't tell of a mistyped name, and the real user would keep their access.
  if (!has_user(context.session, arguments.name)) fail(ErrorKind::not_found, "there is no user `{}`", arguments.name);
  context.session.send("DELETE", arguments.user_path());
  context.print({{"name", arguments.name}}, [&](const Json&) { return "removed " + arguments.name + "\n"; });
}

void confirm_user(const Context& context, const Arguments& arguments) {
  context.session.send("POST", arguments.user_path() + "/confirm", {{"admin", arguments.admin}});
  context.print({{"name", arguments.name}, {"admin", arguments.admin}}, [&](const Json&) {
    return fmt::format("the token of {} works, as {}\n", arguments.name, arguments.admin ? "an admin's" : "a user's");
  });
}

void list_users(const Context& context, const Arguments&) {
  context.print(context.session.get("/v1/users").at("users"), [](const Json& users) {
    Table rows{{"NAME", "ROLE"}};
    for (const Json& user : users) {
      rows.push_back({cell(user.at("name")), user.at("admin") ? "admin" : "user"});
      if (user.contains("suspended")) rows.back().back() += ", suspended";
    }
    return format_table(rows);
  });
}

void user_limits(const Context& context, const Arguments& arguments) {
  const Json limits = arguments.has_limits() || arguments.undo ? put_limits(context.session, arguments)
                                                               : context.session.get(arguments.user_path() + "/limits");
  context.print(limits, [&](const Json&) {
    Table rows;
    for (const auto& [name, value] : limits.items()) rows.push_back({name, cell(value)});
    return format_table(rows);
  });
}

void user_folders(const Context& context, const Arguments& arguments) {
  files::Access wanted = arguments.folders;
  for (auto* list : {&wanted.readable, &wanted.writable})
    std::ranges::transform(*list, list->begin(), files::folder_to_list);
  const std::string path = arguments.user_path() + "/folders";
  const bool replaces = arguments.undo || !wanted.empty();
  context.print(replaces ? context.session.send("PUT", path, api::to_json(wanted)) : context.session.get(path),
                [](const Json& folders) {
                  Table rows{{"USE", "FOLDER"}};
                  for (const auto& [use, list] : folders.items()) {
                    for (const Json& folder : list) rows.push_back({use, cell(folder)});
                  }
                  return format_table(rows);
                });
  // It makes no marker itself, since this machine may be the one that lacks the mount.
  for (const std::string& folder : wanted.writable) {
    std::error_code unknown;
    if (!files::is_on_s3(folder) && !exists(std::filesystem::path(folder) / files::kMarkerName, unknown))
      fmt::print(stderr, "Outputs need a marker: {}\n", files::how_to_mark(folder));
  }
}

void add_limit_options(CLI::App& command, coordinator::UserLimits& limits) {
  command.add_option("--share", limits.share, "The user's weight when workers are scarce")->check(CLI::PositiveNumber);
  command.add_option("--max-queued", limits.max_queued, "The most runs that haven't ended");
  command.add_option("--max-workers", limits.max_workers, "The most workers, over all running runs");
  command.add_option("--max-bytes", limits.max_bytes, "The most that runs and uploads may keep in the store")
      ->transform(CLI::AsSizeValue(false));
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](CLI::App& parent, const char* name, const char* help,
                       void (*action)(const Context&, const Arguments&), const char* whom = nullptr) {
    CLI::App* command =
        &add_remote_command(parent, name, help, [=](const Context& context) { action(context, *arguments); });
    if (whom != nullptr) command->add_option("name", arguments->name, whom)->required();
    return command;
  };
  add(app, "workers", "List the workers", workers);
  add(app, "health", "Check that the cluster can take runs", health);
  add(app, "drain", "Move runs off a worker or a machine, and give it no more", drain, "A worker's id or a machine")
      ->add_flag("--undo", arguments->undo, "Let it take runs again");

  CLI::App& user = *app.add_subcommand("user", "Manage users, their tokens and their limits")->require_subcommand(1);
  CLI::App* command = add(user, "add", "Add a user and print their token", add_user, "The user's name");
  command->add_flag("--admin", arguments->admin, "Let them see all runs and manage the cluster");
  command->add_flag("--replace", arguments->replace, "Give a new token to a user who exists, or was removed");
  add_limit_options(*command, arguments->limits);
  add(user, "remove", "Revoke a user's token", remove_user, "The user's name");
  command = add(user, "folders", "Show the folders whose files a user's runs may use, or replace them all",
                user_folders, "The user's name");
  command->add_option("--read", arguments->folders.readable, "For inputs; repeatable")
      ->type_name("DIR")
      ->allow_extra_args(false);
  command->add_option("--write", arguments->folders.writable, "For inputs and outputs; repeatable")
      ->type_name("DIR")
      ->allow_extra_args(false);
  command->add_flag("--reset", arguments->undo, "Take them all away");
  add(user, "confirm", "Let a token that a recovery has suspended work again", confirm_user, "The user's name")
      ->add_flag("--admin", arguments->admin, "As an admin's");
  add(user, "list", "List the users", list_users);
  command = add(user, "limits", "Show a user's limits, or replace them all", user_limits, "The user's name");
  command->add_flag("--reset", arguments->undo, "Go back to the cluster's defaults");
  add_limit_options(*command, arguments->limits);
}

}  // namespace loomsplit::cli
