# Known indices between machines

## The problem

Lists were made for pairs of workers, so a row crossed the network once for each worker that read it. `als` sent outer products of
512 bytes to their places' owners, 9 GiB in a sweep. `pagerank`'s popular pages all lay on one worker.

## Changes

Bytes are those of the busiest link in an iteration, counted in the plan for 8 machines of 8 at `large`.

| Change | Its own gain |
| --- | --- |
| A relay on each machine joins its workers' lists for one owner, and merges their minima | `shortest_paths`: about 42 MB to 24.9. `als`: each table crosses once, though three operations read it. |
| Owners make terms from the rows that they come from (`layout/term_recipe.h`) | `als`: about 1,000 MB to 15.7, and it fits on one machine. Sorting the terms in the compiler would be less code, but the compiler would hold the data. |
| Cuts follow the product that runs most often | `pagerank`'s followed one that runs once, so one worker had 4.2 million entries and most had 0.6. One machine went from 55 s to 25, with quicker kernels too. |
| All workers share a run of long rows that read from everywhere | `pagerank`: 11.6 MB to 7.4, and 29.8 s to 21.1. The sum over all links rose from 23 MB to 38, since a worker's two pieces don't share rows. |
| A halo by indices is priced as a whole hop | `amg_cg` keeps its two coarsest levels on one worker: 17.5 s to 9.7 and 10.9, on other machines and with other changes. They had taken 30 ms of an iteration's 78. |
| Each cut takes a share of what is left | One place with 15/16 of the terms had left 122 of 128 workers without rows. |

## Limits

Plain TCP among the eight machines, all at once, carried about 230 MB/s into each. A limit adds bytes at that rate, hops of 1.5 ms, and an eighth of
one machine's time. Hops are counted by hand. Seconds of executing, from a second run on eight machines, with equal bits on both widths.

| Solver | Iterations, each with | Limit | Eight machines | Over the limit | One machine | Gain |
| --- | --- | --- | --- | --- | --- | --- |
| `molecular_dynamics` | 200 with one hop; 21 with 12 MB, 12 hops and 32 ms on one worker | 6.4 | 9.3 | 1.45 | 31.7 | 3.4 |
| `als` | 40 with 15.7 MB and 3 hops | 4.8 | 6.4 | 1.33 | 14.9 | 2.3 |
| `shortest_paths` | 32 with 24.9 MB and 2 hops | 5.1 | 7.7 | 1.5 | 12.1 | 1.6 |
| `amg_cg` | 176 with 2.8 MB and 13 hops | 7.4 | 9.7 | 1.3 | 14.4 | 1.5 |
| `pagerank` | 604 with 2.9 MB, if spread evenly, and 3 hops | 13.5 | 21.1 | 1.55 | 25.1 | 1.2 |
| `particle_in_cell` | 8, and then 720 MB to one storage node | 3.4 | 3.3 | 1.0 | 4.4 | 1.3 |

None makes 4, and only the last is within a quarter of its limit. The one-machine figures for `als` and `shortest_paths`, and both for `particle_in_cell`, are of
`f1a891c`. Timelines show two causes. Bursts on 448 connections moved about 105 MB/s a machine, under half of what long streams do. And a wave of packets waits
for its slowest, which took 3 to 6 ms. `shortest_paths` could send far less by leaving out minima that haven't changed, which wasn't tried.

`fem_newton` with ten times its `large` inputs, 60 million points, ran on 64 workers in 45 s and then 36, with a peak of 708 MiB. Its answer wasn't checked at that size.
