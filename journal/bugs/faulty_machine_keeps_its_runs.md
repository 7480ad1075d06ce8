# A faulty machine kept getting runs

- **Found by** an independent tester (a model). Scripts: machine_cut_from_store_keeps_its_runs.py, one_short_machine_fails_every_run.py.
- **Showed as** runs that failed beside a healthy, idle machine, because theirs was cut from the store, or was refused memory.
- **Cause.** A failure of the store benched only the one worker that reported it, for 30 s. Refused memory counted as an internal error, and benched nobody.
- **Fix.** A failure of the store starts a [roll call](partition_is_found_pair_by_pair.md), and a machine that lacks the store while another has it sits out until that ends. For other faults, only the run avoids the machine (`Doubts`). If it then gets further elsewhere, the machine sits out for all. `health` names it either way.
- **A wrong first idea** was to bench the whole machine at the first failure, if the scheduler could write to the store. A store that has just restarted passes that check, and one run that fails everywhere would bench every machine in turn.
- **Tests.** `Blame.*` in `tests/unit/coordinator/blame_test.cpp`. `Failure.AWorkerSitsOutIfItAloneCannotUseTheStore` expected the bench at the first failure, and now at the second.
- **Cost.** A restart after a failure of the store waits up to 1.5 s for the roll call. A machine that is still short of memory when its time is up costs one more attempt.
