#include "api/shown_inputs.h"

#include <set>

#include "graph/text.h"

namespace loomsplit::api {
namespace {

constexpr int64_t kMaxShownElements = 4;
constexpr size_t kMaxShownBytes = 640;

/// With no spaces, which part the words of a search.
std::string format_elements(const Type& type, ByteView data) {
  std::string text;
  for (size_t at = 0; at < data.size(); at += size_of(type.dtype))
    text += (at > 0 ? "," : "") + format_element(type.dtype, &data[at]);
  return type.shape.empty() ? text : "[" + text + "]";
}

std::set<std::string> names_that_vary(std::span<const coordinator::Submission> runs) {
  std::set<std::string> names;
  for (const coordinator::Submission& run : runs.subspan(1)) {
    for (const auto& [name, array] : run.inputs) {
      const auto first = runs.front().inputs.find(name);
      if (first == runs.front().inputs.end() || first->second.blob.chunks != array.blob.chunks) names.insert(name);
    }
  }
  return names;
}

}  // namespace

void show_inputs(std::span<coordinator::Submission> runs, const std::map<store::ChunkRef, Bytes>& enclosed) {
  const std::set<std::string> varying = names_that_vary(runs);
  for (coordinator::Submission& run : runs) {
    size_t bytes = 0, left_out = 0;
    for (const bool varies : {true, false}) {
      for (const auto& [name, array] : run.inputs) {
        if (array.type.elements() > kMaxShownElements || array.blob.chunks.size() != 1) continue;
        const auto data = enclosed.find(array.blob.chunks[0]);
        if (varying.contains(name) != varies || data == enclosed.end()) continue;
        std::string text = format_elements(array.type, data->second);
        if ((bytes += name.size() + text.size()) > kMaxShownBytes) {
          ++left_out;
        } else {
          run.small_inputs.emplace_back(name, std::move(text));
        }
      }
    }
    if (left_out > 0) run.small_inputs.emplace_back("", std::to_string(left_out));
  }
}

}  // namespace loomsplit::api
