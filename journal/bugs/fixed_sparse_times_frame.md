# A closed-over SciPy matrix times a `DataFrame` kept its labels

- **Found by** an independent tester (a model).
- **Showed as** sums by column in `(A @ X).sum()`, where SciPy gives a plain array. Release 0.2.0 was right.
- **Cause.** SciPy defers to the traced array, which labelled the product whatever the other factor was.
- **Fix.** A product with a sparse factor is plain.
- **Test.** `test_a_closed_over_matrix_times_a_frame_is_plain`.
