# A coordinator that was short of memory answered 500, or ended

- **Found by** an independent tester (a model), with the two tests below.
- **Symptom.** A compiler that couldn't be loaded was called a crash. A long JSON list ended the process.
- **Cause.** Status 127 wasn't told from a crash. The JSON library allocates while it drops a half-built tree, where it may not throw.
- **Fix.** The first is `unavailable`. Before a body is parsed, its memory is allocated once on trial.
- **Test.** `tests/cluster/test_short_coordinator.py`.
- **Cost.** One allocation for each body. Another thread can still take the memory after the trial.
