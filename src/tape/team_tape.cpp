#include "tape/team_tape.h"

#include <set>

#include "base/error.h"
#include "graph/hub_sums.h"
#include "graph/scatter_form.h"
#include "graph/sum_order.h"
#include "tape/footprint.h"
#include "tape/piece_writer.h"

namespace loomsplit::tape {
namespace {

using kernels::Share;
using kernels::Signature;

/// A kernel's work for an element, beside that of an instruction in a fused loop.
constexpr int64_t kWorkOfAnElement = 8;

int64_t work_of(const Signature& call) {
  const bool is_sparing = is_scatter(call.op) || call.op == Op::take || call.op == Op::pick || call.op == Op::slice;
  int64_t elements = is_scatter(call.op) ? 0 : call.result.elements();
  if (call.op == Op::matmul) elements *= divide_up(call.operands[0].shape.back(), 2 * kWorkOfAnElement);
  for (size_t k = is_sparing ? 1 : 0; k < call.operands.size(); ++k) elements += call.operands[k].elements();
  return kWorkOfAnElement * elements;
}

class Cutter {
 public:
  explicit Cutter(PieceWriter& writer) : writer_(writer) {}

  void add_tape(const Tape& tape, std::vector<Location> bases, bool is_one_call) {
    Tape& out = writer_.tape();
    bases[Location::kConstants] = {Location::kConstants, out.constants.size() * sizeof(uint64_t)};
    const size_t first_formula = out.formulas.size(), first_inner = out.inner.size();
    out.constants.insert(out.constants.end(), tape.constants.begin(), tape.constants.end());
    out.formulas.insert(out.formulas.end(), tape.formulas.begin(), tape.formulas.end());
    out.inner.insert(out.inner.end(), tape.inner.begin(), tape.inner.end());
    std::vector<Piece> loop;
    for (const Turn& turn : whole_turns(tape)) {
      const Statement& statement = tape.statements[turn.statement];
      Piece piece{statement};
      for (const auto [base, offset] : std::span(tape.arguments).subspan(turn.first_argument, statement.arguments))
        piece.arguments.push_back({bases[base].base, bases[base].offset + offset});
      if (statement.kind == Statement::Kind::call) {
        add_call(tape.calls[statement.target], piece.arguments, !is_one_call);
        leaves_.clear();
        continue;
      }
      const bool is_formula = statement.kind == Statement::Kind::formula;
      if (statement.rows) piece.rows = tape.rows[*statement.rows];
      if (statement.kind == Statement::Kind::pipeline) {
        piece.statement.target = out.pipelines.size();
        out.pipelines.push_back(tape.pipelines[statement.target]);
        share_pipeline(writer_, piece);
        leaves_.clear();
        continue;
      }
      piece.statement.target += is_formula ? first_formula : first_inner;
      loop.push_back(std::move(piece));
      if (&statement != &tape.statements.back() && tape.statements[turn.statement + 1].continues_loop) continue;
      const size_t first_piece = out.statements.size(), first_argument = out.arguments.size();
      (is_formula ? share_loop : share_strips)(writer_, loop);
      leaves_.clear();
      if (is_formula) note_leaves(first_piece, first_argument);
      loop.clear();
    }
  }

 private:
  using Arguments = std::vector<Location>;

  /// Where a piece of the latest loop began to put its leaves' totals.
  struct Leaves {
    Location first;
    uint32_t member = 0;
  };

  void note_leaves(size_t piece, size_t argument) {
    const Tape& out = writer_.tape();
    for (; piece < out.statements.size(); argument += out.statements[piece++].arguments) {
      const Formula& formula = out.formulas[out.statements[piece].target];
      if (formula.reduces() && writer_.member_of(piece) != TeamTape::kAnyone)
        leaves_.push_back({out.arguments[argument + formula.totals], writer_.member_of(piece)});
    }
    std::ranges::sort(leaves_, {}, [](const Leaves& leaves) { return leaves.first.offset; });
    std::set<uint32_t> seen;
    std::erase_if(leaves_, [&](const Leaves& leaves) { return !seen.insert(leaves.member).second; });
  }

  /// A total that any cuts leave alone. Each member combines the leaves that it has just made.
  bool add_total(const KernelCall& call, const Arguments& arguments) {
    Signature part = call.signature;
    const bool is_sum = part.op == Op::partial_sum && SumLeaves::from(part.attrs).terms == 1;
    if (leaves_.size() < 2 || (!is_sum && part.op != Op::max && part.op != Op::min)) return false;
    const Type all = part.operands[0];
    const auto index_of = [&](const Leaves& leaves) {
      return static_cast<int64_t>(leaves.first.offset - arguments[1].offset) / size_of(all.dtype);
    };
    if (all.shape != Shape{1, all.elements()} || part.result.elements() != (is_sum ? kAccumulatorWords : 1) ||
        leaves_[0].first.base != arguments[1].base || index_of(leaves_[0]) < 0 ||
        index_of(leaves_.back()) >= all.elements())
      return false;
    Arguments parts{arguments[0]};
    for (int64_t hand = 0, first = 0; hand < std::ssize(leaves_); ++hand) {
      const int64_t end = hand + 1 < std::ssize(leaves_) ? index_of(leaves_[hand + 1]) : all.elements();
      part.operands[0].shape[1] = end - first;
      writer_.begin_loop();
      writer_.add_call(TeamTape::kAnyone, call, part,
                       {parts.emplace_back(writer_.allocate(part.result.bytes())),
                        arguments[1] + std::exchange(first, end) * size_of(all.dtype)});
    }
    Signature join{Op::merge_sums, {}, {}, part.result};
    join.operands.resize(leaves_.size(), is_sum ? part.result : Type{all.dtype, {1, 1}});
    if (!is_sum) {
      part.operands[0].shape[1] = std::ssize(leaves_);
      join = {Op::concatenate, {1}, join.operands, part.operands[0]};
      parts[0] = writer_.allocate(join.result.bytes());
    }
    writer_.begin_loop();
    writer_.add_call(TeamTape::kAnyone, call, join, parts);
    writer_.begin_loop();
    if (!is_sum) writer_.add_call(TeamTape::kAnyone, call, part, {arguments[0], parts[0]});
    return true;
  }

  void add_call(const KernelCall& call, const Arguments& arguments, bool may_make_strips) {
    const Signature& signature = call.signature;
    const Op op = signature.op;
    const Deal deal = writer_.deal(INT64_MAX, work_of(signature));
    writer_.begin_loop();
    if (op == Op::reshape && arguments[0].base == arguments[1].base && arguments[0].offset == arguments[1].offset)
      return;
    if (add_total(call, arguments)) return;
    if (deal.hands > 1 && signature.result.elements() > 0) {
      if (op == Op::reshape || op == Op::round_sum) return add_flat(call, signature, arguments);
      if ((op == Op::open_sums || op == Op::close_sums) && add_copying(call, arguments)) return;
      if (add_in_phases(call, arguments, deal)) return;
      if (is_segments(op)) return add_segments(call, arguments);
      const bool prefers_rows = can_share_rows(signature) && !is_movement(op);
      if (may_make_strips && !prefers_rows && add_in_strips(call, arguments, deal.hands)) return;
      // Each member goes through all the operands.
      const Deal by_rows =
          writer_.deal(INT64_MAX, work_of(signature) / std::max<int64_t>(std::ssize(arguments) / 4, 1));
      if (by_rows.hands > 1 && can_share_rows(signature))
        return add_by_rows(call, arguments, writer_.in_tiles(by_rows, bytes_to_tile(signature)));
    }
    writer_.add_call(TeamTape::kAnyone, call, signature, arguments);
  }

  /// Each element of the result has its own stretch of the one operand.
  void add_flat(const KernelCall& call, Signature part, const Arguments& arguments) {
    const Deal deal = writer_.deal(part.result.elements(), work_of(part));
    const int64_t width = part.operands[0].elements() / deal.things;
    for (int64_t hand = 0; hand < deal.hands; ++hand) {
      part.result.shape = {deal.count(hand)};
      part.operands[0].shape = {deal.count(hand), width};
      writer_.add_call(deal.member(hand), call, part,
                       {arguments[0] + deal.first(hand) * size_of(part.result.dtype),
                        arguments[1] + deal.first(hand) * width * size_of(part.operands[0].dtype)});
    }
  }

  bool add_copying(const KernelCall& call, const Arguments& arguments) {
    const OpenSums sums = OpenSums::from(call.signature.attrs);
    if (sums.is_queue()) return false;
    add_flat(call, {Op::reshape, {}, {sums.table}, sums.table}, arguments);
    writer_.begin_loop();
    writer_.add_call(0, call, call.signature, arguments, Share{Share::Stage::uncopied, call.signature});
    return true;
  }

  /// A scatter would take negative indices, so segments of empty rows check them first.
  void add_segments(KernelCall call, const Arguments& arguments) {
    const Signature segments = call.signature;
    const Type &table = segments.result, &ids = segments.operands[1];
    const Deal deal = writer_.deal(ids.elements(), ids.elements() * kWorkOfAnElement);
    for (int64_t hand = 0; hand < deal.hands; ++hand) {
      const Signature check{segments.op,
                            {table.shape[0]},
                            {{table.dtype, {deal.count(hand), 0}}, {ids.dtype, {deal.count(hand)}}},
                            {table.dtype, {table.shape[0], 0}}};
      writer_.add_call(deal.member(hand), call, check,
                       {arguments[0], arguments[1], arguments[2] + deal.first(hand) * size_of(ids.dtype)});
    }
    ++call.order;  // So the check's failure comes before the scatter's.
    const Op scatter = segments.op == Op::segment_sum ? Op::scatter_add : Op::scatter_max;
    call.signature = filling(table);
    add_call(call, {arguments[0], writer_.neutral(elementwise_of(scatter, table.dtype), table.dtype)}, true);
    call.signature = {scatter, segments.attrs, {table, ids, segments.operands[0]}, table};
    call.signature.attrs[0] = 1;
    call.signature.operands.insert(call.signature.operands.end(), segments.operands.begin() + 2,
                                   segments.operands.end());
    Arguments in_place{arguments[0], arguments[0], arguments[2], arguments[1]};
    in_place.insert(in_place.end(), arguments.begin() + 3, arguments.end());
    add_call(call, in_place, true);
  }

  bool add_in_phases(const KernelCall& call, Arguments arguments, const Deal& deal) {
    Share share{.stage = Share::Stage::phase, .whole = call.signature, .members = static_cast<uint32_t>(deal.hands)};
    const auto [count, bytes] = phases_of(call.signature, share.members);
    if (count == 0) return false;
    Signature with_memory = call.signature;
    with_memory.operands.push_back({DType::boolean, {bytes}});
    arguments.push_back(writer_.allocate(bytes));
    for (; share.phase < count; ++share.phase) {
      writer_.begin_loop();
      for (share.member = 0; share.member < share.members; ++share.member)
        writer_.add_call(deal.member(share.member), call, with_memory, arguments, share);
    }
    return true;
  }

  void add_by_rows(const KernelCall& call, const Arguments& arguments, const Deal& deal) {
    const auto hands = static_cast<uint32_t>(deal.hands);
    for (uint32_t hand = 0; hand < hands; ++hand)
      writer_.add_call(deal.member(hand), call, call.signature, arguments,
                       Share{Share::Stage::rows, call.signature, hand, hands});
  }

  bool add_in_strips(const KernelCall& call, const Arguments& arguments, int64_t count) {
    const std::optional<Tape> strips = lower_in_strips(call, count);
    if (!strips) return false;
    std::vector<Location> bases(Location::kFirstBuffer, writer_.allocate(strips->scratch_bytes));
    bases.insert(bases.end(), arguments.begin() + 1, arguments.end());
    bases.push_back(arguments[0]);
    add_tape(*strips, std::move(bases), true);
    return true;
  }

  PieceWriter& writer_;
  std::vector<Leaves> leaves_;  ///< Ascending, and only each member's first.
};

}  // namespace

bool TeamTape::is_shared() const {
  return std::ranges::any_of(members, [](uint32_t member) { return member != 0 && member != kEveryone; });
}

uint64_t TeamTape::workspace_in_a_room() const { return cache_lines_of(own_bytes + own() * sizeof(char*)); }

std::vector<uint64_t> TeamTape::rooms(uint32_t team) const {
  const uint32_t count = team * tiling.each;
  std::vector<uint64_t> needs(count + 1);  // The last is for what everyone does.
  for (size_t piece = 0; piece < members.size(); ++piece) {
    uint64_t& need = needs[std::min(members[piece], count)];
    need = std::max(need, workspace_bytes(tape, tape.statements[piece]));
  }
  const uint64_t of_everyone = needs.back();
  needs.pop_back();
  if (has_tiles()) {
    // No more tiles than there are members keep a workspace, for what only they do.
    std::vector<uint64_t> ranked = needs;
    std::ranges::nth_element(ranked, ranked.begin() + team, std::greater());
    std::ranges::replace_if(
        needs, [&](uint64_t need) { return need <= ranked[team]; }, 0);
    needs.resize(count + team, ranked[team]);
  }
  std::vector<uint64_t> starts{memory_bytes};
  for (const uint64_t need : needs) {
    const uint64_t bytes = workspace_in_a_room() + tape.workspace + std::max(need, of_everyone);
    starts.push_back(starts.back() + round_up(bytes, kApart) + kApart);
  }
  return starts;
}

void share_tape(PieceWriter& writer, const Tape& tape, std::vector<Location> bases) {
  find_seams(writer, tape);
  Cutter(writer).add_tape(tape, std::move(bases), false);
}

TeamTape cut_for_team(const Tape& tape, uint32_t members, int64_t least_work, const Tiling& tiling) {
  ensure(members <= kernels::Share::kMostMembers, "a team can't have {} members", members);
  TeamTape cut{
      {.overwrites = tape.overwrites, .first_output = tape.first_output, .runs_backwards = tape.runs_backwards}};
  cut.tiling = tiling;
  PieceWriter writer(cut, members, least_work);
  std::vector<Location> bases(std::max(cut.memory(), Location::kFirstBuffer));
  std::vector<int64_t> written(bases.size());
  for (Footprints footprints(tape); const Turn& turn : whole_turns(tape)) {
    footprints.for_each_as_given(turn, [&](const Touch& touch) {
      if (touch.buffer >= tape.first_output) written[touch.buffer] = std::max(written[touch.buffer], touch.end);
    });
  }
  // A tiny output is made apart, so that every member may have it.
  const auto is_tiny = [&](uint32_t base) { return written[base] > 0 && written[base] <= TeamTape::kTinyBytes; };
  for (uint32_t base = 0; base < bases.size(); ++base)
    bases[base] = is_tiny(base) ? writer.allocate(written[base]) : Location{base};
  share_tape(writer, tape, bases);
  for (uint32_t base = 0; base < bases.size(); ++base) {
    if (is_tiny(base)) writer.copy(TeamTape::kAnyone, {base}, bases[base], written[base]);
  }
  writer.finish();
  return cut;
}

}  // namespace loomsplit::tape
