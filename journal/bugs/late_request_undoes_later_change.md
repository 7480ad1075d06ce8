# A late request undid a later change

- **Found by** an independent tester (a model). Scripts: late_delete_erases_later_upload.py, late_cancel_undoes_anothers_resume.py.
- **Showed as** an acknowledged upload that a delete erased after its command had given up, and as a resumed run that an admin's old cancel stopped again.
- **Cause.** A change voided only its own user's leases, and only those from before its client's first.
- **Fix.** The scheduler also remembers, for as long as leases last, when each run, key, upload, user, limit and machine last changed, and to what (`LatestChanges`).
  A try whose lease is older than another client's change with another outcome gets 412. A change that finds its object as it wants it counts too.
- **Turned down.** Raising the user's floor to the lease's issue: it leaves an older client's first change unprotected, and does nothing between users.
- **First try.** It also refused a client's second change under one lease, which the documents allow.
- **Tests.** `LateRequests.*`. In two older tests of `Requests`, clients that all set one user's limit now set different users': they are about voided leases, and the new rule refuses rivals for one limit.
  Either rule now stops all the late tries that the simulator judges, so the mutant `accept_overtaken_tries` removes both. `Requests.ANewClientVoidsOnlyItsOwnUsersEarlierTries` tests the older rule alone.
- **Cost.** A client whose lease is older than another's change to the same thing pays a round trip. Of many at once that each want another outcome, such as another label for one upload, one gets through each round.
