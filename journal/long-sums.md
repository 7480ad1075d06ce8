# Long sums that any split reproduces

## The problem

The compiler is to split whole arrays over any number of workers, and keep the bits of the unsplit graph. The old order
of a long sum was a tree over blocks of 2,048 terms, with lanes at each level. A worker could reproduce it only by
sending every block's sum. Sums over leading axes ran in index order, which can't be split at all, and which gave
±98.68 for the column means of a million `float32` rows of ±100.

## Options

1. **A fixed binary tree over global positions.** Only reasoned about. A worker sends the whole subtrees that it holds:
   a few for a range of rows, but some for each row if it holds a tile of a grid. Messages would depend on the layout.
2. **Binned leaves.** Small boxes are summed in floating point, and their sums go into an accumulator that ignores order.
3. **Every term binned.** Any permutation keeps the bits, so the rows of a sparse matrix could be renumbered.

[alternatives/binned_terms.cpp](alternatives/binned_terms.cpp) has the old order and the last two, in the same
hand-fused loops. Its per-term form makes one pass, guesses the bins from the last chunk, and shares its subtractions
between the adders and the multipliers. The last column is the time of three bins in place of four. It is a bound for a
format with wider digits, whose carries weren't built.

Nanoseconds for each `float64` element, the best of a second of alternating runs, on one core of an EPYC with AVX-512.
The machine's load was about 45 on 32 cores. A second run agreed within 15% in cache, and 40% out of it.

| Loop | Elements | Old order | Leaves | Every term | Three bins |
| --- | --- | --- | --- | --- | --- |
| Dot product | 8,192 | 0.074 | 0.084 | 0.213 | 0.144 |
| CG's update of *x* and *r*, with *r·r* | | 0.172 | 0.176 | 0.280 | 0.220 |
| A CG iteration, five-point stencil | | 0.484 | 0.495 | 0.697 | 0.562 |
| A CG iteration, CSR with five entries a row | | 2.70 | 2.71 | 2.91 | 2.77 |
| Dense matrix times vector, rows of 4,096 | | 0.068 | 0.078 | 0.218 | 0.148 |
| Dot product | 8,388,608 | 0.44 | 0.45 | 0.55 | 0.54 |
| Update | | 1.08 | 1.05 | 1.03 | 1.03 |
| Stencil CG | | 2.87 | 2.88 | 3.06 | 3.00 |
| CSR CG | | 8.48 | 8.51 | 8.38 | 8.46 |
| Dense matrix times vector | | 0.33 | 0.36 | 0.69 | 0.62 |

## The choice

Leaves. Binning every term would have been taken for plain vectors if it cost under a tenth of a CG iteration in cache.
It costs 7% with a scalar CSR product, but 41% with a stencil, and a sum can't know which of the two made its terms.
A quicker sparse product would raise the 7% too. So the bits of a long sum still depend on which terms share a leaf. A
layout that renumbers rows must put the terms of a dot product back in order, or move only whole leaves.

**The accumulator** is a place and four bins in `int64`. Digits are 30 bits wide, not 32: the largest array has 2^34
elements, and bins that never carry need that room. Adding a constant rounds a term to a bin's unit, which vectorises on
every instruction set. Ties go to even at fixed places, so a term's digits don't depend on what else is in the sum.

**Leaves** are 512 terms of a row, so that a vector of 100,000 still divides well among 64 workers. A row of 32 terms or
more is never joined to another, so that grids can be cut between any two rows. That has a price where rows are short
and the loop does little else. With `tape_bench`, in microseconds:

| Block | Old order | Leaves |
| --- | --- | --- |
| `cg`, 16 x 1,024 | 9.3 | 9.6 |
| `dot`, 8,192 | 0.90 | 0.96 |
| `dot_points`, 10,000 x 3 | 3.1 | 3.0 |
| `dot_3d`, 4 x 100 x 100 | 3.9 | 6.9 |
| `dot_rows`, 1,000 x 32 | 3.2 | 6.3 |
| `matrix_vector`, 16 x 4,096 | 6.1 | 7.1 |

Generated code was called once for each row. Moving the loop over rows into it won some of that back
([passes.md](passes.md)). In return, a stencil on such a grid now sums as it goes, where it used to store its terms first.

## What went wrong

- The first timings of CSR CG differed by 15% between two orders that do the same work. Each order had its own copy of
  the sparse product. With one shared copy they agree.
- A long `matmul` keeps accumulators for one block of its result at a time. With blocks of 64 rows and the C library's
  rounding of 128-bit integers, 2,500³ in `float32` ran at half the rate of 2,048³. Larger blocks and rounding by hand
  brought it to 120 GFLOP/s against 200. Doubling the blocks again showed no gain.
