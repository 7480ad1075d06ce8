# Values on which a framework disagrees with itself

If a framework has several values for one program and the same inputs, an import may give any of them. Four known issues were thought to be of that kind, and each was tried.
Another order of the data didn't count as the same inputs. Releases: PyTorch 2.13, JAX 0.9 with OpenBLAS 0.3.34, and TensorFlow 2.19, on a processor with AVX-512.

The guess was wrong for `var_mean`, norms, resizing, tridiagonal solves and several zeros, which [are mended](bugs/imports_differ_where_frameworks_agree.md). These remain:

| Value | The framework's | The import's | Test |
| --- | --- | --- | --- |
| TensorFlow's `log(1 + x) / x` and `(exp(x) - 1) / x` for a tiny `x`, with one of ten idle operations between, in two precisions | 0 eagerly, from XLA, and in a `Session` with or without its optimiser. 1 from `tf.function`, in 38 of the 40. | 0, but 1 for `log(1 + x + 0)` | `test_a_tiny_term_behind_an_idle_operation…` |
| `jnp.histogram` of whole numbers: 480 ranges, bins and dtypes | For 34 the counts differ among AVX, AVX2 and AVX-512, eagerly and under `jit` | That of AVX, in all 480 | `test_bins_are_those_of_jax_without_fused_products` |
| PyTorch's `gelu` of infinity | NaN or infinity, by the kernel | That without oneDNN | `test_gelu_of_an_infinity…` |
| JAX's `solve`, `inv` and triangular solves that are singular or overflow: 1,344 systems | For 88, OpenBLAS's kernels for five processors disagree on NaN and infinity | One kernel's whole pattern, in every case | `test_a_solve_that_is_singular_or_overflows…` |
| The sign of zero in TensorFlow's `Maximum`, `Minimum`, `Xlogy`, `Relu`, `Relu6` and `RsqrtGrad` | It differs between vectors and single elements, or between kernels and XLA | One of those | `test_a_zero_has_a_sign_that_tensorflow_gives` |

With entries near the least normal number, 8 more solves differed from all five kernels. They agreed once no step was subnormal, and the manual says that subnormals are kept.

## An independent reader agrees

Someone who didn't write this reproduced each row's disagreement with programs of their own. They didn't repeat the surveys' counts.

| Row | Seen |
| --- | --- |
| `log(1 + x) / x` behind a reshape | 0 eagerly and from XLA, and 1 from `tf.function` |
| `jnp.histogram` | 3 of 8 ranges had other counts with XLA held to AVX |
| `gelu` of infinity | NaN for 67 elements with oneDNN, and infinity for one element or without oneDNN |
| Solves | For 8 of 16 systems, OpenBLAS's Haswell kernels gave NaN where four others gave infinities |
| `tf.maximum` of +0 and -0 | 64 of one sign and 3 of the other, in one call |

The reader also found a value with one answer, which is mended: PyTorch's `std` of very small or large `float32` numbers. Other reductions weren't tried at such scales.

## How the rest was searched

- **PyTorch's infinities.** Infinities went into each float operand of samples of every listed operation, and of 28 more: 8,192 cases. Each that differed was run again with scalar, AVX2 and AVX-512 kernels, with and without oneDNN, and in three memory layouts.
  The samples had no axis that keeps its size, so resizing differed only once such shapes were tried.
- **Zeros.** The elementwise functions of all three frameworks, and short reductions of PyTorch and JAX, ran on all pairs of 8 or 10 numbers in three dtypes, singly and 67 at a time. JAX's never differed.
  Products of matrices, pools and scatters weren't tried. TensorFlow caches scalar constants by value, so a scalar -0 can arrive as +0, which first looked like a disagreement.
