#include "tape/map_bodies.h"

#include "kernels/row_map.h"
#include "tape/stopwatch.h"

namespace loomsplit::tape {
namespace {

bool has_body_to_run(const KernelCall& call) {
  return call.signature.op == Op::map && !call.share && call.signature.result.elements() > 0;
}

Tape tape_of(const Graph& body, const kernels::Passage& passage) {
  return lower(body, {passage.ops, passage.inputs, passage.outputs, std::vector<bool>(passage.inputs.size())});
}

}  // namespace

std::unique_ptr<kernels::Kernel> kernel_for(const KernelCall& call, const Engine& engine) {
  if (call.share) return make_kernel(*call.share, engine.isa);
  if (!has_body_to_run(call)) return make_kernel(call.signature, engine.isa);
  return make_row_map(call.signature, engine.isa, [&](const Graph& body, const kernels::Passage& passage) {
    const auto tape = std::make_shared<const Tape>(tape_of(body, passage));
    const auto program = std::make_shared<const Program>(*tape, engine.alone());
    const auto run = [tape, program](char* const* buffers, char* workspace) {
      // The map's lap goes on. A new one may allocate, which work that can be cut off must not do.
      const Stopwatch::Use untimed(nullptr, 0);
      try {
        program->run(buffers, workspace);
      } catch (const Failure&) {
        return false;
      }
      return true;
    };
    return kernels::FusedPassage{tape->scratch_bytes, run};
  });
}

uint64_t workspace_for(const KernelCall& call) {
  if (!has_body_to_run(call)) return kernels::workspace_bytes(call.share ? call.share->whole : call.signature);
  return row_map_workspace(call.signature, [](const Graph& body, const kernels::Passage& passage) {
    return kernels::FusedPassage{tape_of(body, passage).scratch_bytes, {}};
  });
}

}  // namespace loomsplit::tape
