#include "tape/program.h"

#include <algorithm>
#include <exception>

#include "base/error.h"

namespace loomsplit::tape {

Program::Program(const Tape& tape, Engine engine)
    : tape_(&tape), code_(tape.formulas, engine.generates_code ? engine.isa : kernels::Isa::baseline) {
  kernels_.reserve(tape.calls.size());
  for (const Call& call : tape.calls) kernels_.push_back(kernels::make_kernel(call.signature, engine.isa));
  interpreters_.reserve(tape.formulas.size());
  for (const Formula& formula : tape.formulas) interpreters_.emplace_back(formula, engine.isa);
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

inline void Program::run_formula(const Step& step, char** pointers, char* workspace) const {
  if (step.rows) {
    run_rows(step, 0, pointers, workspace);
  } else if (const MachineCode::Function function = code_.function(step.target)) {
    function(pointers);
  } else {
    interpreters_[step.target].run(pointers, nullptr, 1, workspace);
  }
}

/// `perform(position, work)` says whether it did the work.
void Program::run_steps(char* const* buffers, char* scratch, auto perform) const {
  const auto insist = [&](const auto& work) {
    if (!perform(kernels::Cutoff::kAlwaysWanted, work)) fail(ErrorKind::unavailable, "the work was abandoned");
  };
  std::exception_ptr failure;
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
    if (step.kind != Step::Kind::call) {
      insist([&] { run_formula(step, pointers, workspace); });
      continue;
    }
    const Call& call = tape_->calls[step.target];
    const auto operands = reinterpret_cast<const void* const*>(pointers + 1);
    try {
      if (!failure && perform(call.position, [&] { kernels_[step.target]->run(pointers[0], operands, workspace); })) {
        continue;
      }
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::run_failed) throw;
      failure = std::make_exception_ptr(Failure{call.node, call.position, error.what()});
    }
    insist([&] { std::fill_n(pointers[0], call.signature.result.bytes(), 0); });
  }
  if (failure) std::rethrow_exception(failure);
}

void Program::run(char* const* buffers, char* scratch) const {
  run_steps(buffers, scratch, [](uint32_t /*position*/, const auto& work) {
    work();
    return true;
  });
}

void Program::run(char* const* buffers, char* scratch, kernels::Cutoff& cutoff) const {
  const kernels::Cutoff::Watch watch(cutoff);
  run_steps(buffers, scratch, [&](uint32_t position, const auto& work) { return watch.run(position, work); });
}

}  // namespace loomsplit::tape
