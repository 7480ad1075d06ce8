#include "tape/tiling.h"

#include <algorithm>
#include <bit>

#include "graph/scatter_form.h"
#include "tape/maps.h"

namespace loomsplit::tape {
namespace {

/// A share of fewer tiles may stay in its core's cache.
constexpr int64_t kLeastEach = 4;
/// Planning the waits can take the square of their number.
constexpr int64_t kEnoughTiles = 256;
/// Smaller loops have tiles down to this fraction, so that they line up with the largest.
constexpr int64_t kSmallestTile = 8;
/// Each tile clears its own accumulators, and they are merged.
constexpr int64_t kMostAccumulatorBytes = 1 << 10;

}  // namespace

int64_t bytes_to_tile(const Formula& formula, const PerRowAxis& rows) {
  return rows[0] * rows[1] * rows[2] * formula.length * int64_t{sizeof(double)};
}

int64_t bytes_to_tile(const Tape& inner, const Rows& strips) {
  const auto carries_much = [](const KernelCall& call) {
    return is_scatter(call.signature.op) ||
           (call.signature.op == Op::merge_sums && call.signature.result.bytes() > kMostAccumulatorBytes);
  };
  if (std::ranges::any_of(inner.calls, carries_much)) return 0;
  int64_t widest = 0;
  for (const PerRowAxis& strides : strips.strides) widest = std::max(widest, strides.back());
  return widest * strips.counts.back();
}

int64_t bytes_to_tile(const kernels::Signature& call) {
  if (call.op != Op::spmv && call.op != Op::interior_product) return 0;
  return std::ranges::max(call.operands, {}, &Type::bytes).bytes();
}

int64_t bytes_to_tile(const Tape& tape, const Statement& statement) {
  if (statement.kind == Statement::Kind::call) return bytes_to_tile(tape.calls[statement.target].signature);
  if (statement.kind == Statement::Kind::pipeline) return bytes_to_tile(tape.pipelines[statement.target]);
  if (statement.kind == Statement::Kind::strips)
    return bytes_to_tile(tape.inner[statement.target], tape.rows[*statement.rows]);
  return bytes_to_tile(tape.formulas[statement.target],
                       statement.rows ? tape.rows[*statement.rows].counts : PerRowAxis{1, 1, 1});
}

Tiling Tiling::of(const Tape& tape, uint32_t members, int64_t tile_bytes) {
  // A map's pieces have to begin in order.
  if (members == 1 || length_of(tape) != Length::estimated) return {};
  int64_t loops = 0, all = 0, largest = 0;
  for (int64_t of_loop = 0; const Statement& statement : tape.statements) {
    if (!statement.continues_loop) ++loops, of_loop = 0;
    const int64_t bytes = bytes_to_tile(tape, statement);
    all += bytes;
    largest = std::max(largest, of_loop += bytes);
  }
  const int64_t fitting = largest / members / tile_bytes;
  const int64_t least_bytes = std::max<int64_t>(tile_bytes / kSmallestTile, 1);
  // Among many small statements, members that keep their shares meet sooner.
  if (fitting < kLeastEach || all / members / loops < least_bytes) return {};
  const int64_t most = std::clamp<int64_t>(kEnoughTiles / members, kLeastEach, kMostEach);
  return {std::bit_floor<uint32_t>(std::min(fitting, most)), least_bytes};
}

uint32_t Tiling::each_of(int64_t bytes, int64_t members) const {
  return std::bit_floor<uint32_t>(std::clamp<int64_t>(bytes / members / least_bytes, 1, each));
}

}  // namespace loomsplit::tape
