#include "api/shown_inputs.h"

#include <set>

#include "files/manifest.h"
#include "graph/text.h"

namespace loomsplit::api {
namespace {

constexpr int64_t kMaxShownElements = 4;
constexpr size_t kMaxShownBytes = 640;
constexpr size_t kMaxSourceBytes = 200, kLeastSourceBytes = 24;

/// With no spaces, which part the words of a search.
std::string format_elements(DType dtype, std::span<const int64_t> shape, ByteView data) {
  if (shape.empty()) return format_element(dtype, data.data());
  const size_t row = data.size() / shape.front();
  std::string text;
  for (size_t at = 0; at < data.size(); at += row)
    text += (at > 0 ? "," : "") + format_elements(dtype, shape.subspan(1), data.substr(at, row));
  return "[" + text + "]";
}

/// Paths mostly differ at their ends.
std::string shortened(std::string_view text, size_t bytes) {
  if (text.size() <= bytes) return std::string(text);
  size_t from = text.size() - bytes;
  while ((text[from] & 0xC0) == 0x80) ++from;  // Within a character.
  return fmt::format("…{}", text.substr(from));
}

/// So that many files' names all fit, where their paths wouldn't.
size_t fair_bytes(const std::string& name, size_t share) {
  const size_t taken = name.size() + std::string_view("…").size();
  return std::clamp(share - std::min(share, taken), kLeastSourceBytes, kMaxSourceBytes);
}

std::string source_of(const Json& input) {
  if (input.contains("file")) return to_string(reference_from(input));
  if (const auto id = optional_field<std::string>(input, "array")) return "upload:" + *id;
  const auto run = optional_field<std::string>(input, "run");
  return run ? fmt::format("run:{}/{}", *run, field<std::string>(input, "output")) : "";
}

std::string_view source_of(const RequestSources& sources, size_t run, const std::string& name) {
  for (const Sources* each : {&sources.own[run], &sources.shared}) {
    if (const auto found = each->find(name); found != each->end()) return found->second;
  }
  return {};
}

std::set<std::string> names_that_vary(std::span<const coordinator::Submission> runs, const RequestSources& sources) {
  std::set<std::string> names;
  for (size_t index = 1; index < runs.size(); ++index) {
    for (const auto& [name, array] : runs[index].inputs) {
      const auto first = runs.front().inputs.find(name);
      if (first == runs.front().inputs.end() || first->second.blob.chunks != array.blob.chunks ||
          source_of(sources, 0, name) != source_of(sources, index, name))
        names.insert(name);
    }
  }
  return names;
}

/// Empty unless it is small, and came with the request.
std::string value_of(const coordinator::StoredArray& array, const std::map<store::ChunkRef, Bytes>& enclosed) {
  if (array.type.elements() > kMaxShownElements || array.blob.chunks.size() != 1) return "";
  const auto data = enclosed.find(array.blob.chunks[0]);
  return data == enclosed.end() ? "" : format_elements(array.type.dtype, array.type.shape, data->second);
}

}  // namespace

Sources sources_in(const Json& inputs) {
  Sources sources;
  for (const auto& [name, input] : inputs.items()) sources[name] = source_of(input);
  return sources;
}

void show_inputs(std::span<coordinator::Submission> runs, const std::map<store::ChunkRef, Bytes>& enclosed,
                 const RequestSources& sources) {
  const std::set<std::string> varying = names_that_vary(runs, sources);
  for (size_t index = 0; index < runs.size(); ++index) {
    coordinator::Submission& run = runs[index];
    size_t room = kMaxShownBytes, sources_left = std::ranges::count_if(run.inputs, [&](const auto&input) {
                                    return !source_of(sources, index, input.first).empty();
                                  });
    for (const auto& [varies, by_value] : {std::pair(true, true), {true, false}, {false, true}, {false, false}}) {
      for (const auto& [name, array] : run.inputs) {
        const std::string_view source = source_of(sources, index, name);
        if (varying.contains(name) != varies || source.empty() != by_value) continue;
        std::string text =
            by_value ? value_of(array, enclosed) : shortened(source, fair_bytes(name, room / sources_left--));
        if (text.empty() || name.size() + text.size() > room) continue;
        room -= name.size() + text.size();
        run.small_inputs.emplace_back(name, std::move(text));
      }
    }
    if (const size_t left_out = run.inputs.size() - run.small_inputs.size())
      run.small_inputs.emplace_back("", std::to_string(left_out));
  }
}

}  // namespace loomsplit::api
