# A profile that is always on

## The problem

Nothing told a researcher which loop or line took the time. The page showed counts of iterations, so a cheap loop of 2,000 looked larger than a costly one of 600, and timelines said "loop 1 block 3".
A profile must need no option, work during the run, and cost under 1% of the main job, whose blocks take microseconds.

## The options

Only the last was built. The others' costs are estimates.

| | Cost | Why not |
| --- | --- | --- |
| Share the time by the compiler's estimates | None | It can't show what users look for: an operation that is far slower than anyone expected |
| Read the clock around every block and statement | 25 ns each, on tasks of 60 ns and more | Tens of percent of a scalar loop |
| A timer's signal, or a sampling thread | About 5 µs on each core, 1,000 times a second | A team waits for whichever member is interrupted, so 32 members pay 32 times. Signals also interrupt system calls. |
| **Time some runs of each block** | A countdown for each task, and 0.1% by design | |

A timed run sets the gap to the next by its own length and its number of statements. So a long block is always timed, and a short one rarely. Gaps are drawn at random around that, or a loop with a period could hide from them,
and they never exceed the runs so far, or a first, cold run would stand for thousands. The totals of computing and waiting come from the clock readings that the worker took anyway, and the samples only divide them.

**Lines.** Each statement has an origin, and each tape a table from origins to lines. A fused loop can't be timed in parts, so its operations share it by their estimated costs.
In a team every member times its own pieces, and the longest counts. Timing only the head would miss a sort that another member runs while the head waits.

**Machines.** The sender of the packet that ends a wait is only the next relay. But whoever is waited for waits least, so the profile gives each machine's busy time beyond the median's.
That finds a machine that is slow for long. It understates machines that take turns at being the slowest.

## A wrong guess

I first averaged each loop's time over the workers. With three workers, a scalar loop that took 64% of the run on one of them showed as 21%, and the others' waits as "outside loops".
Now a loop lasts at least as long as any worker is busy in it, and the others' waits move into it.

## Next

- `checkpoints` counts the pauses for copying. What sending them takes from the cores shows as slower computing or longer waits.
- Statements of a few nanoseconds look alike, since the clock takes longer than they do.
