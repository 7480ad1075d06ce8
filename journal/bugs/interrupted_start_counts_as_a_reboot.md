# An interrupted start counted as a reboot

- **Found by** an independent tester (a model). Script: `interrupted_start_counts_as_a_reboot.py`.
- **Showed as** two of three that didn't serve.
- **Cause.** etcd's offset passes the last record as it starts, and was taken for how far it had written.
- **Fix.** The offset counts only once etcd has served. Until then the count of writers does.
- **Tests.** Only the script.
- **Cost.** None.
