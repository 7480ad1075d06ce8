# A marker in each folder that takes outputs

**The problem.** A mount point with nothing mounted answers every call as a folder on the machine's own disk does. If all worker machines lacked a mount from a submission on, the run succeeded, and its output vanished under the mount later.
Three fixes ([1](bugs/output_lands_on_bare_mount_point.md), [2](bugs/output_still_lands_on_bare_mount_point.md), [3](bugs/output_lands_under_a_mount_unit.md)) compared machines, and read `/etc/fstab` and systemd's units. Mounts by scripts, drop-ins, conditions and containers stayed unseen.

**The rule.** Only a person knows which file system is meant, so she leaves `.mounted-for-loomsplit` on it. An output needs that file in the innermost listed folder around it, with no other mount in between (`files/marker.cpp`).
The readers of `fstab` and units were deleted with it, which was a mistake: a local cluster lists no folders, and no marker knows of an unlisted mount that all machines lack. They are back, unchanged (`files/mount_tables.cpp`), so whatever 0.4.1 refused is still refused. They also overrule a marker that someone made in a bare mount point.

| Option | Verdict |
| --- | --- |
| A marker anywhere above the listed folder, on its mount | Rejected, though hundreds of users' folders on one mount would need only one. The listed folder may itself be the bare mount point. |
| Read more tables | No end: a script's mount is in none. |
| `user folders` makes the marker, or a worker does | Rejected. If that machine lacks the mount just then, the bare mount point is marked for good. The command prints the `touch` instead. |
| Need no marker where the folder is a mount's root, or on a network's file system | Rejected. A container's view of a bare mount point is a mount's root, and a diskless machine's are on NFS. |
| A marker in each output's own folder | Safe for mounts inside a listed folder too, but every `mkdir` of a user needs a second step, and soon makes it blindly. |
| **A marker in each listed folder; a mount inside one is refused until it is listed** | Chosen. So every mount that has ever taken an output has a marker of its own. |
| Drop the landmarks too | Rejected. They tell apart two marked disks, a link that was changed, and a local cluster's folder that was unmounted during a run. |

**Upgrading.** A cluster of 0.4.1 has no markers. Reading needs none. A submission into an unmarked folder is refused with the command, and `health` names the folder.
A run that was accepted before writes its draft, since its landmarks show the folder of its submission, and then waits to publish. A first plan made the write wait. But machines' tries of the storage don't look for markers, so the run would have been computed again and again for an hour.
0.4.1 ignores the file, so an admin who marks first sees no refusal at all.

**`health`** has one worker look, only when it is called, and waits 250 ms at most. With 500 folders on busy cores the look took over 3 s, and `health` said that all was well, so an admin now waits 5 s for a coordinator's first look. By reading, one folder that hangs fails the whole look, which then names none. A marker that was seen is trusted there for 10 minutes, so that polling wakes no automounts. Submissions and publishing always look afresh.

**What is left.** Nothing can tell in these cases, unless `fstab` or a unit names the mount:

- A cluster without tokens lists no folders. Its owner's outputs go where her own `np.save` would at that moment.
- A mount inside a listed folder that was never listed, and that all machines lack at the submission.
