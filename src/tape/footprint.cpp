#include "tape/footprint.h"

#include "tape/columns.h"

namespace loomsplit::tape {
namespace {

void extend(Touch& touch, int64_t reach) { (reach < 0 ? touch.begin : touch.end) += reach; }

void note_row(const Formula& formula, std::vector<Touch>& touches) {
  for_each_run(formula, [&](const Run& run) {
    const int64_t item = size_of(run.dtype);
    touches[run.argument] = {.end = item, .writes = run.writes, .replaced = run.writes ? run.count * item : 0};
    extend(touches[run.argument], (run.count - 1) * run.step * item);
  });
}

}  // namespace

std::vector<Touch> Footprints::touches_of(const Statement& statement) const {
  std::vector<Touch> touches(statement.arguments);
  if (statement.kind == Statement::Kind::formula) {
    note_row(tape_.formulas[statement.target], touches);
  } else if (statement.kind == Statement::Kind::call) {
    const KernelCall& call = tape_.calls[statement.target];
    touches[0] = {.end = call.signature.result.bytes(), .writes = true};
    if (!call.share) touches[0].replaced = touches[0].end;
    for (size_t k = 0; const Type& operand : call.signature.operands) touches[++k].end = operand.bytes();
    touches.back().writes |= call.share && call.share->writes_last_operand();
  } else if (statement.kind == Statement::Kind::pipeline) {
    for (size_t k = 0; const Pipeline::Array& array : tape_.pipelines[statement.target].arrays)
      touches[k++] = {.end = array.bytes, .writes = array.is_written};
  } else {
    const Tape& inner = tape_.inner[statement.target];
    for (Footprints footprints(inner); const Turn& turn : whole_turns(inner)) {
      footprints.for_each_as_given(turn, [&](const Touch& touch) {
        if (touch.buffer < Location::kFirstBuffer) return;
        Touch& all = touches[touch.buffer - Location::kFirstBuffer];
        all = {.end = std::max(all.end, touch.end), .writes = all.writes || touch.writes};
      });
    }
  }
  return touches;
}

void Footprints::for_each_as_given(const Turn& turn, absl::FunctionRef<void(const Touch&)> visit) {
  const Statement& statement = tape_.statements[turn.statement];
  std::vector<Touch>& touches = by_target_[{statement.kind, statement.target}];
  if (touches.size() < statement.arguments) touches = touches_of(statement);
  for (uint32_t k = 0; k < statement.arguments; ++k) {
    Touch touch = touches[k];
    if (touch.begin == touch.end) continue;
    const Location& location = tape_.arguments[turn.first_argument + k];
    auto start = static_cast<int64_t>(location.offset);
    if (statement.rows) {
      const Rows& rows = tape_.rows[*statement.rows];
      start += turn.first * rows.strides[k][turn.axis];
      for (size_t axis = 0; axis < rows.counts.size(); ++axis) {
        const int64_t count = axis == turn.axis ? turn.count : rows.counts[axis];
        extend(touch, (count - 1) * rows.strides[k][axis]);
        touch.replaced *= count;
      }
    }
    visit(
        {location.base, start + touch.begin, start + touch.end, touch.writes, touch.replaced, turn.first_argument + k});
  }
}

void Footprints::for_each(const Turn& turn, absl::FunctionRef<void(const Touch&)> visit) {
  for_each_as_given(turn, [&](Touch touch) {
    if (touch.buffer >= tape_.first_output) {
      if (const auto input = tape_.overwrites[touch.buffer - tape_.first_output])
        touch.buffer = Location::kFirstBuffer + *input;
    }
    visit(touch);
  });
}

std::vector<Turn> whole_turns(const Tape& tape) {
  std::vector<Turn> turns;
  turns.reserve(tape.statements.size());
  for (uint32_t argument = 0; const Statement& statement : tape.statements) {
    Turn turn{static_cast<uint32_t>(turns.size()), std::exchange(argument, argument + statement.arguments)};
    if (statement.rows) {
      const PerRowAxis& counts = tape.rows[*statement.rows].counts;
      while (turn.axis + 1 < counts.size() && counts[turn.axis] == 1) ++turn.axis;
      turn.count = counts[turn.axis];
    }
    turns.push_back(turn);
  }
  return turns;
}

}  // namespace loomsplit::tape
