# The check of static parts missed edits, and refused unchanged models

- **Found by** independent testers (models), with `unloaded_submodule_edit_is_missed` and `gaps_in_the_new_checks`. The model that mended those found the refusals of `norm` and `environ`, by submitting 19 unchanged models from a second process.
- **Showed as** runs that succeeded with the imported values, or that failed though nothing had changed.
- **Tests.** `test_equinox_usage.py` from `Fitted` on, and new cases of the tests of settings, mapped files and the environment in `test_equinox_statics.py`.

| Bug | Cause | Fix |
| --- | --- | --- |
| An edit to the `cfg` of `from project import cfg`, or to what an unloaded module imports, passed | One file was hashed | `_sources.py` follows the import statements through all of the user's files |
| A process was refused that had loaded some of five modules, or a package without its submodule | The graph had a hash for each choice of loaded modules | Each module is compared apart: by its members if it is loaded, and else by its files |
| A changed `NormalDist` or regular expression passed | Only public arrays counted | An object that is hashed and compared by value counts by the plain values that `pickle` saves |
| So did `scipy.stats.Normal`, its transforms and a frozen `rv_histogram` | Their parameters are private | Those count, without the caches |
| So did SciPy's `Rotation`, `KDTree` and `splu` | They have no public array among their attributes | Their data count |
| `from scipy.stats import norm` was refused in another process | It holds NumPy's global generator | That generator doesn't count |
| A write to a large mapped file, or another view of it, passed | Its time of change stood for it | It is hashed in pieces |
| A variable whose name is computed or passed in passed, as did a `getenv` imported in the function | Only strings beside the global `environ` or `getenv` counted | `_from_jax/environment.py` notes the names that each function asks for while it is traced |
| `from os import environ` was refused in another process | All of that mapping counted | If it is only looked up in, the variables count that are asked for |
| A constructor's globals were missed beside an instance | The class was known only by its name | It also goes by the field, default or closure that holds it, and by `type(x)` of `self` or of such a value |
| A class in a static field was refused once its constructor's globals changed (regression) | Any class without an instance was taken to be called | Not if it is only in fields that no code takes as values |

- **Cost.** Each submission reads a whole mapped file, and an import reads it twice. While a module isn't loaded, an edit to any file that it imports is refused. While a function is traced, `os.environ` has a subclass.

## A setting's class

An independent tester (a model) found with `global_settings_lose_their_class` that a run gave the old values after a global named tuple had changed its class, or a `BCOO` its shape.
Only the items of a tuple, list or mapping counted, and only the leaves of a library's pytree. Now the class and attributes of a user's container count, as do a pytree's classes and static data, a `defaultdict`'s factory, and whether an array is a matrix (`test_the_class_and_structure_of_a_setting_count`).
So a change from `csr_matrix` to `csr_array` is refused, even if the function only uses `@`.

## Constructors of other values' classes, and two more objects

- `type(layers[0])()` beside an instance missed the constructor's globals. If reached code has such a call, a profile function now notes which constructors it runs while it is traced (`test_the_globals_of_a_constructor_count_if_it_is_reached_through_an_instance`). That slows the tracing of those imports.
- A `decimal.Context` counts by its precision, rounding and range, and a `ShapeDtypeStruct` by its shape and dtype (`test_a_setting_counts_wherever_it_is_kept`).

## Still open

Each has a test in `test_jax_and_tensorflow_known_issues.py`, expected to fail.

| Gap | Why |
| --- | --- |
| What an unloaded module would read: data files, variables, and values changed in memory | Only running the module tells, and a graph must cause no import. Hashing the variables that the file names was tried. It refused four unchanged models in a second process, since their module sets a default with `environ.setdefault`. Comparing members with the file's literals was considered and not built: it would refuse a module whose setting another file assigns when that is loaded |
| A library's mutable object with private state | Nothing says which of its state is a setting. Counting all that `pickle` saves refuses a progress bar or a cache |
| A computed variable's name in a function that `jit` has cached | The function isn't run. JAX itself gives the old value in that process. Clearing JAX's caches was tried: a function that draws its constants then gets others than JAX has been using |
| A class that is first put in a variable, as by `kind = type(layers[0])`, or whose call isn't seen, under a profiler or a cached `jit` | Watching every function that names `type` would slow many imports. Counting every class for such a call would refuse a second instance whose constructor has drawn from a global key |
| A class that is passed on, or kept in a dict or closure, and never called, is refused | The code doesn't show who calls it. Watching calls would miss those that `jit` has cached, and so give old values |
