# Four small programs that 0.2.0 ran were refused

An independent tester (a model) found them. Each was a regression, and failed with an error.

| Program | Cause | Fix | Test |
| --- | --- | --- | --- |
| `from_jax` with a registered dict whose `__getattr__` looks up keys | It was asked for the `levels` of a PyAMG hierarchy, and raised `KeyError` | No mapping is asked | `test_its_attributes_may_be_its_keys` |
| A pytree class that counts its instances | Every attribute of the class was hashed, and each submission makes an instance | The graph notes the attributes that methods only add to, and they don't count | `test_a_class_may_count_its_instances` |
| `ls.asarray(A + X) * X` for a `csr_matrix` | `asarray` and `array` kept the mark of an `np.matrix` | They give a plain array, and a row or column keeps its direction | `test_asarray_gives_a_plain_array` |
| A frame with the columns `magnitude` and `units` | pandas gives labels as attributes, so it passed for a quantity | Only its columns are asked for units | `test_labels_are_no_units` |

**Cost.** A count is still checked if any method of the static classes reads it, or uses `getattr` or `vars` (`test_a_count_that_is_read_is_checked`). JAX calls constructors that no code names, so a count could otherwise reach a result unnoticed.
