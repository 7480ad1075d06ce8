#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kernels/cutoff.h"
#include "tape/interpreter.h"
#include "tape/machine_code.h"
#include "tape/sweeps.h"

namespace loomsplit::tape {

/// The first operation of a tape that failed.
struct Failure {
  NodeId node = 0;
  uint32_t position = 0;
  std::string cause;
};

/// How a program runs its tape. Every choice gives the same bits.
struct Engine {
  kernels::Isa isa = kernels::best_isa();
  bool generates_code = true;
  int64_t turn_bytes = kLargeArrayBytes / 8;  ///< See `plan_turns`.
};

/// A tape bound to this processor's kernels. It keeps no state between calls, so runs can share it.
class Program {
 public:
  /// The tape must outlive the program.
  explicit Program(const Tape& tape, Engine engine = {});

  /// `buffers` holds the block's inputs, then its outputs, each aligned to its dtype. `scratch` is aligned to 64.
  /// Throws `Failure`, but only at the end: the values before the call that failed are right, and the others are
  /// zeros or only partly made.
  void run(char* const* buffers, char* scratch) const;
  /// Unwanted calls are left undone too. Throws `ErrorKind::unavailable` if all work is abandoned.
  void run(char* const* buffers, char* scratch, kernels::Cutoff& cutoff) const;

 private:
  struct Outcome;

  void run_statements(char* const* buffers, char* scratch, const auto& perform, Outcome& outcome) const;
  void run_call(const Statement& statement, char** pointers, char* workspace, const auto& perform,
                Outcome& outcome) const;
  void run_formula(const Turn& turn, char** pointers, char* workspace) const;
  void run_rows(const Statement& statement, size_t axis, int64_t count, char** pointers, char* workspace) const;

  const Tape* tape_;
  std::vector<Turn> turns_;
  std::vector<std::unique_ptr<kernels::Kernel>> kernels_;  ///< One for each call.
  std::vector<Program> inner_;
  MachineCode code_;
  std::vector<Interpreter> interpreters_;  ///< One for each formula.
};

}  // namespace loomsplit::tape
