# Suspicions about stores and tools that needed no change

An independent tester (a model) had listed these without scripts, and another model followed them up.

| Suspicion | What was done | Outcome |
| --- | --- | --- |
| A store's memory grew from 14 to 210 MiB over 45,900 runs | 20,000 runs with distinct inputs and outputs of 16 kB, in 6 minutes | 165 MiB after 7,500 runs, 188 after 15,000 and 196 after 20,000. The first part fits the cache of 128 MiB filling. The rest is under 1 kB for each chunk, which a node keeps for an hour. By reading, every table drops a chunk by then or with its file. No run lasted the hour, so the level was never seen. |
| Expired uploads count towards the 10,000 | Read | Only until the next pass over the store, which [erases them](upload_expiry_used_a_stale_age.md), 1,024 at a time. |
| `hold-store` where the disk is absent | Took the disk from a running coordinator, of one and of three, and then restarted it without | It exits with 1 after 3 s and names the node. One of three that was restarted on an empty disk had caught up by then, and was held. |
| `hold-store` with `--dir`, or without that of its machine | Ran both | The hold is in the right store, and no other folder is made. |
| `loomsplit up` is silent for 100 s if its store is missing | Deleted the store | After 10 s it says that the store is empty, and how to go on. |

[etcd's defragmentation](etcd_alarm_is_never_cleared.md), [voided leases](short_of_room_starves_slow_changes.md) and [slow name servers](slow_name_server_stops_the_cluster.md) have their own entries.
