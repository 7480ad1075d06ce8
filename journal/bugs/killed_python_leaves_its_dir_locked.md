# A killed Python left its `LocalCluster`'s `dir` locked for 2 minutes

Never released. It came with [the wait for long iterations](stop_gives_up_on_a_long_iteration.md).

- **Showed as** "is in use by another process", for 2 minutes after Python was killed in a long iteration, as when a notebook's kernel restarts. An orderly close waited as long without a word.
- **Cause.** The supervisor waited for a checkpoint although nobody was left to end that wait, and its notice went to a file.
- **Fix.** `close` keeps the supervisor's input open, and after 5 s says what it waits for. Once that input closes, the supervisor waits only 3 s, as in 0.4.1.
- **Test.** `test_a_local_cluster_frees_its_dir_soon_after_ctrl_c_or_its_owners_death`, with real signals.
