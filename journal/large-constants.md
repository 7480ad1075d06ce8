# Large constants, and the scheduler's thread

## The problem

Each worker's plan held a copy of the constants that it read. The scheduler copied each plan into an order, encoded it and
queued it, all between two heartbeats. A 40 MiB table on 64 workers is 2.5 GiB of that. Workers heard nothing for 3 s, dropped
every user's attempts, and were blamed for it. The limit of 256 MiB on a graph file only hid how far this could go.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Python turns large constants into hidden inputs | A saved file and the command line need a second file or a new format, and old files would still stall. The compiler couldn't read indices. |
| A second version of the file, with constants as separate blobs | Version 1 already has each constant as plain bytes in one place, so an offset is all that a worker needs. |
| Send the same plans from another thread | The coordinator still holds and sends one copy for each worker, and heartbeats queue behind them on the wire. |
| **Workers read ranges of the graph's own file** | |

The coordinator opens the file with a cursor that skips constants of over 4 KiB. `Constant` fetches on demand, so the
partitioner pays only for the indices that it looks at. What the partitioner makes has no place in the file. It goes into one
blob, the annex, with the plans themselves if they come to over 8 MiB. The plan cache keeps that from collection, and forgets
the plan if a worker can't read the store, since compiling again is the only repair that an annex needs.

The checksum covers the whole file, so the coordinator must still stream it once. Up to 256 MiB that happens at submission.
Above that it would outlast a client's patience, so it happens before compiling, and damage fails the run.

Clients cut a file of over 256 MiB at its large constants, so that a retraced graph sends only its operations again. Smaller
files keep their cuts, since a submission's key is tied to its list of chunks.

## The rest of the thread

A reading of everything that the scheduler calls found these too.

| Work | Now |
| --- | --- |
| Every order had whole lists of an input's chunks, and searched all pieces of each checkpoint | Made on a sending thread, with only the chunks that the worker reads |
| Each save encoded the submission, checkpoints, report and log | The thread copies pointers, and a store thread encodes |
| Each `status` built the loops' report, in time quadratic in the loops | Linear, and built by the thread that reads it |
| Plans, graphs, attempts and details were freed there | A freeing thread |
| Logged values were scanned for NaNs even past the log's limit | Only those that are kept, so 64 MiB for a run |

Left on it: one pass over loops times workers when a run ends, the copy of each heartbeat's counts, the ordering of logged
values, and the lists of chunks that workers wrote, at 40 bytes for 4 MiB.

## Result

With the 40 MiB table on 64 workers, the run succeeded in its first attempt after 1 s, and the coordinator's peak was 129 MiB.
Another user's tiny runs took 27 ms at the median and 0.4 s at most, and a third's long run didn't restart. That is one run, on
32 cores at a load of about 30.

These ran on 17 workers, once each at a load of 34, while another user asked for the list of workers 60 times a second. No
run restarted. The median call took 5 ms in all of them.

| Run | Slowest call |
| --- | --- |
| 1.2 GB of closed-over weights (the coordinator's peak was 202 MiB) | 16 ms |
| 40 logged values of 60 MiB | 38 ms |
| 1.5 million logged numbers | 240 ms |
| 2,000 loops on 16 workers, with `status` polled | 52 ms |
| 384,000 operations | 125 ms |
