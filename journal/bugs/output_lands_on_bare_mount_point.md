# An output was published under a bare mount point

- **Found by** an independent tester (a model). Script: output_lands_on_bare_mount_point.py.
- **Showed as** runs that succeeded with their outputs on one worker machine's own disk.
- **Cause.** Drafts went by the path alone.
- **Fix.** At the submission one machine makes an empty draft, and all that can open the folder must see it. The run keeps what each knows the folder by: its inode, and its place in its mount. Writing, publishing and discarding need one of those. Before publishing, all must again agree on the draft. A mount point of `/etc/fstab` with nothing mounted is refused, which covers a cluster whose machines all lack it.
- **Test.** `unshared_folder` in `tests/faults/test_file_runs.py`, `OutputTest.ItGoesOnlyToTheFolderThatWasChecked` and `NpyTest.AMountPointWithNothingMountedIsRefused`. The first expected a failure after an accepted submission. It now takes the mount away after the submission for that, and also expects the refusal.
- **Cost.** A request to each worker machine, for each folder of a submission and each publication. A silent machine is waited for 3 s. While one has another folder at the path, no output goes there until it is mended or drained.
- **Rejected.** The inode alone would refuse FUSE mounts that renumber, and a folder that its user has made anew. A majority of machines can be bare too.
- **Left.** If only machines without the mount answer, from the submission to the end, and their `fstab` doesn't list it, nothing tells.
