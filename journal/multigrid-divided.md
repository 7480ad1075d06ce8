# Multigrid that divides

All times are from 4 cores of a machine whose load was 40 to 240. Runs of one build differed by up to three times, so they are only a guide. Counts and planned bytes are exact.

## The problems

- On 64³ cells the fullest of four separate workers held 768 MiB, against 1,053 on one.
- A graded beam took over 400 iterations, where PyAMG's hierarchy took 18.
- Each run set the levels up again, and eight columns took twice as long as one by one.

A cycle on a million rows of 7 points moves about 280 MB of the finest matrix, 350 of slots and 300 of vectors. At 30 GB/s that is 30 ms. We saw 35 at best.

## Memory

MiB by `peak_memory_bytes`, which counts whole buffers, touched or not. Each row includes those above.

| Change | One worker | Fullest of four |
| --- | --- | --- |
| Before | 1,053 | 768 |
| `merge_rows` finds a product's pattern as it goes, so no list of all terms is made | 471 | 352 |
| Lookups are exchanged however many their indices are, and rows have fewer slots | 400 | 358 |
| Products in turns, and free buffers give their pages back | 369 | 127 |

The third row was the wrong guess: I expected exchanges to be enough. But a reader has room for all that it *might* name, which was the whole table again (97 MiB, and 83 for bundles). And a buffer was reused only for its own size.
The last two changes weren't measured apart. By the plan's sizes, each removes about half.

| Way to bound a reader's room | Outcome |
| --- | --- |
| A band that the example shows | Coarse numbers drift from fine ones where aggregates are uneven, so nothing guarantees it. |
| The compiler makes rounds over a reader's rows, as many as its halo needs | The best, as it costs a team nothing and has no state to save. It needs loops of rounds within each other. Not built. |
| **16 turns in the graph, each with 32 rows out of every 512** | The same at every width. It costs a team about a tenth of the set-up, and its loops' states count among checkpoints. |

Turns first moved whole arrays between workers: a sum's leaves on a coarse level set the granule of all that computed indices joined to it. Granules now stop at such indices.

A plan for 400³ cells on 16 machines claimed 39.7 GiB of each, of which 25.8 were slots, since every size counted to the end. A plan that doesn't fit now counts the large buffers of work that is done once by their pages, and the pool keeps to that.
That gives 23.7 GiB. Twelve machines need 27.7, and eight 38.6, of which 13.3 are for checkpoints. None of these was run. From the fifth level on, the layout's own prices put a level on one machine.

3.4 million rows took 5.1 GiB in all processes, against 17.5 before. PETSc with BoomerAMG took 3.2 here.

## Convergence

Aggregating single unknowns by the size of their entries split a node's components, each along its own stiff direction. Now rows that follow each other and have the same neighbours in the example are one node, and links are measured in units of the diagonal.
If no nodes are found, every link counts, which keeps rows with one pattern together.

CG's iterations to 1e-8, with the rigid modes. GAMG has PETSc's defaults. Ours are from before the last choice of slots and shares, unless starred.

| Matrix | `amg` | GAMG |
| --- | --- | --- |
| A beam with a contrast of 1,000 | 23* | 34 |
| The same, ordered by fields; without its stored zeros | 21; 22* | 46; 35 |
| The same in three units | 47 | Broke down |
| Random stiff and soft regions, 40 × 20 × 20 | 65* | 126 |
| A bracket of quadratic elements, 14,520 rows | 42* | 165 |
| Layered permeability, 64³ | 27 | 39 |
| Curved fibres, 250² | 44 | 114 |
| A random network; one with hubs | 13; 14 | 8; 8 |

- **Dropping a block hurts far more than dropping a number.** Its skew part leaves a term of first order. With smaller aggregates the random regions took 75 iterations with 64 slots, and 25 with 96.
- **Entries without a mirror are now dropped, not mirrored,** which saves a sort and a product on each level. A network then took 195 iterations, as its lumped diagonals were tiny. A diagonal now keeps half its true size.
- **Five rounds of choosing roots** cost up to a tenth more iterations than all rounds, and three up to a fifth. The search was a quarter of the set-up.
- Together with fewer slots, Poisson on 64³ takes 14 iterations to 1e-8, where it took 13. The layered matrix on 100³ takes 29, where it took 21.
- One Jacobi step on coarse levels saved a quarter of a cycle, and cost 10 to 70% more of them. Room for a quarter as many unknowns saved up to 30% of the iterations, but has more levels and memory. Both were dropped.
- Equations in different units get the coarse levels of the matrix over its diagonal, if that is four times as symmetric. It doesn't help where the coefficients jump too.

## A set-up that is kept, and columns

The result is a nest of arrays. `update` keeps only the aggregates, and finds the patterns again, so they follow a changing material.
A later solve on 64³ took 0.32 s, against 1.1 before and 0.20 for PETSc.

`vmap` keeps its batch first, so every sparse product transposed its columns, and could no longer pick its rows in place. Solvers now keep the batch last.
Eight columns took 0.93 s against 1.77 one by one for `cg`, 1.11 against 1.86 for `minres`, and 1.25 against 2.09 for `bicgstab`. For `gmres` they took 7.1 against 2.1, as its basis is transposed, so it takes long columns in turn.

## From the script's start

Seconds on three cores of a machine whose load was 25 to 160, in single runs. No change here alters a bit.

| Change | A million rows of 7 points | A bracket of 180,000 rows |
| --- | --- | --- |
| One machine's team is taken without compiling for separate workers. Each such plan worked out the finest level's slots in the compiler. | Compiling 0.9 to 0.2, and 440 MiB less | 0.8 or more to 0.3, and 880 MiB less |
| A turn's overlapping touches are joined before a team's turns are ordered. Loops over blocks had 56 for each turn. | None | Loading 2.0 to 0.5 |
| The tables that turns fill start from an operand. As zeros, those of all levels were made at once. | The worker 1,440 to 1,145 MiB | None |

`strongest_link` also has fewer instructions, which wasn't timed by itself. On four idle cores, in two turns, the whole script then took 3.1 and 3.8 s against PETSc's 2.0 and 2.0; the bracket 7.0 and 7.1 against 5.6 and 5.8; and the fibres 2.3 and 2.5 against 1.4 and 1.6.
About 1.5 s of ours go to importing, starting the cluster, uploading and loading. For 3.4 million rows all processes hold 4.9 GiB, from 5.9, and PETSc's hold 2.9.

What failed:

- **Linking a plan's tapes on several threads.** They wait for the worker's one arena of `malloc`.
- **Giving back the scratch's pages as the pool grows.** The block that makes the peak is the one that needs them.
- **Tighter loops for slots.** They wait for memory, so only `float32` gained much: 15 to 35% of those products. With blocks it looks unsafe, as an aggregate's basis is unscaled and may be nearly dependent.
- **Other cycles.** The finest level's aggregates set the count. Degree 4 on each coarse level took 27, 45 and 41 iterations on small copies of the layers, fibres and bracket, against 27, 50 and 42. A W-cycle took 26, 45 and 41, and Jacobi's step on the first two levels 54, 79 and 81.

## Next

- The time from a script's start is still behind PETSc's. Clearing fresh pages is up to half of the set-up.
- Products of slots are half of a cycle, at 2.4 ns an entry against 0.5 when packed. Packing them pays only if a team shares that work.
- Rounds over rows in the compiler, in place of turns.
- Blocks of `float32` in the cycle, which would save a third of the slots' bytes.
- A product of slots with a narrow table, of a sixth of the size of the other arrays, kept about 20 MB on each of 16 workers in `test_no_cliffs.py`. The cause wasn't traced, and that row has a wide table.
