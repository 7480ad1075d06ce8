# A bare mount point passed for another machine's export

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: output_still_lands_on_bare_mount_point.py.
- **Showed as** lost outputs, where one worker machine exports the folder, and another reboots without it.
- **Cause.** Every ext4 root has inode 2, so both had one landmark. Only the survey checked `fstab`, and it skipped the machine that failed.
- **Fix.** A place on a machine's own disk counts only for that machine. Writing and publishing check `fstab` too.
- **Test.** `Landmarks.OneMachinesOwnDiskIsNotAnothers`.
- **Cost.** None.
