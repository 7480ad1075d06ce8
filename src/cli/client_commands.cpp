#include "cli/client_commands.h"

namespace loomsplit::cli {

void add_client_commands(CLI::App&) {}

}  // namespace loomsplit::cli
