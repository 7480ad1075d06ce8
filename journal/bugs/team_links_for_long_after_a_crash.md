# A large team stood still while it linked

- **Found by** an independent tester (a model), with team_links_for_long_after_a_crash.
- **Showed as** 17 s without an iteration, for a transform of 2**24 points on a team of 32.
- **Cause.** To plan who waits for whom, each turn went through every stretch of bytes that it spans. Each turn of a transpose spans the array.
- **Fix.** A touch that covers over 32 stretches joins them, and keeps each member's latest accesses. That can only add waits. Loading took 14.3 s, then 2.5 s with a sort for each join, and 0.7 s with a table.
- **Test.** `test_a_large_team_links_a_long_transform_in_little_processor_time`. With joins at every chance, the tapes' random tests keep their bits.
- **Cost.** A member may wait for a little more than it needs. Linking still grows with the arrays, so a larger transform passes the second that a crash may cost.
