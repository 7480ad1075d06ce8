# Small differences from NumPy

Found by an independent tester (a model), with `small_differences_from_numpy`. Its `pinv` and `det` are in [lstsq_float32_drops_a_column.md](lstsq_float32_drops_a_column.md), and its integers in [inputs_lost_their_meaning.md](inputs_lost_their_meaning.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `uint8 + n` didn't wrap for a Python argument | The input was a strong `int64` | It is weak, as a loop's counter is |
| `+=` left a second name unchanged | `x.conj()` copied, and what `zeros` or `array` make without axes counted as a scalar | They share memory as in NumPy, so the later use is refused |
| `np.rint` and `np.fabs` kept integers | Aliases of `round` and `abs` | They make floats |
| `arange` had one element more | `float32` bounds were widened first | Length and step are worked out in the bounds' dtype |
| `inner`, `tensordot` and `einsum` wrapped `int8 * 100` | A Python integer gave way | It is an `int64` array, as in NumPy |
| `std` of `float16` overflowed | The variance was rounded first | One rounding |
| `np.round(x, 320)` raised `OverflowError` | Python's `**` | Infinity, and so NumPy's NaN |

- **Test.** `tests/python/test_numpy_corners.py`. An earlier test took `np.tensordot`'s result for a scalar, though NumPy gives an array, so that case moved there.
- **Cost.** `x * dt`, with a `float32` array and a Python float as arguments, is now `float32`. Pass `np.float64(dt)` for the old dtype.
- **Later fix.** `where` and `asarray` of scalars gave scalars, so `+=` missed their other names. For users they now give arrays without axes, as in NumPy (`_without_axes.py`). The package's own calls don't, or `det` and `trunc` would too.
  An independent tester (a model) found the same for `s[...]` and `pad` of a scalar (`test_an_array_without_axes_is_changed_in_place`).
- **Regression.** An independent tester (a model) found with `scalar_argument_no_longer_fits` that a weak argument had to fit the other operand in `isclose`, `hypot`, `arctan2` and `fori_loop`. Functions of floats now convert straight to floats, and a loop with a weak bound and one of 8 or 16 bits counts in a weak integer. The tests are the last two of that file.
