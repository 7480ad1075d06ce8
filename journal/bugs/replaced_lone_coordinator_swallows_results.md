# A replaced lone machine went on confirming writes

- **Found by** an independent tester (a model). Script: `replaced_lone_coordinator_swallows_results.py`.
- **Showed as** a run that succeeded at the new coordinator, with its output only on the old one.
- **Cause.** Connections outlive a name's move, and only another node's stamp gave a replaced one away. The same held for a cluster's only storage node, and for a client's connection to the old API.
- **Fix.** `net::moves_of` counts how often a name has passed to wholly other addresses. A lone node's clients, and the API's, look before each request and after its answer, and drop what comes over an earlier connection.
- **Tests.** `test_a_replaced_machine_that_was_alone_in_its_role_confirms_nothing`.
- **Cost.** One lookup a second for each busy process, and none for numeric hosts. A silent name server costs 0.5 s in every 10.
- **Rejected.** Reconnecting at the scheduler's welcome misses a separate storage node, clients, and requests under way.
- **Left.** Whoever still resolves the name to the old machine is served by it.

## Workers stayed with the old scheduler

- **Showed as** a new coordinator with no workers, if the old one resolved its name to itself and had never stopped.
- **Fix.** Every 2 s, a lone coordinator's worker checks that the name still has the address that it called, and otherwise hangs up.
- **Test.** `test_workers_leave_a_replaced_coordinator_that_never_learns_of_it`.
- **Cost.** A thread and those lookups in each worker, unless the host is numeric. A name server that hands out one machine's addresses one at a time would cost an attempt at each change.
- **Rejected.** Going by `moves_of`: a new connection's own lookup counts the move, and it would be dropped too. And having a worker tell the old machine to stop, since one wrong `/etc/hosts` could then end a sound cluster.
