# Compiling where no graph can harm the scheduler

## The problem

The compiler ran on threads of the coordinator, and a durable run is tried again by each new scheduler. So one graph could
end them all in turn: by an index past the end (a rank that only passed state on wasn't counted), by a stack overflow (120,000
slices), or by memory (indices, which nothing bounded). With 200 users' new graphs waiting, a run of one operation took 85 s.

## Recursion

The cycles of the program's call graph, read from its machine code, are about 45. All but `Editor::list` are bounded by the
nesting of regions, by an array's rank, by a logarithm or by a constant. Chains of 20,000 of thirteen kinds of step, inside and outside a
loop, on a stack of 1 MB, agreed: only slices crashed. A stack sized by the graph was considered, and wasn't needed.

`simulate --idle` didn't find the rank's bug in 6,000 programs at first. Free work is spread only when it is worth 2 µs a worker,
so it took arrays of 40,000 elements; seed 1327 then failed.

## Options

| Option | Verdict |
| --- | --- |
| A process for each job | Only reasoned about. Each would load 27 libraries, connect to the store and read the graph again. |
| Warm processes that keep their last graph and indices | Chosen. A check, a survey and the first plan go to the same one. |
| `RLIMIT_AS` as the cap | Only reasoned about. It counts stacks and arenas that are never touched, breaks the sanitizers, and can't bound a sum. |
| The coordinator reads each one's resident size every 10 ms | Chosen, with `oom_score_adj` behind it. |

The coordinator gets back the workers' encoded plans and 16 bytes a node, to name failures by.

## Turns

The first version gave two express slots to the smallest files under 256 KiB. That was a wrong guess: behind 60 graphs of 1 KB that each
compile for 0.6 s, three of four quick graphs waited 13.6 s, for the whole queue. Now every graph gets a trial of 0.25 s of processor
time, the latest first, and the verdict is kept by graph. The same four then waited 0.1 s, on a loaded machine. A quick graph that arrives early in
a burst of slow ones is still buried, unless its file is the smallest.

With 200 users' graphs of 60,000 operations waiting, a run of one operation took 0.9 s from submit to result, and the coordinator peaked
at 607 MiB. That is one run, on a machine with three times more work than cores.

When two jobs didn't fit together, the larger at first went on. One that hung then held the other up until the time limit. Now the
older gives way, three times at most.

## Set-up

A new main job on 32 workers of an idle 32-core machine, with one iteration, from submit to result. Medians of 12 runs, in ms, taken by
turns with the compiler inside the coordinator. Single runs range from 276 to 602.

| | Inside | A process | Inside | A process, with the allocator tuned |
| --- | --- | --- | --- | --- |
| Default width | 354 | 413 | 368 | 336 |
| `workers=32` | 366 | 329 | 355 | 358 |
| One operation, median of 9 | 18 to 23 | 22 to 26 | 18 to 20 | 18 to 23 |

A fresh heap costs page faults: 22,000 in one compile, and 10,000 with `glibc.malloc.hugetlb=1`.

## The last guard

Counting a run's schedulers in its record would blame innocent runs whenever machines fail in a row. Instead the scheduler's thread writes the run
that it works on into memory that the supervisor keeps. A file on disk was ruled out, as a write to a mapped page can stall or, on a full disk,
kill. So the count is each coordinator's own: three coordinators can die four times before one has seen two deaths. Other threads aren't covered.

## The rules of 0.2.0

A plan is compiled once for each graph and shape of placement: the workers on each machine, the least memory, the transport,
and the measured speeds. A speed changes only when its measurement is 1.5 times off, and a run waits for a new plan only if
the links have changed fourfold. Clients send the graph and the integer inputs first, and those are compiled while the floats follow.
Workers keep their recent plans, and a run on all machines has one ready for the loss of a machine.

On 8 machines or more, one worker of each times the routes that a sum can take: a star, a tree, a few hubs or a butterfly. That takes a few
seconds, when machines join and every 10 minutes, and the scheduler logs each change. New attempts take the quickest. No route changes a bit.

Graphs are read and compiled in processes of their own, which each coordinator starts. Users take turns there, and
one user gets at most half of them. Submissions and restarts have processes set aside. A new graph also gets
a trial of 0.25 s ahead of the queue, the latest first, so a quick one waits for no slow ones. If all
processes have been busy for 2 s, the latest gives way to a user who has none. Cancelling a run ends its compiling. A graph that passes `compiler_memory_bytes` or
`compile_time_limit`, or crashes the compiler twice, fails its own run, which can be resumed.
