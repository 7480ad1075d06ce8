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

One of four workers that was stopped for 200 ms of every 250 made a run 19 times slower, and wasn't named: it mostly froze while it waited. A thread that wakes every 10 ms would see that, but would
disturb every healthy worker's loop. The heartbeat's thread wakes anyway. If it is 30 ms late, it looks that often for 2 s, and counts its lateness as computing.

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
come inside the submission, as text in the run's record. The scheduler can search that.
At first that had 160 bytes, with a case's own inputs first. Seven named floats didn't fit, and cases often repeat the fixed ones. Now it has 640, with those first whose values differ within the request.

Looking at screenshots found what the browser tests hadn't: a constant value got an axis of 13-digit labels, cut off at the
left, and a run on one worker got an empty matrix.

## Letting the page in

The API used to refuse every request with an `Origin`. It now takes those whose `Origin` matches `Host` and whose
`Sec-Fetch-Site` is `same-origin`. That alone would let in a site that points its own name at 127.0.0.1, so a cluster
without tokens still insists on a loopback `Host`. The token is in `sessionStorage` and not in a cookie: cookies aren't
kept apart by port, and browsers send them unasked.

## How to read the page of 0.2.0

**Outputs.** A run that has succeeded lists its first 200, with the values of those of up to six elements. **Download** gives a
`.npy` file.

**Loops.** `At` is the iteration of the latest instance. An outermost loop's `Iterations` are those of the whole run, up
to any failure. An inner loop's are added up over its instances. After a resume they count from there (`≥`), and after a failure a little past it (`≤`). A loop has no
known end, so its bar compares the current instance with the average of the earlier ones, and is striped until one has ended.

**Logged values.** Each name of `ls.log` has a plot against its loop's iterations, up to 24 names. An inner loop's instances lie end to end.
The latest value is shown once the log has loaded. Point at a plot for any other. Values that
aren't negative and are spread over more than two decades get a log scale; `log` switches it. Where values share a pixel, the
least and the greatest are drawn, so no spike is lost. NaNs and infinities leave gaps. An array of up to six elements has a line for each, and a larger
one its mean, minimum and maximum.

When the log is full, a plot of values of up to 4 KiB still goes on to the run's end. After a dashed line it has evenly spaced
values and the latest, so a spike there can be missed.

**Placement.** The run's workers and machines, why it has those, and what was predicted for the alternatives.

**Partition.** A cell shows the bytes that its row's worker sends to its column's in one iteration of the chosen loop,
without the loops inside it. Halos lie beside the diagonal, and a reduction's root has a row and a column. Lines divide
machines, and the bars at the right are each worker's operations. `loomsplit explain` gives the control subgraphs too.

**Time spent computing.** Each worker measures the share of its time in which it executes this run's tasks. The rest goes
to waiting and to other runs. The figure covers about the last 2 s, or the whole attempt once that is over.

| You see | It means |
| --- | --- |
| "The others wait for ..." | That worker computes at least half of the time, and 1.25 times as much as the median of the others. It has more work, or a slower or shared processor. |
| All bars high | The work is balanced, and more workers may help. |
| All bars low | The run waits for messages, or shares its workers or their processors. Fewer workers may be faster. |

A status has the same figures as `computing` and `waiting_for`, and `loomsplit status` names that worker.

**History.** The latest eight checkpoints, in workers' memory or in the store, and as many failures, moves and resumes. Each of the last three
counts as a restart if the run had begun. It also says where the current attempt resumed, and how much work a fault would redo. **Cancel run** and
**Resume** do what the commands do.

It is the folder web/: plain HTML, CSS and JavaScript modules, which `make` puts into the program. It uses only
the HTTP API. Its content security policy allows no other host, no inline script, no framing, and no way
to turn a string into markup. `tests/cluster/test_web.py` drives it in Chromium.
