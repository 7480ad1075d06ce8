# Passing disk errors condemned sound disks

- **Found by** an independent tester (a model). Script: `passing_io_errors_condemn_sound_disks.py`.
- **How it showed.** After a spell of failing reads and syncs, every coordinator called its disk old, and only `recover` helped.
- **Cause.** A failed read of the log counted as a broken seal. A write of `standing.json` that failed after its rename made the disk look swapped.
- **Fix.** A failed read is an error, and is tried again. Only after 30 s of those, and while the others work without it, does the member rejoin. The keeper knows the text that it last tried to write, and a swap condemns nothing.
- **Test.** `LogSeal.AFailedReadIsNoProofOfDamage`.
- **Cost.** A disk with a bad sector in its log waits 30 s before it is replaced.
