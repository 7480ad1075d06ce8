# Many logs on one slow link can silence a worker (open)

- **Found by** an independent tester (a model). Script: logs_silence_their_workers.py, in one try of four.
- **Shows as** a lost attempt with no fault, where 32 workers of one machine each log 4 MiB through a sound link of 20 Mbit/s. It showed in one try of eight here. The run restarts, and succeeds.
- **Cause.** Each worker has its own connection, and the link's queue holds about four packets for each. They lose 6% of their packets, under BBR or Reno. One that loses three repeats in a row stands still for 3 s, and its heartbeats with it. To the scheduler, that is a paused process.
- **No fix yet.** More patience would notice a paused worker late, and a neighbour's word for it waits behind that neighbour's own log. One connection for each machine, with another for heartbeats, removes the cause.
- **Test,** expected to fail: `test_many_logs_on_one_slow_link_silence_a_worker`.
