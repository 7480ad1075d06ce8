#pragma once

namespace CLI {
class App;
}

namespace loomsplit::cli {

/// Adds the subcommands that set up and start a cluster. Each runs as a callback of `app.parse`, and may throw.
void add_cluster_commands(CLI::App& app);

}  // namespace loomsplit::cli
