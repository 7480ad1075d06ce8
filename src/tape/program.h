#pragma once

#include <exception>
#include <memory>
#include <string>
#include <vector>

#include "kernels/cutoff.h"
#include "tape/interpreter.h"
#include "tape/machine_code.h"
#include "tape/pipeline_program.h"
#include "tape/sweeps.h"
#include "tape/team.h"
#include "tape/tiling.h"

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
  int64_t cache_bytes = INT64_MAX;            ///< See `find_far_arguments`.
  std::shared_ptr<Team> team;                 ///< It shares the work whenever it is free.
  int64_t least_shared_work = 16 << 10;  ///< See `cut_for_team`. This much takes about as long as a meeting of members.
  uint64_t most_team_bytes = UINT64_MAX;  ///< Work that would claim more isn't shared.
  int64_t tile_bytes = kTileBytes;

  Engine alone() const { return {isa, generates_code, turn_bytes, cache_bytes}; }
};

class TeamProgram;

/// A tape bound to this processor's kernels. It keeps no state between calls, so runs can share it.
class Program {
 public:
  /// The tape must outlive the program.
  explicit Program(const Tape& tape, const Engine& engine = {});

  /// `buffers` holds the block's inputs, then its outputs, each aligned to its dtype. `scratch` is aligned to 64.
  /// Throws `Failure`, but only at the end: the values before the call that failed are right, and the others are
  /// zeros or only partly made.
  void run(char* const* buffers, char* scratch) const;
  /// Unwanted calls are left undone too. Throws `ErrorKind::unavailable` if all work is abandoned.
  void run(char* const* buffers, char* scratch, kernels::Cutoff& cutoff, bool is_long = false) const;

 private:
  friend class TeamProgram;

  /// In strips, an earlier call may still fail after a later one has. Its failure then counts.
  struct Outcome {
    std::exception_ptr failure;
    uint32_t first_skipped = UINT32_MAX;  ///< By `KernelCall::order`.
    bool in_strips = false;

    void report() const {
      if (failure) std::rethrow_exception(failure);
    }
  };

  /// `own` stands for the start of the scratch, with the pointers and the workspace.
  void run_turns(std::span<const Turn> turns, char* const* buffers, char* scratch, char* own,
                 const kernels::Cutoff::Watch* watch, Outcome& outcome, uint32_t member = 0) const;
  void run_statements(std::span<const Turn> turns, char* const* buffers, char* scratch, char* own, const auto& perform,
                      Outcome& outcome) const;
  void run_call(const Statement& statement, char** pointers, char* workspace, const auto& perform,
                Outcome& outcome) const;
  void run_pipeline(const Statement& statement, char** pointers, char* workspace, const auto& perform) const;
  void run_formula(const Turn& turn, char** pointers, char* workspace) const;
  void run_rows(const Statement& statement, size_t axis, int64_t count, char** pointers, char* workspace) const;

  const Tape* tape_;
  std::vector<Turn> turns_;
  std::vector<std::unique_ptr<kernels::Kernel>> kernels_;  ///< One for each call.
  std::vector<Program> inner_;
  std::vector<PipelineProgram> pipelines_;
  MachineCode code_;
  std::vector<Interpreter> interpreters_;  ///< One for each formula.
  std::shared_ptr<TeamProgram> team_;
};

}  // namespace loomsplit::tape
