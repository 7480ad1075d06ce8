// Saved values and loops' states. They lie in the store in tiles, and go out as dense arrays.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>

#include "api/routes.h"
#include "base/codec.h"
#include "base/rounding.h"
#include "store/digest.h"

namespace loomsplit::api {
namespace {

using coordinator::LoopState;
using coordinator::TiledArray;
using Arrays = std::vector<TiledArray>;

/// A download's many requests needn't each look for its arrays.
std::shared_ptr<const Arrays> remembered(const Call& call, const std::string& what, const auto& find) {
  const auto key = std::tuple(call.account, call.caller.admin, parse_run_id(call.name), what);
  if (auto arrays = call.services.values.find(key)) {
    call.services.runs.check_visible(call.caller, parse_run_id(call.name));
    return *std::move(arrays);
  }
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
  const uint64_t total = (*arrays)[which].type.bytes(), parts = divide_up(total, kPart);
  const uint64_t first = call.number("first").value_or(0), count = call.number("count").value_or(parts - first);
  require(first <= parts && count <= parts - first, "there are only {} parts", parts);
  Allowance& allowance = call.allowance();
  allowance.take_transfer(std::min(kPart, total));
  const auto read = [&store = call.services.store, &allowance, arrays = std::move(arrays), which,
                     total](uint64_t part) {
    const uint64_t bytes = std::min(kPart, total - part * kPart);
    return allowance.in_turn(1, bytes, [&] {
      return (*arrays)[which].read(
          part * kPart, bytes,
          [&](const store::Blob& blob, uint64_t offset, std::span<char> out) { store.read(blob, offset, out); });
    });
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

/// A run that goes on can replace a checkpoint before it is pinned.
constexpr int kPinTries = 3;

/// Keeps the arrays' chunks for another minute, though their checkpoint is replaced. Returns whether all are there.
bool pin(const Call& call, const Arrays& arrays) {
  std::vector<store::ChunkRef> chunks;
  for (const TiledArray& array : arrays) {
    for (const coordinator::StoredTile& tile : array.tiles)
      std::ranges::copy(tile.blob.chunks, std::back_inserter(chunks));
  }
  return call.services.store.missing(chunks, store::Grace::brief).empty();
}

Arrays arrays_of(const LoopState& state) {
  Arrays arrays;
  for (const coordinator::CarriedValue& value : state.values) arrays.push_back(value.array);
  return arrays;
}

std::string place_of(const LoopState& state) {
  return fmt::format("{}@{}/{}", state.loop, fmt::join(state.path | std::views::values, "."), state.iteration);
}

/// It names a note, by which any coordinator finds the arrays whatever the run has done since. A store that refuses the
/// note takes no newer checkpoint either, and the place then serves.
std::string checkpoint_name(const Call& call, const LoopState& state) {
  try {
    const Bytes note = codec::encode(std::pair(parse_run_id(call.name), arrays_of(state)));
    const store::ChunkRef chunk = call.services.chunks.put_note(call.account, note);
    return fmt::format("{}-{}", store::to_hex(chunk.digest), chunk.bytes);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::refused) throw;
    return place_of(state);
  }
}

Arrays arrays_named(const Call& call, const std::string& checkpoint) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(checkpoint, absl::MaxSplits('-', 1));
  uint64_t bytes = 0;
  if (!store::is_hex_digest(parts.first) || !absl::SimpleAtoi(parts.second, &bytes)) {
    const auto states = call.services.runs.states(call.caller, parse_run_id(call.name), std::nullopt);
    const auto found = std::ranges::find(states, checkpoint, place_of);
    if (found == states.end()) fail(ErrorKind::not_found, "the run no longer has that checkpoint");
    return arrays_of(*found);
  }
  call.services.runs.check_visible(call.caller, parse_run_id(call.name));
  auto [run, arrays] = codec::decode<std::pair<coordinator::RunId, Arrays>>(
      call.services.chunks.read_note(call.account, {store::digest_from_hex(parts.first), bytes}));
  if (run != parse_run_id(call.name)) fail(ErrorKind::not_found, "that is a checkpoint of another run");
  return arrays;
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

Json state_json(const Call& call, const LoopState& state) {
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
          {"checkpoint", checkpoint_name(call, state)},
          {"structure", state.structure.empty() ? Json() : Json(state.structure)},
          {"values", std::move(values)}};
}

net::HttpResponse state(const Call& call) {
  std::vector<LoopState> states;
  const auto is_pinned = [&](const LoopState& state) { return pin(call, arrays_of(state)); };
  for (int tries = 0; tries == 0 || (!std::ranges::all_of(states, is_pinned) && tries < kPinTries); ++tries) {
    states = call.services.runs.states(call.caller, parse_run_id(call.name), call.text("loop"));
    states.erase(std::ranges::unique(states, {}, &LoopState::loop).begin(), states.end());
  }
  Json loops = Json::array();
  for (const LoopState& state : states) loops.push_back(state_json(call, state));
  return reply({{"loops", std::move(loops)}});
}

net::HttpResponse state_data(const Call& call) {
  const std::string checkpoint = given(call.text("checkpoint"), "checkpoint");
  const uint64_t position = given(call.number("position"), "position");
  auto arrays = remembered(call, "state of " + checkpoint, [&] {
    Arrays all = arrays_named(call, checkpoint);
    pin(call, all);
    return all;
  });
  require(position < arrays->size(), "the loop carries only {} values", arrays->size());
  const TiledArray& array = (*arrays)[position];
  require(!array.tiles.empty() || std::ssize(array.data) == array.type.bytes(), "value {} is missing", position);
  return reply_with_array(call, std::move(arrays), position);
}

constexpr HttpRoute kRoutes[] = {
    {"GET /v1/runs/{id}/saved", Access::user, saved},
    {"GET /v1/runs/{id}/saved/data", Access::user, saved_data},
    {"GET /v1/runs/{id}/state", Access::user, state},
    {"GET /v1/runs/{id}/state/data", Access::user, state_data},
};

}  // namespace

std::span<const HttpRoute> value_routes() { return kRoutes; }

}  // namespace loomsplit::api
