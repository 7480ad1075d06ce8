# Five suspected hangs and crashes of the scheduler

Testers (models) had listed these with no script. A model tried each on real processes, on 4 cores of a busy machine. Each case ran once.

| Suspicion | Trial | Result |
| --- | --- | --- |
| A moved run may lose its room. | Another run was submitted between a drain and the drained run's checkpoint. | Real, and [mended](drained_run_loses_its_room.md). |
| A restart may fail for memory once the round trip drifts. | A stencil ran on 8 machines with 48, 40, 36 and 32 MiB each; at 32 it kept all 8. Their round trip then grew to about 10 ms. A worker was killed 25 s later, and another after a change of scheduler. | Every restart ran. |
| Starved coordinators lose healthy workers. | All three coordinators, with their etcd and stores, shared one core with 60 busy processes for 40 s. | etcd stopped answering, and there was no scheduler for 34 s. Workers stop after 30 s of that, so the run restarted once the load had gone. Its failure named no worker. That is the documented loss of a majority, and nothing was changed. |
| 200 new clients at once cost a scheduler its place. | Three waves of 200 new TLS clients each submitted a run, with the coordinators and 16 busy processes on two cores. | No election, no lost attempt and no error. |
| A run that crashes a scheduler's other threads has no guard. | Loops nested 31 deep, 10,000 outputs, and 3,000 iterations of odd names, NaN and empty logs, with their reports. | Nothing crashed. The gap is real by reading: only the scheduler's own thread notes which run it has in hand. Orders and saves catch exceptions, and graphs are compiled in other processes. No guard was added, since no trigger is known. |

With 40 and 200 busy processes of one session, the starved coordinators showed nothing at all. The kernel probably shared the core among sessions, so the trial above gave each process its own.
The clients' trial had its busy processes in one session, so it was milder than it looks.
