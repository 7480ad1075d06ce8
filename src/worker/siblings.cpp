#include "worker/siblings.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <sstream>

namespace loomsplit::worker {

bool kill_sibling(pid_t pid, bool only_if_paused) {
  if (pid <= 1 || pid == getpid()) return false;
  std::string line;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line)) return kill(pid, 0) != 0 && errno == ESRCH;
  char state = 0;
  pid_t parent = 0;
  std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent;
  if (parent != getppid()) return true;
  if (state == 'T' || state == 't' || !only_if_paused) kill(pid, SIGKILL);
  return state == 'Z';  // Its parent may be paused too.
}

}  // namespace loomsplit::worker
