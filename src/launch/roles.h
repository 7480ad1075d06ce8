// The processes that a supervisor starts. Each is this program, under a hidden subcommand.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

inline constexpr char kRoleCommand[] = "process";
/// For which a role may stay once it is told to stop. The files of deploy/ allow for two such times.
extern const Duration kLongestLinger;

struct RoleArguments {
  std::string role;
  std::filesystem::path config_file;
  uint32_t index = 0;
  std::filesystem::path started_note;
  uint64_t supervisor = 0;  ///< See `protocol::Hello`.
  bool is_temporary = false;
  bool is_local = false;  ///< Its supervisor has all the workers, and stops them first.
};

/// Works as a "coordinator", "store" or "worker" until SIGTERM. A worker has an `index`, and its machine's
/// `cores::Scoreboard` as its standard input. A coordinator has its `BlackBox` there, and itself starts each
/// "compiler", which needs no file.
void run_role(const RoleArguments& arguments);

}  // namespace loomsplit::launch
