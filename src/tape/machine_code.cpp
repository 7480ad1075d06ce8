#include "tape/machine_code.h"

#include <sys/mman.h>

#include "tape/memory.h"
#include "tape/x86_generator.h"

namespace loomsplit::tape {

MachineCode::MachineCode(std::span<const Formula> formulas, std::span<const FarArguments> far, kernels::Isa isa)
    : functions_(formulas.size()) {
  Bytes code;
  std::vector<std::pair<size_t, size_t>> entries;
  for (size_t index = 0; index < formulas.size(); ++index) {
    const Bytes function = generate_x86(formulas[index], far[index], isa);
    if (function.empty()) continue;
    entries.emplace_back(index, code.size());
    code.resize(cache_lines_of(code.append(function).size()));
  }
  if (code.empty()) return;
  const size_t size = code.size();
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (start == MAP_FAILED) return;
  mapping_ = {start, [size](void* mapped) { munmap(mapped, size); }};
  code.copy(static_cast<char*>(start), size);
  if (mprotect(start, size, PROT_READ | PROT_EXEC) != 0) return;
  for (const auto& [index, offset] : entries)
    functions_[index] = reinterpret_cast<Function>(static_cast<char*>(start) + offset);
}

}  // namespace loomsplit::tape
