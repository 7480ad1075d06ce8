# Three sound programs with a closed-over `Series` were refused

- **Found by** an independent tester (a model).
- **Showed as** `ls.Invalid` for `2 * ls.cond(...)` of two `Series` with different labels, for `np.clip(s, 0, 10**30)`, and for `u[1:] - u[:-1]` after a `while_loop`. Release 0.2.0 ran them.
- **Cause.** Unknown labels were compared with themselves, and the bounds were compared as `int64`.
- **Fix.** An operand isn't compared with itself, and Python compares its own numbers.
- **Test.** `test_a_closed_over_series_is_not_refused_without_cause`.
- **Still open.** If the loop takes no step, `u` is a `Series` and pandas aligns the slices, so lifting the third refusal would give a wrong answer. A check at run time wasn't tried. See `test_slices_are_refused_after_a_loop_that_may_have_dropped_their_labels`.
