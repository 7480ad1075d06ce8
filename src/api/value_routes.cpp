// Saved values and loops' states. They lie in the store in tiles, and go out as dense arrays.
#include <fmt/ranges.h>

#include <ranges>

#include "api/routes.h"

namespace loomsplit::api {
namespace {

using coordinator::LoopState;
using coordinator::TiledArray;
using Arrays = std::vector<TiledArray>;

/// A download's many requests needn't each look for its arrays.
std::shared_ptr<const Arrays> remembered(const Call& call, const std::string& what, const auto& find) {
  const auto key = std::tuple(call.account, call.caller.admin, parse_run_id(call.name), what);
  if (auto arrays = call.services.values.find(key)) return *std::move(arrays);
  auto arrays = std::make_shared<const Arrays>(find());
  call.services.values.add(key, arrays);
  return arrays;
}

template <class T>
T given(std::optional<T> parameter, std::string_view name) {
  require(parameter.has_value(), "`{}` is missing", name);
  return *std::move(parameter);
}

/// As `reply_with_chunks`, where every chunk but the last has the greatest size.
net::HttpResponse reply_with_array(const Call& call, std::shared_ptr<const Arrays> arrays, size_t which) {
  static constexpr uint64_t kPart = store::kMaxChunkBytes;
  const uint64_t total = (*arrays)[which].type.bytes(), parts = (total + kPart - 1) / kPart;
  const uint64_t first = call.number("first").value_or(0), count = call.number("count").value_or(parts - first);
  require(first <= parts && count <= parts - first, "there are only {} parts", parts);
  const auto read = [&store = call.services.store, arrays = std::move(arrays), which, total](uint64_t part) {
    return (*arrays)[which].read(
        part * kPart, std::min(kPart, total - part * kPart),
        [&](const store::Blob& blob, uint64_t offset, std::span<char> out) { store.read(blob, offset, out); });
  };
  net::HttpResponse response = reply_with_text(count == 1 ? read(first) : "", "application/octet-stream");
  if (count <= 1) return response;
  response.stream_bytes = std::min((first + count) * kPart, total) - first * kPart;
  response.stream = [read, first, count](const net::BodySink& sink) {
    for (uint64_t part = first; part < first + count; ++part) sink(read(part));
  };
  return response;
}

net::HttpResponse saved(const Call& call) {
  const std::optional<std::string> name = call.text("name");
  Json values = Json::array(), next;
  const coordinator::SavedPage page = call.services.runs.saved(call.caller, parse_run_id(call.name),
                                                               call.number("first").value_or(0), call.text("build"));
  for (const coordinator::SavedValue& value : page.values) {
    next = value.index + 1;
    if (value.name != name.value_or(value.name)) continue;
    values.push_back(to_json(value.array.type));
    values.back().update({{"name", value.name}, {"index", value.index}, {"path", to_json(value.path)}});
  }
  return reply(
      {{"values", std::move(values)}, {"next", std::move(next)}, {"build", page.build}, {"builds", page.builds}});
}

net::HttpResponse saved_data(const Call& call) {
  const uint64_t index = given(call.number("index"), "index");
  const auto find = [&] { return Arrays{call.services.runs.saved_value(call.caller, parse_run_id(call.name), index)}; };
  return reply_with_array(call, remembered(call, std::to_string(index), find), 0);
}

std::string checkpoint_name(const LoopState& state) {
  return fmt::format("{}@{}/{}", state.loop, fmt::join(state.path | std::views::values, "."), state.iteration);
}

/// The structure's leaves, in order. It came from a client, so nothing here recurses or trusts its form.
std::vector<std::string> names_in(const std::string& structure) {
  const Json root = Json::parse(structure, nullptr, /*allow_exceptions=*/false);
  std::vector<std::string> names;
  for (std::vector<const Json*> pending{&root}; !pending.empty();) {
    const Json& part = *pending.back();
    pending.pop_back();
    if (part.is_string()) names.push_back(part.get<std::string>());
    if (!part.contains("items") || !part["items"].is_array()) continue;
    for (auto item = part["items"].rbegin(); item != part["items"].rend(); ++item) {
      if (item->is_array() && item->size() == 2) pending.push_back(&(*item)[1]);
    }
  }
  return names;
}

Json state_json(const LoopState& state) {
  const std::vector<std::string> names = names_in(state.structure);
  Json values = Json::array();
  for (const auto& [array, missing] : state.values) {
    const size_t position = values.size();
    values.push_back(to_json(array.type));
    values.back().update({{"name", position < names.size() ? names[position] : fmt::format("value.{}", position)},
                          {"missing", missing.empty() ? Json() : Json(missing)}});
  }
  return {{"loop", state.loop},
          {"path", to_json(state.path)},
          {"iteration", state.iteration},
          {"checkpoint", checkpoint_name(state)},
          {"structure", state.structure.empty() ? Json() : Json(state.structure)},
          {"values", std::move(values)}};
}

net::HttpResponse state(const Call& call) {
  Json loops = Json::array();
  for (const LoopState& state : call.services.runs.states(call.caller, parse_run_id(call.name), call.text("loop"))) {
    if (loops.empty() || loops.back()["loop"] != state.loop) loops.push_back(state_json(state));
  }
  return reply({{"loops", std::move(loops)}});
}

net::HttpResponse state_data(const Call& call) {
  const std::string checkpoint = given(call.text("checkpoint"), "checkpoint");
  const uint64_t position = given(call.number("position"), "position");
  auto arrays = remembered(call, "state of " + checkpoint, [&] {
    auto states = call.services.runs.states(call.caller, parse_run_id(call.name), std::nullopt);
    const auto found = std::ranges::find(states, checkpoint, checkpoint_name);
    if (found == states.end()) fail(ErrorKind::not_found, "the run no longer has that checkpoint");
    Arrays all;
    for (coordinator::CarriedValue& value : found->values) all.push_back(std::move(value.array));
    return all;
  });
  require(position < arrays->size(), "the loop carries only {} values", arrays->size());
  const TiledArray& array = (*arrays)[position];
  require(!array.tiles.empty() || std::ssize(array.data) == array.type.bytes(), "value {} is missing", position);
  return reply_with_array(call, std::move(arrays), position);
}

constexpr Route kRoutes[] = {
    {"GET /v1/runs/{id}/saved", Access::user, saved},
    {"GET /v1/runs/{id}/saved/data", Access::user, saved_data},
    {"GET /v1/runs/{id}/state", Access::user, state},
    {"GET /v1/runs/{id}/state/data", Access::user, state_data},
};

}  // namespace

std::span<const Route> value_routes() { return kRoutes; }

}  // namespace loomsplit::api
