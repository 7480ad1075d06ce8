# Nearest resizing picked another cell

- **Found by** an independent tester (a model), with `torch_float64_nearest_picks_another_cell`.
- **Symptom.** In `float64`, 26 cells to 22 took a neighbour.
- **Cause.** PyTorch's decomposition rounds places otherwise than its kernels.
- **Fix.** One rule serves all ranks and `nearest-exact`. It works the places out as each kernel does, and refuses if they differ.
- **Test.** `test_the_nearest_cell_is_that_of_every_kernel`, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** Of 980 pairs of sizes, the kernels disagree on 16 in `float64` with several axes, and with `nearest-exact` on 22 there and 3 in other dtypes.

The guess that every kernel computes in `float32` was wrong: the layout and the size decide.
