#include "tape/program.h"

#include "base/error.h"

namespace loomsplit::tape {

Program::Program(const Tape& tape, Engine engine)
    : tape_(&tape), code_(tape.formulas, engine.generates_code ? engine.isa : kernels::Isa::baseline) {
  kernels_.reserve(tape.calls.size());
  for (const Call& call : tape.calls) kernels_.push_back(kernels::make_kernel(call.signature, engine.isa));
  interpreters_.reserve(tape.formulas.size());
  for (const Formula& formula : tape.formulas) interpreters_.emplace_back(formula, engine.isa);
}

void Program::run_call(uint32_t call, char* const* pointers, char* workspace) const {
  try {
    kernels_[call]->run(pointers[0], reinterpret_cast<const void* const*>(pointers + 1), workspace);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::run_failed) throw;
    throw Failure{.node = tape_->calls[call].node, .cause = error.what()};
  }
}

/// Leaves the pointers as it found them.
void Program::run_rows(const Step& step, size_t axis, char** pointers, char* workspace) const {
  const Rows& rows = tape_->rows[*step.rows];
  const MachineCode::Function function = code_.function(step.target);
  const bool innermost = axis + 1 == rows.counts.size();
  if (innermost && function == nullptr) {
    return interpreters_[step.target].run(pointers, rows.strides.data(), rows.counts[axis], workspace);
  }
  const auto advance = [&, strides = rows.strides.data(), count = step.arguments](int64_t by) {
    for (uint32_t k = 0; k < count; ++k) pointers[k] += by * strides[k][axis];
  };
  const int64_t last = rows.counts[axis] - 1;
  for (int64_t row = 0;; ++row, advance(1)) {
    innermost ? function(pointers) : run_rows(step, axis + 1, pointers, workspace);
    if (row == last) break;
  }
  if (last > 0) advance(-last);
}

void Program::run(char* const* buffers, char* scratch) const {
  // Constants are only read.
  char* const own[] = {scratch, const_cast<char*>(reinterpret_cast<const char*>(tape_->constants.data()))};
  auto** pointers = reinterpret_cast<char**>(scratch);
  char* workspace = scratch + tape_->workspace;
  const Location* argument = tape_->arguments.data();
  for (const Step& step : tape_->steps) {
    for (uint32_t k = 0, count = step.arguments; k < count; ++k, ++argument) {
      const uint32_t base = argument->base;
      pointers[k] =
          *(base < Location::kFirstBuffer ? own + base : buffers + (base - Location::kFirstBuffer)) + argument->offset;
    }
    if (step.kind == Step::Kind::call) {
      run_call(step.target, pointers, workspace);
    } else if (step.rows) {
      run_rows(step, 0, pointers, workspace);
    } else if (const MachineCode::Function function = code_.function(step.target)) {
      function(pointers);
    } else {
      interpreters_[step.target].run(pointers, nullptr, 1, workspace);
    }
  }
}

}  // namespace loomsplit::tape
