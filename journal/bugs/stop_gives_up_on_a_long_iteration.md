# A stop gave up on a long first iteration, and a closing `LocalCluster` on any over 3 s

- **Showed as** a run that did an iteration again, or went back to an earlier checkpoint, after an orderly stop.
- **Causes.** The scheduler waited 10 s and three iterations, and took a first iteration to be as long as it had been so far. A supervisor that a program had started gave its workers only 3 s.
- **Fix.** In a first iteration the scheduler sets no deadline, so the stopping machine's own 2 minutes end the wait. A `LocalCluster` with a `dir` waits as `up` does, and Ctrl-C ends that wait. A temporary one waits for nothing.
- **A wrong guess** was that the supervisor's change is enough. Its test then failed on busy cores, because there the first iteration outlasts the scheduler's patience. Ctrl-C 4 s into one of about a minute ended 0.4.1's `up` after 21 s with no checkpoint, and now after 48 s with one. The same cause had failed `test_ctrl_c_waits_for_an_iteration_that_takes_long` under load, before it signalled in the second iteration.
- **Tests.** `Leavers.*ALongFirstIteration*`, `test_closing_a_local_cluster_waits_for_a_long_first_iteration` and `test_a_local_cluster_frees_its_dir_soon_after_ctrl_c_or_its_owners_death`. The test that a closing cluster waits only briefly now has a temporary one.
- **Cost.** A stop can take 2 minutes, also at Python's exit, and also if the first iteration never ends.
- **Unchanged.** A run of under 3 s is begun again, and an iteration that is far longer than earlier ones, of any loop, gets three times what it has taken so far.
