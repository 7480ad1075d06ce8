// Why the bits stay: a layout rule (graph/layout_rules.cpp) allows only the divisions below, so any layout is right.
// Suppose that each operand's pieces hold its boxes; a worker gets any other box by slicing and concatenating those.
// - An axis of the result. Each element is made from the same elements in the same order. A sum or product has another
//   order for a single column, so its pieces keep two.
// - The axis of a long float sum, between its leaves. Its accumulators ignore order, and each element has its own, so
//   machines may total a slice each. The terms of a `tally` are divided in the same way.
// - The axis of `cumsum`, or of a short sum down a column. A piece adds the sum so far to its first term, and goes on
//   in index order. A column's sum is never -0, so starting again from +0 changes nothing. Integers wrap alike in any
//   order, so their sums so far come from the pieces' totals.
// - The axis of `max`, `min`, `any`, `all` or an integer sum, which ignore order.
// - The axis of `argmax`, `argmin` or `top_k`. The best of the whole is among the pieces' best. Those are compared in
//   their order, which settles ties as before.
// - The terms of a scatter to a few places. A piece scatters into the table that the piece before it made.
// - The places or terms of a scatter by minimum or maximum, or of integers by sum or product. These are associative, so
//   each sender may combine its stretch first, and a relay those of consecutive senders. Of +0 and -0 the later wins,
//   so floats are combined in the senders' order.
// - Rows of indices that each stay in a row of their own. `ravel_index` has checked them, so a worker that gets those
//   rows whole has all that they can name.
// - An axis that is indexed at computed places. Every piece checks the places against the whole axis. The owner reads
//   or writes, and the others give -0, which adding leaves no trace of. A tile first turns the checked places into its
//   own, or into one just outside it.
// - Rows and places that arrays of indices name: see known_indices.h and computed_indices.h.
//
// An operation that can fail is divided only so that every piece makes all its checks, or along the outermost axis of
// its indices. So the first piece to fail has the whole's error.
#pragma once

#include "partition/layout/layout.h"

namespace loomsplit::partition {

/// Replaces each divided node by a piece for each of its workers, and takes out the hints. Pieces have ranks, and keep
/// their place in program order.
void expand(Graph& graph, const Layouts& layouts, Patterns& patterns, const Target& target);

}  // namespace loomsplit::partition
