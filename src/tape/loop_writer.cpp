#include "tape/loop_writer.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "graph/sum_order.h"

namespace loomsplit::tape {
namespace {

constexpr uint16_t kNone = Instruction::kNone;

template <class T>
std::string_view bytes_of(const std::vector<T>& items) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T)};
}

bool holds_row(const Piece& piece, const Extents& row) {
  for (size_t axis = 0; axis < kLastAxis; ++axis) {
    if (row[axis] < piece.begin[axis] || row[axis] >= piece.end[axis]) return false;
  }
  return true;
}

}  // namespace

void LoopWriter::begin(const Extents& shape) {
  shape_ = shape;
  terms_.clear();
  views_.clear();
  totals_.reset();
}

uint16_t LoopWriter::add_view(View view) {
  views_.emplace_back(std::move(view)).broadcast(shape_);
  return views_.size() - 1;
}

LoopWriter::TermId LoopWriter::load(DType dtype, View view) {
  const TermId id = terms_.size();
  terms_.push_back({.dtype = dtype, .last_use = id, .view = add_view(std::move(view))});
  return id;
}

void LoopWriter::store(TermId term, View to) {
  terms_[apply(Instruction::kStore, terms_[term].dtype, {&term, 1})].store = add_view(std::move(to));
}

LoopWriter::TermId LoopWriter::apply(Op op, DType dtype, std::span<const TermId> operands) {
  const TermId id = terms_.size();
  std::ranges::copy(operands,
                    terms_.emplace_back(Term{op, dtype, static_cast<uint8_t>(operands.size())}).operands.begin());
  for (const TermId operand : operands) terms_[operand].last_use = id;
  return id;
}

int64_t LoopWriter::join_rows(int64_t length) {
  while (shape_[kLastAxis] < length && shape_[0] * shape_[1] * shape_[2] > 1) {
    const Extents joined = {1, shape_[0], shape_[1], shape_[2] * shape_[3]};
    joined_views_.clear();
    for (const View& view : views_) {
      std::optional<View> longer = view.reshaped(joined);
      if (!longer) return shape_[kLastAxis];
      joined_views_.push_back(std::move(*longer));
    }
    views_.swap(joined_views_);
    shape_ = joined;
  }
  return shape_[kLastAxis];
}

void LoopWriter::finish_border() {
  for (const Piece& piece : views_[terms_[0].view].pieces) memory_.read(piece.storage);
  write_boxes(0);
}

void LoopWriter::finish_placing(std::optional<StorageId> border) {
  note_reads_and_writes(border);
  write_boxes(0);
  memory_.end_stage(tape_.statements.size());
}

/// A result may take the place of an array if it writes each element that the loop reads at that very point of the
/// loop, and not before the last use of what was read.
void LoopWriter::note_reads_and_writes(std::optional<StorageId> border) {
  struct Array {
    StorageId storage;
    absl::InlinedVector<const Term*, 2> terms;
    TermId last_use = 0;
  };
  absl::InlinedVector<Array, 8> reads, writes;
  const auto note = [](auto& arrays, StorageId storage, const Term& term) {
    const auto found = std::ranges::find(arrays, storage, &Array::storage);
    Array& array = found == arrays.end() ? arrays.emplace_back(Array{storage}) : *found;
    array.terms.push_back(&term);
    array.last_use = std::max(array.last_use, term.last_use);
  };
  for (const Term& term : terms_) {
    if (term.store) note(writes, views_[*term.store].pieces[0].storage, term);
    if (term.op != Instruction::kLoad) continue;
    for (const Piece& piece : views_[term.view].pieces) note(reads, piece.storage, term);
  }
  if (border && std::ranges::count(reads, *border, &Array::storage) == 0) reads.push_back({*border});
  for (const Array& read : reads) memory_.read(read.storage);
  // Where a loop updates several arrays, each result is nearest to its own.
  std::stable_sort(reads.begin(), reads.end(), [](const Array& a, const Array& b) { return a.last_use > b.last_use; });
  const int64_t points = shape_[0] * shape_[1] * shape_[2] * shape_[3];
  for (const Array& write : writes) {
    const auto is_replaced = [&](const Term* load) {
      return std::ranges::any_of(write.terms, [&](const Term* store) {
        return load->last_use <= store - terms_.data() && size_of(load->dtype) == size_of(store->dtype) &&
               views_[load->view].coincides_with(views_[*store->store]);
      });
    };
    const bool writes_all =
        points * write.terms.size() * size_of(write.terms[0]->dtype) == memory_.bytes(write.storage);
    StorageIds overwritable;
    for (const Array& read : reads) {
      if ((writes_all || read.storage == border) && std::ranges::all_of(read.terms, is_replaced))
        overwritable.push_back(read.storage);
    }
    memory_.write(write.storage, std::move(overwritable));
  }
  if (totals_) memory_.write(*totals_);
}

/// Each row axis is cut wherever a piece ends.
int64_t LoopWriter::next_cut(size_t axis, int64_t after) const {
  int64_t cut = shape_[axis];
  for (size_t v = 0; v < views_.size() && cut > after + 1; ++v) {
    for (const Piece& piece : views_[v].pieces) {
      if (piece.end[axis] > after) cut = std::min(cut, piece.end[axis]);
    }
  }
  return cut;
}

int64_t LoopWriter::boxes() const {
  int64_t boxes = 1;
  for (size_t axis = 0; axis < kLastAxis; ++axis) {
    int64_t parts = 0;
    for (int64_t at = 0; at < shape_[axis]; at = next_cut(axis, at)) ++parts;
    boxes *= parts;
  }
  return boxes;
}

void LoopWriter::write_boxes(size_t axis) {
  if (axis == kLastAxis) return write_step();
  for (begin_[axis] = 0; begin_[axis] < shape_[axis]; begin_[axis] = end_[axis]) {
    end_[axis] = next_cut(axis, begin_[axis]);
    write_boxes(axis + 1);
  }
}

void LoopWriter::write_step() {
  formula_.length = shape_[kLastAxis];
  formula_.leaf = totals_ ? leaf_ : 0;
  formula_.reduction = totals_ ? reduction_ : Op::sum;
  formula_.registers = 0;
  formula_.totals = kNone;
  formula_.instructions.clear();
  formula_.segments.clear();
  strides_.clear();
  distant_.clear();
  free_registers_.clear();
  held_.assign(terms_.size(), {});
  for (size_t id = 0; id < terms_.size(); ++id) {
    const Op op = terms_[id].op;
    op == Instruction::kLoad ? add_segments(id) : op == Instruction::kStore ? add_store(id) : add_operation(id);
  }
  if (terms_.back().op == Instruction::kLoad) add_load(terms_.size() - 1);
  choose_streams();
  if (totals_) {
    Extents shape = shape_;
    shape[kLastAxis] = leaves_of(shape[kLastAxis], leaf_);
    memory_.set_shape(*totals_, shape);
    formula_.totals = add_argument(View::dense(shape, *totals_).pieces[0], 0, terms_.back().dtype);
  }
  Statement& statement = tape_.statements.emplace_back(
      Statement{Statement::Kind::formula, share_formula(), static_cast<uint32_t>(strides_.size())});
  statement.continues_loop = begin_ != Extents{};
  if (const size_t axis = std::ranges::find_if(shape_, [](int64_t extent) { return extent > 1; }) - shape_.begin();
      axis < kLastAxis) {
    statement.from = static_cast<float>(begin_[axis]) / static_cast<float>(shape_[axis]);
    statement.to = static_cast<float>(end_[axis]) / static_cast<float>(shape_[axis]);
  }
  const PerRowAxis counts = {end_[0] - begin_[0], end_[1] - begin_[1], end_[2] - begin_[2]};
  if (counts == PerRowAxis{1, 1, 1}) return;
  statement.rows = tape_.rows.size();
  tape_.rows.push_back({counts, strides_});
}

void LoopWriter::add_segments(TermId id) {
  std::vector<Segment>& segments = formula_.segments;
  held_[id].first_segment = segments.size();
  for (const Piece& piece : views_[terms_[id].view].pieces) {
    if (!holds_row(piece, begin_)) continue;
    const int64_t begin = piece.begin[kLastAxis], end = piece.end[kLastAxis];
    segments.push_back(
        {begin, end, end == begin + 1 ? 0 : piece.strides[kLastAxis], add_argument(piece, begin, terms_[id].dtype)});
  }
  held_[id].end_segment = segments.size();
  std::ranges::sort(std::span(segments).subspan(held_[id].first_segment), {}, &Segment::begin);
}

void LoopWriter::add_load(TermId id) {
  const DType dtype = terms_[id].dtype;
  add_instruction(
      id, {.in = dtype, .out = dtype, .operands = {held_[id].first_segment, held_[id].end_segment}, .result = kNone});
}

void LoopWriter::add_operation(TermId id) {
  const Term& term = terms_[id];
  const auto operands = std::span(term.operands).first(term.arity);
  Instruction instruction{term.op, terms_[operands.back()].dtype, term.dtype, term.arity, kNone, {}, kNone};
  for (size_t k = 0; k < operands.size(); ++k) {
    const Held& held = held_[operands[k]];
    if (held.reg == kNone) {
      const Segment& segment = formula_.segments[held.first_segment];
      if (segment.is_repeated() && segment.end == formula_.length && term.arity > 1 && instruction.uniform == kNone) {
        instruction.uniform = k;
        instruction.operands[k] = segment.argument;
        continue;
      }
      add_load(operands[k]);
    }
    instruction.operands[k] = held.reg;
  }
  absl::InlinedVector<uint16_t, 3> dying;
  for (const TermId operand : operands) {
    if (terms_[operand].last_use != id || held_[operand].reg == kNone) continue;
    const uint16_t reg = std::exchange(held_[operand].reg, kNone);
    if (instruction.result == kNone && size_of(terms_[operand].dtype) == size_of(term.dtype)) {
      instruction.result = reg;
    } else {
      dying.push_back(reg);
    }
  }
  add_instruction(id, instruction);
  for (const uint16_t reg : dying) free_registers_.push_back(reg);
}

void LoopWriter::add_store(TermId id) {
  const TermId operand = terms_[id].operands[0];
  if (held_[operand].reg == kNone) add_load(operand);
  Instruction instruction{
      Instruction::kStore, terms_[id].dtype, terms_[id].dtype, 1, kNone, {held_[operand].reg}, kNone};
  set_store(id, instruction);
  formula_.instructions.push_back(instruction);
  if (terms_[operand].last_use == id) free_registers_.push_back(held_[operand].reg);
}

void LoopWriter::set_store(TermId id, Instruction& instruction) {
  const Piece& piece = views_[*terms_[id].store].pieces[0];
  instruction.store = add_argument(piece, 0, instruction.out);
  if (formula_.length > 1) instruction.store_step = piece.strides[kLastAxis];
}

void LoopWriter::add_instruction(TermId id, Instruction instruction) {
  if (instruction.result == kNone) {
    if (free_registers_.empty()) free_registers_.push_back(formula_.registers++);
    instruction.result = free_registers_.back();
    free_registers_.pop_back();
  }
  held_[id].reg = instruction.result;
  if (terms_[id].store) set_store(id, instruction);
  formula_.instructions.push_back(instruction);
}

uint16_t LoopWriter::add_argument(const Piece& piece, int64_t column, DType dtype) {
  const int64_t item = size_of(dtype), offset = piece.offset_of({begin_[0], begin_[1], begin_[2], column});
  tape_.arguments.push_back({piece.storage, static_cast<uint64_t>(offset * item)});
  if (memory_.is_worth_fetching(piece.storage, piece.strides[kLastAxis])) distant_.push_back(strides_.size());
  strides_.push_back({piece.strides[0] * item, piece.strides[1] * item, piece.strides[2] * item});
  return strides_.size() - 1;
}

/// Of arguments that lie near each other, as an array's components or a stencil's neighbours do, the foremost fetches
/// for all.
void LoopWriter::choose_streams() {
  const auto arguments = std::span(tape_.arguments).last(strides_.size());
  const auto place = [&](uint16_t index) { return std::pair(arguments[index].base, arguments[index].offset); };
  std::ranges::stable_sort(distant_, {}, place);
  formula_.streams.clear();
  for (size_t k = 0; k < distant_.size(); ++k) {
    const auto [storage, offset] = place(distant_[k]);
    if (k + 1 == distant_.size() || place(distant_[k + 1]) > std::pair(storage, offset + kLargeArrayBytes / 2))
      formula_.streams.push_back(distant_[k]);
  }
  std::ranges::sort(formula_.streams);
}

uint32_t LoopWriter::share_formula() {
  size_t hash = absl::HashOf(formula_.length, formula_.totals, bytes_of(formula_.instructions));
  for (const Segment& segment : formula_.segments) hash = absl::HashOf(hash, segment.end, segment.step);
  const auto [entry, is_new] = formulas_by_hash_.try_emplace(hash, 0);
  if (is_new || tape_.formulas[entry->second] != formula_) {
    entry->second = tape_.formulas.size();
    tape_.formulas.push_back(formula_);
  }
  return entry->second;
}

}  // namespace loomsplit::tape
