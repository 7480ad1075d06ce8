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

## What the function uses

An independent tester (a model) found these too. The tests are in `test_equinox_usage.py` and `test_equinox_statics.py`.

Counting too little gave old values, and counting too much refused good runs. So `_from_jax/usage.py` now finds, by their names, the methods that the imported function may call. The graph notes them, and a run hashes accordingly. A file without that note is checked as before.

| Script or symptom | Cause | Fix |
| --- | --- | --- |
| `global_read_by_a_method_changes_unnoticed` | Only the globals of `__call__` counted | Those of each named method count, and of operators and overrides of a library's methods |
| `second_instance_of_a_model_fails_the_run` (regression) | The generator that `__init__` closed over was hashed | A module's constructor counts by its code, unless the function may make a copy. Then, and in methods that aren't named, generators are left out |
| `numpy_string_setting_is_refused` (regression) | `np.str_` was taken for an array | It counts as the `str` that it equals |
| `jax_static_function_globals_hang_or_refuse` (regression), its counter and logger | A global that was only written counted, and so did all of an object whose method was called | Assignments and `+=` are no reads, and a method is followed to the attributes that it reads |
| The same script's cache | A cache is read as a table of settings is | Of a global dict that the code only fills and looks up, the entries count that it had after the import |
| `jax_other_statics_still_pass`, its `custom_jvp` | JAX traces a rule only when it is needed | The rule's Python function and static arguments count, also for `custom_vjp` |
| A `singledispatch` function was refused, a deleted array stopped the import, and a global `np.matrix` didn't count | Its cache was hashed, its data were read, and it was taken for a library's object | They count by registry, by type and by value |

- **Cost.** An import walks its static parts once more, and its function's closure. A method that only shares its name with an attribute that the function uses has its globals counted too.
- **Not chosen.** Leaving out every dict that the code fills: `PARAMS.setdefault(name, ...)` would then hide changed parameters. Watching the calls while tracing: `jit` skips those that it has cached.
- **Still open,** with a test that is expected to fail: a cache in a closure or an attribute fails the run once it has grown.

## Modules and constructors

An independent tester (a model) found these with `static_check_misses_modules_and_constructors`. The run gave the old values. The tests are the last four in `test_equinox_usage.py`.

| Missed | Cause | Fix |
| --- | --- | --- |
| A setting in a user's module that is held in a static field, a closure or a partial, or read by `getattr` | Such a module counted only by its name | The graph notes those of its members that reached code names, as attributes or in strings, and they count. Counting all would refuse a run once an epoch's counter had moved |
| A setting that a function imports itself | Only globals were followed | That module counts likewise. The graph also takes the hash of a process that hasn't loaded it. At first a run imported it, and the tester saw that a foreign graph could so name submodules to import |
| A global that a constructor or a field's factory reads, when the function makes such an object | No constructor's globals counted | They count if reached code calls the class by name, and those of `__post_init__` also if it calls `replace` |

- **Regression.** The tester found with `static_method_call_counts_as_constructor` that `Net.act(x)` passed for a call of `Net`, so that a second instance was refused. Only the last name counts now, and a class method that calls its class.
- **Another.** An independent tester (a model) found with `static_check_depends_on_loaded_modules` that a process with only some of those modules loaded was refused (`test_a_process_may_have_loaded_only_some_of_the_functions_modules`).
- **A module that isn't loaded.** An edit to it passed, since a graph must cause no import. The graph now has a hash of its file's syntax tree, which a run compares while the module isn't loaded (`test_an_edit_counts_in_a_module_that_is_not_loaded`).
  So an edit to an unused statement is refused too, until the module is imported.
- **A class under a variable's name,** as in `self.kind()`. Counting the constructor of every class at hand would refuse a second instance. So it counts if the static parts have no instance of the class, and the code shows no other use for it (`test_the_globals_of_a_constructor_count_if_it_is_called`).
- **`os.environ`.** The whole of it differs in each process. So in a function that names `environ` or `getenv`, the variables count that its strings name (`test_a_variable_of_the_environment_counts_if_it_is_read`).
- [Further gaps](static_check_missed_edits.md) have their own page.

## Libraries' objects

A changed global `DataFrame` gave the old values, since no library's object counted. Now pandas' tables, SciPy's matrices, masked and object arrays, deques, slices, dates and paths count by value, and other objects by their public arrays (`test_a_setting_counts_wherever_it_is_kept`).
Of `TABLE["k"]`, only that column counts. A matrix counts in its sorted form, since SciPy sorts in place.
An independent tester (a model) found with `static_check_misreads_pandas_indexers` that `TABLE.at` counted for nothing, as did a JAX array's `at` and NumPy's `flat`. Such an accessor now counts as its table or array.

- **Cost.** Each submission hashes those data: about half a second for a column of 200,000 strings.
- **Later fixes.** SciPy's frozen distributions count by their family and parameters. A mapped file counts by its contents (`test_a_mapped_file_counts`).
- **Failed attempts.** What `pickle` saves of `scipy.stats.norm(2)` changes with every draw from NumPy's global generator, and a progress bar's public numbers change with every step. Either rule would refuse runs that are right, and nothing in an object says which of its state is a setting.
