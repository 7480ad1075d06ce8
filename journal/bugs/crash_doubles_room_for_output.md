# A crash doubled the room that an output needs

- **Found by** an independent tester (a model). Script: crash_doubles_room_for_output.py.
- **Showed as** "No space left" for 400 MiB in an empty folder of 600.
- **Cause.** Dead attempts' drafts went only at the run's end.
- **Fix.** In a folder, each worker discards them before it writes, but for their receipts. On S3 the scheduler does when the next attempt begins.
- **Test.** `OutputTest.AnAttemptFreesTheRoomOfEarlierOnesBeforeItWrites` and `test_a_dead_attempts_draft_goes_while_the_next_writes`.
- **Cost.** A lookup for each earlier attempt.
