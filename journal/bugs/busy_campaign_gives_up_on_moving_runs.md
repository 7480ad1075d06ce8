# The campaign on busy cores called slow runs hung

**Found by** CI, in `test_nothing_is_lost_or_wrong_on_busy_cores[crowded]`: six long runs "never ended", and two short ones were queued behind their users' long ones. The same commit had passed on a quicker machine, in 98 s.

**Repeated** with the same seed and options on four cores, beside four processes that spin. One run never ended. Its iterations, added over its 20 loops, show that it was never hung:

| Seconds | 141 | 156 | 171 | 187 | 202 | 217 | 235 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Iterations of 26,560, all in its fifth attempt | 10,083 | 11,555 | 13,058 | 14,600 | 16,493 | 18,390 | 20,879 |

CI's own record wasn't kept, so that its runs moved too is inferred.

**Cause.** The test was wrong. `--any-load` promises no pace. When it got back the check that every run ends, the load's fixed wait of 180 s became a limit on pace: all the work had to fit into it.

**Fix.** Under `--any-load`, the 180 s start again whenever some run reaches an iteration that it never had. A run that hangs, starves or restarts for ever is reported once the others have ended, and one that iterates for ever meets the test's timeout. The faults, seed, workload and checker are the same, as is the wait on idle cores.

An independent reader (a model) agreed that the test was wrong, but found this less strict: one run could hang until another had ended, and pass. As it proposed, the checker now also gives each run a clock of its own, in `stops_advancing`.

**Test.** `tests/faults/test_load_ending.py`.

**Wrong guesses.** Five to eight attempts suggested that turns threw work away, but the iterations never fell. The largest count of any one loop stood at 1,328 for three minutes, which looked like a hang. That is the length of each of the 20 loops.
