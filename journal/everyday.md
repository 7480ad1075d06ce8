# Everyday programs

**Problem.** Gains on the thirteen solvers carried over only in part to other programs. So `bench/whole/everyday.py` has sixteen of other shapes.
Three of them were only timed, before and after.

## On one machine

Seconds from submit to result for a first run at `full`, by default on 8 cores: the median of three, by turns, with the range. JAX's is one compiled call.
The later commit has other work in it too. Outputs had the same bits before and after.

| | `3701572` | `68bb1a7` | `jax.jit` |
| --- | --- | --- | --- |
| `gaussian_mixture` | 2.83 (2.57–2.99) | 1.04 (0.85–1.05) | 5.77 |
| `n_body` | 1.68 (1.16–1.70) | 1.21 (0.89–1.31) | 3.83 |
| `minibatch_adam` | 4.96 (4.21–5.62) | 4.73 (3.51–5.36) | **2.90** |
| `nmf` | 1.67 (1.34–1.71) | 1.46 (1.15–1.54) | **1.13** |
| `label_propagation` | 0.91 (0.77–1.10) | 0.74 (0.68–0.83) | **0.46** |
| `transformer` | 1.33 (1.08–1.33) | 1.23 (1.18–1.23) | 1.20 |
| `allen_cahn` | 3.46 (3.21–3.87) | 3.42 (2.72–3.64) | 3.77 |
| `recurrent_scan` | 0.50 (0.42–0.53) | 0.52 (0.42–0.56) | 1.24 |
| `reservoir` | 1.03 (0.99–1.09) | 1.06 (0.85–1.08) | 2.56 |
| `ising` | 1.19 (1.17–1.32) | 1.20 (1.00–1.23) | 7.04 |
| `edit_distances` | 0.20 (0.20–0.26) | 0.24 (0.17–0.28) | 2.22 |
| `total_variation` | 0.63 (0.48–0.69) | 0.51 (0.49–0.61) | 1.86 |
| `ensemble_kalman` | 0.29 (0.29–0.38) | 0.31 (0.31–0.36) | 3.98 |
| Aside: `hamiltonian_chains` | 1.00 (0.81–1.06) | 1.01 (0.98–1.03) | 2.76 |
| Aside: `t_sne` | 1.69 (1.39–2.13) | 1.47 (1.43–2.25) | 6.07 |
| Aside: `deconvolution` | 0.41 (0.39–0.43) | 0.45 (0.40–0.45) | 2.64 |

Only `gaussian_mixture` gained more than the noise, and **the three that were kept aside didn't gain**. Three programs are still slower than JAX.
None of the thirteen solvers has a median above its old range.

## Each change

Predictions are `loomsplit explain`'s for an iteration at `large`, with 8 cores a machine, a round trip of 2 ms and links of 220 MB/s.
**None was timed on separate machines.** Each row names a program whose plan shows that change most.

| Change | Shown by | Before | After |
| --- | --- | --- | --- |
| Strips follow a long axis through transposes and products | `gaussian_mixture` on 8 workers, for each | 1,110 MiB | 77 MiB |
| And through unrolled transposes, and a product's columns | Such a step in 3 dimensions; in 12 as JAX writes it | 221 MiB; 1,420 MiB | 11 MiB; 47 MiB |
| A strip may have 1 MiB, if a row or a leaf needs that | `n_body` at `full`, a worker's measured peak | 49 MiB | Under 1 MiB |
| A product over a scan's steps takes its leaves in another order | `reservoir` on 8 machines | 1,155 ms, 217 MiB a link | 142 ms, 0.3 MiB |
| A window that moves by its length is an index of a reshape | `minibatch_adam` on 8 machines, sent before the loop | 1,008 MiB | Nothing |
| With it, a machine's workers total a share each of a large sum | The same | 78 ms, 377 MiB a worker | 40 ms, 95 MiB |
| A sum's price no longer counts the way down, which a gather needs too | `recurrent_scan` on 8 machines | 112 KiB a link, 0.25 ms | Under 1 KiB, 0.20 ms |
| The search is offered slabs for every array at once | `allen_cahn` on 8 machines | 12.3 s | 2.6 s; one machine takes 2.5 |

Two kernels, alone on a busy machine, in nanoseconds an element: transposing 200,000 x 120 `float32` in vectors takes 0.7 against 1.6, and adding
one leaf's sums to their accumulators 4.3 against 5.0 to 6.7. Fewer branches in rounding a sum and in `ravel_index` weren't timed alone.

## Choices

| Question | Chosen | Others, only reasoned about |
| --- | --- | --- |
| How does a worker keep its part of every batch? | Prove that the length divides the start, by divisors and ranges, since a product may overflow. A window over one element keeps the error. | Two neighbouring batches, rolled into place, need no proof, but the roll is the exchange that was to be saved. |
| How does a product sum over steps, if the batch is split? | Reorder the leaves, which changes no bit. It costs a local copy, and needs a batch of whole leaves, one or more for each worker. | A lap for each step makes thousands of pieces for each worker. |
| Where may strips have their rows? | Along any axis of what stays within them. If such a value must be stored, the chains are found again without it. | Strided results would need every kernel to write with strides. |

I expected shares of a large sum to cure `minibatch_adam` on one machine, and the timing shows no gain. Its steps still move 32 MiB, since an accumulator has 40 bytes
for each `float32`, and each worker has only one leaf. Sending the leaves' sums themselves, where they are so few, would move a tenth of that.

## Not done

- **A scan of short steps** is held to its window of 32 for each round trip of decisions: 123 us a step on 8 machines, where one takes 61. The default stays on one.
  With steps of 1.1 ms, eight are predicted to gain 5 times. Joining steps would change what an iteration is, for checkpoints and logs.
- **`votes.at[known, computed].add`** is exchanged as if all its places were computed, so `label_propagation` gains nothing from more machines.
- **`x[start + arange(size)]`** is still a gather, for which every worker loads all of `x`. A batch of an array that the loop changes still travels.
- **`matmul` at 2,048³** made 53 to 71 GFLOP/s on a busy machine, and 57 to 84 at 2,000³. Packing `a`, or blocks of half the rows, gained nothing that showed. Neither was kept.
- **Rows too long for a strip** are still stored whole: `n_body` at `large` needs 3.1 GiB on each of 8 workers.
- Sparse matrices of 3 x 3 blocks weren't looked at.

## Passes and constants

These changes add no pass, and no constant to `src/partition`. It has 18 passes and 158 `constexpr` lines, against 20 and 160 at `266ea1f`. `src/tape` has 57 such lines, against 33.
