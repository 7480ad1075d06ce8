# Symmetric matrices, and repeated values

## The problem

Large sparse CG waits for memory, and PETSc stores only a symmetric matrix's upper triangle. We stored all of it, since [an earlier try](sparse-products.md#sorted-rows-and-mirror-images) had lost.
No bit may change, so each row must still add its terms in order. And the values are known only to the run.

| Bytes for each row and iteration, with 120 for the vectors | All entries | Mirrored | The most that can gain |
| --- | --- | --- | --- |
| 7 points | 176 | 152 | 1.16 |
| 27 points | 336 | 232 | 1.45 |
| Blocks of 3 | 768 | 456 | 1.7 |

So storage alone can't reach twice PETSc's rate.

## What was built

- **A table of diagonals** (`kernels/mirror_table.h`). A sample of 256 rows names the common diagonals. Those that no row has together share a vector, so blocks of 3 need 42 for their 81 entries.
- **Packing compares each image, bit by bit.** A slice that differs keeps its own entries, so a few Dirichlet rows cost little. Steps that read another worker's columns keep theirs too, and the rest of their slice is still mirrored.
- **Bands.** A product goes through one band of every plane before the next, so images come from the cache.
- **Equal slices share their entries,** which is tried first. Either attempt is given up early where it gains nothing.
- **Doubles that floats can hold are stored as floats.** That wasn't timed by itself.
- **A slice that repeats an earlier one's pattern is recognised.** Packing a stencil's pattern fell from 5 or 6 ns an entry to between 1.1 and 2.4. Mirroring raises the entries' from about 2 to between 2.5 and 5.
- Products just before and after the loop use the packed matrix too.

## Two layouts

Milliseconds for one product, on 2, 8 and 32 cores of an idle EPYC with AVX2. Each is the median of nine calls in one process, and like settings differed by up to a fifth.

| | 7 points, 200³ | 27 points, 128³ | Blocks, 64³ |
| --- | --- | --- | --- |
| All entries | 26.1, 12.3, 8.5 | 19.7, 7.6, 6.3 | 23.3, 9.5, 7.0 |
| **A vector for each diagonal,** bands of 256 KiB | **18.1, 10.4, 6.0** | **14.4, 6.8, 4.5** | 23.8, 11.0, 7.3 |
| The same, bands of 1.2 MB | 14.6, 9.1, 6.8 | 12.1, 9.5, 5.7 | **14.5, 7.8, 5.8** |
| [By slices](alternatives/diagonals-by-slices.patch), bands of 256 KiB | 27.0, 11.4, 6.8 | 24.3, 8.0, 4.5 | 40.0, 10.8, 6.6 |
| The same, with no bands | 21.6, 13.7, 9.7 | 15.4, 8.4, 6.7 | 43.2, 16.9, 8.5 |

A band now has 256 KiB, or at least 400 slices, which is near the bold figures. On three busy cores with AVX-512, blocks took 1.2 to 1.6 times as long in either layout. So rows that long are mirrored only where the run's cores fill the bus.

Whole iterations of CG on that idle machine were timed only with the layout that lost. PETSc's time over ours, in two turns on 8 cores and one on 32:

| | 7 points | 27 points | Blocks | Mesh |
| --- | --- | --- | --- | --- |
| By slices | 1.85, 1.40; 1.25 | 0.96, 1.16; 0.84 | 0.51, 0.49; 0.52 | 0.90, 1.33; 0.96 |
| All entries | 1.54, 1.07; 1.33 | 0.90, 0.62; 0.71 | 0.71, 0.53; 0.65 | The same |

## Wrong guesses

- **I feared 42 streams, and changed to one stream of slices.** An image is then two loads and a permutation. On a busy machine with AVX-512 the two layouts couldn't be told apart, and with AVX2 the second is up to twice as slow.
- In that layout, fetching ahead only in the steps above the diagonal left memory idle half the time.
- The first hash of a slice's pattern used only its rows' spans, which are the same at a line's end as in its middle.

## Next

- **Products don't join sweeps yet.** That would save 24 of the vectors' 120 bytes.
- A step costs about 4 ns on a busy core, whatever it loads. Doing alike slices together would share its mask and offsets.
- Meshes aren't mirrored, and packing is one member's work.
