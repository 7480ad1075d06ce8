# An output landed under a mount that every machine lacked

- **Showed as** a run that succeeded, and an output that vanished once the file system was mounted. No `fstab` or unit named the mount.
- **Cause.** Nothing on a bare mount point differs from an ordinary folder.
- **Fix.** A listed folder takes outputs only while it has [a marker](../marked-folders.md).
- **Test.** `tests/cluster/test_folder_markers.py`, and `NpyTest.ItAppearsOnlyOnceItsListedFolderIsMarked`.
- **Left.** A local cluster lists no folders, so only `fstab` and units guard it: `test_no_output_lands` in `tests/known_issues`.
