# Multigrid that the run sets up

## The problem

PyAMG ran in the client, for 6 s a million rows. Its levels were inputs, so they couldn't follow a Jacobian, and another coefficient field on the same mesh gave other shapes, which a graph refuses.
But aggregates depend on the entries, and a graph's shapes are fixed before any entry is known.

## Options

Only the last was built. The others were dropped on counts.

| Option | Why not |
| --- | --- |
| Aggregates from the pattern alone, which the compiler can read | They cross jumps, and ignore anisotropy. |
| Aggregates within blocks of rows, as a batch | One of 512 blocks of 320³ cells is less than a plane, and a shuffled matrix has no links within a block. |
| Sizes from the traced example | That is the set-up in the client again, and files have no example. |
| The transposed prolongation in rows of one length | An aggregate has 6 to 50 rows, so the room would be 16 times the entries. |
| **Room for a sixth as many unknowns on each level, and rows with a fixed number of slots** | |

## How it fits its room

- **Roots move apart until there are few enough.** They are a maximal independent set at distance 2, or else 3, 4 and so on. If that stops helping, weaker links count too.
- **A row keeps its heaviest entries,** and adds the others to its first slot. An aggregate's basis is the near-nullspace unscaled, so on each coarse level that is a column of identities, and lumping keeps it exactly. No QR for each aggregate is needed either.
- **A column of the prolongation is cut into runs** of one length, whose number has a bound that holds for any aggregates.

So no room can overflow but the finest level's, for which there is a check. All else is `take` by computed indices and three kernels that work row by row, so it splits with no new rule.
