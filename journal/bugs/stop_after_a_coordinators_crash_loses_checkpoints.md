# Workers that stopped after a lone coordinator's crash took their copies along

- **Found by** an independent tester (a model), as a lead.
- **Showed as** a run with no checkpoint, if its workers got SIGTERM before the crashed coordinator was back.
- **Cause.** Workers took refused connections to mean that most coordinators had stopped in order, and so had stored the checkpoints.
- **Fix.** For 10 s after the scheduler has let a coordinator or storage node go, its heartbeats say so. Only a worker whose last heartbeat did draws that conclusion.
- **Tests.** `test_workers_wait_for_a_lone_coordinator_that_has_crashed`, and `test_workers_wait_for_no_coordinator_that_has_stopped` for the other side.
- **Cost.** A field in the scheduler's heartbeat. Workers with copies stay until 20 s after most coordinators were killed, where they left at once.

## Separate storage nodes

- **Found by** a model, from reading. On a real cluster, the first try lost the checkpoint: the workers waited, but had too few storage nodes to write to.
- **Cause.** The same: a storage node took refused connections for an orderly stop.
- **Fix.** A coordinator that stops in order sends each separate storage node a `FarewellRequest`. A node draws that conclusion only if it has had one, and no write over 10 s later.
- **Tests.** `test_storage_nodes_wait_for_a_lone_coordinator_that_has_crashed`, and `test_storage_nodes_wait_for_no_coordinator_that_has_stopped` for the other side.
- **Cost.** A request, which nodes of 0.2.0 refuse. A silent node delays a coordinator's stop by its timeout of 0.5 s. A node that has had no farewell stays until 20 s after the coordinators have gone.
- **Incomplete at first.** If a lone coordinator stopped in order, started, and crashed, all within about 10 s, nodes still left at once.
  It now bids farewell after its last write, and any later write of its own takes that back: no checkpoint is listed without one. Test: `test_storage_nodes_forget_the_farewell_of_a_coordinator_that_came_back`.

## One stops, and another is killed

- **Cause.** One orderly stop in the last 10 s made every refused connection look like another.
- **Fix.** A storage node counts the farewells, and leaves early only if half of the coordinators have sent one. A worker hears no such count, so with several coordinators it always waits its 20 s.
- **Test.** `test_others_wait_for_a_coordinator_that_is_killed_just_after_another_has_stopped`.
- **Cost.** A worker that has a run or copies, and stops just after the coordinators, stays for up to 20 s.
- **Left.** A coordinator that is told to stop while half of the voters' machines are down leaves at once, since it has no scheduler to ask.
