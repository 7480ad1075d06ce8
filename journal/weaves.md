# Weaves

## The problem

With [forecasts](forecast-sums.md), CG makes one pass over memory. But that pass was ten loops, each over a row of some thousand columns. One waited for memory, the next computed, and the next copied results out.
So on four cores it lost to the three plain passes, and [64 such machines](where-the-time-goes.md) never chose it. The plan for 64 teams of four confirmed that: its price was 29.2 ms against 28.9.

## The options

| Option | Verdict |
| --- | --- |
| The same loops, on 512 columns at a time | Only sketched. They would still take turns, 64 lines at a time. |
| Fetching for other steps | [Lost before](pipelines.md#wrong-guesses). |
| Formulas with several sums, made by the compiler | The interpreter, the cut among a team and the stored plan would all have to know them. |
| **Splicing formulas as a worker links them** | Built (`tape/weaves.h`). Only the generator knows the result, and the plain steps remain for rims and edges. |

A step that only copies or sums a ring now runs as soon as the ring is filled. So what one step hands to the next stays in a register, and a ring that nobody reads later is never written.

## What it gains

Milliseconds an iteration, with checkpoints off, from one build with [switches](alternatives/weave-switches.patch). Each cell has two runs in a row, and the variants ran once each, one after another. All bits were equal.
*Lag* is that of [arrays that lag](forecast-sums.md#arrays-that-lag), which needs one worker.

| Idle EPYC cores with AVX2 | Plain passes | Forecast | Forecast, woven | With lag | With lag, woven |
| --- | --- | --- | --- | --- | --- |
| 32 cores: the heavy main job | 27.2, 26.6 | | 23.4, 24.6 | **18.7, 19.0** | 20.2, 20.0 |
| `large_job`, 33 million points | 28.1, 28.2 | | 22.3, 22.4 | **17.3, 18.2** | 17.7, 18.1 |
| 3D CG with coefficients, 320³ | 40.6, 40.8 | | 40.7, 40.5 | **34.5, 33.9** | 37.8, 38.6 |
| 4 cores: `large_job`, 17 million | 23.0, 23.1 | 22.4, 23.1 | 21.2, 21.1 | | 18.9, 19.8 |
| 3D CG, 256³ | **32.2, 32.3** | 37.9, 38.2 | 39.8, 41.3 | | 39.7, 40.5 |

MPI's 3D CG took 46.9 on those 32 cores, so the best cell makes **1.37** times its rate. Woven, the heavy main job took 17.3 ms over 300 iterations, which is **1.74** times MPI's rate, from one turn.
Jacobi and waves in 2D and 3D took 1.38, 3.06, 2.12 and 5.0 woven, against 1.44, 2.99, 1.98 and 4.5.

On four cores with AVX-512, of a busy machine, `large_job` took 34 woven and 53 unwoven with lag, and 48 to 50 in plain passes. With 17 million points and no lag it took 11 to 29 woven, against 20 to 28 in plain passes. Those are only a guide.

**So steps are woven only with AVX-512, and not in three dimensions.** With 16 registers the four sums' lanes live in the frame, and only two vectors are in flight. Weaves haven't been timed on 32 idle cores with AVX-512.

## The roofline

Three rows of the first table fit 0.18 ms for each byte a point that is read, and 0.69 for each that is written: 64 and 24 bytes take 28 ms, 32 and 24 take 22.3, and 28 and 16 take 17.7, where the fit says 16.1.
So that bus reads at about 190 GB/s, but writes at about 50, and the one pass is within a tenth of it. **Twice MPI's rate needs fewer writes,** which no code for the loop can give.

## The price

- A core's arithmetic in the one pass counts once, where it counted three times.
- A sum waits for whichever machine was held up. That is priced at a tenth of a pass for each doubling of the machines, which is 8 ms for 64. MPI's sum took 15 there. It is a judgement from that one figure.
- The state must be four times the caches, from five. On 32 cores, 6 million points lose by a forecast (4.5 against 3.4), and 12 million gain (6.0 against 9.3). The 8 million between them weren't timed.
- **`x` stays in the pass** if it is larger than the shared cache. With slow links it used to follow the sum, to fill the wait. But the machine that all wait for has no wait: on 64 machines the pass took 19 to 26 ms, and `x` another 9 to 12.

## Slowdowns that had been reported

The reported programs weren't kept, so these are new ones of those kinds and shapes. Milliseconds an iteration on four busy cores with AVX-512, four runs each, by turns.

| | 0.4.1 | Now |
| --- | --- | --- |
| CG on data with NaN, 17 million points | 20 to 24 | 11 to 18 |
| Two stencils with sums, 180 x 3 x 7,853 | 5.2 to 6.7 | 2.4 to 3.5 |
| The same, complex, 136 x 260 x 113 | 15 to 23 | 6.6 to 9.2 |

## Wrong guesses

- **I expected 32 cores to gain,** since they too read, computed and wrote by turns. But they do so at different times, and so keep the bus full.
- **Twelve Jacobi sweeps in one weave** were a tenth slower than apart. A weave now has at most two stencils.
- **Fetching 2 KiB ahead,** in place of the next plane, lost in 2D (20 against 18), and gained in 3D while woven (35 against 38). **Fetching rings into the first cache** gained nothing.
- **Larger tiles in 3D** gained nothing, and with 5 MiB lost a seventh.

## Next

- **An even iteration that stores nothing.** The odd one would work out `r` again, with a third stencil. That writes 12 bytes a point for 16, which the fit puts at 15 ms for the heavy main job.
- **Arrays that lag on several workers** would save a tenth on four cores. Each worker needs the earlier scalars and the flag, and mirrors must lag with their arrays.
- [Arrays near the caches' size](tiles.md#what-it-gains) were 13% slower in tiles on 32 cores. That job should now get a forecast, but it hasn't been timed again.
- Fetching 2 KiB ahead in 3D, unwoven, hasn't been timed.
- Weaving with AVX2 gained 6% on four cores, so a worker that knows its bus isn't full could weave there too.
