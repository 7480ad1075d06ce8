#include "api/json.h"

#include <algorithm>

#include "store/digest.h"

namespace loomsplit::api {
namespace {

constexpr std::pair<ErrorKind, std::string_view> kErrorKinds[] = {
    {ErrorKind::invalid, "invalid"},   {ErrorKind::not_found, "not_found"},     {ErrorKind::denied, "denied"},
    {ErrorKind::refused, "refused"},   {ErrorKind::unavailable, "unavailable"}, {ErrorKind::run_failed, "run_failed"},
    {ErrorKind::internal, "internal"},
};

struct ValueCounter {
  bool null() { return add(); }
  bool boolean(bool /*value*/) { return add(); }
  bool number_integer(int64_t /*value*/) { return add(); }
  bool number_unsigned(uint64_t /*value*/) { return add(); }
  bool number_float(double /*value*/, const std::string& /*text*/) { return add(); }
  bool string(std::string& /*value*/) { return add(); }
  bool binary(Json::binary_t& /*value*/) { return add(); }
  static bool key(std::string& /*name*/) { return true; }
  bool start_object(size_t size) { return start_array(size); }
  bool end_object() { return end_array(); }
  static bool parse_error(size_t /*at*/, const std::string& /*token*/, const Json::exception& /*error*/) {
    return false;
  }

  bool start_array(size_t /*size*/) {
    require(++depth <= kMaxJsonDepth, "the body is nested more than {} deep", kMaxJsonDepth);
    return add();
  }
  bool end_array() {
    --depth;
    return true;
  }
  bool add() {
    require(++values <= kMaxJsonValues, "the body has more than {} values", kMaxJsonValues);
    return true;
  }

  size_t depth = 0;
  size_t values = 0;
};

}  // namespace

size_t count_values(ByteView text) {
  ValueCounter counter;
  Json::sax_parse(text, &counter);
  return counter.values;
}

Json parse_object(ByteView text) {
  try {
    Json json = Json::parse(text);
    require(json.is_object(), "the body must be a JSON object");
    return json;
  } catch (const Json::exception& error) {
    fail(ErrorKind::invalid, "the body is not JSON: {:.200}", error.what());
  }
}

std::string to_text(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string to_exact_text(const Json& json) {
  try {
    return json.dump();
  } catch (const Json::type_error&) {
    if (json.is_structured()) std::ranges::for_each(json, to_exact_text);  // So that the error names the very text.
    fail(ErrorKind::invalid, "{} must be UTF-8", to_text(json));
  }
}

const Json* find_field(const Json& object, std::string_view name) {
  require(object.is_object(), "expected an object with `{}`, and got {}", name, object.type_name());
  const auto found = object.find(name);
  return found == object.end() || found->is_null() ? nullptr : &*found;
}

const Json& object_field(const Json& object, std::string_view name) {
  static const Json empty = Json::object();
  const Json* value = find_field(object, name);
  require(!value || value->is_object(), "`{}` must be an object", name);
  return value ? *value : empty;
}

const Json& list_field(const Json& object, std::string_view name) {
  const Json* value = find_field(object, name);
  require(value && value->is_array(), "`{}` must be a list", name);
  return *value;
}

void allow_only(const Json& object, std::initializer_list<std::string_view> names) {
  require(object.is_object(), "expected an object, and got {}", object.type_name());
  for (const auto& item : object.items()) {
    require(std::ranges::find(names, item.key()) != names.end(), "there is no field `{:.100}`", item.key());
  }
}

Json to_json(const store::Blob& blob) {
  Json list = Json::array();
  for (const store::ChunkRef& chunk : blob.chunks) {
    list.push_back({{"sha256", store::to_hex(chunk.digest)}, {"bytes", chunk.bytes}});
  }
  return list;
}

store::Blob blob_from(const Json& list) {
  store::Blob blob;
  for (const Json& chunk : list) {
    allow_only(chunk, {"sha256", "bytes"});
    const auto bytes = field<uint64_t>(chunk, "bytes");
    require(bytes > 0 && bytes <= store::kMaxChunkBytes, "a chunk holds 1 to {} bytes, not {}", store::kMaxChunkBytes,
            bytes);
    blob.chunks.push_back({store::digest_from_hex(field<std::string>(chunk, "sha256")), bytes});
  }
  return blob;
}

Json to_json(const coordinator::NamedPath& path) {
  Json steps = Json::array();
  for (const auto& [loop, iteration] : path) steps.push_back({{"loop", loop}, {"iteration", iteration}});
  return steps;
}

Json to_json(const Type& type) { return {{"dtype", name_of(type.dtype)}, {"shape", type.shape}}; }

Type type_from(const Json& object) {
  Type type{.dtype = parse_dtype(field<std::string>(object, "dtype"))};
  for (const Json& extent : list_field(object, "shape")) type.shape.push_back(convert<int64_t>(extent, "shape"));
  validate(type);
  return type;
}

Json to_json(const coordinator::StoredArray& array) {
  Json json = to_json(array.type);
  json["chunks"] = to_json(array.blob);
  return json;
}

coordinator::StoredArray array_from(const Json& object) {
  coordinator::StoredArray array{type_from(object), blob_from(list_field(object, "chunks"))};
  require(std::cmp_equal(array.blob.bytes(), array.type.bytes()), "{} has {} bytes, but its chunks have {}",
          to_string(array.type), array.type.bytes(), array.blob.bytes());
  return array;
}

Json to_json(const files::Reference& reference) { return {{"file", reference.path}, {"name", reference.name}}; }

files::Reference reference_from(const Json& object) {
  constexpr size_t kMaxNameBytes = 1024;
  files::Reference reference{field<std::string>(object, "file"),
                             optional_field<std::string>(object, "name").value_or("")};
  files::validate_path(reference.path);
  require(reference.name.size() <= kMaxNameBytes && reference.name.find('\0') == std::string::npos,
          "`name` has at most {} bytes, and no zero byte", kMaxNameBytes);
  return reference;
}

Json to_json(const files::Access& access) {
  return {{"read", access.readable}, {"write", access.is_owner ? std::vector<std::string>{"/"} : access.writable}};
}

files::Access access_from(const Json& object) {
  const auto folders = [&](std::string_view name) {
    std::vector<std::string> paths;
    if (find_field(object, name) == nullptr) return paths;
    for (const Json& path : list_field(object, name))
      files::validate_path(paths.emplace_back(convert<std::string>(path, name)));
    return paths;
  };
  return {.readable = folders("read"), .writable = folders("write")};
}

Json to_json(const Error& error) {
  const auto* known = std::ranges::find_if(kErrorKinds, [&](const auto& kind) { return kind.first == error.kind(); });
  return {{"kind", known->second}, {"message", error.what()}};
}

Error error_from(const Json& object) {
  const auto name = field<std::string>(object, "kind");
  const auto* known = std::ranges::find_if(kErrorKinds, [&](const auto& kind) { return kind.second == name; });
  return {known == std::end(kErrorKinds) ? ErrorKind::internal : known->first, field<std::string>(object, "message")};
}

}  // namespace loomsplit::api
