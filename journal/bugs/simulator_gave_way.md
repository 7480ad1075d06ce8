# The simulator gave way

**Found by** a model that read the history. Another, which had made none of these changes, looked into them.

## Six mutants were dropped

Each went because random programs don't reach its rule. A mutant may now name the unit tests that must catch it, and all six are back and caught:
`failure_goes_ahead_of_group`, `batch_moves_failures`, `batch_across_depths`, `butterfly_skips_a_short_run`, `speed_over_a_moment` and `collect_while_adopting`.
The first needed a new test, `Groups.OnlyWhatCannotFailGoesAheadOfThem`. A seventh, `log_in_lanes`, went with its code. The other names that left the list were renamed or replaced in the same commit.

## `rework` got a second excuse (cc24c72)

**It is narrower now, but not gone,** so the check is still looser than before that commit.

Without it, the real code failed 15 of about 10,000 drills with iterations of 1 s or more. All 15 were cuts in one direction. A worker that is cut off while it saves loses that checkpoint, and one direction is enough
to take part in another iteration. Only a leader that waits for each checkpoint could prevent that, and a loop must go on while the store is slow. `undone`, which bounds the work from before the fault, has no excuse.

The excuse held for pauses, stuck workers and full cuts too, which never needed it. It now holds only for a cut in one direction. These are the failures of `rework` in the drills of 8,000 seeds, with all seeds made drills:

| Code | One excuse | Two, as they were | Now |
| --- | --- | --- | --- |
| The real code | 4 | 0 | 0 |
| Two long iterations in flight | 162 | 155 | 159 |
| The last checkpoint is dropped after a silence | 23 | 19 | 19 |
| Only every other iteration is marked | 182 | 182 | 182 |

So it passes as many drills of the planted faults as of the real code, or fewer, and catches each fault.

**Left.** One of the 15 has two levels, and neither excuse covers it: three iterations of 1.56 s are done twice, where 4.56 s are allowed. No seed of `make test` has that case. The excuse wasn't widened for it.
Both it and the excused work are more than the manual promises, so they are a known issue. Test, expected to fail: `test_cut_in_one_direction_repeats_three_long_iterations`.
