// Where one worker's time has gone in one attempt, in seconds.
#pragma once

#include <cstdint>
#include <vector>

namespace loomsplit::runtime {

struct Spent {
  double computing = 0, waiting = 0, checkpoints = 0;

  double total() const { return computing + waiting + checkpoints; }
  void add(const Spent& more, double weight = 1) {
    *this = {computing + weight * more.computing, waiting + weight * more.waiting,
             checkpoints + weight * more.checkpoints};
  }
  void serialize(auto& archive) { archive(computing, waiting, checkpoints); }
};

struct Profile {
  /// Only the costliest are told.
  static constexpr size_t kMostLines = 100;

  /// Without the frames within it.
  struct Frame {
    uint32_t id = 0;
    Spent spent;

    void serialize(auto& archive) { archive(id, spent); }
  };
  /// A part of a frame's computing.
  struct Line {
    uint32_t frame = 0;
    uint32_t source = 0;  ///< In `Graph::strings`.
    float seconds = 0;

    void serialize(auto& archive) { archive(frame, source, seconds); }
  };

  std::vector<Frame> frames;
  std::vector<Line> lines;

  void serialize(auto& archive) { archive(frames, lines); }
};

}  // namespace loomsplit::runtime
