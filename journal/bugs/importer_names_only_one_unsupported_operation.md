# An importer named only one unsupported operation

- **Found by** an independent tester (a model), with `importer_names_only_one_unsupported_operation`.
- **Symptom.** With a complex `svd` among them, the error left out `eig` and `schur`.
- **Cause.** A rule that refused its operands ended the replay at once.
- **Fix.** The replay goes on, and one error has all such refusals with the unsupported operations. JAX's orderings and `svd` of complex numbers are known beforehand, so they are named even if they follow a refused operation.
- **Also.** A definition whose result has another type than its equation's is refused, such as `approx_max_k` with `aggregate_to_topk=False`, which gave another shape. Negative rows of a `BCOO` matrix count from the end, and padding within a `BCSR` row counts as a zero in column 0.
- **Test.** `test_one_error_names_every_refusal` and the one after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** None.
