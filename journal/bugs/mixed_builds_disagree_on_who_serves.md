# Five faults of upgrading one machine at a time

Found by independent testers (models).

| Script | It showed as | Cause | Fix |
| --- | --- | --- | --- |
| `rolling_upgrade_flaps_the_seal_key` | Sound runs lost 18 to 27 attempts in 45 s, between two builds that both have [seals](worker_folder_reads_any_known_chunk.md). | A coordinator of the minority took any other build for 0.2.0, and withdrew the stores' key. The majority put it back. | It withdraws the key only if most have 0.2.0 or earlier. |
| `old_coordinator_away_ends_rolling_upgrade` | Nothing served until a second coordinator was upgraded. | The one upgraded coordinator forgot an absent one's build after 10 s, won an election, and wrote records that 0.2.0 can't read. | To hold back, it goes by each one's last known build, also when its witness is slow to answer. Only fresh news lets it take over. |
| `upgrade_with_one_of_five_down` | The same, after that fix, with one of five down from before the upgrade. | The two upgraded ones had never heard it, and counted two against two. | Beside 0.2.0 or earlier, one that was never heard counts as having that too. |
| `second_upgrade_after_restore_is_refused` | 503 from a lone coordinator that had been restored to 0.2.0 and upgraded again. | 0.2.0's `recover` leaves `node.revision`. | None in the code: a disk that went back to before the first upgrade looks the same, and must be refused. The manual has the step, and the message already names `recover`. |
| None | A replaced storage node waited until a coordinator was upgraded. | Only the new release admits an empty disk. | None: unchecked, it could be a bare mount point. The manual says so. |

- **Tests.** `test_an_upgraded_coordinator_costs_the_others_runs_no_attempt`, `test_an_upgraded_coordinator_leaves_the_place_to_a_majority_of_which_one_is_away`, `Builds.*`.
- **Cost.** If an absent coordinator was upgraded and only one of the other two heard of it, and those two differ, each may wait for the other until the upgrade goes on. So do two upgraded ones of five, if they have both been restarted since a third went down.
- **Left.** Between two builds after 0.2.0, a coordinator that was never heard counts for neither, so a minority of two in five can still win an election.
