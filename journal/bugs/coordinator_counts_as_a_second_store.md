# A coordinator at a dead node's address counted as two copies

- **Found by** an independent tester (a model). Script: `coordinator_counts_as_a_second_store.py`.
- **How it showed.** A replaced coordinator got the address to which a dead storage node's name still led. `await-repair` passed, and losing that one disk lost 5 to 10 of 40 uploads.
- **Cause.** Any coordinator's certificate was accepted in place of the node that was asked for.
- **Fix.** A channel to a named machine takes only that machine's certificate. Every release has put the name there.
- **Test.** `Certificates.LetNoCoordinatorStandInForAnotherStorageNode`.
- **Cost.** None.
