# Imported running sums drifted, and running products overflowed

- **Found by** an independent tester (a model), with `long_float32_sums_drift` and `imported_cumprod_overflows`. The first one's `norm(A, 2)` is in [lstsq_float32_drops_a_column.md](lstsq_float32_drops_a_column.md).
- **Symptom.** JAX's `cumsum` of 3 million `float32` terms was 3% off. `cumprod` gave NaN after a zero, or when the product fell and rose.
- **Cause.** The sum went in index order, where JAX uses a tree. The product multiplied stretches from the middle, which can overflow when no product from the start does.
- **Fix.** JAX's `cumsum` adds singles as doubles, and long rows of doubles in blocks. Long `prod`s multiply in doubles. `cumprod` doubles in `float64`, after powers of two have brought each product from the start near 1. TensorFlow's and NumPy's `cumsum` go in index order themselves, and drift alike, so those stay.
- **Test.** `test_jaxs_long_running_sums_dont_drift` and the two after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Newly imported graphs have other last bits; saved ones keep theirs. `cumprod` has three more running sums, and works in doubles.
- **Failed attempt.** The first fix fell back on a loop in index order, which drifted by 8% and was ten times slower. An independent tester (a model) showed that with `imported_cumprod_drifts_and_crawls`; the test is `test_a_zero_makes_no_running_product_drift_or_loop`.
