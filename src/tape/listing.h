// A block's operations in the form that the steps of `lower` rewrite.
#pragma once

#include <deque>
#include <span>

#include "tape/tape.h"

namespace loomsplit::tape {

/// An index in a `Listing`.
using ValueId = uint32_t;
using ValueIds = absl::InlinedVector<ValueId, 4>;
constexpr ValueId kNoValue = UINT32_MAX;

/// Only rewriting makes any but the first.
enum class Form : uint8_t {
  node,      ///< What its node's operation says.
  literal,   ///< A scalar constant, whose attribute is its bits.
  pairwise,  ///< `max` or `min` of two arrays, element by element.
  /// Its attribute has a bit for each of some axes. The operands are its parts, for each index of those in turn.
  stack,
  strips,  ///< Its attribute is an index in `Listing::strips`. A `result` follows it for each output.
};

struct Operation {
  const Node* node = nullptr;  ///< Its own list of operands doesn't count.
  NodeId id = 0;               ///< Of the graph's node that it does, or helps to do.
  uint32_t order = 0;          ///< That node's place in the block.
  Form form = Form::node;
};

struct Strips;

/// The inputs in order, then operations and constants, each after its operands. A listing that is made from another
/// borrows its nodes.
class Listing {
 public:
  Listing(const Graph& graph, const Block& block);
  explicit Listing(const Graph& graph);
  Listing(Listing&&) noexcept;
  ~Listing();

  const Graph& graph() const { return *graph_; }
  ValueId size() const { return entries_.size(); }
  const Operation& operator[](ValueId value) const { return entries_[value].operation; }
  const Node& node(ValueId value) const { return *entries_[value].operation.node; }
  const Type& type(ValueId value) const { return node(value).type; }
  std::span<const ValueId> operands(ValueId value) const {
    return std::span(operands_).subspan(entries_[value].first_operand, entries_[value].operands);
  }
  bool is_input(ValueId value) const { return value < disposable.size(); }
  /// Nothing unless it is a constant.
  std::optional<ByteView> constant(ValueId value) const;

  ValueId add_input(const Type& type, bool is_disposable);
  ValueId add(const Operation& operation, std::span<const ValueId> operands);
  /// Adds an operation with a new node, as a part of the work of `whole`.
  ValueId make(const Operation& whole, Op op, Type type, const ValueIds& operands, Attrs attrs = {},
               Form form = Form::node);

  std::vector<bool> disposable;  ///< For each input.
  std::vector<ValueId> outputs;  ///< Operations, each named once.
  std::vector<Strips> strips;

 private:
  struct Entry {
    Operation operation;
    uint32_t first_operand = 0, operands = 0;
  };

  const Graph* graph_;
  std::vector<Entry> entries_;
  std::vector<ValueId> operands_;
  std::deque<Node> nodes_;
};

/// Operations that are done for a few rows of their arrays at a time.
struct Strips {
  std::vector<Listing> bodies;  ///< For a full strip, and for a shorter last one if there is one.
  int64_t full_strips = 0;
  std::vector<int64_t> advances;  ///< For each input and then each output, in bytes from one strip to the next.
  /// For each output, the input whose value it starts from, if each strip updates it in place.
  std::vector<std::optional<uint32_t>> starts;
};

}  // namespace loomsplit::tape
