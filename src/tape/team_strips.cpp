// Members take consecutive strips. What goes from strip to strip is either accumulators or a scatter's table.
#include "graph/scatter_form.h"
#include "graph/sum_order.h"
#include "tape/footprint.h"
#include "tape/piece_writer.h"

namespace loomsplit::tape {
namespace {

using kernels::Share;

class StripSharer {
 public:
  StripSharer(PieceWriter& writer, std::span<const Piece> runs)
      : writer_(writer),
        runs_(runs),
        full_(runs[0]),
        deal_(writer.in_tiles(writer.deal(full_strips() + std::ssize(runs) - 1),
                              bytes_to_tile(inner(full_), full_.rows))) {}

  void run() && {
    std::vector<Carried> carried = find_carried();
    const auto can_share = [](const Carried& one) { return one.merge || can_share_terms(one.call.signature); };
    if (deal_.hands == 1 || !std::ranges::all_of(carried, can_share)) {
      deal_.hands = 1;
      carried.clear();
    }
    for (Carried& one : carried) one.merge ? clear_own(one) : open_mail(one);
    writer_.begin_loop();
    for (int64_t hand = 0; hand < deal_.hands; ++hand) {
      const int64_t first = deal_.first(hand), end = deal_.first(hand + 1);
      if (first < full_strips()) add(hand, full_.part(kAxis, first, std::min(end, full_strips())), carried);
      if (end > full_strips()) add(hand, runs_.back(), carried);
    }
    for (const Carried& one : carried) one.merge ? merge_own(one) : deliver(one);
  }

 private:
  static constexpr size_t kAxis = PerRowAxis().size() - 1;

  /// A call that updates what the strip before has left.
  struct Carried {
    KernelCall call;
    std::vector<Location> arguments;  ///< In the inner tape.
    std::optional<Op> merge;          ///< If each hand has an array of its own. Otherwise terms go by mail.
    Location own;                     ///< Of the first hand's array or mail.
    int64_t own_bytes = 0;

    Location of(int64_t hand) const { return own + hand * own_bytes; }
    size_t buffer(size_t argument) const { return arguments[argument].base - Location::kFirstBuffer; }
  };

  int64_t full_strips() const { return full_.rows.counts[kAxis]; }
  Tape& inner(const Piece& run) { return writer_.tape().inner[run.statement.target]; }

  /// A table of its own repays a member that has at least a term for each element.
  std::optional<Op> merge_for(const kernels::Signature& strip) const {
    if (strip.op == Op::merge_sums) return strip.op;
    const bool repays = strip.operands[2].elements() * deal_.things >= strip.result.elements() * deal_.hands;
    const bool is_exact = strip.op == Op::scatter_min || strip.op == Op::scatter_max ||
                          (strip.op == Op::scatter_add && !is_float(strip.result.dtype));
    return repays && is_exact ? std::optional(elementwise_of(strip.op, strip.result.dtype)) : std::nullopt;
  }

  std::vector<Carried> find_carried() {
    const Tape& tape = inner(full_);
    std::vector<Carried> carried;
    for (const Turn& turn : whole_turns(tape)) {
      const Statement& statement = tape.statements[turn.statement];
      const auto first = tape.arguments.begin() + turn.first_argument;
      if (statement.kind == Statement::Kind::call && first->base >= tape.first_output &&
          full_.rows.strides[first->base - Location::kFirstBuffer][kAxis] == 0) {
        const KernelCall& call = tape.calls[statement.target];
        carried.push_back({call, {first, first + statement.arguments}, merge_for(call.signature)});
      }
    }
    return carried;
  }

  void add(int64_t hand, Piece piece, const std::vector<Carried>& carried) {
    for (const Carried& one : carried) {
      if (!one.merge) {
        piece.arguments.push_back(one.of(hand));
        piece.rows.strides.emplace_back();
      } else if (hand > 0) {
        piece.arguments[one.buffer(0)] = piece.arguments[one.buffer(1)] = one.of(hand);
      }
    }
    writer_.add(deal_.member(hand), std::move(piece));
  }

  void reserve(Carried& one, int64_t bytes) {
    one.own_bytes = static_cast<int64_t>(cache_lines_of(bytes));
    one.own = writer_.allocate(deal_.hands * one.own_bytes);
    writer_.begin_loop();
  }

  /// The first hand goes on in the shared array.
  void clear_own(Carried& one) {
    const Type& type = one.call.signature.result;
    reserve(one, type.bytes());
    const Location neutral = writer_.neutral(one.merge == Op::merge_sums ? Op::add : *one.merge, type.dtype);
    for (int64_t hand = 1; hand < deal_.hands; ++hand)
      writer_.add_call(deal_.member(hand), one.call, filling(type), {one.of(hand), neutral});
  }

  /// Each member merges a stretch of all the arrays, in the hands' order.
  void merge_own(const Carried& one) {
    const Type& whole = one.call.signature.result;
    const int64_t width = one.merge == Op::merge_sums ? kAccumulatorWords : 1;
    const Deal stretches = writer_.deal(whole.elements() / width, whole.bytes() * deal_.hands);
    const int64_t at_once = one.merge == Op::merge_sums ? deal_.hands - 1 : 1;
    writer_.begin_loop();
    for (int64_t stretch = 0; stretch < stretches.hands; ++stretch) {
      const Type type{whole.dtype, {stretches.count(stretch), width}};
      const int64_t skipped = stretches.first(stretch) * width * size_of(type.dtype);
      const Location shared = full_.arguments[one.buffer(0)] + skipped;
      for (int64_t hand = 1; hand < deal_.hands;) {
        kernels::Signature merge{*one.merge, {}, {type}, type};
        merge.operands.resize(at_once + 1, type);
        std::vector arguments{shared, shared};
        while (std::ssize(arguments) < at_once + 2) arguments.push_back(one.of(hand++) + skipped);
        // A chain of calls reads what it writes, so it can't be moved as one.
        const bool is_chain = stretches.hands == 1 && at_once + 1 < deal_.hands;
        writer_.add_call(is_chain ? 0 : stretches.member(stretch), one.call, merge, arguments);
      }
    }
  }

  Share share_of(const Carried& scatter, Share::Stage stage, int64_t hand = 0) const {
    const kernels::Signature& strip = scatter.call.signature;
    return {stage, strip, static_cast<uint32_t>(hand), static_cast<uint32_t>(deal_.hands),
            divide_up(deal_.things, deal_.hands) * strip.operands[1].elements()};
  }

  /// The mail becomes one more output of the inner tape.
  void post_in(Tape& tape, const Carried& scatter) const {
    const Location mail{static_cast<uint32_t>(tape.first_output + tape.overwrites.size())};
    tape.overwrites.emplace_back();
    const std::vector<Turn> turns = whole_turns(tape);
    const Turn& turn = *std::ranges::find(turns, scatter.arguments[0].base,
                                          [&](const Turn& some) { return tape.arguments[some.first_argument].base; });
    Statement& statement = tape.statements[turn.statement];
    tape.arguments.insert(tape.arguments.begin() + turn.first_argument + statement.arguments++, mail);
    KernelCall& call = tape.calls[statement.target];
    Share share = share_of(scatter, Share::Stage::post);
    share.whole = call.signature;
    call.share = std::make_shared<Share>(share);
    call.signature.operands.push_back(bytes_type(scatter.own_bytes));
  }

  /// Indices that the strips compute can't be seen ahead, so the first hand may then name any place.
  Location survey(const Carried& scatter) {
    const Location surveys = writer_.allocate(deal_.hands * Share::kTableParts);
    const Type &strip = scatter.call.signature.operands[1], parts = bytes_type(Share::kTableParts);
    const uint32_t base = scatter.arguments[2].base;
    const bool is_given = base >= Location::kFirstBuffer && base < inner(full_).first_output &&
                          full_.rows.strides[scatter.buffer(2)][kAxis] == strip.bytes();
    for (int64_t hand = 0; hand + 1 < deal_.hands; ++hand) {
      const Location to = surveys + hand * Share::kTableParts;
      const Location from = is_given ? full_.arguments[scatter.buffer(2)] + deal_.first(hand) * strip.bytes() : to;
      Share share = share_of(scatter, Share::Stage::survey, hand);
      share.most_terms = is_given ? deal_.count(hand) * strip.elements() : 0;
      writer_.add_call(deal_.member(hand), scatter.call,
                       {.operands = {{strip.dtype, {share.most_terms}}}, .result = parts}, {to, from}, share);
    }
    return surveys;
  }

  void open_mail(Carried& scatter) {
    reserve(scatter, mail_bytes(share_of(scatter, Share::Stage::post)));
    for (const Piece& run : runs_) post_in(inner(run), scatter);
    const Location surveys = survey(scatter);
    writer_.begin_loop();
    for (int64_t hand = 0; hand < deal_.hands; ++hand) {
      writer_.add_call(deal_.member(hand), scatter.call,
                       {.operands = {bytes_type(hand * Share::kTableParts)}, .result = bytes_type(scatter.own_bytes)},
                       {scatter.of(hand), surveys}, share_of(scatter, Share::Stage::open_mail, hand));
    }
  }

  void deliver(const Carried& scatter) {
    const kernels::Signature& strip = scatter.call.signature;
    kernels::Signature signature{.operands = {bytes_type(deal_.hands * scatter.own_bytes)}, .result = strip.result};
    std::vector<Location> arguments{full_.arguments[scatter.buffer(0)], scatter.own};
    if (strip.operands.size() > 3) {
      signature.operands.push_back(strip.operands[3]);
      arguments.push_back(full_.arguments[scatter.buffer(4)]);
    }
    writer_.begin_loop();
    for (int64_t hand = 0; hand < deal_.hands; ++hand)
      writer_.add_call(deal_.member(hand), scatter.call, signature, arguments,
                       share_of(scatter, Share::Stage::deliver, hand));
  }

  PieceWriter& writer_;
  std::span<const Piece> runs_;
  const Piece& full_;
  Deal deal_;
};

}  // namespace

void share_strips(PieceWriter& writer, std::span<const Piece> runs) { StripSharer(writer, runs).run(); }

}  // namespace loomsplit::tape
