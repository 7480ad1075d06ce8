# Stores that are mounted late lose an upload

- **Found by** an independent tester (a model). Script: stores_mounted_late_lose_an_upload.py.
- **Shows as** an acknowledged upload that vanishes under the mounts, when all storage nodes started before their disks. `health` is ok meanwhile.
- **Cause.** Only a cluster's only storage node leaves `store.made`. Each of several starts empty, even when all do.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_stores_mounted_late_lose_an_upload`, in `tests/known_issues/test_disks_and_copies.py`.
