# A killed coordinator blamed an innocent run

- **Found by** an independent tester (a model). Script: killed_coordinator_blames_innocent_run.py.
- **Showed as** "two schedulers died while they worked on this run", for a run that logs much, after the coordinator was killed from outside.
- **Cause.** `BlackBox::take_fatal_runs` didn't ask how the process had ended, and a busy run is often in hand.
- **Fix.** The supervisor notes a SIGKILL in the black box. Two crashes still set a run apart, and so do two kills of a scheduler that had been stuck on it for 3 s. If the kernel has killed for memory meanwhile (`oom_kill` in `/proc/vmstat`), it takes four. Other kills count for nothing.
- **Not done:** trying the suspect alone, as had been suggested. The script's run is alone already, so that would tell nothing.
- **Test.** `FatalRuns.AreNotThoseInHandAtAKillUnlessTheSchedulerWasStuckOrMemoryRanOut`.
- **Cost.** A run that makes the coordinator run out of memory quickly kills it four times, not twice. A busy bystander can still be blamed for four such kills.
