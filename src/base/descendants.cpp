#include "base/descendants.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/error.h"

namespace loomsplit {
namespace {

namespace fs = std::filesystem;

bool send_signal(const Descriptor& process, int number) {
  return syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0) == 0;
}

bool ends_within(const Descriptor& process, int milliseconds) {
  pollfd end{process.get(), POLLIN};
  return TEMP_FAILURE_RETRY(poll(&end, 1, milliseconds)) > 0;
}

}  // namespace

Descendants::Descendants(std::function<bool(pid_t)> is_program) : is_program_(std::move(is_program)) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) fail_on_file("create", "a pipe");
  lifeline_ = {Descriptor(ends[0]), Descriptor(ends[1])};
  // Nothing is ever written. Whichever end closes first, the other tells its owner so, with this signal.
  for (const int end : ends) {
    if (fcntl(end, F_SETSIG, SIGKILL) != 0 || fcntl(end, F_SETFL, O_ASYNC) != 0) fail_on_file("watch", "a pipe");
  }
}

void Descendants::tie_to_lifeline(pid_t id) const {
  for (const Descriptor& end : lifeline_) fcntl(end.get(), F_SETOWN, id);
}

void Descendants::note_children_of(pid_t parent) {
  std::error_code gone;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", parent), gone); thread != end(thread);
       thread.increment(gone)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t id = 0; children >> id;) {
      Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, id, 0)));
      if (!handle) continue;
      if (handles_.try_emplace(id, std::move(handle)).second && !has_program())
        tie_to_lifeline(id);  // The newest is the likeliest to become the program.
      note_children_of(id);
    }
  }
}

pid_t Descendants::look_below(pid_t child) {
  child_is_program_ = child_is_program_ || (!has_program() && is_program_(child));
  if (child_is_program_) return child;
  std::erase_if(handles_, [&](const auto& each) { return each.first != program_ && ends_within(each.second, 0); });
  note_children_of(child);
  for (const auto& [id, handle] : handles_) {
    if (has_program() || !is_program_(id)) continue;
    program_ = id;
    tie_to_lifeline(id);
  }
  return has_program() ? program_ : child;
}

bool Descendants::program_has_ended() const { return has_program() && ends_within(handles_.at(program_), 0); }

void Descendants::signal_program(int number) const { send_signal(handles_.at(program_), number); }

void Descendants::end_all() {
  // One that has become another user's can't be killed, and would be waited for in vain.
  for (const auto& [id, handle] : handles_) {
    if (send_signal(handle, SIGKILL)) ends_within(handle, -1);
  }
}

}  // namespace loomsplit
