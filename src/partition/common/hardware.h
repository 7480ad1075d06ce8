// What a target's cores, memory and links take. Every pass that weighs a choice by time asks here, as does the
// prediction.
#pragma once

#include <span>
#include <vector>

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// All times are in nanoseconds.
class Hardware {
 public:
  using Resource = uint32_t;

  /// The target must outlive this.
  explicit Hardware(const Target& target);

  size_t workers() const { return cores_.size(); }
  /// Workers share one where a machine has more of them than cores. These are numbered below `workers()`.
  Resource core_of(Rank rank) const { return cores_[rank]; }
  /// A machine's workers share its way out to the network. These are numbered below twice `workers()`.
  Resource port_of(Rank rank) const { return workers() + target_.machines[rank]; }
  uint32_t links_at_once() const { return target_.links_at_once; }
  /// Of one core.
  double arithmetic_of(Rank rank) const { return arithmetic_[rank]; }
  /// The members of its team that can work at once.
  uint32_t team_of(Rank rank) const { return teams_[rank]; }

  /// For each rank, the time for one of its cores to read or write a byte, while each rank keeps going through so many.
  std::vector<double> byte_times(std::span<const double> working_sets) const;

  /// The same for its whole team, and arrays that no cache holds, while all the workers of its machine go through such.
  double memory_byte(Rank rank) const;

  struct Passage {
    double at_each_end = 0;  ///< Of the sender's core, and again of the receiver's.
    double at_port = 0;
    double latency = 0;

    /// From leaving the sender's core to reaching the receiver's, if nothing else is on its way.
    double flight() const { return at_port + latency; }
  };
  /// Of one packet. It is nothing from a worker to itself.
  Passage passage(Rank from, Rank to, double bytes) const;
  /// Between the first worker and the last.
  Passage furthest(double bytes) const { return passage(0, workers() - 1, bytes); }
  /// Whether so many bytes between machines hold up what follows them, for a good part of a hop.
  bool is_bulk(int64_t bytes) const;

 private:
  const Target& target_;
  double spread_;    ///< From the least latency between machines to the one that counts.
  double far_byte_;  ///< At a port, while all machines send.
  std::vector<Resource> cores_;
  std::vector<double> arithmetic_;
  std::vector<uint32_t> teams_;
  std::vector<uint32_t> members_;  ///< By machine, of all its teams.
  std::vector<bool> crowded_;      ///< By rank: it shares its core.
};

}  // namespace loomsplit::partition
