# Checking a model by tracing again

A graph holds what a model's methods and static parts did while it was traced. A run that is given another model, or the same one after a setting has changed, would silently compute the old one.

Release 0.3.0 predicted that by fingerprints: it hashed code, closures, the globals that bytecode named, modules' files and the environment. Each independent search found another way round it (an installed package, a `string.Template`, a constructor reached through a variable), and another false alarm (a cache that had grown). `ls.trace` didn't look at globals at all, and passed any class of the same name.

## The rule

A submission that passes a model calls the function again, and the two graphs must compute alike. Everything else calls nothing. The result is the function's own by construction, even where `jit`'s cache is stale.

| Choice | Why |
| --- | --- |
| Compare Loomsplit's graphs (`graph/comparison.cpp`), not jaxprs | One comparison serves `trace` and `from_jax`, and a file needs no second description. A jaxpr's text leaves out long constants, and its parameters hold Python objects |
| Hash each value by how it is computed | Files differ in source lines and nodes' numbers |
| Put the run's classes around the examples' leaves | Otherwise an upload, a Python scalar or another sparse format would change the program |
| A record with only fields is data | Most are. They cost nothing, and work from any file |
| The result takes the second trace's classes | A static field that the program ignores, such as a name, may now differ between runs |
| A sweep over a list traces once for each set of static parts, by identity | Nothing can change between its cases. A generator can change anything, so each of its cases with a model is traced |
| A file needs `function=` | Looking a function up by a name in the file would let a graph from anyone call code. A pickle is trusted anyway, so it carries the function. A process remembers those of the last 16 graphs that it saved, and a pytree with only JAX's and Equinox's code is compared by value |

## Costs

Processor time on a busy machine, the range of three alternate runs:

| | 0.3.0 | Now |
| --- | --- | --- |
| Import beside a global table of 400,000 texts | 1.5 to 1.6 s | 0.005 s or less |
| Import beside 100,000 named tuples | 36 to 40 s | 0.003 s or less |
| Checking a small MLP for a run | 0.001 to 0.002 s | 0.010 to 0.013 s |
| Checking one of 100 layers | 0.010 to 0.024 s | 0.30 to 0.33 s |

So a submission with a model costs one import. A function that draws constants, or reads a file that has been closed, is refused with a model, and runs with arrays by name.

## Wrong guesses

- **That old files could be compared as they are.** Release 0.2.0 spelled `maximum` without the rule for zeros, so its MLP differed. Given a model and its function, a file of an earlier release is now replaced by the new trace. Its own check of `NAME.__static__` is passed with the constant that it holds, so by names it runs unchanged. A later change in how an operation is spelled will need the same.
- **That all fingerprints could go.** Two classes from one factory give the same graph, so a file's result could get the wrong methods, and a loop couldn't tell its state's class from a twin. `_nests/likeness.py` remains for that. It is equality by value, reads no bytecode, and errs towards "different", which gives a plain record.
- **That the check of the arrays covers a model's structure.** At first the second trace took only classes from the run, and its lists, dicts and `None`s from the examples. An independent test added, dropped and reordered layers that have no arrays, and got the traced model's value each time. Now an argument that holds a model is traced as it is given. Refusing every reordered dict would have been shorter, but `jax.tree.map` sorts keys.
- **That equal pytree structures have equal classes.** JAX finds those of two registered dataclasses equal if their fields are.

## Weak types

Whether a weak example had decided a dtype was found by a second call, after which every random generator in the process was put back. Now one trace is searched for a dtype to which the example would give way. If there is one, runs must pass weak values, and a list that is indexed is refused for a tuple.
That alone would have caught every weak step counter beside `jax.random`, so `int32`, `uint32` and `uint64` count only where a cast outside `jax.random` joins them to the example's dtype.
A Python scalar keeps the example's weakness, whichever kind a run passes. JAX's own `lower(...).compile()` does the same, and a refusal would stop a run from taking the counter that the last one returned.
A list subclass that also acts as an array would have refused nothing, but `c * 2` has two meanings there. It wasn't built.

## JAX's versions

JAX 0.10.2 failed 152 of 784 tests, after `stack`, `unstack`, `stage` and `mul`'s `out_dtype` had been added: `shard_map` had renamed a parameter, `tridiagonal_solve` had gained one, `empty2` was new, and tracebacks end at `jit`. Those are mended.
So each minor version needs work, and the rules ignore parameters that they don't know. `from_jax` therefore takes only the versions that have been tested. 0.11 couldn't be installed. It lacks `jaxprs_in_params`, which is no longer used, and in 0.12's source `scan` has other parameters.
