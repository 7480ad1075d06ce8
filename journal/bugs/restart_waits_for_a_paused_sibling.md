# A restart waited for a paused worker's download

- **Found by** an engineer (a model), among the margins of a campaign that passed. After `folded_pause`, a run with a large input iterated again only when the pause ended.
- **Showed as** a stall of 8 s, on idle cores too, if a worker was paused while it fetched a chunk that all workers of its machine need. On a link of 100 Mbit/s, 2 of 6 pauses did that.
- **Cause.** The paused worker kept its lock on the chunk. Each load waited 5 s for that lock, so the restart, 3 s after the pause, waited anew.
- **Fix.** The wait counts from when the fetch began, which the shared index now holds, and lasts 3 s. The same 6 pauses then cost 2.8 to 3.1 s.
- **Test.** `Siblings.DontWaitAgainForOneThatWasPausedLongAgo`.
- **Cost.** A chunk whose fetch takes over 3 s is fetched by the waiting siblings too. That was 5 s.
