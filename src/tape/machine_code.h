#pragma once

#include <memory>
#include <span>

#include "kernels/isa.h"
#include "tape/far_arrays.h"

namespace loomsplit::tape {

/// Formulas as functions of this processor. Their memory is never writable and executable at once.
class MachineCode {
 public:
  /// Runs rows along the last of the row axes, and leaves the arguments at the last. `strides` may be null for one.
  using Function = void (*)(char** arguments, const PerRowAxis* strides, int64_t rows);

  MachineCode() = default;
  MachineCode(std::span<const Formula> formulas, std::span<const FarArguments> far, kernels::Isa isa);
  MachineCode(const Tape& tape, kernels::Isa isa, int64_t cache_bytes)
      : MachineCode(tape.formulas, find_far_arguments(tape, cache_bytes), isa) {}

  /// Null if the generator doesn't cover the formula or the processor, or the system allows no generated code.
  Function function(size_t formula) const { return functions_[formula]; }

 private:
  std::shared_ptr<void> mapping_;
  std::vector<Function> functions_;
};

}  // namespace loomsplit::tape
