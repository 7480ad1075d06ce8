# Imports picked an order where the framework leaves it open

- **Found by** an independent tester (a model), with `imports_order_unsorted_results_otherwise`.
- **Symptom.** Ties in `approx_max_k` and unstable sorts, `top_k(sorted=False)` and `lax.reduce` from 5 differed silently.
- **Cause.** Only tied infinities counted as a doubt.
- **Fix.** Such ties fail the run, and so does a start that isn't neutral, beyond 32 elements. The unsorted `top_k` is refused.
- **Test.** `test_a_tie_that_jax_leaves_open_fails_the_run` and the two after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Those programs need the stable or sorted form, even if any order would serve them.
