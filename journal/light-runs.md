# Light runs keep to one machine

*Superseded by [placement.md](placement.md): every run now gets the placement that is predicted to be quickest.*

## The problem

Tidewell's day took 17 minutes on one machine of 32 cores. Then it met eight machines of 8 cores, with a round trip of about 3 ms.
One run on all 64 workers took 21.7 s, where one machine needs about one. Sharing the workers didn't make up for it:

| Runs at once, each on 64 workers | 1 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| Runs an hour | 163 | 515 | 670 | 842 |
| Seconds for each | 22 | 55 | 84 | 134 |

The day needs 4,000 an hour. At the default of 8 slots it would have taken nearly four hours.

**Wrong guess: more slots.** I had reasoned that a run which waits for 95% of its time leaves room for twenty more, and expected
32 slots to be enough. But a profile with 16 to 32 at once showed the workers still polling, with no kernel among the top
twenty functions. The links were the limit: each iteration is about 100 packets among the machines, however many runs share the cores.

An old table had the answer. In `scaling`, 8 workers of one machine made 14 times the runs an hour of 64 on six. The bits are
the same on any number of workers, so the scheduler is free to choose.

## Options

| Option | Verdict |
| --- | --- |
| More slots, and packets that share writes | Measured above: 5.2x, and six times the wait. Kept for runs that must span machines, with 16 slots, the first of those sizes past 4x. |
| Always give a light run one machine | It would be the quickest here, even on an idle cluster. But a run is promised a worker for each device, and someone who measures a cluster should get what they asked for. Not built. |
| Narrow every run by how crowded the cluster is | Needs no estimate, and is neutral while the crowd lasts. A long, heavy run would stay narrow after it, and widening means a restart with no fault. Not built. |
| Remember how busy a graph's earlier runs kept their workers | Knows nothing of a new graph, and a heavy graph that was first seen in a crowd looks light. Not built. |
| **Narrow only in a crowd, and only where the graph's own figures say that it costs nothing** | Chosen. |

The figure is the work between two waits for the network. A condition that needs every device's last iteration makes that one
iteration. Otherwise only the window waits, so it is a window's worth. A loop on one device never waits, and is never narrowed. If a machine's
workers do that much within one measured round trip, the spread run would have spent as long just waiting.

## Result

`day` on the same machines took **3.0 minutes**: 1,999 runs on 8 workers, at 1.06 s each, and the first, which found the cluster
idle, on 64. That first run took 42 s. So a busy cluster serves this graph at least twenty times sooner than an idle one, which is odd, and
follows from keeping the promise above. `workers=8` gets the quick placement at any time.

`sharing` and `fleet` now name their 64 workers. They would otherwise measure this, and not what they are named for.

## What went wrong, and what is left

- Ninety minutes later the same spread run took 44 s, and I suspected the changes made in between. The links had slowed: the earlier build
  then made 136 and 153 iterations a second of `steps=1`, and the later one 138 and 151.
- Light runs piled up on the only machine that was large enough, beside idle ones. A review found it. They now spread when that is quicker.
- The fault tests and the simulator quietly got easier, since their programs are light: only 18 of 38 restarted runs still spanned
  machines. The same review restored that.
- The estimate is rough. It counts both arms of a branch, ignores lanes, and takes a worker for a core.
- A run gets one machine or its full width, with nothing between.
