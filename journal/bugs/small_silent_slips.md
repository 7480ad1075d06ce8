# Six small silent differences from pandas, SciPy and NumPy

- **Found by** an independent tester (a model).
- **Showed as** a later `spawn` after `from_jax` had called a function twice, and pandas' `ddof` after `v.dot(df)` where a loop had made `v` plain. Release 0.2.0 had both right.
- **Cause.** A `SeedSequence`'s count of children wasn't put back, and `dot` took its labels from the `DataFrame` as `@` does.
- **Fix.** The count is put back. The `dot` of what may be plain may be plain, so that reduction is refused.
- **Test.** `test_a_second_call_spawns_no_generator`, `test_the_dot_of_what_may_be_plain_may_be_plain`.
- **Still open,** as in 0.2.0, with no fix tried: `ravel` of one sum of a `csr_matrix` loses its class, `clip` checks only scalars for crossing, `np.clip` ignores a bound's labels, and bools joined with integers stay integers. See `test_some_uses_of_series_and_of_a_matrixs_sums_have_an_arrays_meaning`.
