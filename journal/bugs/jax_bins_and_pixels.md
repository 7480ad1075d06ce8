# `histogram` and nearest `resize` picked other cells

- **Found by** an independent tester (a model), with `jax_histogram_and_resize_pick_other_cells`.
- **Symptom.** 0 to 100 in 10 bins had counts of 11 and 9.
- **Cause.** XLA multiplies by a constant's reciprocal, and joins scalar factors.
- **Fix.** Within JAX's `linspace` and `resize`, so does the import. Elsewhere eager JAX divides.
- **Test.** `test_bins_and_nearest_pixels_are_jaxs`, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** The last bit of an imported `linspace` may change.

All 40 resizings and 42 histograms from 0 that were tried now agree. **Still open:** of 42 histograms from -5, 11 differ, where 21 did. The likely cause is that XLA fuses products with sums, which depends on the processor.
