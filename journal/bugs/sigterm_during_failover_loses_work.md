# A machine that was stopped during an election left at once

- **Found by** an independent tester (a model). Script: sigterm_during_failover_loses_work.py.
- **Showed as** a failed attempt, and lost work, where the manual promises a move.
- **Cause.** `Worker::may_leave` waited for a scheduler only if it had copies. And a new scheduler let it go before it had adopted the attempt.
- **Fix.** A worker with an attempt waits too, and the scheduler keeps it through the adoption, unless no claimant has done any work. Workers and storage nodes count their 20 s from the signal, unless they have heard of an orderly stop, or the worker meets only another build.
- **Tests.** The simulator's `notice_in_an_election`, and the mutants `leave_for_want_of_a_scheduler` and `leave_before_the_adoption`.
- **Cost.** A machine whose coordinators crashed long ago takes 20 s to stop, if it holds anything.
- **Incomplete at first.** The script passed, but in 3 of 50 seeds the run moved at a checkpoint that it had taken during the election, and lost the work since. A notice or a drain now waits until the workers have repeated what they had said.
