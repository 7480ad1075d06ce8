#include "coordinator/scheduler/fleet/speeds.h"

#include <gtest/gtest.h>

namespace loomsplit::coordinator {
namespace {

partition::MachineSpeed measured(uint32_t model, double times) {
  return {.arithmetic = times, .core_bytes_a_ns = 20 * times, .model = model};
}

TEST(MachineSpeeds, PacesFollowProcessorsAndIgnoreNoise) {
  std::vector machines{measured(1, 0.5), measured(1, 1), measured(1, 1.4), measured(2, 2)};
  MachineSpeeds speeds;
  speeds.update(machines);
  const double quick = speeds.steadied(machines[3]).pace;
  EXPECT_NEAR(quick, 2, 0.15);
  EXPECT_EQ(speeds.steadied(machines[0]).pace, 1);
  EXPECT_EQ(speeds.steadied(machines[2]).pace, 1);

  machines[3] = measured(2, 2.2);
  speeds.update(machines);
  EXPECT_EQ(speeds.steadied(machines[3]).pace, quick);
}

}  // namespace
}  // namespace loomsplit::coordinator
