# A run's own link blocked its output's name

- **Found by** an independent tester (a model). Script: own_link_blocks_a_resumed_run.py.
- **Showed as** "it exists already" for a resumed run, or a dangling link, after a passing EIO on storage without hard links.
- **Cause.** Only the present attempt's placeholder was recognised, and a failure to remove one was ignored.
- **Fix.** An earlier attempt's placeholder holds the name for a later one, which renames its array over it. A failed removal is repeated. Removing the link first would let a slow second publisher remove the output itself.
- **Test.** `NpyTest.NorIsOneThatAnEarlierAttemptCouldNotRemove`.
- **Cost.** None.
