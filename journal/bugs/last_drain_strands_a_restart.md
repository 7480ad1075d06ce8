# A run between attempts was stranded by its last machine's drain

- **Found by** a developer (a model), in the simulator, whose drains had to avoid that moment.
- **Showed as** a run that waited until a drain was undone, though a run that finds no room elsewhere should finish first.
- **Cause.** Only a run that has workers could stay on drained ones.
- **Fix.** A restart that has no worker, or fits only with those that are away, may take workers that were drained since it lost its own. They read `draining` meanwhile, so that nobody stops them on the word `drained`. Both last a minute at most, since the restart may be waiting for something else.
- **Options that lost.** Any drained worker would do for the run, but an operator may be at work on one that has read `drained`. Putting off the drain itself would let queued runs in.
- **Wrong at first.** The run forgot that it was falling back whenever a plan turned out not to fit. It then went to and fro between the two sets of workers, and the scheduler hung. A mutant's run of the simulator showed that before the fix landed.
- **Tests.** `Moves.ARunThatIsBetweenAttemptsGoesOn*`, which failed without the fix. The simulator's drains now come at any moment.
- **Cost.** While some run restarts, an idle machine's drain can take a minute. A run that loses its attempt on machines that were drained before still waits for others, like a queued one.
