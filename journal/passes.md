# Passes over memory

## The limit

Out of cache, conjugate gradient is bound by the arrays that it moves. A store to a new array counts twice, since the line is
fetched first. For `tidewell`, with its diagonal:

| | Passes | Arrays moved |
| --- | --- | --- |
| Before: stencil; `r`; `x`; `p` | 4 | 13 |
| The MPI peer: `p` and stencil; `x` and `r` | 2 | 12 |
| By hand: `x`, `p` and stencil; `r` | 2 | 11 |
| **Now:** stencil, not stored; stencil again and `r`; `x` and `p` | 3 | 11 |
| Both ideas together | 2 | 10 |

## The changes

- **Put off.** An update that nothing waits for moves to the last block that reads its operand. It used to fill the wait for a
  global sum, so it moves only if the array is too large for the cache and takes longer to read than a round trip.
- **Siblings.** Two loops of a block that load one array become one.
- **Sweeps.** Large loops of a block take turns of 32 KiB. Each turn follows the turns that touch its bytes, so a stencil
  runs just behind its producer. Blocks go forwards and backwards by turns. Arrays with one axis have no rows, and aren't swept.
- **Recomputing.** A large value that one later block reads is computed there again, if that moves fewer bytes.
- **Rows in generated code**, in place of a call for each.

## What each gains

One quiet virtual machine of 32 AMD EPYC cores, 32 workers, three turns. Each line adds to the one above. Times are
microseconds an iteration, as a median with its range. For heavy, a run of no trips is subtracted from one of 60.
Siblings and rows in generated code are on in every line.

| | 128 columns | 2,048 columns | Heavy, 16,384 |
| --- | --- | --- | --- |
| None | 79 (69–125) | 2,650 (2,330–2,830) | 48,200 (47,600–48,200) |
| [Re-rolling](rerolling.md) | 55 (53–62) | 2,290 (2,210–2,680) | 35,600 (35,200–37,600) |
| Put off | | 2,440 (2,210–2,530) | 34,600 (31,800–38,700) |
| Sweeps and directions | | 2,330 (2,140–2,480) | 33,000 (31,900–35,700) |
| **Recomputing** | 59 (54–64) | 1,950 (1,860–2,070) | 31,200 (30,500–32,600) |
| Huge pages, not kept | | | 32,000 (31,300–36,000) |
| MPI, 32 ranks | 36 (30–48) | 1,750 (1,360–1,880) | 31,800 (30,500–32,200) |
| By hand | 40 (39–43) | | 28,200 (27,900–28,400) |

Putting off and directions are each within the noise here. They stay for the count of arrays moved. Heavy is level with MPI,
and 11% short of the hand-written loop. With 128 columns all fits in the cores' caches, and one worker alone takes 11 µs, so most of the 55 is
waiting for two global sums. The executor and its kernel calls are an eighth of that one worker's profile, so I left them.

| Other workloads, in the same turns | None | All |
| --- | --- | --- |
| `cg-sharded n=4096` | 13,700 (13,200–14,800) | 9,620 (9,370–9,880) |
| `cg-sharded` | 146 (138–159) | 141 (130–168) |
| `wave` | 101 (94–108) | 80 (78–96) |
| `lanczos` | 561 (498–634) | 538 (499–562) |
| `multigrid` | 5,510 (4,510–6,070) | 4,980 (4,460–6,190) |
| `admm` | 231 (204–283) | 228 (211–251) |
| `powerlaw` | 104 (102–127) | 109 (101–116) |

Across workers each stencil waits for its halo in a block of its own, so sweeps have little to join there. On one worker of a busy
machine, four sweeps over 512 x 128 x 128 points took 107 to 127 ms, and 55 to 77 when swept together.

Rows in generated code, by `tape_bench` on a busy machine, best of two or three: `dot_rows` 5.1 to 4.0 µs, `short_rows` 3.3 to 1.9,
`heat_3d` 17.6 to 14.4, `dot_3d` 6.0 to 5.1. The old order of sums took 3.2 and 3.9 for the two dot products.

## With the later passes for halos and sums

Three turns on a noisier machine, with the default placement, and with heavy's output mended (see below):

| | Loomsplit | MPI, 32 ranks |
| --- | --- | --- |
| `tidewell`, each turn's best | 52, 64, 72 | 32, 32, 33 |
| Heavy | 30,800 (30,500–32,400) | 33,000 (32,600–37,300) |

Heavy with no trips then executed in 0.20 to 0.23 s, against 0.64 to 0.73. Outside executing it took 0.9 to 1.3 s with the upload and the compile,
and 0.30 to 0.86 s without. `cg-sharded n=4096` fell back to 13,600 (12,600–21,900): halos that were computed first cut boxes
out of the product, which was then stored. That pass now leaves large arrays alone on one machine. The plan is tested, but wasn't timed again.

Measured again by `python -m bench`, whose rate includes loading and storing, heavy made 0.96 of MPI's rate on 32 workers, with 60 iterations on one machine and 150 on
another. So its iterations are level with MPI's, and the tenth that fusing the update of `p` would save is still to be had.

## Wrong guesses

- **Huge pages** for large buffers took 0.1 s off heavy's start, and nothing off its iterations. On a machine whose host
  supplies pages on demand, clearing pages was then over a third of all processor time. See `alternatives/huge-buffers.patch`.
- **Heavy's output** was meant to be stored in parts, but the reshapes of `ls.stack` were pinned, and took all 248 MiB to worker 0 first.
  The figures above were taken before that was mended.
- **`powerlaw` and binding.** Two workers to a core were suspected of slowing it. With 64 workers it takes 170 µs (159–194)
  bound, and 228 (204–240) unbound, so binding helps. It takes 109 on 32 workers, and 121 (100–155) on the 8 that it gets by default.
  I couldn't make it slower than `baseline`: on 64 workers, by turns, that took 198 to 237 and this 168 to 187 in the quietest turn. Turns
  in which the host took cores away varied up to tenfold, and in the worst this was the slower, so such turns may be the cause.

## Only reasoned about

- **Fusing the update of `p` into the next iteration's stencil** saves one more array. In the graph it changes the loop's state, which
  checkpoints name. In the executor, a block would have to stay undone while its outputs are passed on, and hold inputs that the memory plan has freed.
- **Stores that bypass the cache** save what recomputing does here, but only with aligned rows. With constant coefficients they save half as much.
