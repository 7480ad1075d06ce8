# A temporary cluster took 20 s to close

- **Found by** an independent tester (a model). Script: `local_cluster_takes_20_s_to_close.py`.
- **Showed as** 20 s to leave `with ls.LocalCluster()` while a run had a quick checkpoint, in five tries of five. Release 0.2.0 takes 0.4 s. Nothing was lost.
- **Cause.** Another fix, which has workers wait for a lone coordinator that has crashed. They leave early only if its stop was announced, and a temporary cluster's coordinator announces none.
- **Fix.** A temporary cluster's workers leave once its coordinators refuse connections. Letting them leave at once was weighed, but one worker that is stopped on its own should still hand over its copies.
- **Test.** `test_a_temporary_cluster_closes_without_waiting_for_its_checkpoints`.
