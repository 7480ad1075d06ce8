# A narrower run waited for over 30 s in a crowded queue

- **Found by** `test_every_promise_holds_while_runs_are_set_aside`, once: `gets_its_turn` saw 30.1 s against its limit of 30.
- **Showed as** a short run for 5 workers, first among its user's, that waited through six faults. That user's long run executed for the first 10 s. Runs for 8 workers that came later started after 20 and 21 s.
- **Cause.** `Admission::favour_overdue` promoted one run every 3 s, by its wait times its width. So later, wider runs overtook a narrower one, whose user's past use put it last otherwise. A change of scheduler also makes all waiting runs overdue together, and 3 s for each is then too slow. Release 0.4.0 has the same function.
- **Fix.** Runs that have waited for 20 s come first among the overdue, whatever their width, and may have every other turn.
- **Not chosen.** Promoting all of them at once would give users equal numbers of runs under overload, [not of workers](../queue.md).
- **Tests.** `Queue.LaterAndWiderRunsDontKeepANarrowerOneWaiting` and `Queue.RunsThatAreLongOverdueTogetherTakeEveryOtherTurn`. Both fail without the fix. The campaign is unchanged.
- **Cost.** Where first runs wait for over 20 s, up to half of the turns go by wait and share, and not by past use. Not measured.
