// What the workers have measured, steadied: each change of a figure costs every graph a compile.
#pragma once

#include <map>
#include <vector>

#include "partition/target.h"

namespace loomsplit::coordinator {

/// The median of some measurements, which moves only when they are far from it.
class SteadyMedian {
 public:
  /// Leaves out what isn't a positive number.
  void update(std::vector<double> measurements);
  double value_or(double unknown) const { return value_ > 0 ? value_ : unknown; }

 private:
  double value_ = 0;
};

/// Machines that measured about the same are taken to be the same, so that they share plans.
class MachineSpeeds {
 public:
  void update(const std::vector<partition::MachineSpeed>& measured);
  partition::MachineSpeed steadied(const partition::MachineSpeed& measured) const;
  double pace_of(const partition::MachineSpeed& measured) const;

 private:
  void update_paces(const std::vector<partition::MachineSpeed>& measured);

  SteadyMedian arithmetic_, core_cache_, shared_cache_, core_bandwidth_, machine_bandwidth_;
  /// By the processor's model. One machine's measurement is too noisy to cut by: journal/uneven-machines.md.
  std::map<uint32_t, double> paces_;
};

}  // namespace loomsplit::coordinator
