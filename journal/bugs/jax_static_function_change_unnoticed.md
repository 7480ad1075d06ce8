# Other static parts passed an imported graph's check

- **Found by** an independent tester (a model), with `jax_static_function_change_unnoticed`.
- **Symptom.** A module with another closure, lambda, object or long NumPy array passed, and the run computed with the imported one. A result got the static parts of the last like import. A frozenset failed the check in another process.
- **Cause.** The hash was of names and `repr`.
- **Fix.** `_fingerprint.py` hashes by value: code, closures, global settings, classes' members and what `pickle` would save. An object that shows nothing equals only itself. A graph holds its results' static parts.
- **Test.** `tests/frameworks/test_equinox_statics.py`.
- **Cost.** `NAME.__static__` is four `int32` in place of one. Each submission hashes the arrays that static parts close over. A user's function differs between minor versions of Python. Graph files of 0.2.0 hold only the old hash, and keep the old check.
- **Failed attempts.** A hash from before tracing refused an object whose cache tracing had filled, and one from after it refused a fresh object, so the graph takes both.

## Further finds

An independent tester (a model) found these. Their tests are at the end of the same file.

| Script | Cause | Fix |
| --- | --- | --- |
| `jax_static_function_reads_changed_settings` | Globals in lists, objects and modules didn't count | `_reads.py` follows each global's attributes and constant subscripts. Only libraries' objects, and lists that are only added to, are left out |
| `jax_equal_statics_are_refused` (regression) | A jaxpr was opaque, an enum's cache was hashed, and a set's digest went by its order | Jaxprs count by text and constants, the cache is left out, and each item of a set is hashed apart |
| `jax_same_class_is_called_another` (regression) | The globals of class methods, and a class's generator, were hashed | Of a class, only the globals of `__call__` count, and attributes count as globals do |
| `jax_static_function_globals_hang_or_refuse` (regression), its mesh | Settings were walked along every path of linked objects, and so were sets of them | Each list, mapping and object is listed once, without recursion, and only the outermost set's items are hashed apart (`test_a_setting_counts_among_linked_objects`). So it now counts whether two settings are one list or two equal ones |
| `jax_other_statics_still_pass` | Every library object, and a function's callable attributes, were left out | Numbers of any class, the arrays of a library's pytree, and all public attributes of a user's function count (`test_a_setting_counts_wherever_it_is_kept`) |

**Still open:** the cache, counter and logger of `jax_static_function_globals_hang_or_refuse`. A global of the user's that the function writes fails the run once it has changed again (`test_a_global_cache_that_grows_fails_the_run`, expected to fail).
No fix was tried, as a cache is read just as a table of settings is. The fix wasn't undone, since a changed setting then silently gave the old values.

Also open, from `jax_other_statics_still_pass`: a jaxpr's `custom_jvp` rules don't count (`test_another_derivative_rule_in_a_static_jaxpr_passes`, expected to fail), nor do other library objects in globals. No fix was tried: JAX traces such a rule only when it is needed.
