# BCSR padding read the first element

- **Found by** an independent tester (a model), with `bcsr_padding_reads_the_first_element`.
- **Symptom.** A row with padding gave NaN if the vector's first element wasn't finite.
- **Cause.** Padding became the entry 0 in column 0.
- **Fix.** It points at a zero that is appended to the vector.
- **Test.** `test_padding_inside_a_row_meets_no_infinity` in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Each product copies its vector.
