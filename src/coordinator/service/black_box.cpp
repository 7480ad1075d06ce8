#include "coordinator/service/black_box.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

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

uint64_t BlackBox::kills_for_memory() {
  std::ifstream counters("/proc/vmstat");
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

/// A busy run is often in hand by chance. So a kill says nothing against it, unless the scheduler was stuck on it or,
/// less surely, memory ran out.
std::set<RunId> BlackBox::take_fatal_runs(uint64_t kills_for_memory) {
  constexpr int kFatalMarks = 4;
  const RunId run = record_->in_hand;
  const bool is_its_doing = !record_->was_killed.exchange(false) || record_->is_stuck;
  const bool memory_ran_out = std::exchange(record_->kills_for_memory, kills_for_memory) != kills_for_memory;
  hold(0);
  if (run == 0) return {};
  auto& marks = record_->marks;
  const int more = is_its_doing ? kFatalMarks / 2 : memory_ran_out ? 1 : 0;
  std::fill(marks.begin(), std::shift_right(marks.begin(), marks.end(), more), run);
  if (std::ranges::count(marks, run) < kFatalMarks) return {};
  std::ranges::replace(marks, run, RunId{0});
  return {run};
}

}  // namespace loomsplit::coordinator
