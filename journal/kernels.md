# Kernels: fixed lanes, three instruction sets, SLEEF

*Its order of long sums is superseded by [long-sums.md](long-sums.md).*

## The problem

The bits may not depend on the processor, most arrays have 1 to 128 elements, and large ones must keep up with NumPy.

## Decisions

**One source, compiled three times.** Elementwise loops are plain C++ that the compiler vectorises, since each element is
computed alone. Whatever has an order (sums, matmul) uses the compiler's vector types. Highway wasn't tried: SLEEF is called
by instruction set anyway.

**The order of sums.** Only the last option was built; the others fell on paper.

| Option | Verdict |
| --- | --- |
| Lanes over the whole array | The error grows with the length. |
| NumPy's pairwise halving | Its cuts depend on the total length, so a fused loop would need a stack. |
| Leaves over the flattened array | A stencil's rows would start in the middle of the lanes unless their length is a multiple of 16. |
| **128 bytes of lanes, leaves of 2,048, long rows apart** | A fused loop needs two or four accumulators and one test of its counter. Five million `float32` tenths sum to within 1 of 500,000. |

**1 ULP, at a price.** Nanoseconds for each double, with AVX-512, in cache:

| SLEEF variant | `log` | `sin` | `tanh` |
| --- | ---: | ---: | ---: |
| **`cinz`, 1 ULP** | 2.66 | 2.56 | 7.24 |
| `cinz`, 3.5 ULP | 0.89 | 1.15 | 2.13 |
| `finz`, 1 ULP, needs FMA | 1.56 | 1.54 | 4.09 |

The second row would match NumPy's speed on this machine. I kept the accuracy, since a user can't get it back, and the bits can't
change later. So these functions are 2 to 4 times slower than NumPy on large arrays (`float32` `tanh`: 7), and that goal is missed.
The other variants differ only in the suffixes in `simd/transcendental.h`; `exp`, `log1p` and `pow` have no 3.5 ULP form.

**Functions of its own, later.** Nothing had been released, so the bits could still change. SLEEF reaches 1 ULP by carrying pairs of
doubles, which is dear without FMA. `simd/elementary.h` keeps only the one or two rounding errors that matter, and leaves rare
lanes (huge angles, powers near overflow) to SLEEF. `alternatives/fit_polynomials.py` made its coefficients. Nanoseconds an
element for a million of them; the error is the worst of 1.5 million arguments (12 million for `pow`), against a wider type.

| Function | SLEEF | **Ours** | NumPy | Worst error, ULP |
| --- | ---: | ---: | ---: | ---: |
| `exp` | 1.49 | **1.03** | 0.93 | 0.89 |
| `log` | 2.28 | **1.27** | 0.92 | 0.80 |
| `log1p` | 3.60 | **1.40** | 1.01 | 0.82 |
| `tanh` | 6.16 | **1.86** | 1.89 | 1.29 |
| `sin` | 2.19 | **1.48** | 0.90 | 1.01 |
| `cos` | 2.40 | **1.43** | 0.97 | 0.99 |
| `pow` | 9.95 | **3.60** | 2.23 | 1.62 |
| `exp`, `float32` | 0.42 | **0.38** | 0.56 | 0.86 |
| `log`, `float32` | 1.08 | **0.49** | 0.49 | 0.80 |
| `tanh`, `float32` | 2.95 | **0.63** | 0.41 | 1.29 |
| `sin`, `float32` | 1.05 | **0.60** | 0.45 | 1.00 |

The worst gap to NumPy went from 7 to 1.6. `log2`, `log10` and `float32` `pow` are still SLEEF's. I expected 0.35 ns for `exp`, from
its count of operations. The first version was hardly quicker than SLEEF: interleaving four vectors, with GCC's
`-fschedule-insns`, took a softmax from 21.8 to 19.4 microseconds. The first `sin` tested each vector for hard lanes, and was
slower than SLEEF (3.2 ns). It now marks them as NaN, and the loop tests four vectors at once.

**`top_k` without branches.** For k up to 16, the maxima of 32 interleaved columns give a threshold that few elements reach, and
those are ranked by counting. Rows with NaN or many ties take the old way. The large case went from 1,851 to 441 microseconds.

**Early overflow.** My first mend of `pow` squared `pow(x, y / 2)`. Property tests found two faults in it: the least subnormal
halves to 0, and the greatest double to the power 1 overflowed. Both are now cases in the unit tests or exact by rule.

## Against NumPy 1.24

This table is from before those functions and the new `top_k`. `bench/kernels.py`, in microseconds of CPU, on an AMD EPYC with AVX-512 and three runnable processes a core. A ratio over 1
means that Loomsplit is faster. Small times have the loop's own taken off and are good to about 0.04, so the large ratios only say that
NumPy's call costs more than the work. This NumPy has the reference BLAS: a tuned one would beat this `matmul`
(29 GFLOP/s here, with no FMA).

The first timing showed these as the worst, which were then rewritten: `argmax` along rows (0.5) and columns (0.7), `all` (0.4),
`//` by one integer (0.2; now by a reciprocal), `top_k` of short rows (1.0), and `transpose` (0.6; tiles of 256 x 8 were up to 5 times
quicker than 32 x 32 at 1,024 columns on huge pages, and about equal otherwise).

I took the remaining ratios of 0.7 to 0.9 for the loops' fault. They are the memory's: NumPy asks for huge pages and `run_local`
did not. The last column repeats the large case with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

| Kernel | 128 | NumPy | Ratio | 1M | NumPy | Ratio | Ratio, huge pages |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| abs | 0.03 | 0.93 | 31.2 | 431 | 435 | 1.0 | 1.0 |
| sign | 0.01 | 0.59 | 59.1 | 354 | 778 | 2.2 | 2.7 |
| sqrt | 0.04 | 0.62 | 15.5 | 742 | 1511 | 2.0 | 2.1 |
| exp | 0.19 | 0.60 | 3.2 | 1757 | 1144 | 0.7 | 0.6 |
| log | 0.30 | 0.60 | 2.0 | 2820 | 1048 | 0.4 | 0.4 |
| log1p | 0.52 | 0.65 | 1.2 | 4343 | 1178 | 0.3 | 0.3 |
| tanh | 0.91 | 0.80 | 0.9 | 7467 | 2196 | 0.3 | 0.3 |
| sin | 0.29 | 0.84 | 2.9 | 2596 | 2909 | 1.1 | 0.4 |
| cos | 0.34 | 0.64 | 1.9 | 2938 | 1321 | 0.4 | 0.4 |
| floor | 0.01 | 0.50 | 50.3 | 430 | 427 | 1.0 | 0.9 |
| isnan | 0.01 | 0.51 | 51.2 | 126 | 209 | 1.7 | 1.6 |
| isfinite | 0.01 | 0.51 | 51.1 | 133 | 268 | 2.0 | 2.0 |
| sum | 0.01 | 2.69 | 269.2 | 117 | 257 | 2.2 | 0.9 |
| max | 0.01 | 2.68 | 267.7 | 108 | 148 | 1.4 | 1.4 |
| min | 0.01 | 2.73 | 272.8 | 109 | 145 | 1.3 | 1.4 |
| argmax | 0.01 | 1.47 | 107.3 | 127 | 179 | 1.4 | 1.4 |
| argmin | 0.01 | 1.38 | 138.5 | 130 | 183 | 1.4 | 1.4 |
| cumsum | 0.09 | 2.29 | 26.5 | 1026 | 4129 | 4.0 | 4.0 |
| exp float32 | 0.04 | 0.54 | 15.4 | 491 | 709 | 1.4 | 1.4 |
| log float32 | 0.12 | 0.53 | 4.3 | 1306 | 609 | 0.5 | 0.5 |
| tanh float32 | 0.41 | 0.55 | 1.3 | 3468 | 507 | 0.1 | 0.1 |
| sin float32 | 0.13 | 0.53 | 4.1 | 1263 | 572 | 0.5 | 0.4 |
| sum float32 | 0.01 | 2.86 | 286.1 | 53.70 | 227 | 4.2 | 4.2 |
| sum axis 0 | 0.01 | 3.01 | 301.2 | 152 | 247 | 1.6 | 1.7 |
| sum axis 1 | 0.01 | 3.00 | 299.7 | 109 | 249 | 2.3 | 2.3 |
| max axis 0 | 0.02 | 3.17 | 172.4 | 154 | 244 | 1.6 | 1.1 |
| max axis 1 | 0.05 | 3.37 | 65.8 | 111 | 230 | 2.1 | 2.1 |
| argmax axis 0 | 0.04 | 2.18 | 50.4 | 191 | 2696 | 14.1 | 10.8 |
| argmax axis 1 | 0.16 | 1.56 | 9.6 | 202 | 190 | 0.9 | 0.9 |
| cumsum axis 0 | 0.01 | 3.05 | 304.6 | 598 | 6182 | 10.3 | 17.5 |
| cumsum axis 1 | 0.01 | 2.86 | 286.3 | 1035 | 4242 | 4.1 | 4.2 |
| any | 0.01 | 2.73 | 273.2 | 12.51 | 31.65 | 2.5 | 2.8 |
| all | 0.01 | 2.50 | 249.8 | 0.01 | 7.38 | 737.7 | 757.0 |
| sum of short rows | 0.31 | 3.46 | 11.2 | 2981 | 5678 | 1.9 | 1.8 |
| sum of short columns | 0.21 | 3.41 | 16.1 | 2107 | 5246 | 2.5 | 2.5 |
| neg | 0.01 | 0.46 | 46.1 | 489 | 392 | 0.8 | 1.1 |
| add | 0.01 | 0.55 | 55.0 | 1343 | 1260 | 0.9 | 1.2 |
| sub a row | 0.03 | 1.30 | 50.5 | 991 | 1020 | 1.0 | 1.6 |
| mul a scalar | 0.01 | 0.98 | 98.0 | 441 | 368 | 0.8 | 1.0 |
| div | 0.01 | 0.56 | 56.4 | 1057 | 945 | 0.9 | 1.2 |
| floor_div | 0.87 | 1.60 | 1.8 | 19151 | 19717 | 1.0 | 1.0 |
| mod | 0.69 | 1.33 | 1.9 | 17063 | 17360 | 1.0 | 1.0 |
| pow | 1.35 | 0.88 | 0.7 | 10888 | 2780 | 0.3 | 0.2 |
| pow 2 | 0.01 | 0.51 | 51.5 | 443 | 315 | 0.7 | 0.9 |
| maximum | 0.01 | 0.53 | 53.5 | 1060 | 1026 | 1.0 | 1.1 |
| less | 0.01 | 0.53 | 52.8 | 516 | 436 | 0.8 | 0.9 |
| where | 0.01 | 1.53 | 153.3 | 1617 | 4595 | 2.8 | 5.0 |
| bit_and bool | 0.01 | 0.49 | 48.5 | 40.97 | 43.98 | 1.1 | 1.0 |
| bit_not bool | 0.01 | 0.41 | 41.4 | 27.45 | 30.04 | 1.1 | 1.1 |
| mul int64 | 0.01 | 0.54 | 54.4 | 469 | 324 | 0.7 | 1.0 |
| floor_div int64 | 0.11 | 1.21 | 10.9 | 1129 | 848 | 0.8 | 0.8 |
| mod int64 | 0.13 | 1.38 | 10.5 | 1273 | 2559 | 2.0 | 2.0 |
| pow int64 | 0.37 | 2.25 | 6.0 | 2689 | 2542 | 0.9 | 0.9 |
| cast to int64 | 0.01 | 0.61 | 60.8 | 408 | 671 | 1.6 | 3.1 |
| cast to float32 | 0.01 | 0.54 | 54.0 | 233 | 211 | 0.9 | 1.1 |
| add_n of 4 | 0.01 | 1.54 | 120.9 | 1856 | 3170 | 1.7 | 1.7 |
| matmul | 0.30 | 2.21 | 7.5 | 68667 | 426415 | 6.2 | 6.6 |
| matmul by a vector | 0.01 | 1.25 | 124.9 | 113 | 1031 | 9.1 | 9.2 |
| transpose | 0.03 | 0.56 | 19.2 | 2525 | 2197 | 0.9 | 0.8 |
| broadcast | 0.01 | 3.38 | 338.0 | 141 | 230 | 1.6 | 1.5 |
| slice in steps | 0.01 | 0.62 | 62.3 | 211 | 224 | 1.1 | 1.0 |
| concatenate | 0.01 | 1.72 | 138.1 | 2301 | 2363 | 1.0 | 1.4 |
| pad | 0.01 | 15.01 | 1022.8 | 593 | 700 | 1.2 | 1.3 |
| take | 0.11 | 1.69 | 14.8 | 933 | 966 | 1.0 | 1.2 |
| take_along_axis | 0.21 | 7.37 | 35.0 | 4651 | 9857 | 2.1 | 2.2 |
| dynamic_slice | 0.04 | 1.64 | 45.9 | 637 | 508 | 0.8 | 1.3 |
| dynamic_update_slice | 0.01 | 1.97 | 197.0 | 601 | 462 | 0.8 | 1.2 |
| segment_sum | 0.20 | 1.70 | 8.5 | 1643 | 2158 | 1.3 | 1.5 |
| segment_max | 0.26 | 18.17 | 70.8 | 1672 | 63499 | 38.0 | 54.0 |
| spmv | 0.04 | 3.20 | 72.2 | 1108 | 1115 | 1.0 | 1.0 |
| sort | 0.93 | 2.02 | 2.2 | 37455 | 101361 | 2.7 | 2.9 |
| argsort | 1.00 | 2.27 | 2.3 | 33129 | 160850 | 4.9 | 5.2 |
| top_k | 1.04 | 4.70 | 4.5 | 3661 | 15460 | 4.2 | 5.7 |

## Products with few rows, and large ones

Beam search multiplies 8 rows by weights that don't fit in the cache. That ran at 9 to 13 GB/s, on a loaded machine where
a plain sum read 25 to 30. A sweep tried panels 8, 16 and 32 rows deep, blocks of columns, and ways to prefetch.

| Prefetching, with panels 16 deep | GB/s |
| --- | --- |
| None | 9–11 |
| The next rows of `b`, in the order of memory | 13–20 |
| The panel below | 14–23 |
| The fourth panel on, a row at a time inside the tile's loop | 23–28 |
| The same, in one burst before each tile | 13–16 |

Blocks of columns added nothing to the best of these. Where `b` is one tile wide, prefetching was slower than leaving it to
the processor. Large products fell from 200 to 100 GFLOP/s in `float32` between 512³ and 2,048³. Blocks of 384 rows, with
the next panel and the next results prefetched, hold 200. Packing `a` as well gained a tenth at most, so it was left out.
