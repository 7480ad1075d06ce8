# `bmat` kept repeats that SciPy adds up in a narrow dtype

- **Found by** an independent tester (a model), with random expressions against SciPy.
- **Showed as** a 2 in a product where SciPy has 1, for a `bool` block that repeats an entry, and as 200 for -56 in `int8`.
- **Cause.** SciPy adds up the repeats in the result's dtype when it converts that. Here they stay apart, and are added in the product's dtype.
- **Fix.** The run fails if a cell's sum doesn't fit, as it does for `astype`.
- **Test.** `test_bmat_refuses_repeats_whose_sum_its_dtype_cannot_hold`, in `tests/python/test_sparse_constructors.py`.
