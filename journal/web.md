# Showing a run

All timings here are from a 32-core machine with a load average of 60 to 130, so they are rough.

## Which worker do the others wait for?

The timeline answers this, but only afterwards, and only if it was asked for. A live answer has to ride on the heartbeats.

| Option | Why, or why not |
| --- | --- |
| Iteration counts | Not built. A reduction in each iteration keeps all workers within one iteration of each other, the slow one included. |
| A process's processor time | Not built. Workers poll while they wait, and several runs share a worker. |
| Time spent waiting for each peer | Not built. Sums go through a tree, so most workers would name their parent. |
| Wall time inside the executor, for each attempt | Chosen. It costs one more reading of the clock for each slice; I didn't measure that. |

The total and the start of the current slice share one atomic word. So a heartbeat in the middle of a long kernel counts
it, and the worker that matters most doesn't look idle. Workers send running totals by their own clocks, and the scheduler
only divides differences.

With extra work on one device of a CG solver:

| Workers | The heavy worker's share | The median | Named |
| --- | --- | --- | --- |
| 15 | 75% | 0% | the heavy one |
| 63 | 71% | 0% | the heavy one |
| 63, with a 25th of that extra work | about 10% | 1% | none |

`tidewell` on 64 workers gave 30% for the busiest and 2% for the median, and none was named. The thresholds (half of the
time, and 1.25 times the median) are a judgement. The first one is there because speeding up a worker that mostly waits
can't gain much. Time for which a worker is ready but has no processor counts as waiting, so an overloaded machine shows
as low bars everywhere.

My first wording for that case was "No worker stands out". In the screenshot of 256 workers the roots of the reduction
tree plainly did, at about 30%. It now gives the busiest share as well as the median.

## The picture of the partition

I drew a matrix of senders and receivers, and didn't try nodes and edges: the solver has 234 links on 63 workers and 958
on 256, and a layout would need a library. In the screenshots, the halo band and each level of the reduction tree can be
told apart at both sizes. At 256 a cell is 1.4 pixels, so links are drawn at 2.5.

The outline is made once for each compiled plan, off the scheduler's thread. Compiling again on request would show
another plan than the one that ran, since a plan depends on the workers' machines and latency. It is kept out of the
report, which every status call copies, and stored only when an attempt ends.

## Plots

The page reads the same log pages as the other clients, and keeps each pixel's extremes when it draws. 500,000 values took
7.9 s to appear in full, and a single spike among them shows.

### Past the end of the log

A scalar in one loop is charged 112 bytes, so a residual filled the 64 MiB after 599,186 values, 20 s into a solve. The plot
stopped there, and its headline passed that value off as the last.

| Option | Why, or why not |
| --- | --- |
| Segments stored by columns | Not built. At about 10 bytes a value the same solve would stop after four minutes, and the page would have to read 6 million values. |
| Thinning the log itself | Not built. A log is a prefix of the interpreter's, and readers' positions never change. |
| A summary of each name from its first value | Not built. Plots would load at once, but each save of each run that logs would grow by 100 KiB a name. |
| Samples of what the log drops | Chosen. Runs below the bound pay nothing, and a run of any length keeps about 1 MiB more. |

My first version thinned only in the scheduler, and passed its test. A screenshot of 1.2 million iterations ended at 638,755: workers stop
sending once they hear that the log is full, and the test's run was over before they had heard. Sending everything again would
hold a fast loop to the scheduler's pace for ever, so workers thin too (`worker/log_thinner.h`).

Samples wait for the workers' frontiers as logged values do, or a value computed from the zeros after a failure could be shown as the last. While
they wait they are thinned too, since a loop that runs beside an earlier one can log without bound. Workers don't keep
values for a new scheduler once the log is full, so a failover can leave a gap among the samples. That is why the headline
names its iteration.

## Loops' counts

Counts came only with heartbeats, so a run that failed within half a second showed 0. Once an operation has failed, a worker now sends them
with its frontier, which the run waits for anyway. Workers count from the start of their attempt. An outermost loop's
total is its iteration number, but a checkpoint doesn't hold the totals of the loops inside it, so after a resume those are lower bounds.
After a failure they are upper bounds, since a worker goes on to the end of its slice: 3,192 for a true 3,033.

## Telling runs apart

A succeeded run's inputs are collected, and reading them for each row would take a call to the store. So the API writes the small ones, which
come inside the submission, as up to 160 bytes of text in the run's record. The scheduler can search that.

Looking at screenshots found what the browser tests hadn't: a constant value got an axis of 13-digit labels, cut off at the
left, and a run on one worker got an empty matrix.

## Letting the page in

The API used to refuse every request with an `Origin`. It now takes those whose `Origin` matches `Host` and whose
`Sec-Fetch-Site` is `same-origin`. That alone would let in a site that points its own name at 127.0.0.1, so a cluster
without tokens still insists on a loopback `Host`. The token is in `sessionStorage` and not in a cookie: cookies aren't
kept apart by port, and browsers send them unasked.
