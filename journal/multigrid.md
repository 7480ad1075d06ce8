# Multigrid that the run sets up

[multigrid-divided.md](multigrid-divided.md) has since replaced its products, its symmetry and its aggregates of blocks.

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

## A team, or separate workers

By default `aquifer_newton` took 23 s on one machine of 8 cores, against 7.3 s for PETSc. It got separate workers, while the table above was measured on a team, and this entry had no time for the default.
Workers lost then too, so nothing suggests a regression. I didn't build that revision.

No plan knows these patterns, so each worker gathers every table that a product picks from: 153 MiB in each Newton step, and 7.6 MiB in each cycle. Eight workers claim 3.6 GiB each, and a team 5.4 GiB in all.
In a profile of four workers, fresh pages took 20%, copying 11%, and polling over 10%. The set-up's arithmetic is divided, and not repeated as we first thought. There were three faults in the choice:

- **Any sparse product made a team of 8 count as four times slower,** since workers can exchange halos of a pattern that they have read ([teams.md](teams.md)). Here they can't, so with products of slots one team is no longer doubted.
- **Each strip of such a product was priced as reading its whole table.** That grew with the square of the rows, and hid the gathers. Now it reads a row for each index.
- **Of two plans that didn't fit, the quicker was named.** So Poisson on 256³ cells was refused for 49 GiB a worker, though a team needs 9.0, and was already chosen where it fitted. Now the smaller is named.
  That is still 72 GiB, or 4.5 KiB a row, of which 20 GiB are for checkpoints. It wasn't run.

| Predicted iteration on 8 cores | Team | Workers |
| --- | --- | --- |
| `aquifer_newton`, old price | 347 ms | 398 ms |
| New price | 96 ms | 138 ms |
| Poisson on 256³, old price | 40.7 s | 41.2 s |
| New price | 0.87 s | 1.25 s |

The price alone still chose workers. I had meant to doubt only the sparse products' share of the work, but the ordinary doubt by itself ties on 8 cores (1.36 against a predicted gain of 1.37) and loses on 4 (1.24 against 1.15).
At the new price, two machines of 8 took 16 separate workers, with over three times the memory. That couldn't be timed, so between machines such graphs keep their whole teams, as they had in each case that I asked about.

Seconds from submit to result, by `python -m bench.whole aquifer_newton --in-place`, by turns on 8 cores of an EPYC whose other cores were in use. All bits were equal.

| | With compiling | A seen graph: median (range) | Peak for each worker |
| --- | --- | --- | --- |
| Before, in three turns | 18.2 to 19.9 | 13.2 (13.1-14.6) | 1,748 MiB |
| **One team,** in six turns with two runs of the seen graph each | 6.5 to 7.6 | 5.2 (4.8-6.0) | 473 MiB |
| Also gathering a coarse pattern's terms within one chain of strips. Dropped. | 6.3 to 8.4 | 5.3 (4.5-6.8) | 473 MiB |
| That, and a tighter loop for a product with a vector. Dropped. | 6.9 to 8.4 | 5.3 (4.2-6.2) | 473 MiB |

Both are in [alternatives/tighter-slot-products.patch](alternatives/tighter-slot-products.patch). One worker took 30 s, in one run.
The team takes 0.71 of PETSc's 7.3 s, which misses the target of 0.67. That figure is from earlier, and PETSc wasn't among these turns.
Products of slots are a third of the profile, and mostly wait for their loads, so packing them is still the next thing to try.

Other matrices, with CG on four busy cores. These are seconds of executing, as the range of three turns, and each now gets a team.

| Matrix | Solves | Workers | Team |
| --- | --- | --- | --- |
| Poisson, 32³ | 1 | 0.09-0.18 | 0.11-0.19 |
| Poisson, 32³ | 50 | 0.48-0.53 | 0.42-0.59 |
| Poisson, 48³ | 20 | 1.11-1.49 | 0.91-0.99 |
| The same, shuffled | 20 | 1.42-2.61 | 1.54-1.89 |
| Poisson, 400² | 1 | 0.57-0.82 | 0.38-0.42 |
| 27 points, 40³ | 1 | 0.54-0.60 | 0.40-0.42 |

For 42 other programs, `explain --json` is the same as before on 4, 8 and 32 cores and on 8 machines of 8. They are the main job and those of `bench.whole` and `bench.wide`, without the held-out ones.
