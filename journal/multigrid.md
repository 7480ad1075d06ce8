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

## Iterations

CG to 1e-7 takes 9 steps for Poisson on 24³ cells and 11 on 48³, 11 to 15 with jumps of 10⁶, 10 to 37 with anisotropy, and 12 to 14 for elasticity.
A fixed table of distances and thresholds took 41 to 44 on strong lines, where trying each while it helps takes 23 to 28.

## Speed

`aquifer_newton` as one team on 3 busy cores, in single runs. PETSc with BoomerAMG took 15.4 s for 100³ cells.

| Change | Outcome |
| --- | --- |
| Products pick their rows themselves, and skip spare slots | 22.7 s. Separate workers had taken 52 s without it. |
| Restriction by the transpose's runs, not by a scatter, together with fetching rows ahead | 17.0 s |
| 32 slots in place of 48 after a short stencil | 3.9 to 3.5 s on 64³ cells, with 68 steps for 69 |
| 24 slots | 3.2 s, but elasticity no longer converged. Dropped. |
| One Jacobi step on coarse levels; on all; a third step on the finest | 84, 112 and 67 steps, each within 5% of the time. Dropped. |
| Room for a tenth as many unknowns | 83 steps in 3.4 s. Dropped. |
| Corrections stretched by 1.15 | 59 steps, but of 17 other problems 7 gained and 9 lost. Dropped. |

Rows of slots still cost over 3 ns an entry, against under 1 ns in the finest level's packed slices. Packing them likewise is the next thing to try.
For 64 machines, see [wide-compiles.md](wide-compiles.md#algebraic-multigrid-on-64-machines).
