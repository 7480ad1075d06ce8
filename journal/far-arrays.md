# Arrays far beyond the caches

Large loops wait for memory. A plain store reads its line before it writes it, so a Jacobi sweep moved 32 bytes a point where 24 suffice.
And only buffers of 32 MiB had huge pages, so the pieces of a divided array mostly had none.

Figures are milliseconds an iteration on 32 virtual EPYC cores with AVX2, with about 33 million points, as the median of three turns and their range. All variants gave the same bits.
Bytes are counted from the passes, not measured. The limit is the bus, at about 110 GB/s: heavy `tidewell` now moves 113, and Jacobi 108. So only fewer bytes can help these.

## What each gains

One build with [switches](alternatives/far-arrays-switches.patch), from before teams took tiles. Each column adds to the one before. Only `tidewell` ran as a team.

| | Before | Huge pages | Streaming stores | Prefetches | Bytes a point |
| --- | --- | --- | --- | --- | --- |
| Heavy `tidewell` | 30.5 (29.5-30.8) | 30.5 (29.2-31.5) | 28.2 (26.8-29.4) | 28.0 (27.1-29.0) | 96 to 88 |
| `large_job` | 31.2 (30.2-32.6) | 32.5 (32.3-32.7) | 30.8 (28.5-30.9) | 29.4 (28.6-29.5) | 88, with one stencil fewer |
| Jacobi in 2D | 10.3 (10.3-10.4) | 10.3 (8.8-10.9) | 8.0 (7.5-8.6) | 7.6 (7.6-8.3) | 32 to 24 |
| 3D CG with four arrays of coefficients | 47.7 (46.9-52.4) | Spoilt by slow starts | 47.1 (43.0-49.4) | 44.1 (42.7-47.4) | 120 to 112 |

**Huge pages gain nothing in these iterations.** They shorten a run's start: `large_job` with two iterations took 0.140 s against 0.160. On four cores of a busy Xeon, with pieces of 8 MiB, that was 0.043 against 0.064, and an iteration 4.2 (3.8-5.1) against 4.7 (4.6-7.2).
Buffers lie end to end in one arena, as large as the plan's bound on slots. So small ones share huge pages too, and no page can pass that bound.

All together, with tiles, where all but the last run as one team:

| | Without | With |
| --- | --- | --- |
| Heavy `tidewell` | 28.7 (28.7-28.9) | 26.1 (25.6-26.4) |
| `large_job` | 28.7 (28.7-28.7) | 27.1 (26.7-27.1) |
| 3D CG with coefficients | 40.5 (40.2-42.9) | 39.4 (36.8-39.7) |
| Jacobi, 2,048 x 16,384 | 9.8 (9.7-9.9) | 7.4 (7.4-7.7) |
| 5,791 x 5,793, which isn't aligned | 9.5 (9.5-9.6) | 7.1 (6.9-7.2) |
| 320³ | 11.9 (11.9-12.1) | 9.5 (9.5-9.6) |
| 150 x 200 x 1,101 | 13.3 (13.2-13.4) | 12.2 (11.9-12.3) |
| 301 x 303 x 305, whose rows are too short | 10.7 (10.0-10.7) | 10.6 (10.0-11.1) |
| 700 x 300 x 131 | 8.4 (8.3-8.7) | 8.7 (8.4-9.2) |
| 4,600², just far; 3,200², not far | 5.7; 2.46 | 4.4; 2.45 |
| Waves in 3D, which are updated in place | 12.1 (12.0-12.1) | 12.2 (11.9-12.2) |
| The small main job | 0.036 (0.034-0.059) | 0.036 (0.034-0.039) |
| `large_job` with 4 million points | 1.30 (1.26-1.38) | 1.31 (1.22-1.36) |

MPI's heavy `tidewell` took 30.3 (30.0-30.6), and 27.6 (27.0-27.9) with `expert=1`. So that job makes 1.16 times the plain peer's rate, and 1.06 times the expert's.

## When an array is far

A worker decides as it links a plan (`tape/far_arrays.h`), so a plan stays the same for every processor. Loops that are swept together must read more than their cores' share of the caches. A store then bypasses them unless those loops read its bytes too.
A virtual EPYC reported 256 MiB of third cache and had 32, so a core counts on at most 10 MiB, or a few cores on 96 MiB together. Each call of such code ends with a fence. Leaving that out gave 7.1 (7.0-8.7) against 8.0 (7.5-8.6), which is within the noise.

## What failed

- **Pricing every store at two trips** in `recompute.cpp` took `large_job` with 4 million points from 1.7 to 2.8, or 2.5 with streaming stores. The price is now two only where the stores will bypass the caches.
- **Shifting rows that aren't aligned in registers** needs AVX-512. Without it only every fourth row streamed, for 10.2 against 11.0. They now pass through the stack, with either set.
- **Streaming short rows that aren't aligned** took 700 x 300 x 131 from 19 to 26 on the Xeon. The likely cause is that lines at their ends get both kinds of store. Such rows must have 8 KiB.
- **Prefetches in short rows** took 320³ from 8.9 to 9.3, and 131 columns from 8.2 to 8.5. They are now kept to rows of 8 KiB.
- **Staggering buffers** by 20 KiB, and **huge pages for mapped inputs,** were within the noise.

## Next

- Fewer bytes are the subject of [pipelines.md](pipelines.md).
- Strips, kernels, interleaved stores and narrow results never bypass the caches. Nor do short rows that aren't aligned, which would have to be joined first.
- The slow first iteration on 64 machines is not explained. Those pieces were large enough to have huge pages already.
