// What the reference interpreter says that a program does.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "runtime/records.h"
#include "sim/generator.h"

namespace loomsplit::sim {

struct Instance {
  Path path;
  int64_t first = 0;  ///< The iteration that it starts at, which is 0 unless it resumes.
  int64_t trips = 0;
};

struct Logged {
  uint32_t name = 0;
  Path path;
  Bytes data;

  auto operator<=>(const Logged&) const = default;
};

struct Failure {
  NodeId node = 0;
  Path path;
  std::string error;
};

struct Truth {
  reference::Arrays outputs;
  std::optional<Failure> fault;                  ///< The first in program order. The rest of the truth ends there.
  std::vector<std::vector<Instance>> instances;  ///< For each loop, in order.
  std::vector<Logged> logs;                      ///< In order.
  uint64_t operations = 0;
};

/// Nothing if the program runs more than `max_operations`.
std::optional<Truth> find_truth(const Program& program, uint64_t max_operations);

/// For a graph in pieces, which may have gained loops. Loops are numbered as those of the same name in `loops`.
Truth truth_of_pieces(Program pieces, const std::vector<Loop>& loops);

/// What is left to do for an attempt that jumps to these checkpoints.
Truth after_resuming(Truth truth, std::span<const runtime::CheckpointName> resumes);

}  // namespace loomsplit::sim
