# `from_jax` crashed or hung in a library's code

An independent tester (a model) found both regressions, with `cython_function_crashes_import` and `jax_on_pythonpath_crashes_import`.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bare `AttributeError` if the code named a Cython function, as after `from numpy.random import default_rng` | The `__module__` of such a function's class is no string | That class is a library's | `test_its_code_may_name_a_compiled_function` |
| With JAX on `PYTHONPATH`, an import crashed, or took over 30 s | Only Python's own folders held libraries, so all of JAX was walked as the user's code | A file that the `RECORD` of a distribution beside it lists is a library's too. So are JAX, Equinox, NumPy and SciPy, wherever they lie | `test_a_library_may_be_installed_outside_site_packages` |

**Cost.** A package of the user's that is installed with `pip install --target` counts by its names, as one in `site-packages` does. Any other library that is used from a checkout counts as the user's code.

The same tester found with `import_walks_the_functions_data` that a function which reads 400,000 rows of text, or a list of 200,000 edges, took 22 s to import beside a record, and 0.2 s in 0.2.0. Each element was searched for code, several times over.
Tables of numbers and strings are now passed over (`test_the_functions_own_data_are_not_searched_for_code`). They are still listed once for each search, so those two imports take about 3 s (`test_an_import_lists_the_text_of_a_table_that_only_its_function_reads`, expected to fail).
