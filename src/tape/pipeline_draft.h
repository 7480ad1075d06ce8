// Loops that are to be a pipeline, placed in one domain but not yet cut into tiles.
#pragma once

#include <map>

#include "tape/memory.h"

namespace loomsplit::tape {

/// Its points count the last three axes of a view.
struct PipelineDraft {
  struct Use {
    Location at;  ///< In a storage.
    Point strides{};
    bool writes = false;
    /// If a loop of the draft stores that array: from the point in hand to the element.
    std::optional<Point> shift;
    int64_t column = 0;  ///< Of the box, that `at` is for.
  };
  struct Box {
    Formula formula;
    Point begin{}, end{};
    std::vector<Use> uses;  ///< For each argument.
  };
  struct Loop {
    std::vector<Box> boxes;
    std::vector<MemoryPlanner::Write> writes;
  };
  struct Array {
    size_t loop = 0;  ///< That stores it.
    DType dtype = DType::float64;
    Point begin{}, end{};
    bool is_passed_on = false;  ///< A later loop of the draft reads it.
    bool is_wanted = false;     ///< Something else does.
  };

  std::vector<Loop> loops;
  std::map<StorageId, Array> arrays;
};

struct FinishedPipeline {
  Pipeline pipeline;
  std::vector<StorageId> arrays;  ///< For each of the pipeline's but the first.
  std::vector<MemoryPlanner::Write> writes;
};

/// Finds the rims, chooses the tiles and lays out the rings.
FinishedPipeline finish_pipeline(PipelineDraft draft, const MemoryPlanner& memory, const Thresholds& thresholds);

}  // namespace loomsplit::tape
