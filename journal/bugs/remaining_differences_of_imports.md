# Differences from JAX and TensorFlow that remain

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Shows as** other values, with no warning:
  - which elements are NaN in factorisations, and in TensorFlow's `softmax`, of input that isn't finite;
  - `polygamma` and `zeta` at infinite or huge arguments, and TensorFlow's gradient kernels near overflow;
  - TensorFlow's signs of some zeros, its raw `Round` of integers, which gives 0, and `-inf` after a NaN in `UnsortedSegmentMax`.

  Also, `bad_indices_policy="IGNORE"` fails the run on a bad index.
- **Cause.** Imports are composed of Loomsplit's own operations, which meet special values in another order than the frameworks' kernels.
- **Open: not tried yet.**
- **Tests,** expected to fail: `tests/frameworks/test_jax_and_tensorflow_known_issues.py`.
- **Also tested there:** a list's strong elements ([jax_weak_inputs.md](jax_weak_inputs.md)), and `top_k` of a NaN that is discarded later ([imports_rank_nan_and_zeros_otherwise.md](imports_rank_nan_and_zeros_otherwise.md)).
