# One full disk kept a restarted cluster down

- **Found by** an independent tester (a model). Scripts: `one_full_disk_blocks_a_restart.py`, `full_etcd_disk_goes_first.py`.
- **How it showed.** After a restart of all, two sound coordinators waited for ever for the third, whose disk was full.
- **Cause.** `loomsplit node` rewrote `running.toml` at each start, and ended when it couldn't. If only etcd's volume was full, the keeper couldn't write its mark, and still counted as about to go first.
- **Fix.** `running.toml` is written only if it differs. A keeper that can't prepare a start counts as failing.
- **Test.** `test_two_sound_disks_serve_after_a_restart_though_the_third_is_full`.
- **Cost.** None.
