# A narrower run waited for over 30 s in a crowded queue

- **Found by** `test_every_promise_holds_while_runs_are_set_aside`, once: `gets_its_turn` saw 30.1 s against its limit of 30.
- **Showed as** a short run for 5 workers, first among its user's, that waited through six faults. That user's long run executed for the first 10 s. Runs for 8 workers that came later started after 20 and 21 s.
- **Likely cause,** from the record and by reading. `Admission::favour_overdue` promotes one run at a time, by its wait times its width. So later, wider runs overtake a narrower one, whose user's past use puts it last otherwise. Release 0.4.0 has the same function.
- **Open.** No fix has been tried. One would be to promote by age alone past twice `kOverdue`. It needs a deterministic test, and a run of the simulator's mutants. The campaign's limit is unchanged, so it can fail again.
