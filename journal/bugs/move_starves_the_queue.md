# A move's reservation starved the queue

- **Found by** an independent tester (a model), before any release had it.
- **Showed as** a run that was still queued after 90 s beside an idle worker, which a drained run had reserved.
- **Cause.** [The reservation](../one-choice.md) lasted as long as the stop, and a drain stops again as soon as it is called off.
- **Fix.** `Run::is_moving` holds for a minute from the drain or the stop, and again from the pause.
- **Test.** `Room.AMoveWhoseCheckpointDoesNotCome*`.
