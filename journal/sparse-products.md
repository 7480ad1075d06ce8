# Sparse products

## The problem

Jacobi CG made 0.6 to 0.9 times PETSc's rate. The product was a scalar loop over compressed rows that checked every
index, and each iteration copied a worker's part of the vector beside its halo. The aim was 1.3 times PETSc.

## The limit

Large solves wait for memory. These are bytes for each row and iteration, counted by hand. PETSc's AIJ takes 12 for
each entry, and its CG about 20 passes over vectors; fused loops need about 14.

| Solve | PETSc, AIJ | PETSc's smallest storage | Packed | Limit against the smallest |
| --- | --- | --- | --- | --- |
| CG, 7-point stencil | 248 | 230 (upper triangle) | 171 | 1.35x |
| CG, 27-point stencil | 488 | 350 (upper triangle) | 331 | 1.05x |
| CG, blocks of 3, 81 entries a row | 1,136 | 530 (upper triangle, in blocks) | 764 | 0.7x |
| CG, mesh, 7 entries a row | 248 | 230 (upper triangle) | 188 | 1.2x |
| GMRES(30) unrolled, 7-point stencil | 450 | | 385 | 1.15x |
| The same with the basis as one array | 450 | | 625 | 0.7x |

So 1.3x on each is out of reach. Against PETSc's blocks, which also take 8 bytes for each entry, the limit is about 1. A basis's rows of zeros are now skipped
where the other factor is finite, and [GMRES](solvers.md#gmres-one-pass-over-the-basis) can do with one pass.

## Packing

Eight rows share a vector, so each keeps its order (`src/kernels/packed_pattern.h`). Unlike sliced ELLPACK, the entries
have no padding: a mask says which rows take part in a step. Their size then follows from the shapes alone, so packing
also serves one worker, pinned graphs and patterns that the compiler never sees. Padding was only reasoned about.

Nanoseconds for each entry on one core of an EPYC with AVX-512, the best of 100, with about 860,000 entries. The
machine's load was about 60 on 32 cores, so ranges are over two runs.

| Matrix | Compressed rows | Packed | With AVX2 | Bytes of index for each entry |
| --- | --- | --- | --- | --- |
| 7-point stencil | 0.96 to 1.12 | 0.32 to 0.34 | 0.64 to 0.66 | 0.37 |
| 27-point stencil | 0.48 to 0.84 | 0.33 to 0.34 | 0.58 | 0.10 |
| Blocks of 3 | 0.49 to 0.80 | 0.42 | 0.60 to 0.62 | 0.05 |
| Mesh | 1.56 to 1.74 | 0.64 (1.10 to 2.71 with the gather instruction) | 1.24 to 1.73 | 2.8 |
| Shuffled mesh | 2.53 to 3.13 | 1.83 (2.00 to 3.58) | 1.64 to 1.89 | 5.0 |

Packing a stencil costs 10 to 15 ns for each entry, or about 15 unpacked products, and a mesh up to four times that. A loop
of a few trips loses by it.

### Sorted rows, and mirror images

Irregular rows are now sorted by length within windows of 256, and a step with all eight lanes at work uses plain loads. Nanoseconds for each entry, in the
cache of a busy machine, best of 8 in two turns:

| | 7-point | 27-point | Blocks of 3 | Mesh |
| --- | --- | --- | --- | --- |
| Before | 0.41, 0.35 | 0.34, 0.36 | 0.43, 0.44 | 0.54, 0.68 |
| After | 0.22, 0.22 | 0.25, 0.23 | 0.25, 0.28 | 0.47, 0.47 |

A symmetric matrix can keep its rows' order and still be read once, if a step below the diagonal loads the entries of its mirror image, which are in the cache
(`alternatives/mirrored-entries.patch`). It lost, since an image lies in two runs, which two expanding loads must join. Milliseconds for one worker's share, with
eight cores at work and six copies taken in turn, so that they come from memory:

| | `p7:100` | `p27:80` | `block:40` |
| --- | --- | --- | --- |
| All entries | 0.28 to 0.38 | 0.46 to 0.67 | 0.67 to 0.94 |
| Mirror images | 0.31 to 0.53 | 0.85 to 1.08 | 1.56 to 2.03 |

Other distances of fetching ahead didn't mend that, and a loop with no branches was slower still.

## Shuffled matrices

1. **Multiply the rows where they lie.** Every worker receives nearly the whole vector.
2. **Renumber everything, and bin every term of the sums.** Only reasoned about: the graph would have to mark those sums,
   and [their bits and cost](long-sums.md) would change for every matrix.
3. **Renumber only around the product.** Taken. A breadth-first search deals the rows out. The vector goes to those
   workers and the product comes back, so it travels twice however many workers there are.

For the figures below, a worker's rows stayed in ascending order. They are now [ordered as the search meets them](indices.md).
METIS wasn't tried.

## Set-up, and message passing

`A.diagonal()` found each entry's row with whole-array operations on `int64`. As one operation, with 26 million entries
on 4 workers of a busy machine, compiling fell from 2.3 s to 0.9 s, and a repeated run of no iterations from 1.5 s to
0.5 s. (Huge pages and a quicker inspection of indices came in the same step.)

A graph network imported from JAX (a million edges, 16 features, 6 workers, a busy machine) made 1.6 times the rate of
`jax.jit`. With its gather, scale and segment sum as one vectorised product, it made 4.9 times (1.7 to 5.8 over three turns).

## Against PETSc

`taskset -c 0-7 python -m bench.sparse`, with PETSc 3.18 on 8 cores of a quiet virtual machine. Each figure is one turn,
and PETSc's own BiCGStab took 4.6 and 6.5 ms on two such machines, so trust none to better than a third. The CG rows were
taken with huge pages on, and those marked * with the old diagonal.

| Solve | ms an iteration | PETSc, AIJ | PETSc's best | Seconds from matrix to solution | PETSc |
| --- | --- | --- | --- | --- | --- |
| `p7:100` CG | 1.82 | 2.46 | 2.46 | 1.23 | 1.63 |
| `p27:80` CG | 3.11 | 2.49 | 2.29 | 1.37 | 1.32 |
| `block:40` CG | 1.52 | 2.45 | 1.34 | 0.94 | 0.94 |
| `mesh:80` CG | 0.97 | 1.17 | 1.13 | 0.66 | 1.01 |
| `shuffled:80` CG | 2.98 | 3.29 | 3.29 | 1.93 | 1.96 |
| `p7:100` BiCGStab | 4.95*, 7.86 | 4.60, 6.54 | 5.01 (second turn) | 2.06*, 2.63 | 1.68, 2.29 |
| `p7:40` BiCGStab* | 0.22 | 0.33 | | 0.17 | 0.59 |
| `p7:40` GMRES, unrolled and as one array* | 0.24, 0.29 | 0.27 | | 0.33, 0.22 | 0.62 |
| `p7:100` GMRES, the same* | 10.2, 13.3 | 11.1, 8.9 | | 3.43, 3.13 | 3.04, 2.68 |

The two worst were timed again on a third machine, without huge pages, in three alternating turns. `p27:80` CG took
2.69 ms (2.53 to 2.78) against AIJ's 4.80 (3.77 to 5.34), and `p7:100` BiCGStab 4.98 (4.16 to 5.70) against 5.81 (4.72 to
6.70). From matrix to solution they took 1.29 s against 1.80, and 1.95 against 2.42. Loomsplit's time to the solution
leaves out starting the cluster, and PETSc's includes `mpirun`. No public matrix was timed.

## What went wrong

- The first kernel used the processor's gather instruction, and was hardly quicker than compressed rows on a mesh.
- Huge pages for large buffers looked like a cure for the page faults of set-up. With them turned off, two solves were
  15% quicker, in one turn each. That is within the noise, but no gain either, so they were taken out.
- Prefetching the entries so that they pass the caches by gained nothing: 2.88 and 5.35 ms for those two solves.
- Dealing gives a table of 110,000 runs, and renumbering by a plain binary search over it took longer than all else in
  set-up. A directory now narrows the search.
- The product isn't fused with the dot product after it. That would save 16 bytes a row at most.
