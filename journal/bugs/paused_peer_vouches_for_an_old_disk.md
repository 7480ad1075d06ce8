# A paused peer vouched for an old disk

- **Found by** an independent tester (a model). Script: `paused_peer_vouches_for_an_old_disk.py`.
- **Showed as** [earlier records in service](old_and_empty_disks_silently_go_back.md), and a revoked token that worked.
- **Cause.** A call that lay in a paused keeper's socket was dated when it was read, so that keeper claimed to have followed the caller throughout. A late farewell had the same flaw.
- **Fix.** A call only prolongs being in touch. To begin it takes an answer, which is dated by its question. A gap by the peer's clock ends following too, since a suspended machine's own clock stands still.
- **Tests.** `test_a_call_that_a_paused_peer_reads_late_vouches_for_no_disk`, `AfterAFarewell.WhatLayInASocketDuringAPauseProvesNothing`, `AfterAFarewell.AGapThatOnlyThePeersClockShowsCountsToo`.
- **Cost.** A peer follows a new etcd only from its own next call, about a second later.
