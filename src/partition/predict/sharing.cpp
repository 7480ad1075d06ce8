#include "partition/predict/sharing.h"

#include "graph/hub_sums.h"
#include "graph/scatter_form.h"
#include "kernels/share.h"
#include "partition/common/scales.h"

namespace loomsplit::partition {
namespace {

constexpr double kCostOfMail = 1.3;
/// It is cleared, and then merged by other cores.
constexpr double kByteOfOwnTable = 0.3;
/// With more terms for each place than a mesh has, nearly all go by mail, and seldom evenly to the owners.
constexpr int64_t kTermsOfACrowdedPlace = 32;
constexpr double kByteOfMail = 0.5;

/// If an eighth of the work falls to one member.
double ways_if_uneven(double members) { return members / (1 + (members - 1) / 8); }

}  // namespace

Sharing sharing_of(const tape::KernelCall& call, uint32_t team) {
  const kernels::Signature& signature = call.signature;
  const Op op = signature.op;
  const auto members = static_cast<double>(team);
  if (op == Op::segment_max) return {members};
  if (op == Op::segment_sum) {
    kernels::Signature scatter{Op::scatter_add, signature.attrs, signature.operands, signature.result};
    scatter.attrs[0] = 1;
    scatter.operands.insert(scatter.operands.begin() + 2, std::exchange(scatter.operands[0], signature.result));
    return sharing_of({.signature = scatter}, team);
  }
  const bool is_flat = op == Op::reshape || op == Op::round_sum || op == Op::open_sums || op == Op::close_sums;
  if (is_flat || kernels::can_share_rows(signature)) return {members};
  // What is for other workers stays with one member, and each looks at all the places.
  if (kernels::phases_of(signature, team).count > 0) return {ways_if_uneven(members)};
  const std::optional<tape::Tape> cut = tape::lower_in_strips(call, team);
  if (!cut) return {};
  const auto strips = std::ranges::find(cut->statements, tape::Statement::Kind::strips, &tape::Statement::kind);
  return sharing_of_strips(cut->inner[strips->target], cut->rows[*strips->rows], team);
}

Sharing sharing_of_strips(const tape::Tape& inner, const tape::Rows& strips, uint32_t team) {
  Sharing sharing{static_cast<double>(strips.counts.back() + 1)};  // A shorter one mostly follows.
  for (const tape::KernelCall& call : inner.calls) {
    const kernels::Signature& strip = call.signature;
    const bool has_a_table_each = strip.op == Op::scatter_min || strip.op == Op::scatter_max ||
                                  (strip.op == Op::scatter_add && !is_float(strip.result.dtype));
    if (has_a_table_each) {
      const int64_t terms = strip.operands[2].bytes() * strips.counts.back();
      sharing.nanoseconds +=
          kByteOfOwnTable * static_cast<double>(std::min(strip.result.bytes(), terms / kLeastSaving));
    }
    if (!is_scatter(strip.op) || has_a_table_each) continue;
    if (!kernels::can_share_terms(strip)) return {};
    sharing.cost = kCostOfMail;
    const int64_t terms = strip.operands[2].bytes() * strips.counts.back();
    const Type table = strip.op == Op::scatter_open ? OpenSums::from(strip.attrs).table : strip.result;
    if (terms < kTermsOfACrowdedPlace * table.bytes()) continue;
    sharing.ways = std::min(sharing.ways, ways_if_uneven(team));
    sharing.nanoseconds += kByteOfMail * static_cast<double>(terms) / team;
  }
  return sharing;
}

}  // namespace loomsplit::partition
