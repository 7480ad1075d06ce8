# A full disk or a wrong path gave the wrong exit code

**Found by** independent testers (models). Scripts: `users_mistakes_exit_as_bugs`, `logs_to_a_full_disk_exit_0`.

**How it showed.** `logs` to a full disk left a cut file and exited 0, or 1 for a longer log. A name that was too long exited 1, a full standard error aborted, and `--timeout nan` blamed the cluster.

**Cause.** `set_action` looked only at the last flush, and took every exception of the standard library for a bug.

**Fix.** It looks at both streams' error flags, and gives a file system's error the code of its `errno`. Printing the last message can't throw. No command at all exits as a malformed line does.

**Test.** `test_a_full_disk_or_a_wrong_path_is_neither_success_nor_a_bug`.

**Cost.** None.
