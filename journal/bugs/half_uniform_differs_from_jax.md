# `uniform` in half precision, and negative seeds, differed from JAX

- **Found by** an independent tester (a model), with `half_uniform_differs_from_jax`.
- **Cause.** Halves were drawn from the top bits of the 64, where JAX takes the low bits of the folded word. A narrow seed's sign was extended, and so was that of `fold_in`'s data.
- **Fix.** Both follow JAX.
- **Test.** `test_loomsplits_own_keys_and_uniform_are_jaxs` in `tests/frameworks/test_jax_random.py`.
- **Cost.** Newly traced graphs draw other numbers in these cases.
- **Later fix.** `fold_in` used all of a 64-bit integer, and now keeps its lower half, as JAX does. So data that differ only above that give one key, and a Python integer that large is refused.
