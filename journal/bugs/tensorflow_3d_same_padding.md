# `Conv3D` with "SAME" padding read other cells

- **Found by** an independent tester (a model), with `tensorflow_conv3d_same_padding_differs`.
- **Symptom.** With a stride well over the kernel, `float64` results differed.
- **Cause.** Eigen's kernel halves a negative padding, and oneDNN's ignores it. Without oneDNN, the 3D pools showed the same.
- **Fix.** All three are refused if two cells or more are left over. The 2D kernels agree.
- **Test.** `test_a_window_in_3d_that_leaves_cells_over_is_refused`, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Such a layer needs "VALID".
