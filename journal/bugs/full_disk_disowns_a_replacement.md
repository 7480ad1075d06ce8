# A full disk disowned another's replacement

- **Found by** an independent tester (a model). Script: `full_disk_disowns_a_replacement.py`.
- **Showed as** a replacement that was told that its name leads elsewhere.
- **Cause.** `tick` threw before its exchange, so that keeper went on telling whom it had reached long before.
- **Fix.** It exchanges even if it can't save.
- **Tests.** `test_a_keeper_that_cannot_save_still_reaches_a_replacement`.
- **Cost.** None.
