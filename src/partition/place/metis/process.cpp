#include "partition/place/metis/process.h"

#include <absl/cleanup/cleanup.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "base/file.h"
#include "base/system.h"
#include "partition/place/metis/job.h"

asm(".pushsection .rodata\n"
    "loomsplit_metis_begin: .incbin \"" METIS_PROGRAM
    "\"\n"
    "loomsplit_metis_end: .popsection");
extern "C" [[gnu::visibility("hidden")]] const char loomsplit_metis_begin[], loomsplit_metis_end[];

namespace loomsplit::partition::metis {
namespace {

Descriptor file_in_memory(size_t bytes) {
  Descriptor file(memfd_create("loomsplit-metis", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) fail_with_errno("make memory for METIS");
  return file;
}

pid_t start(const Descriptor& job) {
  const ssize_t bytes = loomsplit_metis_end - loomsplit_metis_begin;
  const Descriptor program = file_in_memory(0);
  if (write(program.get(), loomsplit_metis_begin, bytes) != bytes) fail_with_errno("unpack the program for METIS");

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, job.get(), job.get());
  // Signals to the whole group are the parent's to act on. METIS raises SIGABRT itself, when it lacks memory.
  sigset_t blocked;
  sigfillset(&blocked);
  sigdelset(&blocked, SIGABRT);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  std::string name = "loomsplit-metis", number = std::to_string(job.get());
  const char* libraries = std::getenv("LD_LIBRARY_PATH");
  std::string search = fmt::format("LD_LIBRARY_PATH={}", libraries != nullptr ? libraries : "");
  char* const arguments[] = {name.data(), number.data(), nullptr};
  char* const environment[] = {search.data(), nullptr};
  const std::string path = fmt::format("/proc/self/fd/{}", program.get());
  pid_t child = 0;
  const int error = posix_spawn(&child, path.c_str(), &actions, &attributes, arguments, environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) fail_with_errno("start a process for METIS");
  return child;
}

}  // namespace

std::vector<int32_t> cut(std::span<const int32_t> starts, std::span<const int32_t> neighbours,
                         std::span<const int32_t> work, std::span<const int32_t> ties, int32_t parts) {
  const Job sizes{getpid(), static_cast<idx_t>(work.size()), static_cast<idx_t>(neighbours.size()),
                  static_cast<idx_t>(ties.size()), parts};
  ensure(starts.size() == work.size() + 1 && (ties.empty() || ties.size() == neighbours.size()),
         "the arrays of a graph to cut don't fit together");
  const Descriptor file = file_in_memory(sizes.bytes());
  void* memory = mmap(nullptr, sizes.bytes(), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) fail_with_errno("map memory for METIS");
  const absl::Cleanup unmap = [&] { munmap(memory, sizes.bytes()); };
  Job& job = *new (memory) Job(sizes);
  std::ranges::copy(starts, job.starts());
  std::ranges::copy(neighbours, job.neighbours());
  std::ranges::copy(work, job.work());
  std::ranges::copy(ties, job.ties());

  // Someone else in this process may reap the child, so only the job tells how it went.
  const pid_t child = start(file);
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  ensure(job.status == METIS_OK, "METIS {} on a graph of {} vertices",
         job.status == METIS_ERROR_MEMORY ? "ran out of memory" : "failed or was killed", work.size());
  return {job.part(), job.part() + work.size()};
}

}  // namespace loomsplit::partition::metis
