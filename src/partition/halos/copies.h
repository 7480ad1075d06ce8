#pragma once

#include <map>
#include <optional>
#include <span>

#include "partition/common/participants.h"
#include "partition/common/scales.h"
#include "partition/common/sent_boxes.h"
#include "partition/halos/survey.h"

namespace loomsplit::partition::halos {

/// Which values a worker works out itself. Any policy gives the same bits.
struct CopyPolicy {
  bool within_machines = false;  ///< It does so for its own machine's workers too.
  uint32_t depth = kNone;        ///< How many exchanges of an epoch become one, if not all. 0 leaves all as they are.
  /// Exchanges of unlike sizes stay apart, as those of a fine grid and a coarse one, unless both are below this.
  int64_t least_distinct_bytes = INT64_MAX;
  /// The sum beside which the only exchange travels, counting from 1; or else one travels beside each.
  std::optional<uint32_t> only_sum;
  /// Only what is made from a halo travels, and all else is mirrored. So a halo has every sum until the next to hide
  /// behind.
  bool sends_products = false;
  bool mirrors = true;
  uint32_t period = 1;  ///< Mirrors are refreshed once in this many iterations. With 1, they must never need it.
  /// Mirrors are deeper by so many iterations. Their inner part is then still right at a refresh, so one worker can
  /// supply another with what many hold.
  uint32_t margin = 0;
};

/// Where a worker gets a box from: its own copy of the value, or the value's home.
struct Supplier {
  NodeId value = 0;
  Box box;
  bool is_copy = false;
};

/// A box of another worker's value. That of a param is a mirror.
struct Copy {
  struct Input {
    NodeId value = 0;
    bool is_copy = false;
    int64_t elements = 0;
  };

  Rank rank = 0;
  Box box;
  /// The part for which the inputs are known. Only in a mirror does it stay short of `box`: then the rest of the
  /// mirror's next value is filler.
  std::optional<Box> derived;
  std::optional<Box> lasting;    ///< The part of a mirror whose next value is right even at a refresh.
  std::optional<Rank> supplier;  ///< The worker whose mirror refreshes this one. Otherwise the value's home does.
  absl::InlinedVector<Input, 2> inputs;  ///< A mirror has its next value, and in a short loop its initial one too.
  double nanoseconds = 0;                ///< In an iteration of the surveyed loop.
};

/// All that a policy makes the workers repeat and receive, found by following their reads backwards.
class Copies {
 public:
  using Receipts = std::map<std::pair<NodeId, Rank>, SentBoxes>;

  Copies(const LoopSurvey& survey, const Participants& participants, const Target& target, const CopyPolicy& policy);

  /// Returns false if mirrors grow without end, or once `nanoseconds` passes the budget.
  bool find(double budget);

  const LoopSurvey& survey() const { return *survey_; }
  const CopyPolicy& policy() const { return policy_; }
  std::span<const Copy> of(NodeId id) const { return copies_[survey_->index_of(id)]; }
  /// What becomes of each of the survey's crossings.
  const Copy::Input& input_for(size_t crossing) const { return crossings_[crossing]; }
  bool empty() const { return count_ == 0; }
  /// What they add to an iteration of the busiest worker, with a share of the time that compiling them takes.
  double nanoseconds() const;
  /// Whether some of a mirror's next value is filler.
  bool decays(const Loop& loop) const;

  /// By value and reader, the boxes that cross between workers.
  const Receipts& receipts() const { return receipts_; }

  /// If the node's copies stand for a whole chain. They don't where a policy may put an exchange or a sum within one.
  const Chain* chain_of(NodeId id) const {
    return policy_.period > 1 || survey_->last_epoch() == 0 ? survey_->chain_of(id) : nullptr;
  }

  /// For `reader`, or its copy on `rank`. A param reads its initial value.
  Supplier source_for(NodeId reader, Rank rank, NodeId value, Box box) const;
  Supplier source_of_next(NodeId param, Rank rank, const Box& box) const;

 private:
  Supplier behind_slices(NodeId value, Box box) const;
  bool may_copy(NodeId value, Rank rank) const;
  bool is_at_hand(NodeId scalar, Rank rank, int depth) const;
  bool is_cut(NodeId reader, Rank rank, NodeId value) const;
  bool is_sent_beside_a_sum(uint32_t after_epoch, uint32_t up_to_epoch) const;

  bool is_affordable() const;
  bool follow_reads();
  Copy::Input ask(const Supplier& source, Rank rank);
  void ask_for_crossings(const Loop& loop);
  void sweep(const Loop& loop);
  void derive(NodeId operation, size_t index);
  void step_mirrors(const Loop& loop);
  void choose_suppliers(const Loop& loop);
  void sweep_short_loop(NodeId id, std::span<const NodeId> following);
  void charge(Copy& copy, double nanoseconds);

  const LoopSurvey* survey_;
  const Graph* graph_;
  const Participants* participants_;
  const Target* target_;
  CopyPolicy policy_;
  std::vector<std::vector<uint32_t>> bands_;  ///< By epoch and level. An exchange lies between one and the next.
  std::vector<std::vector<Copy>> copies_;
  std::vector<Copy::Input> crossings_;
  Receipts receipts_;
  std::vector<double> nanoseconds_;  ///< By rank.
  double busiest_ = 0;
  size_t count_ = 0;
  double budget_ = 0;
  bool gave_up_ = false;
  std::optional<Rank> sample_;  ///< The only worker whose reads are followed.
  size_t stands_for_ = 1;       ///< So many workers, as far as copies are counted.
};

}  // namespace loomsplit::partition::halos
