# `chebyshev` kept a bound made of placeholder zeros

- **Found by** an independent tester (a model). Script: `chebyshev_keeps_placeholder_bound.py`.
- **How it showed.** `chebyshev` of a function with a loop gave NaN, if it was first applied in a loop whose state had a Python scalar.
- **Cause.** Such a loop is first traced on trial, with zeros for its inner loops. The bound was traced then, outside the loop, and outlasted the trial with those zeros.
- **Fix.** Nothing that `Trace.outside` traces is on trial. That covers everything else that is hoisted too.
- **Test.** `test_chebyshev_keeps_nothing_from_a_trial_tracing`.
- **Cost.** None.
