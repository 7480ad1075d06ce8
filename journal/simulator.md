# The simulator

## The problem

The protocol's rules had been tried only in a Python model, which has no blocks, no buffers and no held-back control
records. Real sockets on one machine deliver in order and promptly, so they would hardly ever reach the corners.

## Choices

- **Judge from outside.** The executor reports its own `max_in_flight`, but a wrong count would agree with itself. The
  monitor instead gives every step a span of moments (first sign of `go` to last block; first value sent to last block
  or delivery) and takes the greatest overlap afterwards. Each observed span lies inside the true one, so the check can
  miss a narrow excess but can't raise a false alarm. The executor's own guard on `max_steps` usually trips first: of
  the mutants, `enter_in_any_order` was caught by the outside window check and `skip_unused_values` by the tag check.
- **Broken rules as edited copies**, not flags: one file is compiled again and linked ahead of the archives. 33 mutants
  took 20 s with 12 jobs. The price is that an edit must follow its line, and that headers can't be mutated.
- **Coverage is read from the pruned graph, the plan and the run**, since pruning removes some of what the generator
  means to make.

## What it found

- **A hang, in 2 of the first 160,000 programs.** A relay may hold a decision for a data packet while its child knows
  of four more `go`s than the relay has run. With packets reordered, the relay passed on instance n + 1, counted those
  `go`s, and then held the `exit` of instance n. The child was stuck in n, so the data never left. Now an overtaken
  decision leaves at once. The mutant `overtaken_decision_waits` keeps the case.
- The planned 10,000 programs would have missed that hang: its first seed was 14,338. It needs a leader that runs
  several short instances ahead through a relay, and the generator seldom put a counter and its comparison on one
  device. Three programs in ten are now written that way on purpose, and the mutant fell at seed 509.
- The memory bound left out an executor's fixed queues: an idle worker allocated 3,712 bytes against a plan of 512.
- METIS printed complaints on standard output when a part would be empty: 24 times in 480,000 plans.

## Speed

30,000 programs (120,000 attempts, 72 million events) took 18 s on 12 threads of a shared machine, or 5.8 ms of
processor time for each program.

## A cluster around the real scheduler

The scheduler's unit tests script one fault at a time against workers that compute nothing. Nothing tried faults that
overlap, and nothing checked how promptly leaders mark checkpoints.

- **Real decisions, modelled plumbing.** The scheduler, partitioner and executors are state machines and run as they
  are. The worker process, the election and the store have threads and sockets, so they are modelled. The price showed at
  once: the fault suite found a scheduler that never stood down when cut from etcd, which a modelled election can't have.
- **Storms and drills.** Overlapping faults have no documented time limit, so storms check only results. A drill has one
  fault, and checks time and work done twice.
- **A grace of 10 s, not a minute or an hour.** Otherwise hardly a chunk would be old enough to collect in a short run.

### What it found

Nothing in the scheduler. Three things in the leader's pacing, all of which cost time and no bits:

| Cause | Seen | Fix |
| --- | --- | --- |
| Speed was measured since the last reading, which could be a moment ago. Two reports together made a slow loop look fast, and the leader released its whole window. | 15 s done twice, with iterations of 0.62 s and an interval of 2 s. With the next cause, 39 of 1,623 seeds. | Measure from the reading before last. |
| At least two iterations were in flight. The second was released while the first one's checkpoint was unsettled, so only every other one could be marked. | 16.7 s done twice, with iterations of 8.3 s. 40 of 4,468 seeds. | Round half an interval up to whole iterations, which may be one. None of the same seeds fails. |
| A mark was due only after a whole interval, and the next chance could be an iteration later. | 4.4 s against an allowed 3.6 s. 9 of 56,657 seeds. | Mark if the next chance would be late. |

The second fix is a trade: a pipeline whose iterations take over half an interval had two in flight and now has one, so
it can be up to twice as slow. That is by reasoning, not measured. Loops that the partitioner knows to be pipelines
have since been exempted. The other way is to allow two open marks, which changes the protocol and doubles the checkpoints' memory; it wasn't built.

The first cause didn't show in 500 seeds until the model gave long tasks a long estimate, and stopped holding a worker's
messages until its task was over. Two other failures were the model's own: a client that
resumed twice after a lost answer, and a paused scheduler that never learned of its successor.

Minutes after lanes were added, 1 of 2,000 seeds lost logged values. The scheduler releases a value once a window of
later ones has come, and drops any earlier one as a repeat; but one lane can run any distance ahead of another. A loop
that logs now has one lane.

2,000 seeds (7,596 attempts, 13 million events) take 17 s of processor time.

### Four seeds that did too much twice

4 of 100,000 seeds went over the bound on work done twice, by up to 0.6 s, each after a cut. The guess was that workers
finish released iterations after the cut. That was the whole story for three seeds, and hid a fault of the leader in the
fourth. To get more cases, I ran only the drills with one loop and iterations of 0.5 s or more among seeds 100,001 to
1,000,000: 77,279 drills, of which 67 failed. Pauses and stuck workers were among them, so "only cuts" was wrong too.

What a silent worker costs is the distance between two marks, plus what was released beyond the second. The bound
of 1.5 intervals and an iteration is one interval for the first, and half an interval, rounded up, for the second.

| Cause | Seen | Failing drills |
| --- | --- | --- |
| Marks were spaced by the leader's clock, but decisions run ahead of the work by a varying amount. | Seed 56900: marks 4 iterations of 0.625 s apart, with an interval of 2 s. | 20, with the next |
| Speed was measured over as few as two iterations, from a reading that could be one iteration stale. | Seed 981505, with the first cause mended: iterations of 0.625 s were taken for 0.42 s, so marks were 4 apart. | 1 was left |
| With iterations of over 1.5 intervals, both terms are one whole iteration. The bound had room for less than two. | Seeds 78297, 81202 and 90322: 2 iterations of 2.08 s, with an interval of 1 s. | 47 |

The first two were in `Leader`. It now also counts the iterations released since its last mark, and keeps a reading for a
whole interval. Among the drills with iterations of 0.625 s, an interval of 2 s and a fault of a worker, where the bound
allows 5 iterations:

| Leader | Did 4 again | 5 | 6 or 7 |
| --- | --- | --- | --- |
| As it was | 264 | 75 | 20 |
| Counting iterations | 217 | 33 | 1 |
| And measuring for longer | 154 | 11 | 0 |

**The third is a fault of the test.** Take iterations of *T*, longer than 1.5 intervals and shorter than the silence
timeout. All workers finish iteration *n*. One goes silent before its part of checkpoint *n* + 1 is stored. The others
can't tell that from a slow store, for which a loop must not wait, so they finish iteration *n* + 1. The restart does both
again, and 2*T* is over the bound. Any pacing has this case, unless it waits for the store. I weighed three changes, and
built none:

| Option | Why not |
| --- | --- |
| Hold the next `go` until the checkpoint is settled | It meets the bound, but every long iteration then waits for its state to be written. It saves no time after a fault: the extra iteration runs while the silence is being timed. |
| Announce a mark one iteration early | In seed 90322 the worker that is cut off can't reach the store either. |
| Have all acknowledge the mark before the `go` | It would pass the three seeds, where a worker never heard the mark. A worker can still go silent between its answer and its save. |

So `rework` now allows two iterations where the old figure was less than two, and only for a silent worker. In all other
cases it is as it was. A new check, `undone`, bounds what costs users time: the work from before the fault. It has no
extra iteration and no allowance for a lost scheduler, and it fails a crash that the old check passed: 5 iterations of
0.625 s, from the first cause.

### The changed check, checked

A model that wrote none of that change judged it, since a fault test may only be replaced by one as strict.

**The old check was wrong for those three seeds, but not for asking more than the docs.** `docs/operators/faults.md` then said "one
iteration if that is longer", so the page was wrong too. It also said that a loop carries on when the store is slow, and
both can't hold while a checkpoint is being saved. The product's promise is only to restart from the last *saved*
checkpoint, and those seeds did. So an exception is right.

**The replacement was looser than it had to be.** It allowed two iterations after any silent worker, whether or not a
checkpoint was under way, and for iterations far longer than the silence timeout. `undone` doesn't make up for that, since
the second iteration ends after the fault. I planted four faults, and counted failures of these checks in the 5,984 drills
of seeds 1 to 20,000:

| Planted fault | Old `rework` | Replacement, with `undone` | Of the old one's, it missed | Now |
| --- | --- | --- | --- | --- |
| Two long iterations in flight | 147 | 82 | 96 | 177 |
| A mark only after a whole interval | 1 | 1 | 0 | 1 |
| Only every other iteration is marked | 144 | 25 | 124 | 149 |
| The last checkpoint is dropped after a silence | 178 | 56 | 124 | 180 |

`rework` got its old bound again, and excused exactly the case of the argument ([real-worker.md](real-worker.md) adds one): one iteration, if a worker went silent, the
bound has room for only one, and that very iteration follows a checkpoint that was begun and never settled. By the counts,
it misses one of the 470 drills that the old check failed, and `undone` adds 38. The real code passes all 95,190 drills with
iterations of 1 s or more among the first million seeds, of which the old check fails 50.

I first tried excusing only iterations shorter than the silence timeout. That failed 14 of those 50, with iterations of
3.12 s, and still missed 69 planted ones. The third fault is now the mutant `mark_every_other_iteration`.

### Coverage that slipped

- **Light runs.** Every program here is light, so a busy scheduler began to keep them to one machine. In 2,000 seeds, those
  with a run across machines on shared workers fell from 426 to 319, and nothing counted them. Three features now do. Two
  storms in three report no round trip, and ctest runs 3,000 seeds: 572. Drills were not affected.
- **The fault suite** lost more, since its machines have two workers. In one campaign, 196 of 1,013 runs ended on several
  machines, and 18 of the 38 that restarted. Its load now mostly gives `workers`: 365 of 664, and 48 of 49.
- **`log_in_lanes` had come to survive** its 10,000 seeds. It needs independent inner loops that log, under a small outer
  window, and only luck had supplied those. One storm in 50 now has such a program, and the mutant falls within each of four
  stretches of 300 seeds. My first two versions of it had the default outer window, under which the scheduler holds back
  40 values, about all that one of its solves logs.
- **`speed_over_a_moment` had come to survive** once at most 0.25 s of work was released, as slow iterations now go one at a
  time. The rule is still needed: without it, iterations of 0.2 s that are reported in pairs get 32 released instead of 2.
  A unit test of the leader holds that case, in the mutant's place.

## Fuzzing

Clang 19 builds it. Three bugs came up in the plain test's first run, within 5,000 damaged copies of a seed, before
libFuzzer had started:

- A graph file could pin a node that only gives structure. It passed validation, and the partitioner threw `out_of_range`.
- A store request of an unknown kind threw cereal's exception instead of an `Error`.
- A frame's header made the receiver reserve whatever it claimed, up to 1 TiB.

A changed attribute seldom leaves a node's stored type right, so a damaged graph file hardly reaches the kernels. The
target `operation` lets the builder infer the type instead.

libFuzzer then ran `graph` (598,000 inputs), `operation` (2.2 million), `packets` (89,000), `resume` (1.0 million), `npy`
and `npz` for 4 minutes each, `protocol` and `records` for 150 s, and the rest for less, on a busy machine. It found one
more thing: a `.npy` header alone reserved address space for its whole array. Clang's check of indirect calls faults on
generated machine code, and is off for `src/tape`.
