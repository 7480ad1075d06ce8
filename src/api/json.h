// The JSON forms that the server and the C++ client share. A wrong or missing field throws `invalid`, naming it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>

#include "base/error.h"
#include "coordinator/records.h"

namespace loomsplit::api {

using Json = nlohmann::json;

/// The most chunks that one request uploads. Together they hold at most `store::kMaxChunkBytes`.
constexpr size_t kMaxChunksPerRequest = 64;

/// The nesting and the number of values that a request's JSON may have.
constexpr size_t kMaxJsonDepth = 16;
constexpr size_t kMaxJsonValues = 2'000'000;

/// Builds nothing. Throws `invalid` if the text is beyond those limits, and stops at a mistake in it.
size_t count_values(ByteView text);

/// Never copy or print a client's JSON: both recurse, and it may be nested deeply.
Json parse_object(ByteView text);
/// Replaces bytes that aren't UTF-8, which an error message may quote.
std::string to_text(const Json& json, int indent = -1);
/// For a request, in which a changed byte would name something else. Throws `invalid` for text that isn't UTF-8.
std::string to_exact_text(const Json& json);

/// Null if the field is absent or null.
const Json* find_field(const Json& object, std::string_view name);
const Json& object_field(const Json& object, std::string_view name);
const Json& list_field(const Json& object, std::string_view name);
/// So that a misspelt option is an error, and not a silent default.
void allow_only(const Json& object, std::initializer_list<std::string_view> names);

template <class T>
T convert(const Json& value, std::string_view name) {
  if constexpr (std::is_same_v<T, bool>) {
    require(value.is_boolean(), "`{}` must be true or false", name);
  } else if constexpr (std::is_integral_v<T>) {
    require(value.is_number_integer(), "`{}` must be an integer", name);
    require(
        value.is_number_unsigned() ? std::in_range<T>(value.get<uint64_t>()) : std::in_range<T>(value.get<int64_t>()),
        "`{}` is out of range", name);
  } else if constexpr (std::is_floating_point_v<T>) {
    require(value.is_number(), "`{}` must be a number", name);
  } else {
    require(value.is_string(), "`{}` must be a string", name);
  }
  return value.get<T>();
}

template <class T>
std::optional<T> optional_field(const Json& object, std::string_view name) {
  const Json* value = find_field(object, name);
  return value ? std::optional(convert<T>(*value, name)) : std::nullopt;
}

template <class T>
T field(const Json& object, std::string_view name) {
  std::optional<T> value = optional_field<T>(object, name);
  require(value.has_value(), "`{}` is missing", name);
  return *std::move(value);
}

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

/// [{sha256, bytes}]
Json to_json(const store::Blob& blob);
store::Blob blob_from(const Json& list);

/// [{loop, iteration}]
Json to_json(const coordinator::NamedPath& path);

/// {dtype, shape}
Json to_json(const Type& type);
Type type_from(const Json& object);

/// {dtype, shape, chunks}. Reading checks that the chunks have as many bytes as the type.
Json to_json(const coordinator::StoredArray& array);
coordinator::StoredArray array_from(const Json& object);

/// {file, name}. Reading checks the path.
Json to_json(const files::Reference& reference);
files::Reference reference_from(const Json& object);

/// {read, write}
Json to_json(const files::Access& access);
files::Access access_from(const Json& object);

/// {kind, message}
Json to_json(const Error& error);
Error error_from(const Json& object);

}  // namespace loomsplit::api
