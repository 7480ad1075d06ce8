#pragma once

namespace CLI {
class App;
}

namespace loomsplit::cli {

/// Adds the subcommands that use a cluster or a graph file. Each runs as a callback of `app.parse`, and ends a failure
/// by printing the cause and throwing `CLI::RuntimeError` with the exit code.
void add_client_commands(CLI::App& app);

}  // namespace loomsplit::cli
