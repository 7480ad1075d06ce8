#pragma once

#include <vector>

#include "partition/common/hardware.h"
#include "partition/halos/copies.h"

namespace loomsplit::partition::halos {

/// When each value of a surveyed loop, and each copy, would be there if only hops took time. In nanoseconds.
class HopClock {
 public:
  /// With `waits_for_go`, a body starts on each worker only once the decision has come.
  HopClock(const Copies& copies, const Participants& participants, const Hardware& hardware, bool waits_for_go);

  /// Plays one more iteration, and returns when its last value is there.
  double iterate();
  /// In the iteration that was played last.
  double ready(NodeId value) const { return ready_[survey_.index_of(value)]; }

 private:
  void number_copies(const Loop& loop);
  bool is_far(Rank one, Rank other) const { return hardware_.port_of(one) != hardware_.port_of(other); }
  std::pair<Hardware::Resource, uint32_t> departure_of(NodeId field) const;
  size_t place_of(NodeId value, Rank rank) const;
  double arrival(const Copy::Input& input, Rank rank) const;
  double operands_arrive(const SurveyedNode& entry) const;
  void set(size_t place, double time);
  /// `which` is 0 for the next values, and 1 for the initial ones.
  void carry(const Loop& loop, size_t which);
  void run_once(const Loop& loop, double& go);
  void run_short_loop(NodeId id);
  void visit(RegionId region, Rank leader, std::optional<double> go);

  const Copies& copies_;
  const LoopSurvey& survey_;
  const Graph& graph_;
  const Participants& participants_;
  const Hardware& hardware_;
  const bool waits_for_go_;
  std::vector<double> ready_;  ///< The surveyed nodes', and then their copies'.
  std::vector<size_t> first_copy_;
  /// By port and epoch, the halos that leave together. It is empty unless they alternate with sums.
  absl::flat_hash_map<std::pair<Hardware::Resource, uint32_t>, double> leaving_bytes_;
  double latest_ = 0, go_ = 0;
};

}  // namespace loomsplit::partition::halos
