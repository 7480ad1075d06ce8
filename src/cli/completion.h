#pragma once

#include <CLI/CLI.hpp>

namespace loomsplit::cli {

/// Adds `completion`, which prints a shell's script, and the hidden command that this script asks for candidates.
/// They come from the definitions in `app`, so they are always those of the installed program.
void add_completion_commands(CLI::App& app);

}  // namespace loomsplit::cli
