# Repeats in a Matrix Market file wrapped around

**Suspected by** an independent tester (a model), with no script.

**How it showed.** Two entries of 100 at one place gave -56 in `int8`, and two of 60,000 gave infinity in `float16`.

**Cause.** Each number was checked against the dtype, but their sum wasn't.

**Fix.** The sum of repeats in text must fit too. A `.npz` has its own dtype, and adds as SciPy does.

**Test.** `test_repeats_whose_sum_the_dtype_cant_hold_are_refused`.

**Cost.** A sum that leaves the range and comes back is refused too.
