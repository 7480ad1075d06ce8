# A lost input sidelined healthy workers

Found by an independent tester (a model). Scripts: `lost_input_sidelines_healthy_workers`.

**How it showed.** Each failed attempt of a run with a lost input took one worker from all users for 30 s.

**Cause.** The scheduler benched any worker that couldn't use the store while it could itself.

**Fix.** The worker says when every storage node has answered that it lacks the chunk. Nobody is then to blame.

**Test.** `LostInput.IsNoWorkersFault`.

**Cost.** None.
