#pragma once

#include <deque>
#include <map>

#include "reference/interpreter.h"
#include "runtime/restore.h"

namespace loomsplit::fuzz {

/// A graph, split over three workers.
struct Split {
  explicit Split(const Graph& graph);

  std::vector<std::shared_ptr<const runtime::LinkedPlan>> workers;
  Graph planned;
};

struct Checkpoint {
  runtime::CheckpointName name;
  std::vector<runtime::SavedPiece> pieces;
  Bytes bytes;

  void serialize(auto& archive) { archive(name, pieces, bytes); }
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
  Rehearsal(const Split& split, const std::vector<Bytes>& inputs, const Checkpoint* checkpoint = nullptr);
  ~Rehearsal();

  /// In a round each worker gets its packets and runs one task. Returns whether all have finished.
  bool play(size_t rounds);
  void deliver(const Packet& packet);
  runtime::Executor& executor(plan::Rank rank);

  std::vector<Packet> in_flight;
  std::map<runtime::CheckpointName, Checkpoint> checkpoints;

 private:
  class Player;
  std::deque<Bytes> inputs_;
  std::vector<std::unique_ptr<Player>> players_;
};

}  // namespace loomsplit::fuzz
