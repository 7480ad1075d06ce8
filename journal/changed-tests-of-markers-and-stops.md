# Are the tests that changed with markers and stops as strict?

Judged by someone who wrote neither the changes nor the tests.

| Test | Verdict |
| --- | --- |
| Marked folders in the fault, cluster and sample tests | As strict. Only the set-up grew. Two listings now demand exact names, marker included, where one demanded nothing and one a count. |
| The deleted unit tests of `fstab` and mount units | Weaker: nothing replaced them for a local cluster or an unlisted mount. [They are back](marked-folders.md) with their code, beside two tests of real clusters. |
| The deleted known issue of the site's folder | Rightly gone. It demanded that a worker with the nodes' account can't read their files, which no build can give. Three tests demand that a folder takes nothing without the operator's word. The exposure stays where that word is `true`, or is `false` and untrue. |
| `test_nothing_outlives_a_killed_supervisor` | As strict. Its assertions are the same, and the new wait comes after the children's end has been checked. |
| `test_a_local_cluster_waits_only_briefly…`, now for a temporary cluster | Weaker. The promise changed on purpose for `close`, but nothing bounded the stop after Python's death, which [had regressed](bugs/killed_python_leaves_its_dir_locked.md). A new test holds that, and Ctrl-C, to the same 15 s. |
| `test_closing_a_local_cluster_waits_for_a_long_first_iteration` | As strict: it demands a stored iteration and no failure, where the known issue demanded a resumption. Its iteration is sized by the machine's speed, so only the `Leavers` tests pin the scheduler's patience. |
| `test_lobpcg_stays_converged_if_maxiter_cuts_the_extra_cycle_short` | As strict about that cycle, and free of a seed. It failed under each of three edits: always keeping the cycle's result, forgetting convergence, and leaving the cycle out. It no longer passes through `lobpcg` itself. |

Both `Leavers.*ALongFirstIteration*` fail without their fix, and all five cases of `test_etcd_is_followed_through_a_script_that_does_not_exec` fail under 0.4.1.
That test also passes with `timeout`, `exec timeout` and `setsid -w -f` as the script.
