// What a `Reader` and its parser say to each other. The parser is the process that formats/parser.h describes.
#pragma once

#include <optional>
#include <span>
#include <variant>

#include "base/file.h"
#include "graph/box.h"

namespace loomsplit::files {

/// The hidden subcommand. Its standard input is the socket, and `kExtraDescriptor` the memory in which it puts boxes.
constexpr const char* kParserCommand = "parse-array";

/// From the reader, these two are asked once and then many times. The parser answers `Layout` and `Done`.
struct OpenArray {
  std::string name;
  Shape known_shape;  ///< Empty, unless an earlier parser found it in the version that the reader insists on.

  void serialize(auto& archive) { archive(name, known_shape); }
};
using ReadBox = Box;
/// Like that, but the parser only opens each file that it would read.
struct LocateBox {
  Box box;

  void serialize(auto& archive) { archive(box); }
};

struct Layout {
  Type type;
  Shape grain;  ///< See `Tiling::of`.
  /// The most that the parser holds beside a box: before it writes a grain's part of that, and while it does.
  uint64_t unpacking_bytes = 0, copying_bytes = 0;

  void serialize(auto& archive) { archive(type, grain, unpacking_bytes, copying_bytes); }
};

/// From the parser, before its answer. The reader answers `Done`, with the file if there is one. For an object it
/// answers `Fetched`, with a file that starts with the range.
struct WantFile {
  std::string name;  ///< Within the location, or empty for that itself.
  uint64_t offset = 0, bytes = 0;

  auto operator<=>(const WantFile&) const = default;
  void serialize(auto& archive) { archive(name, offset, bytes); }
};

constexpr uint64_t kMostFetchedBytes = uint64_t{16} << 20;

struct Fetched {
  uint64_t size = 0;  ///< Of the whole object.

  void serialize(auto& archive) { archive(size); }
};

struct Done {
  void serialize(auto& /*archive*/) {}
};

/// From the parser, about once a second while it reads slowly. It gets no answer.
struct Moved {
  void serialize(auto& /*archive*/) {}
};

/// In place of the parser's answer.
struct Refusal {
  std::string reason;
  bool may_pass = false;

  void serialize(auto& archive) { archive(reason, may_pass); }
};

using Message = std::variant<OpenArray, ReadBox, LocateBox, Layout, WantFile, Fetched, Done, Refusal, Moved>;

/// Does nothing if the other side has gone.
void send_message(int socket, const Message& message, const Descriptor& file = Descriptor());
/// Nothing if the other side has gone. Without `file`, none is taken.
std::optional<Message> receive_message(int socket, Descriptor* file = nullptr);

/// The first bytes of a file in memory, which two processes see.
class SharedBytes {
 public:
  SharedBytes(int file, size_t bytes);
  SharedBytes(const SharedBytes&) = delete;
  ~SharedBytes();

  std::span<char> span() const { return span_; }

 private:
  std::span<char> span_;
};

}  // namespace loomsplit::files
