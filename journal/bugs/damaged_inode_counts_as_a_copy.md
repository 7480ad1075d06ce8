# A damaged inode counted as a copy

- **Found by** an independent tester (a model). Script: damaged_inode_counts_as_a_copy.py.
- **Showed as** an upload lost when the other node was replaced, after `await-repair` had vouched for a file that could be listed but not opened.
- **Cause.** The check of a file stopped at a failed `stat`, and so never marked it unreadable.
- **Fix.** Any file that isn't known to be absent is read. If that fails, it counts as missing.
- **Test.** `FaultyDisk.AFileThatCanNeitherBeExaminedNorReadIsNoCopy`.
- **Cost.** Where the file system also refuses to replace the name, `await-repair` fails until the disk is mended.
