#include "base/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/file.h"

namespace loomsplit {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// How a shell tells that its child ended by a signal.
constexpr int kStatusOfSignals = 128;
/// For a script to pass on its child's status.
constexpr Duration kScriptsLastWords = 1s;

std::string last_line(const fs::path& log) {
  constexpr std::streamoff kTailBytes = 1000;
  std::ifstream file(log, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kTailBytes));
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

/// A full disk must not keep a process from starting.
Descriptor open_log(const fs::path& log) {
  if (log.empty()) return Descriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  try {
    return open_file(log, O_WRONLY | O_CREAT | O_APPEND, 0600);
  } catch (const Error&) {
    return open_file("/dev/null", O_WRONLY);
  }
}

bool has_terminal() { return Descriptor(open("/dev/tty", O_RDONLY | O_CLOEXEC | O_NONBLOCK)).get() >= 0; }

}  // namespace

Process::Process(const Command& command) : log_(command.log) {
  std::vector<char*> arguments;
  for (const std::string& argument : command.arguments) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  char* no_variables[] = {nullptr};
  const Descriptor nothing = open_file("/dev/null", O_RDONLY), output = open_log(log_);
  const pid_t parent = getpid();
  const bool leads_group = command.avoids_terminal && has_terminal();
  if (command.is_real_program) descendants_.emplace(command.is_real_program);

  real_pid_ = pid_ = fork();
  if (pid_ < 0) fail_on_file("start", command.arguments.front());
  if (pid_ > 0) return;
  // Other threads may have held locks at the fork, so only system calls may follow.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(EXIT_FAILURE);
  if (leads_group) setpgid(0, 0);
  dup2(command.input ? command.input->get() : nothing.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  if (command.extra) fcntl(dup2(command.extra->get(), kExtraDescriptor), F_SETFD, 0);
  close_range(kExtraDescriptor + (command.extra ? 1 : 0), ~0U, 0);
  execve(command.program.c_str(), arguments.data(), command.inherit_environment ? environ : no_variables);
  _exit(127);
}

Process::~Process() {
  if (exit_) return;
  if (descendants_) {
    kill(pid_, SIGSTOP);  // So that it starts no more.
    descendants_->look_below(pid_);
    descendants_->end_all();
  }
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void Process::look_for_real_program() {
  real_pid_ = descendants_->look_below(pid_);
  if (!real_one_ended_ && descendants_->program_has_ended()) real_one_ended_ = Clock::now();
  if (real_one_ended_ && Clock::now() > *real_one_ended_ + kScriptsLastWords) kill(pid_, SIGKILL);
}

const std::optional<Exit>& Process::exit() {
  int status = 0;
  if (!exit_ && descendants_) look_for_real_program();
  if (exit_ || waitpid(pid_, &status, WNOHANG) != pid_) return exit_;
  if (descendants_) descendants_->end_all();
  const int passed_on = real_pid_ == pid_ ? 0 : WEXITSTATUS(status) - kStatusOfSignals;
  if (const int number = WIFSIGNALED(status) ? WTERMSIG(status) : passed_on; number > 0)
    return exit_ = Exit{number, fmt::format("ended by a signal: {}", strsignal(number))};
  return exit_ = Exit{0, fmt::format("exited with status {}: {}", WEXITSTATUS(status), last_line(log_))};
}

void Process::ask_to_stop() {
  if (exit()) return;
  if (real_pid_ == pid_) {
    kill(pid_, SIGTERM);
  } else {
    descendants_->signal_program(SIGTERM);
    descendants_->signal_program(SIGCONT);
  }
  kill(pid_, SIGCONT);
}

void Backoff::note_exit(Duration age) {
  failures_ = age > 5s ? 1 : failures_ + 1;
  next_start_ = Clock::now() + 50ms * (1 << std::min(failures_ - 1, 5));
}

void rotate_if_large(const fs::path& log, uintmax_t max_bytes) {
  std::error_code error;
  if (const uintmax_t size = fs::file_size(log, error); error || size <= max_bytes) return;
  // If the copy fails, as on a full disk, the bound matters more than the old lines.
  fs::copy_file(log, log.string() + ".1", fs::copy_options::overwrite_existing, error);
  fs::resize_file(log, 0, error);
}

}  // namespace loomsplit
