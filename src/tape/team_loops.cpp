// A member gets the same part of each loop's outermost axis, so that it finds its rows in its own cache.
#include <cmath>
#include <numeric>

#include "tape/columns.h"
#include "tape/footprint.h"
#include "tape/piece_writer.h"

namespace loomsplit::tape {
namespace {

/// Columns are cut at multiples of this, which also is about what starting a row costs.
constexpr int64_t kColumnsTogether = 64;
/// An outer axis is cut if that gives this much of the best gain.
constexpr double kGoodEnough = 0.85;
/// A few loops over so many take as long as hearing from a neighbour.
constexpr int64_t kElementsOfAWait = 256;

class LoopSharer {
 public:
  explicit LoopSharer(PieceWriter& writer) : writer_(writer), formulas_(writer.tape().formulas) {}

  void run(std::span<const Piece> boxes) {
    writer_.begin_loop();
    if (by_outermost_axis(boxes)) return;
    for (const Piece& box : boxes) by_any_axis(box);
  }

 private:
  int64_t work_of(const Piece& box) const {
    const Formula& formula = formulas_[box.statement.target];
    const auto [planes, rows, lines] = box.rows.counts;
    return planes * rows * lines * (formula.length + kColumnsTogether) * (std::ssize(formula.instructions) + 2);
  }

  int64_t bytes_of(const Piece& box) const { return bytes_to_tile(formulas_[box.statement.target], box.rows.counts); }

  /// False unless the boxes' places along that axis are plain, and it divides well.
  bool by_outermost_axis(std::span<const Piece> boxes) {
    size_t axis = 0;
    const auto count_of = [&](const Piece& box) { return box.rows.counts[axis]; };
    const auto longest = [&]() -> const Piece& { return *std::ranges::max_element(boxes, {}, count_of); };
    while (axis + 1 < PerRowAxis().size() && count_of(longest()) == 1) ++axis;
    const double fraction = longest().statement.to - longest().statement.from;
    if (fraction <= 0) return false;
    const int64_t extent = std::llround(static_cast<double>(count_of(longest())) / fraction);
    const auto row_at = [&](double place) -> int64_t { return std::llround(place * static_cast<double>(extent)); };
    int64_t work = 0, bytes = 0;
    for (const Piece& box : boxes) {
      if (row_at(box.statement.to) - row_at(box.statement.from) != count_of(box)) return false;
      work += work_of(box);
      bytes += bytes_of(box);
    }
    const Deal shares = writer_.deal(extent, work), deal = writer_.in_tiles(shares, bytes);
    if (shares.gain() < kGoodEnough * static_cast<double>(writer_.deal(work, work).hands)) return false;
    const auto [planes, rows, lines] = longest().rows.counts;
    const int64_t reach =
        kElementsOfAWait * count_of(longest()) / (planes * rows * lines * formulas_[longest().statement.target].length);
    for (int64_t hand = 0; hand < deal.hands; ++hand) {
      const int64_t top = writer_.first_near_seam(deal, hand, reach),
                    bottom = writer_.first_near_seam(deal, hand + 1, reach);
      const auto place_of = [&](int64_t row) {
        return static_cast<float>(row - top) / static_cast<float>(bottom - top);
      };
      for (const Piece& box : boxes) {
        const int64_t start = row_at(box.statement.from);
        const int64_t first = std::max(start, top), end = std::min(start + count_of(box), bottom);
        if (first < end)
          add(deal.member(hand), box.part(axis, first - start, end - start), place_of(first), place_of(end));
      }
    }
    return true;
  }

  void by_any_axis(const Piece& box) {
    const int64_t length = formulas_[box.statement.target].length;
    const int64_t granule = std::lcm(std::max<int64_t>(formulas_[box.statement.target].leaf, 1), kColumnsTogether);
    std::vector<Deal> deals;
    for (const int64_t count : box.rows.counts) deals.push_back(writer_.deal(count, work_of(box)));
    deals.push_back(writer_.deal(std::max<int64_t>(length / granule, 1), work_of(box)));
    const double best = std::ranges::max(deals, {}, &Deal::gain).gain();
    size_t axis = 0;
    while (deals[axis].gain() < kGoodEnough * best) ++axis;
    // Tiles of an inner axis would each span the array, and planning their waits takes the square of their number.
    const bool is_outermost = std::ranges::count(std::span(box.rows.counts).first(axis), 1) == static_cast<int>(axis);
    const Deal deal = is_outermost ? writer_.in_tiles(deals[axis], bytes_of(box)) : deals[axis];
    for (int64_t hand = 0; hand < deal.hands; ++hand) {
      const int64_t first = deal.first(hand), end = deal.first(hand + 1);
      add(deal.member(hand),
          axis + 1 < deals.size() ? box.part(axis, first, end)
                                  : columns_of(box, first * granule, end == deal.things ? length : end * granule),
          0, 1);
    }
  }

  Piece columns_of(const Piece& box, int64_t first, int64_t end) {
    Piece piece = box;
    Formula part = tape::columns_of(formulas_[box.statement.target], first, end, [&](uint16_t argument, int64_t bytes) {
      piece.arguments[argument] = box.arguments[argument] + bytes;
    });
    piece.statement.target =
        std::find(formulas_.begin() + first_new_formula_, formulas_.end(), part) - formulas_.begin();
    if (piece.statement.target == formulas_.size()) formulas_.push_back(std::move(part));
    return piece;
  }

  /// `from` and `to` count in the member's share, so that each member sweeps its own.
  void add(uint32_t member, Piece piece, float from, float to) {
    piece.statement.from = from, piece.statement.to = to;
    writer_.add(member, std::move(piece));
  }

  PieceWriter& writer_;
  std::vector<Formula>& formulas_;
  const int64_t first_new_formula_ = std::ssize(formulas_);
};

}  // namespace

void find_seams(PieceWriter& writer, const Tape& tape) {
  struct Totals {
    Location first;
    int64_t stride = 1, count = 0, extent = 0, start = 0;
  } latest;
  for (const Turn& turn : whole_turns(tape)) {
    const Statement& statement = tape.statements[turn.statement];
    const auto arguments = std::span(tape.arguments).subspan(turn.first_argument, statement.arguments);
    for (const auto [base, offset] : arguments) {
      const int64_t row = static_cast<int64_t>(offset - latest.first.offset) / latest.stride;
      if (base == latest.first.base && row > 0 && row < latest.count)
        writer.add_seam(latest.extent, latest.start + row);
    }
    if (statement.kind != Statement::Kind::formula || turn.count == 1 || statement.to <= statement.from) continue;
    const uint16_t totals = tape.formulas[statement.target].totals;
    if (totals == Instruction::kNone) continue;
    const double extent = static_cast<double>(turn.count) / (statement.to - statement.from);
    latest = {arguments[totals], tape.rows[*statement.rows].strides[totals][turn.axis], turn.count,
              std::llround(extent), std::llround(extent * statement.from)};
  }
}

void share_loop(PieceWriter& writer, std::span<const Piece> boxes) { LoopSharer(writer).run(boxes); }

void share_pipeline(PieceWriter& writer, const Piece& whole) {
  const Pipeline& pipeline = writer.tape().pipelines[whole.statement.target];
  const Deal deal = writer.in_tiles(writer.deal(pipeline.tiles()), bytes_to_tile(pipeline));
  writer.begin_loop();
  for (int64_t hand = 0; hand < deal.hands; ++hand)
    writer.add(deal.member(hand), whole.part(whole.rows.counts.size() - 1, deal.first(hand), deal.first(hand + 1)));
}

}  // namespace loomsplit::tape
