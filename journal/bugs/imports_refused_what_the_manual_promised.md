# Imports refused what the manual promised

| Refused | Found by | Cause | Fix and test |
| --- | --- | --- | --- |
| JAX's `solve`, `inv` and computed subscripts under three batch axes, for having 9 axes | An independent tester (a model), with `thrice_batched_solve_is_refused` | A gather's indices had an axis for each of the window's, also those of size 1 | Those are left out (`test_windows_under_three_batch_axes_stay_within_the_limit_of_axes`) |
| TensorFlow's `elu`, `selu` and `softsign`, and the gradients of those, `relu6`, `leaky_relu` and `reduce_prod` | A model that compared the manual with that of 0.2.0, which promised "activations" and "their common gradients" | They had no rules, in 0.2.0 either | They have (`test_an_activation_and_its_gradient`, `test_the_gradient_of_a_product`) |

Neither costs anything.
