// The outline of a plan: enough to draw the partition, and small enough to keep with each run.
#pragma once

#include <string>
#include <vector>

#include "plan/plan.h"

namespace loomsplit::coordinator {

/// Only the heaviest are kept: 256 workers that all talk to each other have 65,280 in each loop.
constexpr size_t kMaxLinks = 16'384;

/// What one worker sends to another in one iteration, counting both arms of a branch.
struct LinkTraffic {
  plan::FrameId frame = plan::kRootFrame;
  plan::Rank from = 0;
  plan::Rank to = 0;
  uint64_t bytes = 0;

  bool operator==(const LinkTraffic&) const = default;
  void serialize(auto& archive) { archive(frame, from, to, bytes); }
};

struct LoopLayout {
  std::string name;
  plan::FrameId parent = plan::kRootFrame;
  plan::Rank leader = 0;
  uint32_t participants = 0;

  void serialize(auto& archive) { archive(name, parent, leader, participants); }
};

struct RunLayout {
  std::vector<uint32_t> operations;  ///< By rank.
  std::vector<LoopLayout> loops;
  std::vector<LinkTraffic> links;
  uint64_t links_left_out = 0;

  void serialize(auto& archive) { archive(operations, loops, links, links_left_out); }
};

RunLayout layout_of(const plan::Plan& plan);

}  // namespace loomsplit::coordinator
