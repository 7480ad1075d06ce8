#include <gtest/gtest.h>

#include "coordinator/service/janitor.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

store::MaintenanceReport report_of(uint64_t copies_made, uint64_t short_of_copies) {
  store::MaintenanceReport report;
  report.copies_made = copies_made;
  report.short_of_copies = short_of_copies;
  return report;
}

TEST(Janitor, RestsAfterASlowPassUnlessARepairIsUnderWay) {
  EXPECT_EQ(rest_after(30s, report_of(100, 7)), 0s);
  EXPECT_EQ(rest_after(30s, report_of(100, 0)), 5min);
  EXPECT_EQ(rest_after(2s, report_of(0, 7)), 20s);  // A node is away, and hurry wouldn't help.
  EXPECT_EQ(rest_after(2s, std::nullopt), 20s);
}

}  // namespace
}  // namespace loomsplit::coordinator
