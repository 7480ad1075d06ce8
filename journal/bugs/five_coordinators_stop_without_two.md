# Five coordinators didn't survive the loss of two

- **Found by** an independent tester (a model). Scripts: five_coordinators_stop_without_two.py, two_of_five_disks_lose_an_upload.py.
- **Showed as** a cluster that took no run while two were down, and lost a fresh upload with two disks.
- **Cause.** A chunk had three homes, and counted as written on two.
- **Fix.** [Five homes, and three confirm](../five-copies.md).
- **Tests.** `FiveCoordinators.*`, `test_an_upload_and_new_runs_outlast_two_machines`.
- **Cost.** Two thirds more room, for five coordinators only.
