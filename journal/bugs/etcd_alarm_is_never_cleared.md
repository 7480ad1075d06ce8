# etcd's alarm was never cleared

- **Found by** a model, by reading. There is no script, and nobody has filled the 8 GiB.
- **Shows as** a cluster that takes no write, not even a deletion or an election, once one member's file has reached the quota.
- **Cause.** The limits of 2 and 6 GiB count what is in use, and the quota counts the file, with its history and free pages. The alarm stays until it is cleared.
- **Fix.** Each coordinator looks every 10 s. On an alarm it compacts, defragments its own member, and clears the alarm. Without one nothing is defragmented, since that blocks a member, and free pages are used again.
- **Test.** `Quota.AnAlarmIsClearedOnceTheHistoryHasMadeRoom`, with one real etcd and a quota of 4 MB.
- **Cost.** None until the cluster has stopped anyway. Defragmenting needs room for a second copy of what is in use.
