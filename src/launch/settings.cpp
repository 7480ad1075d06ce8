#include "launch/settings.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace loomsplit::launch {
namespace {

using coordinator::Policy;

const Setting kSettings[] = {
    {"max_queued", "Runs that may be waiting or running; more are refused", 1, &Policy::max_queued},
    {"max_queued_per_user", "The same bound for each user", 1, &Policy::max_queued_per_user},
    {"max_bytes_per_user", "What one user's runs and uploads may keep in the store", 0, &Policy::max_bytes_per_user},
    {"runs_per_worker", "Runs that may share a worker; 0 gives 3 on one machine and 16 on several", 0,
     &Policy::runs_per_worker},
    {"express_workers", "The widest run that an idle user may start in an extra slot", 0, &Policy::express_workers},
    {"team", "Workers of a machine that compute as one; 0 chooses for each run", 0, &Policy::team},
    {"expected_workers", "Workers that a new scheduler waits briefly for", 0, &Policy::expected_workers},
    {"checkpoint_every", "The least seconds between a loop's checkpoints, unless a run says", 0.001,
     &Policy::checkpoint_every},
    {"durable_within", "The most seconds of a run's work that may lack a durable checkpoint", 1,
     &Policy::durable_within},
    {"time_limit", "Seconds that a run may take, unless it says", 0.001, &Policy::time_limit},
    {"max_fruitless_attempts", "Failed attempts with no new checkpoint that end a run", 1,
     &Policy::max_fruitless_attempts},
    {"max_logged_bytes", "Drop what a run logs past this", 0, &Policy::max_logged_bytes},
    {"retention", "Seconds for which an ended run and its outputs are kept", 1, &Policy::retention},
    {"max_ended_runs", "Ended runs past which the users with the most are refused", 1, &Policy::max_ended_runs},
    {"plan_cache_bytes", "Memory for compiled plans", 0, &Policy::plan_cache_bytes},
    {"compiler_memory_bytes", "Memory for compiling, of which one graph may take 3/4; 0 gives half of the machine's", 0,
     &Policy::compiler_memory_bytes},
    {"compile_time_limit", "Seconds that compiling one plan may take", 0.001, &Policy::compile_time_limit},
};

double as_number(Duration value) { return to_seconds(value); }
double as_number(std::integral auto value) { return static_cast<double>(value); }

void assign(Duration& field, const Setting& setting, double value) {
  constexpr double kMostSeconds = 1e9;  // Far from overflowing a clock's nanoseconds.
  require(value <= kMostSeconds, "{} must be at most {:.0f} seconds, not {}", setting.name, kMostSeconds, value);
  field = from_seconds(value);
}

template <std::integral T>
void assign(T& field, const Setting& setting, double value) {
  const double most = std::min(static_cast<double>(std::numeric_limits<T>::max()), 0x1p53);
  require(value == std::floor(value) && value <= most, "{} must be a whole number up to {:.0f}, not {}", setting.name,
          most, value);
  field = static_cast<T>(value);
}

}  // namespace

std::string Setting::default_value() const {
  const double value = std::visit([](auto member) { return as_number(Policy{}.*member); }, field);
  return value == as_number(UINT64_MAX) ? "no limit" : fmt::format("{}", value);
}

std::span<const Setting> all_settings() { return kSettings; }

Policy make_policy(const Settings& settings) {
  Policy policy;
  for (const auto& [name, value] : settings) {
    const Setting* setting = std::ranges::find(kSettings, name, &Setting::name);
    require(setting != std::end(kSettings), "there is no setting called {}", name);
    require(value >= setting->least, "{} must be at least {}, not {}", name, setting->least, value);
    std::visit([&, value = value](auto member) { assign(policy.*member, *setting, value); }, setting->field);
  }
  return policy;
}

}  // namespace loomsplit::launch
