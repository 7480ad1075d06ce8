# An old disk ran its recovery again, and confirmed changes alone

**Found by** an independent tester (a model): `old_disk_recovers_again`.

**How it showed.** A disk was copied just after `recover`. Much later it came back a few seconds before the others. Up to 19 confirmed changes were lost, also with four voters.

**Cause.** The disk still said `recovering`, so it made a second etcd of one member, with the same history's id. The first peer that it heard told it that this history was settled, which let it confirm changes.

**Fix.** Each start of a recovery draws its own id, with the command's as an ancestor. A settled history that descends from that command outranks any other start of it, by no clock. Of two tentative starts the earlier wins, since only that can have been joined.

**Not built.** Refusing changes while the disk is known to be old wouldn't do: one that has run alone for long enough has the higher mark, and never looks old.

**Tests.** `History.ARecoveryThatAnOldDiskRunsAgainYieldsToTheFirstAndConfirmsNothing`, and `test_a_recovery_that_an_old_disk_repeats_alone_is_another_history`.

**Cost.** None. Earlier releases treat ids as opaque.
