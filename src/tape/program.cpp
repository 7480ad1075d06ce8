#include "tape/program.h"

#include <absl/container/inlined_vector.h>

#include "base/error.h"

namespace loomsplit::tape {

Program::Program(const Tape& tape) : tape_(&tape) {
  kernels_.reserve(tape.calls.size());
  for (const Call& call : tape.calls) kernels_.push_back(kernels::make_kernel(call.signature));
}

void Program::run(char* const* buffers, char* scratch) const {
  const auto writable = [&](Location place) {
    return place.space == Space::buffer ? buffers[place.at] : scratch + place.at;
  };
  const auto readable = [&](Location place) -> const void* {
    if (place.space == Space::constant) return tape_->constants[place.at].data();
    return writable(place);
  };
  absl::InlinedVector<const void*, 256> operands;
  for (size_t index = 0; index < kernels_.size(); ++index) {
    const Call& call = tape_->calls[index];
    operands.resize(call.operands.size());
    for (size_t k = 0; k < operands.size(); ++k) operands[k] = readable(call.operands[k]);
    try {
      kernels_[index]->run(writable(call.result), operands.data(), scratch + call.workspace);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::run_failed) throw;
      throw Failure{.node = call.node, .cause = error.what()};
    }
  }
}

}  // namespace loomsplit::tape
