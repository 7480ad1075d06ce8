#include "cli/profile_display.h"

#include <fmt/format.h>

#include "cli/run_display.h"

namespace loomsplit::cli {
namespace {

using client::Json;

constexpr size_t kShownLines = 20, kShownMachines = 8;
constexpr double kLeastShownShare = 0.001;

std::string seconds(const Json& value) { return fmt::format("{:.3f}", value.get<double>()); }

}  // namespace

std::string format_profile(const Json& profile) {
  const auto total = profile.at("seconds").get<double>();
  if (total <= 0) return fmt::format("run {} ({}) has no figures\n", cell(profile.at("id")), cell(profile.at("state")));
  const auto share = [&](const Json& part) { return fmt::format("{:.1f}%", 100 * part.get<double>() / total); };
  const auto with_own_time = [](std::vector<std::string> row, const Json& spent) {
    for (const char* use : {"computing", "waiting", "checkpoints"}) row.push_back(seconds(spent.at(use)));
    return row;
  };

  Table loops{{"LOOP", "SECONDS", "SHARE", "OWN: COMPUTING", "WAITING", "CHECKPOINTS"}};
  for (const Json& loop : profile.at("loops")) {
    const std::string name = loop.at("name").is_null() ? "(the run)" : cell(loop.at("name"));
    loops.push_back(with_own_time({std::string(2 * loop.at("depth").get<size_t>(), ' ') + name,
                                   seconds(loop.at("seconds")), share(loop.at("seconds"))},
                                  loop));
  }
  Table lines{{"LINE", "LOOP", "SECONDS", "SHARE"}};
  for (const Json& line : profile.at("lines")) {
    const Json& time = line.at("seconds");
    if (lines.size() > kShownLines || time.get<double>() < kLeastShownShare * total) break;
    lines.push_back({cell(line.at("line")), cell(line.at("loop")), seconds(time), share(time)});
  }
  Table machines{{"MACHINE", "WAITED FOR", "COMPUTING", "WAITING", "CHECKPOINTS"}};
  for (const Json& machine : profile.at("machines")) {
    if (machines.size() > kShownMachines) break;
    machines.push_back(with_own_time({cell(machine.at("name")), seconds(machine.at("waited_for"))}, machine));
  }

  std::string text = format_table(loops);
  if (lines.size() > 1) text += "\n" + format_table(lines);
  if (machines.size() > 2) text += "\n" + format_table(machines);
  if (const size_t all = profile.at("machines").size(); all > kShownMachines)
    text += fmt::format("and {} more machines\n", all - kShownMachines);
  return text;
}

}  // namespace loomsplit::cli
