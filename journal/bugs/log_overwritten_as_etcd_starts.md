# A log that was overwritten as etcd started could vote

- **Found by** an independent tester (a model). It was a known issue, with no script.
- **Showed as** a lost acknowledged write, with the supervisor paused and another coordinator away.
- **Cause.** A thread had to win a race against etcd's start.
- **Fix.** etcd starts with a peer certificate that nobody trusts. It reads that file for each connection, so the keeper puts the real one there once etcd's offset has passed the judged end, and the log is still whole. A paused keeper leaves the gate shut.
- **Tests.** `test_a_log_that_goes_back_as_etcd_starts_does_not_vote_though_its_keeper_is_paused`.
- **Cost.** A few refused handshakes in etcd's log at each start. `etcd` on `PATH` must be etcd, or `exec` it, since the keeper reads its `/proc`.
- **Rejected.** A fresh name for the log, or a new chained file: each misses one way of copying.
