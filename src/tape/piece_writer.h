// What the ways of cutting a statement for a team have in common.
#pragma once

#include <set>
#include <span>

#include "kernels/neutral.h"
#include "tape/memory.h"
#include "tape/team_tape.h"

namespace loomsplit::tape {

/// A statement with all that it refers to by position. Its target and arguments count in the team's tape.
struct Piece {
  Statement statement;
  std::vector<Location> arguments;
  Rows rows{{1, 1, 1}};

  Piece part(size_t axis, int64_t first, int64_t end) const {
    Piece part = *this;
    part.rows.counts[axis] = end - first;
    for (size_t k = 0; k < rows.strides.size(); ++k) part.arguments[k].offset += first * rows.strides[k][axis];
    return part;
  }
};

/// Nearly equal shares of so many things, for members that are spread over the team.
struct Deal {
  int64_t things = 1, hands = 1, members = 1;

  int64_t first(int64_t hand) const { return things * hand / hands; }
  int64_t count(int64_t hand) const { return first(hand + 1) - first(hand); }
  uint32_t member(int64_t hand) const { return hands == 1 ? TeamTape::kAnyone : hand * members / hands; }
  /// How many times quicker than one hand.
  double gain() const { return static_cast<double>(things) / static_cast<double>(divide_up(things, hands)); }
};

inline Location operator+(Location location, int64_t bytes) { return {location.base, location.offset + bytes}; }

inline Type bytes_type(int64_t bytes) { return {DType::boolean, {bytes}}; }

inline kernels::Signature filling(const Type& type) { return {Op::broadcast, type.shape, {{type.dtype, {}}}, type}; }

class PieceWriter {
 public:
  PieceWriter(TeamTape& out, uint32_t members, int64_t least_work)
      : out_(out), members_(members), least_work_(least_work) {
    tape().overwrites.resize(tape().overwrites.size() + 3);
  }

  /// Gives each piece that is for anyone its member.
  void finish();

  Tape& tape() { return out_.tape; }
  uint32_t member_of(size_t piece) const { return out_.members[piece]; }

  /// Work that is shared at all is shared widely, since another number of hands would move rows between the caches.
  Deal deal(int64_t things, int64_t work = INT64_MAX) const {
    const int64_t most = work < least_work_ ? 1 : work / divide_up(least_work_, kPiecesOfTheLeastWork);
    return {things, std::max<int64_t>(std::min({things, members_, most}), 1), members_ * out_.tiling.each};
  }
  /// With more hands, if the work has so many `bytes_to_tile`.
  Deal in_tiles(Deal deal, int64_t bytes) const {
    const int64_t each = deal.hands > 1 ? out_.tiling.each_of(bytes, members_) : 1;
    if (each > 1) deal.hands = std::min(deal.things, each * members_);
    return deal;
  }

  /// Some statement reads the totals of a loop with so many rows from this row on.
  void add_seam(int64_t rows, int64_t row) { seams_.emplace(rows, row); }
  /// `Deal::first`, or a seam that is within reach. That spares its reader a wait for the neighbour.
  int64_t first_near_seam(const Deal& deal, int64_t hand, int64_t reach) const {
    const int64_t first = deal.first(hand);
    reach = hand % deal.hands == 0 ? 0 : std::min(reach, deal.things / deal.hands / 4);
    const auto seam = seams_.lower_bound({deal.things, first - reach});
    return seam != seams_.end() && *seam <= std::pair(deal.things, first + reach) ? seam->second : first;
  }

  /// In the team's memory.
  Location allocate(uint64_t bytes) {
    return {out_.memory(), std::exchange(out_.memory_bytes, out_.memory_bytes + cache_lines_of(bytes))};
  }
  Location allocate_own(uint64_t bytes) {
    return {out_.own(), std::exchange(out_.own_bytes, out_.own_bytes + round_up(bytes, sizeof(uint64_t)))};
  }

  /// A scalar constant: see `kernels::neutral_of`.
  Location neutral(Op merge, DType dtype) {
    const Location location{Location::kConstants, tape().constants.size() * sizeof(uint64_t)};
    kernels::neutral_of(merge, dtype).copy(reinterpret_cast<char*>(&tape().constants.emplace_back()), sizeof(uint64_t));
    return location;
  }

  /// The pieces from here on need no order among themselves.
  void begin_loop() { continues_loop_ = false; }

  void add(uint32_t member, Piece piece) {
    Statement& statement = tape().statements.emplace_back(piece.statement);
    statement.arguments = piece.arguments.size();
    statement.continues_loop = std::exchange(continues_loop_, true);
    statement.rows.reset();
    if (statement.kind == Statement::Kind::strips || statement.kind == Statement::Kind::pipeline ||
        piece.rows.counts != PerRowAxis{1, 1, 1}) {
      statement.rows = tape().rows.size();
      tape().rows.push_back(std::move(piece.rows));
    }
    tape().arguments.insert(tape().arguments.end(), piece.arguments.begin(), piece.arguments.end());
    out_.members.push_back(member);
  }

  /// As a part of the work of `whole`.
  void add_call(uint32_t member, KernelCall whole, kernels::Signature signature, std::vector<Location> arguments,
                const std::optional<kernels::Share>& share = {}) {
    add(member, {{Statement::Kind::call, static_cast<uint32_t>(tape().calls.size())}, std::move(arguments)});
    whole.signature = std::move(signature);
    if (share) whole.share = std::make_shared<kernels::Share>(*share);
    tape().calls.push_back(std::move(whole));
  }

  /// As a loop of its own, which no failure skips but that of the block's first operation.
  void copy(uint32_t member, Location to, Location from, int64_t bytes) {
    begin_loop();
    add_call(member, {.position = 0}, {Op::reshape, {bytes}, {bytes_type(bytes)}, bytes_type(bytes)}, {to, from});
  }

 private:
  static constexpr int64_t kPiecesOfTheLeastWork = 16;

  TeamTape& out_;
  std::set<std::pair<int64_t, int64_t>> seams_;
  int64_t members_, least_work_;
  bool continues_loop_ = false;
};

/// `bases` gives where each `Location::base` of the tape lies, but for its constants.
void share_tape(PieceWriter& writer, const Tape& tape, std::vector<Location> bases);
void find_seams(PieceWriter& writer, const Tape& tape);
/// The boxes of one fused loop.
void share_loop(PieceWriter& writer, std::span<const Piece> boxes);
void share_pipeline(PieceWriter& writer, const Piece& whole);
/// A chain's full strips, and its shorter last one if it has one.
void share_strips(PieceWriter& writer, std::span<const Piece> runs);

}  // namespace loomsplit::tape
