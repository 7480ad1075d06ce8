// A length, a table of contents in JSON, and then each tensor's bytes.
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>

#include "formats/format.h"

namespace loomsplit::formats {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMostHeaderBytes = 100'000'000;  // The format's own limit.

DType dtype_named(const std::string& name) {
  using enum DType;
  static const std::map<std::string, DType> kDTypes = {
      {"F64", float64}, {"F32", float32}, {"F16", float16},  {"BF16", bfloat16}, {"I64", int64},
      {"I32", int32},   {"I16", int16},   {"I8", int8},      {"U64", uint64},    {"U32", uint32},
      {"U16", uint16},  {"U8", uint8},    {"BOOL", boolean}, {"C64", complex64},
  };
  const auto found = kDTypes.find(name);
  require(found != kDTypes.end(), "its dtype {} is not supported", name);
  return found->second;
}

const Json& tensor_in(const Json& tensors, const std::string& name) {
  require(!tensors.empty(), "it has no tensor");
  if (name.empty() && tensors.size() == 1) return tensors.front();
  if (const auto found = tensors.find(name); found != tensors.end()) return *found;
  std::vector<std::string> names;
  for (auto tensor = tensors.begin(); tensor != tensors.end() && names.size() <= kMostListedNames; ++tensor)
    names.push_back(names.size() < kMostListedNames ? tensor.key() : "...");
  fail(ErrorKind::invalid, "{}name one of its tensors: {}", name.empty() ? "" : "it has no such array; ",
       fmt::join(names, ", "));
}

std::vector<int64_t> sizes_in(const Json& list) {
  const auto is_size = [](const Json& number) { return number.is_number_unsigned() && number.get<int64_t>() >= 0; };
  require(list.is_array() && std::all_of(list.begin(), list.end(), is_size), "its header is damaged");
  return list;
}

}  // namespace

std::unique_ptr<Format> open_safetensors(File& file, const std::string& name) {
  uint64_t length = 0;
  if (file.size() <= sizeof length) return nullptr;
  file.read_exactly(0, {reinterpret_cast<char*>(&length), sizeof length});
  if (length < 2 || length > kMostHeaderBytes || file.read_bytes(sizeof length, 1) != "{") return nullptr;
  const uint64_t start = sizeof length + length;
  require(start <= file.size(), "it is cut short");
  Json tensors = Json::parse(file.read_bytes(sizeof length, length), nullptr, /*allow_exceptions=*/false);
  require(tensors.is_object(), "its header is damaged");
  tensors.erase("__metadata__");
  const Json& tensor = tensor_in(tensors, name);
  const std::vector<int64_t> extents = sizes_in(tensor.at("shape")), ends = sizes_in(tensor.at("data_offsets"));
  const Type type{dtype_named(tensor.at("dtype")), {extents.begin(), extents.end()}};
  validate(type);
  require(ends.size() == 2 && ends[1] - ends[0] == type.bytes(), "its header is damaged: a tensor has the wrong size");
  require(file.size() >= start + ends[1], "it is cut short: it has {} of {} bytes or more", file.size(),
          start + ends[1]);
  return open_dense(std::move(file), start + ends[0], type);
}

}  // namespace loomsplit::formats
