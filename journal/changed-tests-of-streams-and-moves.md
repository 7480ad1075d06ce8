# Are the tests that changed with streams, moves and recoveries as strict?

Judged by someone who wrote neither the changes nor the tests.

| Test | Verdict |
| --- | --- |
| `ShelfClients.WaitForAShelfThatIsBusy…`, now of `BulkCalls` | As strict about the client, with the same 3 s. That a worker passes it `kSilenceTimeout` is now left to the fault tests. |
| `CountAPieceOfACopyOnce…`, the mock host, the simulator's `DirectCall`, `half_a_copy_counts` | As strict. But the simulator has no threads, so its writes come in order and its restarts read after their inputs. Nothing tested writes that overtake, overlap or break off. The three tests of `ArrivingCopy` now do. |
| `ADrainedRunWaitsOnlySoLongForTheCompiler` | As strict. It demands that the run computes on where it demanded that it had stopped, and keeps its 2 s. |
| `ARunStaysOnADrainedMachineIfTheOthersFillUp…` | As strict about calling a move off, now by a restart. Its old claim that a new run gets that room is reversed on purpose, and nothing bounded that run's wait in its place: on real processes, it still waited beside an idle worker after 90 s, while the drained run sat in a long map. That much was weaker. A move now holds room for a minute at most, and a new test demands that. |
| Seed 9000002394 | Stricter: an elusive known issue now has to pass. |
| The scheduler's mutants | The split changed only paths. `teams_span_machines`, `return_to_an_outgrown_plan` and `drain_to_nowhere` break the same promises, and name the same tests. |
| The `cluster` fixtures of `test_launch_recovery.py` and `test_launch_disks.py`, and `test_an_older_series_keeps_its_data…` | The assertions are the same. The set-up now excludes a disk that lacks the last write, which came by chance and now rightly takes a second command. `test_only_a_second_command…` has that case on purpose. |
| `test_a_recovery_beyond_a_cut_yields…` | Stricter: the known issue's steps and assertion, and it has to pass. |
| `History.ABareMajority…`, `FiveThatASixthJoinsLoseNothing` | Stricter: the first only gained assertions, and the second also demands that the cluster starts. |
| `test_six_serve…` | Stricter: two disks are replaced while a third machine crashes. |
| `…MakesTheLogsDiffer` | Only its name and comment changed. It still fails on the model's lost write, so the new name rests on `RevertedLeader`, which uses real etcd. |
| `test_a_local_cluster_frees_its_dir_soon…` | Stricter: a real signal for a patched call, and two cases of a killed owner, in the same 15 s. It times the supervisor's end, and no longer the return from `close`. |
| `test_no_damaged_piece_gets_into_an_output` | As strict. `team=1` gives it back the three writers that it was made for. Its fault and assertions are the same, and it demands the failure, so it can't pass without the fault. |
| `tests/faults/` since 0.4.1 | As strict. Folders are marked, and one listing demands exactly the marker. `--no-voter` keeps the layout that was the default. `Hold` passes over the cluster's probes, so that it still strikes a run's own request. |
| `promises.md` since 0.4.1 | Stronger: the exception to `heals` no longer covers five coordinators that have a sixth voter. |
