# Maps, and programs that compose

## The problem

In `ignition`, most cells take one substep and a few take hundreds. As one loop over whole arrays, every cell paid for the slowest: 50 times Numba's time. And an imported gradient couldn't be used inside a traced program.

## One reader for three features

Calling a graph, `vmap` and `map` all read traced nodes and trace them again (`_program/steps.py`). So none needs a rule for any Python function, and closures, complex numbers and sparse matrices work unasked.

| For `map` | Outcome |
| --- | --- |
| Whole arrays that are compacted now and then | Not built. Each compaction is an exchange among all workers, and each iteration a sum. |
| Machine code for the body | Not built. It would be a second generator, for scalars with branches, and need an interpreter beside it. |
| **One operation whose body is a graph, run for up to 2,048 rows at a time** | Taken. Rows that leave a loop are moved out, and each step is an ordinary kernel on those that remain. |

Which row fails first depends on which rows go together. So that number is an attribute, and pieces start at its multiples.

`vmap` has rules for the common operations, and hands any other to `map`. Unlike JAX, it keeps a loop's counter single even where rows stop at different times, so GMRES on many right sides still writes its basis in place.

## Speed

On 3 busy cores `ignition` takes 0.21 s, against Numba's 0.075. Storing and fetching the result are 0.06 s of that, and the table's bisection is the largest step.
