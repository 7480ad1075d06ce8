# Masks selected where XLA's don't, and the reverse

- **Found by** an independent tester (a model), with `jax_constant_mask_hides_nan` and `jax_mask_of_one_row_lets_nan_through`.
- **Symptom.** `x * MASK` with a closed-over mask hid NaN, and `x[None] * mask` let it through.
- **Cause.** [The first fix](jax_product_with_a_mask.md) guessed in every case, but XLA's choice hangs on its other rewrites.
- **Fix.** `masks.py` sorts masks into those that select, those that multiply, and the rest. For the rest, NaN or an infinity under a zero fails the run, unless a `where` discards it.
- **Test.** `test_a_product_with_a_mask_selects_where_jaxs_does` and the one after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** A check after such products, and some runs fail that JAX would finish.

Two guesses were wrong: a constant mask selects in a `scan` but not in a `while`, and a transposed one selects only beside a factor that is transposed too. The sorting rests on about 75 spellings under JAX 0.9, and is no proof.
