# A slow copy was collected while it was made

- **Found by** an independent tester (a model). Script: slow_copy_is_collected_while_it_is_made.py.
- **Showed as** "no storage node has the chunk" after a `copy=True` of over a minute, on a store that was short of room.
- **Cause.** Nothing renewed the finished shares while the rest were copied.
- **Fix.** The coordinator renews them every 10 s, as a long put does.
- **Tests.** `Pinning.TellsOfACopysFirstChunksBeforeItsLastAreStored`. The whole case takes over a minute, so only the script shows it.
- **Cost.** A request to each node for every 4,096 chunks, every 10 s.
- **Left.** If renewals fail for a minute on such a store, the submission still fails, and can be repeated.
