# Many logs on one slow link could silence a worker

- **Found by** an independent tester (a model). Script: logs_silence_their_workers.py, in one try of four.
- **Shows as** a lost attempt with no fault, where 32 workers of one machine each log 4 MiB through a sound link of 20 Mbit/s. It showed in one try of eight here. The run restarts, and succeeds.
- **Cause.** Each worker has its own connection, and the link's queue holds about four packets for each. They lose 6% of their packets, under BBR or Reno. One that loses three repeats in a row stands still for 3 s, and its heartbeats with it. To the scheduler, that is a paused process.
- **Fix.** [A machine has one link](../machine-links.md): one connection for all its logs, and another for heartbeats. More patience would have noticed a paused worker late.
- **Tests.** `Trunks.BulkHoldsUpNoOtherChannelAndNoSignOfLife`, and the heavy `test_many_logs_on_one_slow_link_silence_no_worker`.
