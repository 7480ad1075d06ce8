# `histogram` and nearest `resize` picked other cells

- **Found by** an independent tester (a model), with `jax_histogram_and_resize_pick_other_cells`.
- **Symptom.** 0 to 100 in 10 bins had counts of 11 and 9.
- **Cause.** XLA multiplies by a constant's reciprocal, and joins scalar factors.
- **Fix.** Within JAX's `linspace` and `resize`, so does the import. Elsewhere eager JAX divides.
- **Test.** `test_bins_and_nearest_pixels_are_jaxs`, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** The last bit of an imported `linspace` may change.

All 40 resizings and 42 histograms from 0 that were tried now agree. **Still open:** of 42 histograms from -5, 11 differ, where 21 did. XLA fuses products with sums, and JAX has no one answer there.

The edges of 8 ranges in each of 14 counts of bins were compared with six ways to fuse. With `--xla_cpu_max_isa=AVX`, all 112 are the unfused ones, which the import computes: `test_bins_are_those_of_jax_without_fused_products`. With AVX2 or AVX-512 no way fits all: 255 bins need another on each, and for 10 bins the best fits 3 of 8. JAX's edges also change if the range is a constant. So no import can match, and failing the run instead would fail ordinary histograms of whole numbers.
