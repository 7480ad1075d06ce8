// A pipeline bound to this processor.
#pragma once

#include "tape/interpreter.h"
#include "tape/machine_code.h"
#include "tape/weaves.h"

namespace loomsplit::tape {

class PipelineProgram {
 public:
  /// Some planes of one step, or of several that are woven.
  struct Job {
    MachineCode::Function function = nullptr;  ///< Without one, the formula is interpreted.
    uint32_t formula = 0, first_pointer = 0, pointers = 0;
    int64_t begin = 0, end = 0;  ///< The times at which it runs.
    int64_t rows = 0;
  };
  /// Where an argument is at the job's next time.
  struct Pointer {
    char* first = nullptr;
    int64_t stride = 0, plane = 0, planes = INT64_MAX;
  };
  /// Its tables lie in the workspace, so the plan counts them.
  struct Tile {
    int64_t begin = INT64_MAX, end = 0;
    std::span<Job> jobs;
    std::span<Pointer> pointers;
    std::span<PerRowAxis> strides;  ///< Beside `pointers`.
  };

  static uint64_t workspace_bytes(const Pipeline& pipeline);

  /// The pipeline must outlive it. For `cache_bytes` see `find_far_arguments`.
  PipelineProgram(const Pipeline& pipeline, kernels::Isa isa, bool generates_code, int64_t cache_bytes);

  /// `arguments` are those of its statement.
  Tile prepare(char* const* arguments, char* workspace) const;
  /// It allocates nothing, so it can be cut off.
  void run(Tile& tile, char* workspace) const;

 private:
  /// The columns of a step that a column of tiles does.
  struct Part {
    uint32_t step = 0, formula = 0;
    std::vector<int64_t> offsets;  ///< For each argument.
    /// The columns of its step's weave lie apart from it, or are just its own, or neither.
    enum class Place : uint8_t { apart, woven, across } place = Place::apart;
  };
  /// The parts of a group of steps.
  struct Weave {
    uint32_t first_part = 0, end_part = 0, formula = 0;
  };
  struct Column {
    std::vector<Part> parts;
    std::vector<Weave> weaves;
  };
  /// The most that any tile has.
  struct Tables {
    Tables(const Pipeline& pipeline, const Weaver& weaver);
    uint64_t bytes() const;

    size_t jobs = 0, pointers = 0;
  };
  class Cutter;
  class Dealer;

  const Pipeline* pipeline_;
  Weaver weaver_;
  std::vector<Column> columns_;
  std::vector<Formula> formulas_;
  MachineCode code_, woven_code_;
  std::vector<Interpreter> interpreters_;
  uint64_t pointer_bytes_;
  Tables tables_;
};

}  // namespace loomsplit::tape
