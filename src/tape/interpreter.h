#pragma once

#include "kernels/loops.h"
#include "tape/tape.h"

namespace loomsplit::tape {

/// Runs any formula on any processor: the kernels' own loops, on one cache-sized tile at a time.
class Interpreter {
 public:
  static size_t workspace_bytes(const Formula& formula);

  /// The formula must outlive the interpreter.
  Interpreter(const Formula& formula, kernels::Isa isa);

  /// Runs rows along the last of the row axes. `strides` may be null if there is one row.
  void run(char* const* arguments, const PerRowAxis* strides, int64_t rows, char* workspace) const;

 private:
  struct Tile;

  const char* run_tile(const Tile& tile, char* workspace) const;
  void run_long_row(Tile tile, char* workspace) const;

  const Formula* formula_;
  int64_t tile_bytes_;
  std::vector<kernels::MapLoop> loops_;  ///< For each instruction that computes.
  kernels::ReduceLoop reduce_ = nullptr;
  int64_t rows_in_tile_;
};

}  // namespace loomsplit::tape
