#include "files/launcher.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/process.h"
#include "base/system.h"
#include "files/parser_line.h"

namespace loomsplit::files {
namespace {

/// So that handing it to a child can't overwrite another that the child gets.
Descriptor out_of_the_way(const Descriptor& file) {
  return Descriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, kExtraDescriptor + 1));
}

/// Before Linux 5.9 the thread goes on sharing all. So it does under the sanitizer that tells files by their numbers.
void keep_only([[maybe_unused]] int file) {
#ifndef __SANITIZE_THREAD__
  if (close_range(file + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0 && file > STDERR_FILENO + 1)
    close_range(STDERR_FILENO + 1, file - 1, 0);
#endif
}

/// Each order is two files. Its answer is the process, or minus the error's number.
void serve(const std::filesystem::path& program, int line) {
  keep_only(line);
  while (true) {
    std::array<Descriptor, 2> files;
    pid_t answer = -EMFILE;
    for (Descriptor& file : files) {
      try {
        if (!receive_message(line, &file)) return;
        if (files[0] && files[1]) answer = start_parser(program, files[0], files[1]);
      } catch (const std::exception&) {
        if (errno > 0) answer = -errno;
      }
    }
    files = {Descriptor(), Descriptor()};
    send(line, &answer, sizeof answer, MSG_NOSIGNAL);
  }
}

}  // namespace

/// Not as a `Process`, since forking would cost a worker a fault for each of its pages.
pid_t start_parser(const std::filesystem::path& program, const Descriptor& socket, const Descriptor& memory) {
  const Descriptor other_end = out_of_the_way(socket), shared = out_of_the_way(memory);
  const char* const libraries = std::getenv("LD_LIBRARY_PATH");
  const std::string variable = fmt::format("LD_LIBRARY_PATH={}", libraries != nullptr ? libraries : "");
  const char* const arguments[] = {"loomsplit", kParserCommand, nullptr};
  const char* const environment[] = {variable.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, other_end.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, shared.get(), kExtraDescriptor);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, output, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  int error = posix_spawn_file_actions_addclosefrom_np(&actions, kExtraDescriptor + 1);
  if (error == 0) {
    error = posix_spawn(&pid, program.c_str(), &actions, nullptr, const_cast<char**>(arguments),
                        const_cast<char**>(environment));
  }
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) fail_with_errno("start the process that parses files");
  return pid;
}

std::pair<Descriptor, Descriptor> make_sockets() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) fail_with_errno("make a socket");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

Launcher::Launcher(const std::filesystem::path& program) {
  std::tie(own_end_, threads_end_) = make_sockets();
  thread_ = std::jthread(serve, program, threads_end_.get());
}

Launcher::~Launcher() { shutdown(own_end_.get(), SHUT_RDWR); }

pid_t Launcher::start(const Descriptor& socket, const Descriptor& memory) {
  const std::lock_guard lock(mutex_);
  const auto finish_order = [this](const Descriptor& file) {
    send_message(own_end_.get(), Done{}, file);
    is_in_an_order_ = false;
    pid_t answer = -EPIPE;
    TEMP_FAILURE_RETRY(recv(own_end_.get(), &answer, sizeof answer, 0));
    return answer;
  };
  if (is_in_an_order_) finish_order(Descriptor());
  send_message(own_end_.get(), Done{}, socket);
  is_in_an_order_ = true;
  const pid_t answer = finish_order(memory);
  if (answer > 0) return answer;
  errno = -answer;
  fail_with_errno("start the process that parses files");
}

}  // namespace loomsplit::files
