# Small programs that the manual allows were refused (partly open)

**Found by** an independent tester (a model), with `small_refusals`. Each raised `ls.Invalid`, and no value was wrong.

| Refused | Cause | Fix | Test |
| --- | --- | --- | --- |
| `tile` of five axes or more | It doubled the axes, past the limit of eight | It repeats along one axis at a time there | `test_tile_takes_many_axes` |
| `np.clip(uint8_array, 0, 300)` | The bounds were converted like any operand | A bound that bounds nothing becomes the dtype's limit | `test_a_bound_of_clip_may_be_out_of_range_if_it_bounds_nothing` |
| `jax.debug.print` with a colour | Its text became a name as it was | Control characters are left out, also of `error_if`'s messages | `test_a_prints_colours_are_no_part_of_its_name` |
| A `jax.new_ref` that the function closes over and only reads | It was taken for a constant array | The function gets a copy of its own. As a model's setting, the ref counts by its value | `test_a_ref_that_is_closed_over_may_only_be_read` |

**Still open,** with no fix tried, and with a test that is expected to fail: `at[indices].multiply` of complex numbers.
