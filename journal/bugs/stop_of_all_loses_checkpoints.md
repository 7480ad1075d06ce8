# A stop of all machines lost running runs' quick checkpoints

- **Found by** an independent tester (a model). Script: stop_of_all_loses_checkpoints.py.
- **Showed as** runs that resumed from far back, after every machine got SIGTERM at once: in 7 stops of 9 with separate storage nodes, and in 3 of 4 with etcd paused for a moment or on a slow link.
- **Cause.** Storage nodes left at once. And the others took silence for leave to go: a coordinator an answer that was 1 s late, a worker the loss of its scheduler, and a new scheduler its not yet having heard of any copy.
- **Fix.** A storage node says in its answers to pings that it is leaving, and serves until the scheduler has stored the quick checkpoints and lets it go. Only nodes that say so get the new request, so 0.2.0's never do.
  All three kinds of process wait 20 s for a silent scheduler, unless most coordinators refuse connections, as they do once they have stopped. A scheduler that lacks a checkpoint's holders lets nobody go until workers have stopped coming and going for 2 s.
- **Tests.** `tests/cluster/test_launch_stops.py` has each trigger. The slow link there has 40 Mbit/s and a queue of 2 s, which lost the checkpoint in 4 stops of 4; at 100 Mbit/s, 5 stops lost none even without the fix.
  Also `LeavingNode.*` and `Preserving.ANewSchedulerLetsNobodyLeaveBeforeItHasHeardOfTheCopies`.
- **Cost.** Seconds to stop, with three coordinators, two storage nodes and two worker machines on four shared cores. A run has 32 MB of state. Most figures are of one try.

  | Stop | Before | After |
  | --- | --- | --- |
  | All, idle | 1.1 | 1.2 |
  | All, with a run | 3.1, and lost | 0.7 to 1.7 |
  | The same, in a random order over a second | | 1.9 to 5.7 |
  | All, with a run, on the slow link and with no separate nodes | 4 to 6, and lost | 13 to 17 |
  | One storage node, idle or with a run | 0 | 0.4 or 0.6 |
  | One worker machine, or the scheduler's, with a run | 0.5 or 1.2 | 0.4 or 1.2 |
  | The rest, with two coordinators killed | 5.1 | 5.1 |
  | The rest, with two coordinators silent | 5.9 | 23 |
  | All, with every etcd hung, even if idle | 5.2 | 25 |
  | One storage node, under a scheduler of 0.2.0 | 0 | 20 |

- **Left.** A run goes on after most storage nodes have stopped, and its later checkpoints have nowhere to go. It resumes from the latest that it had when they were told to stop.
- **Still open,** from another tester (a model). Script: stop_in_an_election_loses_a_cancelled_runs_checkpoint.py. Workers that stop during an election lost a cancelled run's checkpoints in 8 tries of 9 if a worker machine had crashed too, and in 2 of 6 if not.
  The likely cause is that `Run::awaits_holders` heeds only running runs. No fix was tried. Expected to fail: `test_stop_in_an_election_loses_a_cancelled_runs_checkpoint`.
