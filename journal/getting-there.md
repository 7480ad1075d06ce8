# From submit to the loop

All figures are from virtual machines: three coordinators of 2 cores that are also the storage nodes, a client of 4, and machines of 8.
Their network runs through tunnels that use the machines' own cores. Each figure is one run unless several are given.

## Compiling with large indices

By default `amg_cg` compiled for 15 s and `shortest_paths` for 12, since each candidate's compiler fetched every index, over two connections.

| Option | Verdict |
| --- | --- |
| Workers count, in a run before the run | Only reasoned about. The store sends 200 to 350 MB/s, and one core scans over 1 GB/s in place. So moving the indices takes longer than counting them, and each candidate would need workers. |
| Storage nodes count | Only reasoned about. It gains three times at most, sets of rows must be merged between nodes, and derived indices and renumbering still need the data. |
| Summaries of blocks | Only reasoned about. On 64 workers a third of a cube's blocks lie within one owner, and none of a random graph's. |
| **The compiler maps the files of its machine's node** | Built. Candidates share the pages. The node is first given what it lacks, which with three nodes was due anyway. |
| **Compile while the floats are uploaded** | Built. No plan depends on a float, so the client sends the rest first. |

| Seconds from the submission's answer to loading | Before | With those two | With vector code in `inspect`, and third copies held back for 3 s |
| --- | --- | --- | --- |
| `amg_cg` | 15.2 | 4.7 | 1.8 |
| `shortest_paths` | 12.0 | 6.0 | 3.2 |
| `pagerank` | | 5.1 | 2.0 |

In the middle column `als` took 3.6 s, `navier_stokes` 2.4, `fem_newton` 2.1 and the other seven at most 1.1. The coordinator and its compilers peaked at 454 MiB
together, or 763 with the mapped files counted once. The two changes of each column weren't timed apart.

Counting still takes time in proportion to the indices: about 0.8 s a candidate for 458 MiB in a new process, half of it hashing. The upload hides it only where floats follow.
With separate storage nodes there is no file to map, and each compiler holds a copy as before.

A second run compiled again, most likely because the links' measured times are part of a plan's key, and the first run across machines replaces them.
A drift of less than four times is now forgiven at the start of a run, and none of five second runs compiled.

## Uploads

An upload made 93 to 110 MB/s, where plain TCP made 590 from the client. The coordinators are the limit: together they receive each byte twice and send it once.
Their tunnels alone took 3.7 s of processor time for 256 MiB, by a split of the measured totals, which allows about 430 MB/s.

| Change | MB/s, three tries | Verdict |
| --- | --- | --- |
| TLS records share packets (`MSG_MORE`) | 107, 107, 116 | Kept, for a fifth fewer packets. I expected far more. |
| That, and an allocator that keeps its memory | 102, 120, 115 | Dropped. |
| That first one, and only a chunk's first home keeps it in the file cache | 105, 148, 138 | Kept. |

A fresh page of the cache cost 4.5 ns a byte on these machines, and a reused one 0.7. `O_DIRECT` cost 0.25, but needs aligned copies and a fallback.
After these, one machine loaded at 304 to 347 MB/s, stored at 178 to 213, and a result was fetched at 269 to 310. The same array on each of 8 workers made 105,
probably because each touches fresh memory for its own copy.

## The default width

Seconds of executing, with loading, on 8 machines of 8. Inputs were cold each time.

| Solver | Default: workers, seconds | 8 workers | 64 |
| --- | --- | --- | --- |
| `navier_stokes` | 32, 10.8 | 13.9 | 10.2 |
| `amg_cg` | 16, 15.5 | 13.4 | 18.6 |
| `shortest_paths` | 4, 11.2 | 9.5 | 11.5 |
| `kmeans` | 32, 2.8 | 4.6 | 3.2 |
| `particle_in_cell` | 32, 5.6 | 7.4 | 6.5 |
| `logistic_lbfgs` | 32, 6.7 | 8.1 | 7.9 |
| `als` | 8, 10.3 | | 8.7 |
| `pagerank` | 64, 28.3 | Over 39 | |
| `fem_newton` | 64, 3.3 | Over 7 | |
| `lattice_boltzmann` | 64, 1.3 | 4.8 | |
| `euler_volumes` | 64, 7.8 | Over 13 | |
| `seismic` | 8, **18.9** | | 13.5 |
| `molecular_dynamics` | 8, **27.9** | | 12.8 |

At `full` on one machine, twelve got all 8 workers, the best of 1, 2, 4 and 8 or near it, though runs on 8 differed by up to two times. `als` got 4, and took 9.2 s against 6.3 on 2 and 6.7 on one.

The misses had two causes, both in the model. Neither remedy has been timed on machines.

- **The probe timed one stream,** about 57 MB/s, and that was taken for a machine's port. With seven peers a machine made 150 to 400. Probes now also go to four machines at once.
- **Computing looked too cheap.** Whole solvers took a median of 1.6 times the prediction on one machine, and `seismic` 8 times. An index cost no more than a copy,
  and an array counted as cached once its thin rim had been swept. Both are mended, and long blocks are charged 1.5 times.

With those, the model gives `seismic` and `als` 64 workers. It still kept `molecular_dynamics` on one machine, when last asked.

Loading used to count by half everywhere. It now counts in full for a first run, not at all for workers that hold the inputs, and otherwise by one over
the number of earlier runs, so that inputs in steady use end up on the best width.

## The main job's first run

Its 102,000 operations compile in about 190 ms on a loaded machine, with a flat profile: `reroll` 70, `place` 32, `deepen_halos` 28. Beyond the passes, a fresh process spent 117 ms
on first touches of its heap, and 40 playing the plan three times. Other cores now touch the heap ahead, and hops are counted beside the prediction. The gain hasn't been timed.

## Hung compiles

A graph that had given way three times kept its memory until the time limit. Memory now goes to the user who has had less time, so a hung graph always gives way,
and one user's stream of graphs can't starve another's. When every slot of a lane has been busy for 2 s, only the youngest gives way, so a long queue wastes one slot at most.
Pausing a process would waste nothing, but frees no memory. Two heavy graphs that start together still take turns that double, so the honest one can lose more than a second.
