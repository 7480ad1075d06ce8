#include "graph/file.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <cstring>
#include <utility>

#include "base/error.h"
#include "graph/forms.h"
#include "graph/limits.h"
#include "graph/map_form.h"
#include "graph/validate.h"

namespace loomsplit {
namespace {

constexpr ByteView kMagic = "LOOMGRPH";
constexpr std::string_view kDamaged = "the graph file is damaged: its checksum doesn't match";
constexpr uint64_t kMostBytesARead = 8 << 20;

struct Header {
  std::array<char, kMagic.size()> magic;
  uint64_t version;
  uint64_t size;  ///< Of all that follows, as is the checksum.
  uint64_t checksum;
};

/// What many nodes have in common, and the file therefore lists once.
struct Form {
  Op op = Op::constant;
  Type type;
  Attrs attrs;
};

// `Encoder` and `Decoder` have the same members, so that `transfer` lays out the file for both.

class Encoder {
 public:
  Encoder(Bytes& out, size_t nodes) : out_(out) {
    out.reserve(kUsualBytesANode * nodes);
    forms_.reserve(nodes / 4);  // Growing it would fetch each of its nodes from memory again.
  }

  /// Zigzag LEB128 of the distance from `base`.
  template <class T>
  [[gnu::always_inline]] void number(T value, int64_t base = 0) {
    const int64_t distance = static_cast<int64_t>(value) - base;
    uint64_t bits = (static_cast<uint64_t>(distance) << 1) ^ static_cast<uint64_t>(distance >> 63);
    if (buffer_.end() - next_ < kMostBytesANumber) flush();
    char* next = next_;
    for (; bits >= 0x80; bits >>= 7) *next++ = static_cast<char>(bits | 0x80);
    *next++ = static_cast<char>(bits);
    next_ = next;
  }

  void flush() { out_.append(buffer_.data(), std::exchange(next_, buffer_.data())); }

  void flag(bool value) { number(value); }
  void device(Device device) { number(static_cast<int32_t>(device)); }

  void text(ByteView text) {
    number(text.size());
    flush();
    out_.append(text);
  }

  void list(const auto& items, size_t /*limit*/, auto each) {
    number(items.size());
    for (const auto& item : items) each(item);
  }

  void constant(const Constant& constant) { text(constant.bytes()); }
  void op(Op op) { text(name_of(op)); }
  void dtype(DType dtype) { number(dtype); }

  /// A form is spelled out where it first occurs, and later named by its number.
  void form(const Node& node, auto spell) {
    const auto [entry, is_new] = forms_.try_emplace(&node, forms_.size());
    number(entry->second);
    if (is_new) spell(node);
  }

 private:
  struct SameForm {
    size_t operator()(const Node* node) const { return hash_of_form(*node); }
    bool operator()(const Node* a, const Node* b) const { return have_one_form(*a, *b); }
  };

  static constexpr int kMostBytesANumber = 10, kUsualBytesANode = 20;

  Bytes& out_;
  std::array<char, 4096> buffer_{};  ///< Adding to a string byte by byte takes twice as long.
  char* next_ = buffer_.data();
  absl::flat_hash_map<const Node*, size_t, SameForm, SameForm> forms_;
};

/// Goes through a file's contents from front to back. What it skips, it mostly doesn't fetch.
class Cursor {
 public:
  explicit Cursor(const StoredFile& file) : file_(file) {}

  uint64_t position() const { return fetched_ - ahead_.size(); }
  uint64_t remaining() const { return file_.size - position(); }

  /// Most numbers take one or two bytes, which have been fetched.
  [[gnu::always_inline]] uint64_t leb128() {
    if (ahead_.size() < 2 || (ahead_[0] & ahead_[1] & 0x80) != 0) return long_leb128();
    const uint64_t first = fetched_byte();
    return first < 0x80 ? first : (first & 0x7f) | uint64_t{fetched_byte()} << 7;
  }

  Bytes take(uint64_t size) {
    Bytes bytes(size, '\0');
    const size_t at_hand = ahead_.copy(bytes.data(), size);
    if (at_hand < size) file_.read(fetched_, std::span(bytes).subspan(at_hand));
    skip(size);
    return bytes;
  }

  void skip(uint64_t size) {
    if (size <= ahead_.size()) return ahead_.remove_prefix(size);
    if (size > stride_) stride_ = Constant::kMaxSmallBytes;
    fetched_ = position() + size;
    ahead_ = {};
  }

 private:
  uint8_t fetched_byte() {
    const auto byte = static_cast<uint8_t>(ahead_.front());
    ahead_.remove_prefix(1);
    return byte;
  }

  [[gnu::noinline]] uint64_t long_leb128() {
    uint64_t bits = 0;
    for (int shift = 0;; shift += 7) {
      require(remaining() > 0 && shift < 64, "a number doesn't end");
      if (ahead_.empty()) fetch();
      const uint8_t byte = fetched_byte();
      bits |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return bits;
    }
  }

  void fetch() {
    buffer_.resize(std::min(stride_, remaining()));
    file_.read(fetched_, buffer_);
    fetched_ += buffer_.size();
    ahead_ = buffer_;
    stride_ = std::min(4 * stride_, kMostBytesARead);
  }

  const StoredFile& file_;
  uint64_t fetched_ = sizeof(Header);
  uint64_t stride_ = 1 << 20;
  Bytes buffer_;
  ByteView ahead_;
};

enum class LargeConstants : uint8_t { load, leave };

class Decoder {
 public:
  Decoder(std::shared_ptr<const StoredFile> file, LargeConstants large)
      : file_(std::move(file)), in_(*file_), large_(large) {}
  bool at_end() const { return in_.remaining() == 0; }

  template <class T>
  [[gnu::always_inline]] void number(T& value, int64_t base = 0) {
    const uint64_t bits = in_.leb128();
    const auto distance = static_cast<int64_t>((bits >> 1) ^ -(bits & 1));
    require(!__builtin_add_overflow(base, distance, &value), "a number is out of range");
  }

  void flag(bool& value) {
    uint8_t bit = 0;
    number(bit);
    require(bit <= 1, "a flag is neither 0 nor 1");
    value = bit == 1;
  }

  void device(Device& device) {
    int32_t value = 0;
    number(value);
    device = Device{value};
  }

  void text(Bytes& text) { text = in_.take(within_outline(length(in_.remaining()))); }

  void constant(Constant& constant) {
    const size_t size = length(in_.remaining());
    if (large_ == LargeConstants::load || size <= Constant::kMaxSmallBytes) {
      constant = in_.take(within_outline(size));
      return;
    }
    constant = Constant(file_, in_.position(), size);
    in_.skip(size);
    left_bytes_ += size;
  }

  void list(auto& items, size_t limit, auto each) {
    items.clear();
    const size_t count = within_outline(length(limit));
    if (count > items.capacity()) items.reserve(count);
    for (size_t read = 0; read < count; ++read) each(items.emplace_back());
  }

  void op(Op& op) {
    std::string name;
    text(name);
    validate_name(name);
    op = parse_op(name);
  }

  void dtype(DType& dtype) {
    uint8_t code = 0;
    number(code);
    dtype = DType{code};
  }

  void form(Node& node, auto spell) {
    size_t index = 0;
    number(index);
    require(index <= forms_.size(), "a node has a form that doesn't exist");
    if (index == forms_.size()) spell(forms_.emplace_back());
    node.op = forms_[index].op;
    // The lists are empty, and adding to them is several times quicker than assigning.
    node.type.dtype = forms_[index].type.dtype;
    for (const int64_t extent : forms_[index].type.shape) node.type.shape.push_back(extent);
    // Many nodes may share a form, and each gets its own copy.
    if (node.op == Op::map) map_bytes_ += 8 * forms_[index].attrs.size();
    require(map_bytes_ <= limits::kMaxOutlineBytes, "its maps' bodies are too large");
    for (const int64_t attribute : forms_[index].attrs) node.attrs.push_back(attribute);
  }

 private:
  /// Checked before anything is allocated: each item takes a byte at least.
  size_t length(size_t limit) {
    size_t count = 0;
    number(count);
    require(count <= limit, "a list of {} items is over the limit of {}", count, limit);
    require(count <= in_.remaining(), "a list runs past the end");
    return count;
  }

  /// Bounds the memory that a stored file of any size can take.
  size_t within_outline(size_t more) const {
    require(large_ == LargeConstants::load || in_.position() - left_bytes_ + more <= limits::kMaxOutlineBytes,
            "its operations, and constants of up to {} bytes, take over {} MiB", Constant::kMaxSmallBytes,
            limits::kMaxOutlineBytes >> 20);
    return more;
  }

  const std::shared_ptr<const StoredFile> file_;
  Cursor in_;
  const LargeConstants large_;
  uint64_t left_bytes_ = 0, map_bytes_ = 0;
  std::vector<Form> forms_;
};

void transfer(auto& file, auto& graph, uint64_t version) {
  constexpr size_t kMany = limits::kMaxNodes;
  const auto number = [&](auto& value) { file.number(value); };
  const auto text = [&](auto& value) { file.text(value); };
  const auto named = [&](auto& value) {
    file.text(value.name);
    file.number(value.node);
  };
  const auto ids = [&](auto& values, int64_t previous) {
    file.list(values, kMany, [&](auto& id) {
      file.number(id, previous);
      previous = id;
    });
  };
  const auto spell_form = [&](auto& form) {
    file.op(form.op);
    file.dtype(form.type.dtype);
    file.list(form.type.shape, limits::kMaxRank, number);
    file.list(form.attrs, form.op == Op::map ? MapForm::kMostWords : 3 * limits::kMaxRank, number);
  };

  int64_t id = 0;
  file.list(graph.nodes, kMany, [&](auto& node) {
    file.form(node, spell_form);
    file.device(node.pin);
    file.number(node.region);
    file.number(node.source);
    ids(node.operands, id++);
  });
  file.list(graph.regions, 2 * kMany, [&](auto& region) {
    file.number(region.owner);
    ids(region.nodes, region.owner);
    ids(region.results, region.owner);
  });
  file.list(graph.loops, kMany, [&](auto& loop) {
    named(loop);
    file.number(loop.window);
    ids(loop.params, loop.node);
    file.number(loop.condition);
    file.number(loop.body);
  });
  file.list(graph.branches, kMany, [&](auto& branch) {
    file.number(branch.node);
    std::ranges::for_each(branch.arms, number);
  });
  file.list(graph.inputs, kMany, named);
  file.list(graph.outputs, kMany, named);
  file.list(graph.constants, kMany, [&](auto& constant) { file.constant(constant); });
  file.list(graph.strings, kMany, text);
  if (version == 1) return;
  for (auto& loop : graph.loops) file.text(loop.structure);
  file.list(graph.matrices, kMany, [&](auto& matrix) {
    file.text(matrix.indices);
    file.number(matrix.columns);
    file.flag(matrix.order_matters);
  });
}

/// Its later files have a loop's structure and a matrix's columns as second attributes.
void migrate_from_version_1(Graph& graph) {
  const auto entry = [](auto& table, int64_t index) -> auto& {
    require(index >= 0 && index < std::ssize(table), "a node refers to an entry that doesn't exist");
    return table[index];
  };
  for (Node& node : graph.nodes) {
    if ((node.op != Op::loop && node.op != Op::input) || node.attrs.size() != 2) continue;
    const int64_t index = node.attrs[0], extra = node.attrs[1];
    node.attrs.pop_back();
    if (node.op == Op::input) {
      const std::string& name = entry(graph.inputs, index).name;
      validate_name(name);
      graph.matrices.push_back({name, extra});
    } else {
      validate_text(entry(graph.strings, extra));
      entry(graph.loops, index).structure = graph.strings[extra];
    }
  }
}

/// Version 3 adds only the storage dtypes.
uint64_t version_for(const Graph& graph) {
  return std::ranges::any_of(graph.nodes, [](const Node& node) { return is_for_storage(node.type.dtype); }) ? 3 : 2;
}

Header checked_header(const StoredFile& file) {
  require(file.size > 0, "the graph file is empty");
  Bytes start(std::min<uint64_t>(file.size, sizeof(Header)), '\0');
  file.read(0, start);
  require(kMagic.starts_with(start.substr(0, kMagic.size())), "this is not a Loomsplit graph file");
  require(start.size() == sizeof(Header), "the graph file is truncated: it ends within its header");
  Header header{};
  std::memcpy(&header, start.data(), sizeof header);
  require(header.version >= 1 && header.version <= kGraphFileVersion,
          "the graph file has format version {}, but this Loomsplit reads versions 1 to {}{}", header.version,
          kGraphFileVersion, header.version > kGraphFileVersion ? "; upgrade Loomsplit" : "");
  const uint64_t size = file.size - sizeof header;
  require(size >= header.size, "the graph file is truncated: {} bytes are missing", header.size - size);
  require(size == header.size, "{}", kDamaged);
  return header;
}

std::shared_ptr<const StoredFile> view_of(ByteView bytes) {
  const auto read = [bytes](uint64_t offset, std::span<char> out) { bytes.copy(out.data(), out.size(), offset); };
  return std::make_shared<StoredFile>(StoredFile{bytes.size(), read});
}

Graph decode(const std::shared_ptr<const StoredFile>& file, LargeConstants large) {
  const uint64_t version = checked_header(*file).version;
  Decoder decoder(file, large);
  Graph graph;
  try {
    transfer(decoder, graph, version);
    require(decoder.at_end(), "there are bytes after the graph");
    require(std::max<uint64_t>(version, 2) == version_for(graph), "its dtypes and its version don't agree");
    if (version == 1) migrate_from_version_1(graph);
    validate(graph);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;
    fail(error.kind(), "the graph file is invalid: {}", error.what());
  }
  return graph;
}

}  // namespace

Bytes save_graph(const Graph& graph) {
  Bytes file(sizeof(Header), '\0');
  Encoder encoder(file, graph.nodes.size());
  const uint64_t version = version_for(graph);
  transfer(encoder, graph, version);
  encoder.flush();
  const ByteView contents = ByteView(file).substr(sizeof(Header));
  Header header{{}, version, contents.size(), XXH3_64bits(contents.data(), contents.size())};
  std::ranges::copy(kMagic, header.magic.begin());
  std::memcpy(file.data(), &header, sizeof header);
  return file;
}

Graph load_graph(ByteView bytes) {
  const auto file = view_of(bytes);
  verify_graph_file(*file);
  return decode(file, LargeConstants::load);
}

/// Smaller files stay whole, as older clients sent them: a submission's key is tied to its list of chunks.
std::vector<ByteView> parts_to_send(ByteView file) {
  constexpr uint64_t kLeastPartBytes = 4 << 20;
  if (file.size() <= limits::kMaxOutlineBytes) return {file};
  std::vector<ByteView> parts;
  uint64_t end = 0;
  for (const Graph graph = open_graph(view_of(file)); const Constant& constant : graph.constants) {
    if (constant.size() < kLeastPartBytes) continue;
    const uint64_t begin = constant.file_offset().value();
    parts.push_back(file.substr(end, begin - end));
    parts.push_back(file.substr(begin, constant.size()));
    end = begin + constant.size();
  }
  parts.push_back(file.substr(end));
  return parts;
}

Graph open_graph(const std::shared_ptr<const StoredFile>& file) { return decode(file, LargeConstants::leave); }

void verify_graph_file(const StoredFile& file) {
  const Header header = checked_header(file);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(), XXH3_freeState);
  XXH3_64bits_reset(hash.get());
  Bytes piece;
  for (uint64_t offset = sizeof header; offset < file.size; offset += piece.size()) {
    piece.resize(std::min(kMostBytesARead - offset % kMostBytesARead, file.size - offset));
    file.read(offset, piece);
    XXH3_64bits_update(hash.get(), piece.data(), piece.size());
  }
  require(XXH3_64bits_digest(hash.get()) == header.checksum, "{}", kDamaged);
}

}  // namespace loomsplit
