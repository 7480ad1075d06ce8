# `from_jax` crashed or hung in a library's code

An independent tester (a model) found both regressions, with `cython_function_crashes_import` and `jax_on_pythonpath_crashes_import`.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bare `AttributeError` if the code named a Cython function, as after `from numpy.random import default_rng` | The `__module__` of such a function's class is no string | That class is a library's | `test_its_code_may_name_a_compiled_function` |
| With JAX on `PYTHONPATH`, an import crashed, or took over 30 s | Only Python's own folders held libraries, so all of JAX was walked as the user's code | A file that the `RECORD` of a distribution beside it lists is a library's too. So are JAX, Equinox, NumPy and SciPy, wherever they lie | `test_a_library_may_be_installed_outside_site_packages` |

**Cost.** A package of the user's that is installed with `pip install --target` counts by its names, as one in `site-packages` does. Any other library that is used from a checkout counts as the user's code.
