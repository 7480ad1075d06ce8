# A row of short loops never finished compiling

- **Found by** an independent tester (a model). Script: row_of_short_loops_never_compiles.py. Release 0.2.0 has it too.
- **Showed as** a graph of 363 operations whose compiler used up its memory: 60 short loops, whose arrays of 4 MB are all read at the end.
- **Cause.** The row was long enough for groups, but every group's state was too large. `group_loops` still gave a graph, with no group in it, and `partition` called itself on that for ever.
- **Fix.** `group_loops` gives nothing unless it has made a group. The row is then saved loop by loop.
- **Test.** `test_a_row_that_can_afford_no_group_is_compiled_and_resumed`.
- **Cost.** None.
