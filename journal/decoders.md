# Decoders: beams in place, and splits by batch or by layer

**Problem.** By `explain`, beam search gained nothing from more machines: a step of GPT-2 at batch 64 took 393 ms on one and 337 on eight. On one, copying the cache by its beams was a third of the time, and it was held four times.

Predictions are for machines of 8 cores, 4 ms a round trip and 150 MB/s, unless they are the two above (1 ms and 200 MB/s).

## `cache[parents]`

Computed indices may name any row, so the rows could neither be split nor be overwritten. But a beam's parent is always of its own prompt.

| Option | Verdict |
| --- | --- |
| Match `top_k // words + beams * arange` | Each library spells it otherwise. |
| Extend the bands of `x[arange(n), j]` | It allows the split, but the take still copies. |
| Keep a table of parents, and read the cache through it | No copy at all, but it rewrites the loop's state, and so checkpoints and `run.state`. Not built. |
| Bounds for each index, and an operation `reorder` (kept) | Both. |

The bounds come from running the real kernels on the least and the greatest values (`layout/row_groups.cpp`). JAX's `//` corrects for signs by a `where` that they can't decide, so its beams aren't split. One worker needs no proof, and treats up to 256 rows as one group.
In place, a row that is its own parent isn't touched. GPT-2 at batch 64 on one machine fell from 9.7 to 5.5 GiB, with 2.3 for checkpoints in both, and from 393 to 291 ms. In a profile at batch 16, copying fell to 14%.

Two passes made operations again on any box of their results: copies for halos, and owners' terms. They cut a `reorder` inside a group, and its kernel overran the heap. Both now keep whole groups.
`tests/sim/test_reordering.py` puts it beside other readers. Without the saving of rows 23 of its 24 seeds fail, and without the copier's rule 18. Only seed 153 of `simulate --arrays` is known to need the terms' rule.

## By batch

`w.T` had one maker, so a split by batch would have sent all the weights to every machine in each run. A transposed or widened input that only products read now counts as a view, which each worker makes for itself and `lean_matmul` then drops.
That split GPT-2 (64 ms), but Llama stayed at 1.1 s. I suspected that its batch had broken into several dimensions. In fact each of 200 readers of the mask and of the rotations was charged a hop, though a value reaches a worker once. A small value with many readers now shares that price: 121 ms, against 649 on one machine.

## By layer

With weights free to copy, a model of 27 GB was split by batch onto machines of 8 GB, and didn't fit: the search sees only arrays that are too large alone. `common/layers.h` now notices their sum.
The search must then divide each matrix, and is compared with dividing nothing and dealing out the layers in order.

| Llama of 6.7 billion, 8 machines of 8 GB | Before this step | By layer |
| --- | --- | --- |
| Batch 1 | 1.4 s, by columns | 0.94 s |
| Batch 16 | 26 GiB on each | 1.7 s, and 5 GiB |

Machines take turns, so this gains memory and no speed. Parts of a batch could follow each other through the layers; that wasn't built.

## A few rows times transposed weights

Turning a panel and multiplying by it took turns, and memory idled. `simd/few_rows.h` uses each square straight from the registers. I expected that alone to reach the memory's rate, but the way of fetching mattered more.
GB/s of one core from memory, as medians by turns on a busy machine, where a plain read made 11 to 14:

| Product | Panels | Registers, fetching in order | No fetching | The next 16 rows side by side (kept) | 512 bytes on in each row |
| --- | --- | --- | --- | --- | --- |
| `bfloat16`, 4 x 2048 | 7.0 to 8.4 | 7.6 to 8.9 | 8.5 | 11.5 | 11.2 |
| The same in leaves, of 5632 | 6.8 to 8.8 | 8.8 to 10.7 | 6.0 | 10.3 | 12.1 |
| `float32`, 4 x 2048 | 7.6 to 11.6 | 7.5 to 9.1 | 8.7 | 11.4 | 12.1 |
| Keys, 1 x 64 x 128 | 6.6 to 8.0 | 9.0 to 9.8 | 6.4 | 10.2 | 10.6 |

So weights need no packing, and workers' input caches already keep them between runs.

## Against PyTorch

Hand-written decoders on 8 cores of an EPYC without AMX or `avx512_bf16`, by turns. Four such pairs shared the machine. Seconds are the range of three turns.

| Decoder, batch | Loomsplit | PyTorch | Ratio of medians | Memory, over PyTorch's |
| --- | --- | --- | --- | --- |
| GPT-2, 1 | 1.4 to 2.1 | 3.7 to 4.0 | 2.6 | 2.0 |
| GPT-2, 16 | 7.0 to 8.1 | 13 to 35 | 2.2 | 2.4 |
| Llama, 1 | 3.7 to 4.5 | 7.5 to 10 | 2.0 | 1.4 |
| Llama, 16 | 18 to 21 | 18 to 22 | 0.86 | 1.2 |
| GPT-2 in `bfloat16`, 1 | 1.1 to 1.3 | 60 to 64 | 51 | 1.0 |
| Llama in `bfloat16`, 1 | 2.0 to 2.8 | 6.1 to 6.6 | 2.7 | 1.3 |

`bfloat16` at batch 16 didn't end in time, and why Llama at batch 16 is slow wasn't found. With one read of etcd for all uploads, a request spends 29 to 51 ms outside executing.

## A team or separate workers

Memory is high where separate workers are chosen. They split the prompts' pass by batch, so each loads all the weights: by `explain`, GPT-2 at batch 16 takes 8 x 805 MiB, against 1.8 GiB for a team.
The team is predicted to be quicker too, 83 ms a step against 103, but loses by the [doubt of teams](choosing-teams.md).
Smaller models on three cores of an overloaded Xeon, three turns each, with equal bits from both plans:

| Decoder, batch | Team, s | Separate, s | PyTorch, s | Team, MB | Separate, MB |
| --- | --- | --- | --- | --- | --- |
| Llama of 4 layers, 16 | 3.3, 3.2, 4.2 | 3.9, 4.6, 3.8 | 6.1, 4.0, 6.0 | 1,050 | 1,410 |
| GPT-2 of 6 layers, 16 | 3.5, 3.5, 5.5 | 4.2, 4.1, 4.0 | 6.5, 5.3, 5.5 | 590 | 1,220 |
| The same, 1; the team took two cores | 0.88, 0.94, 1.07 | 0.63, 0.64, 0.72 | 1.2, 1.1, 1.8 | 420 | 720 |

Each team's third turn was profiled, and its products took 85% of Llama's time. So Llama's 0.86 didn't appear here. In `bfloat16` at batch 16 it took 4.3, 6.5 and 4.1 s, against 7.6, 6.9 and 4.2 with AMX off.

Waiving the doubt where workers would copy the weights should halve the memory. It wasn't done: of the `float32` rows on 8 cores, `explain` gives a team only to the slow one, and no team of 8 has been timed against 8 workers on these programs.
An untested guess at that row: a product by transposed weights reads all of `a` again for each panel, 512 KiB here, which a smaller second-level cache doesn't hold.

## Many small inputs

A submission encloses 64 KiB of inputs, and the client hashed each further array in a thread of its own. GPT-2 has 77 such biases and gains. Arrays of up to 64 KiB are now hashed by the caller.
Milliseconds outside executing, as medians of 20 requests, by turns on an overloaded machine, where threads start slowly:

| | Before | After |
| --- | --- | --- |
| By the run's status | 115, 153, 133 | 39, 38, 33 |
| By the caller's clock | 146, 196, 172 | 80, 79, 67 |
