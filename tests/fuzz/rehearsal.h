#pragma once

#include <map>

#include "reference/interpreter.h"
#include "runtime/executor.h"

namespace loomsplit::fuzz {

/// A graph, split over three workers.
struct Split {
  explicit Split(const Graph& graph);

  std::vector<std::shared_ptr<const runtime::LinkedPlan>> workers;
};

/// The executors of a split graph, which take turns on one thread.
class Rehearsal {
 public:
  struct Packet {
    plan::Rank from = 0;
    plan::Rank to = 0;
    Bytes bytes;
  };

  /// `inputs` has the bytes of each of `Graph::inputs`.
  Rehearsal(const Split& split, const std::vector<Bytes>& inputs, const std::vector<runtime::Resume>& resumes = {});
  ~Rehearsal();

  /// In a round each worker gets its packets and runs one task. Returns whether all have finished.
  bool play(size_t rounds);
  void deliver(const Packet& packet);
  const runtime::Executor& executor(plan::Rank rank) const;

  std::vector<Packet> in_flight;
  std::map<runtime::CheckpointName, std::map<uint32_t, Bytes>> checkpoints;

 private:
  class Player;
  std::vector<std::unique_ptr<Player>> players_;
};

}  // namespace loomsplit::fuzz
