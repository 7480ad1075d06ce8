# Overhead: all of a run that isn't iterating

## The problem

`tidewell` on 64 workers iterates in about 0.5 s, so the rest of the path was half of the user's wait. To see only that rest, I
ran it with `limit=0 steps=1 newton_limit=1`: the same 82,131 operations, 2 MiB in and 2 MiB out. The machine had 32 cores and a
load of 35 to 110, which moves wall times by a factor of 2, so only figures taken back to back are compared here.

## Where the time goes

Milliseconds from submit to downloaded result, at a load of about 50, from marks in the processes' clocks. This is after the
changes to the compiler, and before the graph was handed over.

| Step | New graph | Seen before |
| --- | ---: | ---: |
| `to_bytes`, hashing, the refused first submission, upload | 25 to 32 | 2 |
| The API loads and validates the graph | 20 to 27 | 1 |
| The scheduler loads it again, and prunes it | 52 to 83 | 0 |
| Compiling | 89 to 124 | 0 |
| Committing the attempt | 3 | 4 |
| Workers link, load, connect and run | 8 to 10 | 8 to 13 |
| Storing the output | 7 to 11 | 10 to 13 |
| Storing the report, and committing | 7 to 10 | 6 to 10 |
| Status, list of outputs, download | 12 | 10 to 14 |
| In all | 229 to 311 | 49 to 58 |

No step waits for a poll. The outputs were equal each time, so the store checked its copy and didn't write one; a new output
adds a sync. The first run of a fresh cluster takes 250 to 480 ms, and 850 at a load of 108: its workers have no connections or inputs yet.
Tracing takes 0.46 to 0.66 s of CPU, and 2.8 to 4.1 s for 410,387 operations. Its profile is flat, and I left it alone.

## What changed

The plans are the same, byte for byte. CPU time of the compiling thread, best of five:

| Change | Before | After |
| --- | ---: | ---: |
| Placement ignores ties between pinned nodes, queues one offer a node, and calls no `pow` | 36 | 16 |
| The compiler's copy of the graph has room to grow (`narrow_loads` had paid for moving it) | 16 | 6 |
| Workers' plans are encoded, hashed and freed in parallel | 14 | 5 |
| From file to encoded plans, with huge pages too | 154 | 104 |

The API now hands the graph that it checked to the scheduler, if that is in the same process. Time in the queue fell from 71 to
41 ms, and the coordinator's CPU for a graph from 295 to 266. Only the latest graph is kept, so a miss costs what it did before.
Medians of eight graphs are now 194 to 225 ms for a new one and 40 to 49 for one seen before, at a load of 35 to 39. At 73 they
are 266 to 287 and 62 to 68.

## Growth

From file to encoded plans, once, in a new process, at a load of about 70. Milliseconds of wall time, and of the main thread's CPU.

| Graph | 82,131 operations, 64 workers | 410,387 operations, 256 workers | Ratio of CPU |
| --- | ---: | ---: | ---: |
| Pinned | 199 (184) | 1,058 (1,015) | 5.5 |
| No pins | 293 (276) | 1,508 (1,448) | 5.2 |

The large ones took 1,676 and 1,942 ms before, at a similar load.

## Wrong guesses

- **Huge pages.** In a loop that compiles one graph again and again, they and a lazier `malloc` took 154 ms to 100, so I landed
  them. In a real coordinator they gained nothing: medians of 226, 190 and 225 ms with them, and 194, 225 and 198 without, with
  10% more CPU. Clearing them took 56 ms a graph, under 1 GB/s; I suspect that this virtual machine's host must supply each
  one. They are in `alternatives/huge-pages.patch`.
- **Tuning `malloc`** (`top_pad`, `mmap_threshold`, `trim_threshold`): 203 ms against 194. Not kept.
- **`verify`** was a suspect. It takes 5 ms, and still runs on every plan.

What is left of compiling is flat: some thirty walks over nodes of 128 bytes, and no function over 4% of the profile. Smaller
nodes would help them all. Pruning and compiling still each copy the graph.

## `run_local`

Milliseconds of CPU for 64 devices and few trips, against `bench/peers/numpy_peer.py`.

| Workload | `run_local` | NumPy | Ratio |
| --- | ---: | ---: | ---: |
| `tidewell` | 67 | 531 | 7.9 |
| `cg`, before | 842 | 852 | 1.0 |
| `cg` | 487 | 743 | 1.5 |
| `nested` | 5.7 | 214 | 37 |
| `refine` | 17.5 | 309 | 18 |
| `pipeline` | 6.6 | 192 | 29 |
| `beam` | 87 | 301 | 3.5 |
| `barrier` | 2.7 | 223 | 83 |

`cg` wrote its three new vectors to buffers of their own and then copied them over the old ones, all outside the cache. A
loop's next value is now computed in its param's buffer if nothing later reads the param. Huge pages gave 371 and 544 ms
against 457 and 458, so they went. I didn't try views: the goal is met without them, and the interpreter stays plainer.

## Link-time optimisation

The passes call many tiny functions in other files, so I expected `-flto` to help. From file to verified plan for 32 workers, the main thread used 214 and 234 ms
with it, against 202 and 208 without; each is the sum of the passes' best of seven, on a busy machine. It was dropped. `reroll` takes about 50 ms, in ten steps of which
none passes 13, and the passes seem to wait for memory.
