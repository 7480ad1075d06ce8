// The binary encoding of plans and messages. A type takes part through a member `serialize(archive)`.
// Include this from source files only: it is slow to compile.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/deque.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"

namespace loomsplit::codec {

static_assert(std::endian::native == std::endian::little, "stored and sent numbers are little-endian");

class Writer : public cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
 public:
  explicit Writer(Bytes& out) : OutputArchive(this), out_(out) {}
  void transfer(const void* data, size_t size) { out_.append(static_cast<const char*>(data), size); }

 private:
  Bytes& out_;
};

/// Unlike cereal's own archive, this refuses a length that the remaining bytes can't hold before allocating for it.
class Reader : public cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
 public:
  explicit Reader(ByteView in) : InputArchive(this), in_(in) {}
  size_t remaining() const { return in_.size(); }
  void transfer(void* data, size_t size) {
    require(size <= in_.size(), "the data is cut short");
    if (size > 0) std::memcpy(data, in_.data(), size);
    in_.remove_prefix(size);
  }

  /// Like calling the archive, but throws only `ErrorKind::invalid`.
  void read(auto& value) {
    try {
      (*this)(value);
    } catch (const cereal::Exception& error) {
      fail(ErrorKind::invalid, "the data is damaged: {}", error.what());
    }
  }

 private:
  ByteView in_;
};

template <class T>
concept Archive = std::same_as<T, Writer> || std::same_as<T, Reader>;

template <class T, std::enable_if_t<std::is_arithmetic_v<T>, int> = 0>
void save(Writer& out, const T& value) {
  out.transfer(&value, sizeof value);
}

template <class T, std::enable_if_t<std::is_arithmetic_v<T>, int> = 0>
void load(Reader& in, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> raw;
  in.transfer(&raw, sizeof raw);
  value = static_cast<T>(raw);
}

template <class T>
void save(Writer& out, const cereal::SizeTag<T>& tag) {
  out(tag.size);
}

template <class T>
void load(Reader& in, cereal::SizeTag<T>& tag) {
  in(tag.size);
  require(tag.size <= in.remaining(), "the data is cut short");
}

template <class T>
void save(Writer& out, const cereal::BinaryData<T>& block) {
  out.transfer(block.data, block.size);
}

template <class T>
void load(Reader& in, cereal::BinaryData<T>& block) {
  in.transfer(block.data, block.size);
}

template <Archive A, class T>
void serialize(A& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

template <class T, size_t N>
void save(Writer& out, const absl::InlinedVector<T, N>& items) {
  out(cereal::make_size_tag(cereal::size_type{items.size()}));
  for (const T& item : items) out(item);
}

template <class T, size_t N>
void load(Reader& in, absl::InlinedVector<T, N>& items) {
  cereal::size_type size = 0;
  in(cereal::make_size_tag(size));
  items.resize(size);
  for (T& item : items) in(item);
}

template <class T>
Bytes encode(const T& value) {
  Bytes bytes;
  Writer{bytes}(value);
  return bytes;
}

/// Throws `ErrorKind::invalid` unless `bytes` holds exactly one `T`. Enumerations are not range-checked.
template <class T>
T decode(ByteView bytes) {
  T value{};
  Reader reader(bytes);
  reader.read(value);
  require(reader.remaining() == 0, "the data has {} bytes too many", reader.remaining());
  return value;
}

}  // namespace loomsplit::codec

CEREAL_SETUP_ARCHIVE_TRAITS(loomsplit::codec::Reader, loomsplit::codec::Writer)
