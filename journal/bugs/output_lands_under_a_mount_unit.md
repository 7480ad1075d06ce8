# An output could land under the mount point of a systemd unit

- **Found by** reading, as part of what [an earlier fix](output_lands_on_bare_mount_point.md) left.
- **Showed as** a bare mount point that passed the check, though the machine was set up to mount something there.
- **Cause.** Only `/etc/fstab` was read.
- **Fix.** Enabled mount and automount units in `/etc/systemd/system` count too, unless they are masked or have a condition.
- **Test.** `NpyTest.SoIsOneOfAnEnabledMountUnit`, with files of its own. Nothing ran under systemd.
- **Cost.** Each check lists those folders. Drop-in files aren't read, so a unit whose only condition is in one counts as due.
- **Left.** A mount that only a person or a script makes. Until then every call answers as it does for an ordinary folder on the machine's own disk, where outputs must work, so no check can refuse one and accept the other.
