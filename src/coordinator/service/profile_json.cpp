#include "coordinator/service/profile_json.h"

#include <nlohmann/json.hpp>

namespace loomsplit::coordinator {
namespace {

using Json = nlohmann::ordered_json;
using LoopsWithin = std::map<std::string_view, std::vector<const RunProfile::Loop*>>;

Json or_null(const std::string& name) { return name.empty() ? Json() : Json(name); }

Json with(Json json, const runtime::Spent& spent) {
  json.update({{"computing", spent.computing}, {"waiting", spent.waiting}, {"checkpoints", spent.checkpoints}});
  return json;
}

/// Lists the loop, and then those within it. Gives what they took together.
runtime::Spent list_loops(const RunProfile::Loop& loop, int depth, LoopsWithin& within, Json& list) {
  const size_t place = list.size();
  list.push_back(with({{"name", or_null(loop.name)}, {"depth", depth}, {"seconds", 0}}, loop.spent));
  runtime::Spent total = loop.spent;
  for (const RunProfile::Loop* inner : std::exchange(within[loop.name], {}))
    total.add(list_loops(*inner, depth + 1, within, list));
  list[place]["seconds"] = total.total();
  return total;
}

void sort_by(const char* key, Json& list) {
  std::stable_sort(list.begin(), list.end(), [&](const Json& a, const Json& b) { return a.at(key) > b.at(key); });
}

}  // namespace

JsonText profile_json(const RunRecord& run, const RunProfile& profile) {
  LoopsWithin within;
  for (const RunProfile::Loop& loop : profile.loops) {
    if (!loop.name.empty()) within[loop.parent].push_back(&loop);
  }
  Json loops = Json::array(), lines = Json::array(), machines = Json::array();
  const runtime::Spent total =
      profile.loops.empty() ? runtime::Spent() : list_loops(profile.loops[0], 0, within, loops);
  for (const auto& [place, seconds] : profile.lines)
    lines.push_back({{"line", or_null(place.second)}, {"loop", or_null(place.first)}, {"seconds", seconds}});
  sort_by("seconds", lines);
  for (const auto& [name, machine] : profile.machines)
    machines.push_back(with({{"name", name}, {"waited_for", machine.waited_for}}, machine.spent));
  sort_by("waited_for", machines);
  Json json = with({{"id", std::to_string(run.id)}, {"state", name_of(run.state)}, {"seconds", total.total()}}, total);
  json.update({{"loops", std::move(loops)}, {"lines", std::move(lines)}, {"machines", std::move(machines)}});
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace loomsplit::coordinator
