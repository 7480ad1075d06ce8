#pragma once

#include <sys/types.h>

namespace loomsplit::worker {

/// Kills that process if it has the same parent as this one. Returns whether there was no such process left.
bool kill_sibling(pid_t pid, bool only_if_paused);

}  // namespace loomsplit::worker
