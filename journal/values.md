# Values that keep their meaning

Small programs gave wrong values with no error: a masked array summed to -9995, a tuple of `int64` and `float64` arrays
became `float64`, `block -= 1` over a list changed nothing, and a 2 x 2 matrix multiplied a vector of 3. Of each set of
options below, only the chosen one was built.

## `x += y`

- Change the array, as NumPy does. It would run `for p in params: p -= g`. But a program written for JAX's meaning would
  change its value silently, and every function that returns its argument where NumPy copies would be a wrong value.
- Refuse them all. `total += x[i]` is too common.
- **Bind the name anew, and refuse a later use of whatever NumPy would have changed.** Then NumPy and JAX agree on every
  program that is accepted, and a copy that is mistaken for a view costs only a refusal.

Treating all views of an array as overlapping would refuse `parts = list(x); parts[0] += 1`, the usual way to split by
hand. So a view records the box of its subscript, and two are compared at their nearest common base. A test runs random
programs of views and updates against NumPy.

## Where a result's structure is kept

`client.run(id).result()` has no graph at hand, so the structure must travel with the outputs.

- In their names. Those can't hold classes or empty containers, and an old output `a.b` would turn into a nest.
- In a field of the graph file and of the run's record. That changes two stored formats and the API.
- **In one more constant output.** No format changes, and a plain dict of arrays doesn't have it.

Classes are looked up among those already loaded, and no constructor runs: `__post_init__` would do its work twice, and a
graph file may come from anyone.

## Sparse matrices

SciPy's `check_format()` ran only after the conversion to CSR, whose compiled code trusts the indices. Now NumPy checks
each format's arrays first, and SciPy sees only a matrix made from those.

The number of columns is a second attribute of the `indices` input. The partitioner uses that place for an offset, which
only the test on a cluster showed; pruning now drops it. `A @ x` still needs `__array__` to look at its caller, since SciPy
gives way only to an opaque object. It now looks for the public method, and not for a private module's name.

## Imports

JAX gives `dot` of `float32` and `int32` XLA's dtype, and the rule had NumPy's. Every imported operation's result is now
compared with the framework's declared dtype, and JAX's shape, so another such rule would be a refusal.

## Cost

Tracing `tidewell` went from 0.38 s to 0.48 s of processor time (best of seven, on a loaded 32-core machine), for the
same graph file. The profile shows no single cause: each array has three more fields, and a loop's state is copied.
