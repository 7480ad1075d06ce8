# A `recover` that failed still changed the disk

- **Found by** an independent tester (a model), with a full tmpfs and with `renameat2` made to fail.
- **Showed as** a sound disk that no longer voted, after a `recover` that couldn't exchange folders, or that failed in any way while `etcd/differed` existed. When going back, the present records had also been moved to `etcd/replaced`.
  A full disk was reported as "Input/output error", or as etcd's stack trace. A killed command left its copy for good.
- **Cause.** The disk was marked as old, and the folders were moved, before the steps that can fail. The C++ library's copy reports any short write as `EIO`.
- **Fix.** The copy is made from the records to go back to, and they are moved last. A failed exchange takes the mark back. The room is checked first, and a start removes a leftover copy. The others are asked first, so that only a few writes lie between the exchange and its record.
- **Tests.** `test_a_recovery_that_cannot_exchange_its_copy`, `test_a_recovery_that_fails_beside_kept_records`, `test_a_recovery_names_the_room_that_it_lacks`, `test_a_start_removes_the_copy`.
- **Left.** A kill among those last writes leaves an old disk, which catches up from the others, or is recovered again. Of 95 kills, one at each renaming and sync, two fell between the renamings that go back: the chosen records are then in `etcd/replaced/differed`, and must be moved to `etcd/data` by hand.
