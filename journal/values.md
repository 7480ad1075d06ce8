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

## Sparse entries in SciPy's order

A COO or CSC argument becomes CSR, so weights in the caller's order landed on other entries.

| Option | Verdict |
| --- | --- |
| Refuse `data` for those formats | Breaks `A.with_data(f(A.data))` for whatever `mmread` gives, which was right |
| Keep the format in the graph | Changes the released inputs, and products would scatter |
| Always take a permutation as an input | A gather in every program, also for CSR |
| Take it only if the function looks at the entries | Chosen. Products and arithmetic stay on the stored order |

The last leaves a graph that was traced with CSR and is given COO later. The file notes that the order matters, and that
matrix is refused.

A sum of arguments has room for both terms' entries. The spares used to repeat real cells with a zero, so `with_data` filled
them and `0 * inf` gave NaN. Masking each product costs a pass, and an extra column of zeros spoils the halos. They now lie
after `indptr[-1]`, as SciPy's own unused room does, so no product reads them and `indptr` is SciPy's. At first `data` showed
the spares as zeros, and an independent check got 0 from `(A + B).data.min()` where SciPy gives 3. Now a function that looks at a sum's
entries takes their number from the examples, and the run checks it, and that none cancelled. That refuses some later patterns, but only
for such functions.

A cell that cancels stays stored, and gave NaN times an infinity. Skipping zeros in the kernels would cost every packed product a
comparison, and pointing the cell at another column would make the indices depend on floats, so that the vector gathers. A matrix
that may have such gaps now checks that no infinity or NaN is in a column that has one. That reads 9 bytes a row and sends nothing. A loop
carries only the entries, so there any zero counts as a gap, and a body that first makes its state a sum is traced twice.

`M *= c` could have changed the matrix under all its names, but not across a loop's iterations, so it is refused as for arrays.
A bool COO matrix with a repeated entry is refused because SciPy itself gives 2 in a product and 1 after `tocsr()`.

`abs`, `power` and a change of dtype sort and merge the entries in SciPy, and a sum of unsorted matrices comes in the order of a linked
list. A function that then takes the entries checks that there was nothing to sort. For COO it is refused: SciPy 1.10 sorts by columns and
1.17 by rows, and both skip that if a hidden flag is set.

For `shard_map`, JAX's `vmap` rule for `all_to_all` broadcasts a shared block to a wrong shape, and that for `psum_scatter` takes one
axis. Both are now written with `all_gather`, `psum` and `axis_index`, and every result's shape is checked against the jaxpr's.
`ppermute` sorts its devices into the mesh's order when JAX lowers it, unlike `axis_index`, and the import follows that.
