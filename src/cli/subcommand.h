// What the client's subcommands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "client/session.h"

namespace loomsplit::cli {

using client::Json;

/// Scripts rely on these; docs/researchers/cli.md lists them.
enum ExitCode : int {
  kExitInternal = 1,
  kExitInvalid = 2,
  kExitRunFailed = 3,
  kExitRefused = 4,
  kExitUnavailable = 5,
  kExitDenied = 6,
  kExitNotFound = 7,
  kExitTimedOut = 8,
  kExitInterrupted = 130,
};

/// Runs `action` for the subcommand, and turns what it throws into a message and an exit code.
void set_action(CLI::App& command, std::function<void()> action);

/// A subcommand's way to the cluster, and to its reader.
struct Context {
  client::Session& session;
  bool json;

  /// Prints `value` for a script, or else `text` for a person.
  void print(const Json& value, const std::function<std::string(const Json&)>& text) const;
};

/// Adds a subcommand with the options that reach a cluster, and `--json`.
CLI::App& add_remote_command(CLI::App& parent, const std::string& name, const std::string& description,
                             std::function<void(const Context&)> action);

void add_submit_commands(CLI::App& app);
void add_run_commands(CLI::App& app);
void add_value_commands(CLI::App& app);
void add_upload_commands(CLI::App& app);
void add_admin_commands(CLI::App& app);
void add_graph_commands(CLI::App& app);

}  // namespace loomsplit::cli
