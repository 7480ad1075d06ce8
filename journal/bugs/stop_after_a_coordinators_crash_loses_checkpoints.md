# Workers that stopped after a lone coordinator's crash took their copies along

- **Found by** an independent tester (a model), as a lead.
- **Showed as** a run with no checkpoint, if its workers got SIGTERM before the crashed coordinator was back.
- **Cause.** Workers took refused connections to mean that most coordinators had stopped in order, and so had stored the checkpoints.
- **Fix.** For 10 s after the scheduler has let a coordinator or storage node go, its heartbeats say so. Only a worker whose last heartbeat did draws that conclusion.
- **Tests.** `test_workers_wait_for_a_lone_coordinator_that_has_crashed`, and `test_workers_wait_for_no_coordinator_that_has_stopped` for the other side.
- **Cost.** A field in the scheduler's heartbeat. Workers with copies stay until 20 s after most coordinators were killed, where they left at once.
- **Left.** A separate storage node that is stopped in the same moment still leaves at once.
