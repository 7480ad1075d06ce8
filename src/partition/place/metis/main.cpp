// The only program that calls METIS. Its argument is the descriptor of a `Job`.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "partition/place/metis/job.h"

int main(int count, char** arguments) {
  if (count != 2) return EXIT_FAILURE;
  const int file = std::atoi(arguments[1]);
  void* memory = mmap(nullptr, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) return EXIT_FAILURE;
  auto& job = *static_cast<loomsplit::partition::metis::Job*>(memory);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != job.parent) return EXIT_FAILURE;
  close(STDOUT_FILENO);  // METIS complains there of parts that stay empty.

  idx_t constraints = 1;
  idx_t cut_weight = 0;
  idx_t options[METIS_NOPTIONS];
  METIS_SetDefaultOptions(options);
  options[METIS_OPTION_UFACTOR] = 50;
  job.status = METIS_PartGraphKway(&job.vertices, &constraints, job.starts(), job.neighbours(), job.work(), nullptr,
                                   job.tie_count > 0 ? job.ties() : nullptr, &job.parts, nullptr, nullptr, options,
                                   &cut_weight, job.part());
  return EXIT_SUCCESS;
}
