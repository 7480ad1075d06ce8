#include "coordinator/records.h"

#include <algorithm>
#include <array>

namespace loomsplit::coordinator {
namespace {

constexpr std::array<std::string_view, 5> kStateNames{"queued", "running", "succeeded", "failed", "cancelled"};

}  // namespace

std::string_view name_of(RunState state) { return kStateNames.at(static_cast<size_t>(state)); }

RunState parse_run_state(std::string_view name) {
  const auto* found = std::ranges::find(kStateNames, name);
  require(found != kStateNames.end(), "'{}' is no state: use queued, running, succeeded, failed or cancelled", name);
  return static_cast<RunState>(found - kStateNames.begin());
}

}  // namespace loomsplit::coordinator
