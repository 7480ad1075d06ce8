// Turns a fused group into statements: a formula for each box of rows in which its operands read the same pieces.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tape/view.h"

namespace loomsplit::tape {

/// Collects one group at a time. Every term has the group's shape.
class LoopWriter {
 public:
  using TermId = uint16_t;

  LoopWriter(Tape& tape, MemoryPlanner& memory) : tape_(tape), memory_(memory) {}

  void begin(const Extents& shape);
  TermId load(DType dtype, View view);
  TermId apply(Op op, DType dtype, std::span<const TermId> operands);
  /// Writes a term to a part of an array. The view has one piece.
  void store(TermId term, View to);
  /// These two act on the latest term. `totals` gets the total of each leaf of each row.
  void store(StorageId storage) { terms_.back().store = add_view(View::dense(shape_, storage)); }
  void reduce(Op reduction, StorageId totals, int64_t leaf) {
    reduction_ = reduction;
    totals_ = totals;
    leaf_ = leaf;
  }

  /// Makes rows longer while they are shorter than `length` and all loads allow it. Gives their length.
  int64_t join_rows(int64_t length = INT64_MAX);

  /// How many statements the group would take.
  int64_t boxes() const;

  /// Writes the statements, as one stage.
  void finish() { finish_placing(std::nullopt); }
  /// Writes the statements that fill a border. The stage goes on.
  void finish_border();
  /// Ends that stage. `border` is what the border was copied from, if each element came from its own place there.
  void finish_placing(std::optional<StorageId> border);

 private:
  struct Term {
    Op op = Instruction::kLoad;
    DType dtype = DType::float64;
    uint8_t arity = 0;
    std::array<TermId, 3> operands{};
    TermId last_use = 0;
    uint16_t view = 0;
    std::optional<uint16_t> store;  ///< Like `view`, an index in `views_`.
  };
  /// Where a term is, in the formula being written.
  struct Held {
    uint16_t reg = Instruction::kNone;
    uint16_t first_segment = 0, end_segment = 0;
  };

  uint16_t add_view(View view);
  void note_reads_and_writes(std::optional<StorageId> border);
  int64_t next_cut(size_t axis, int64_t after) const;
  void write_boxes(size_t axis);
  void write_step();
  void add_segments(TermId term);
  void add_load(TermId term);
  void add_operation(TermId term);
  void add_store(TermId term);
  void add_instruction(TermId term, Instruction instruction);
  void set_store(TermId term, Instruction& instruction);
  uint16_t add_argument(const Piece& piece, int64_t column, DType dtype);
  void choose_streams();
  uint32_t share_formula();

  Tape& tape_;
  MemoryPlanner& memory_;
  absl::flat_hash_map<size_t, uint32_t> formulas_by_hash_;

  // The group.
  Extents shape_{};
  std::vector<Term> terms_;
  std::vector<View> views_, joined_views_;
  std::optional<StorageId> totals_;
  int64_t leaf_ = 0;
  Op reduction_ = Op::sum;

  // The statement.
  Extents begin_{}, end_{};
  Formula formula_;
  std::vector<PerRowAxis> strides_;
  std::vector<uint16_t> distant_;  ///< Arguments that are worth fetching ahead.
  std::vector<Held> held_;
  std::vector<uint16_t> free_registers_;
};

}  // namespace loomsplit::tape
