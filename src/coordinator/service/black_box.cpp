#include "coordinator/service/black_box.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/system.h"

namespace loomsplit::coordinator {

Descriptor BlackBox::make_memory() {
  Descriptor memory(memfd_create("loomsplit-black-box", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), sizeof(Record)) != 0) fail_with_errno("make memory for a coordinator");
  return memory;
}

BlackBox::BlackBox(const Descriptor& memory)
    : record_(
          static_cast<Record*>(mmap(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0))) {
  if (record_ == MAP_FAILED) fail_with_errno("map the supervisor's memory");
}

BlackBox::~BlackBox() { munmap(record_, sizeof(Record)); }

std::set<RunId> BlackBox::take_fatal_runs() {
  const RunId run = record_->in_hand;
  hold(0);
  if (run == 0) return {};
  auto& deaths = record_->deaths;
  if (const auto earlier = std::ranges::find(deaths, run); earlier != deaths.end()) {
    *earlier = 0;
    return {run};
  }
  std::shift_right(deaths.begin(), deaths.end(), 1);
  deaths.front() = run;
  return {};
}

}  // namespace loomsplit::coordinator
