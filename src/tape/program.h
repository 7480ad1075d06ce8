#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tape/interpreter.h"
#include "tape/machine_code.h"
#include "tape/tape.h"

namespace loomsplit::tape {

/// Thrown when an operation fails the run.
struct Failure {
  NodeId node = 0;
  std::string cause;
};

/// How a program runs its tape. Every choice gives the same bits.
struct Engine {
  kernels::Isa isa = kernels::best_isa();
  bool generates_code = true;
};

/// A tape bound to this processor's kernels. It keeps no state between calls, so runs can share it.
class Program {
 public:
  /// The tape must outlive the program.
  explicit Program(const Tape& tape, Engine engine = {});

  /// `buffers` holds the block's inputs, then its outputs, each aligned to its dtype. `scratch` is aligned to 64.
  void run(char* const* buffers, char* scratch) const;

 private:
  void run_call(uint32_t call, char* const* pointers, char* workspace) const;
  void run_rows(const Step& step, size_t axis, char** pointers, char* workspace) const;

  const Tape* tape_;
  std::vector<std::unique_ptr<kernels::Kernel>> kernels_;  ///< One for each call.
  MachineCode code_;
  std::vector<Interpreter> interpreters_;  ///< One for each formula.
};

}  // namespace loomsplit::tape
