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

## Large rows

An LDPC decoder maps a loop over frames of 2,304 bits, and was 3.7 times slower than scalar C++. Its profile blamed `min` and `argmin` over six elements, and I expected a missing rule for short axes.
But those are unrolled already, in tapes, and a map's body had no tape: each of its operations was a kernel that passed over its arrays.

Now the straight parts of a body become tapes, if their operations have 128 elements on average (`tape/map_bodies.cpp`). One row goes through the whole tape.
If anything fails, the plain kernels run that part again, so the same row fails first. The reference still runs only those.

| Option | Microseconds for an iteration of a frame, on a busy core | Verdict |
| --- | --- | --- |
| A kernel for each operation | 170 | |
| Scalar C++; with 16 frames in a vector | 39; 9 | |
| **Tapes,** timed on one frame outside a map | 30 | Kept |
| Also [permutations for spaced floats among 64-bit lanes](alternatives/spaced-floats-in-wide-lanes.patch) | 30 to 37 | No gain |
| Rows side by side in the last axis, unfused | About 57, by its bytes | Not built |

Lookups take 11 of the 30, and generated loops 18. `argmin` and sums of booleans are `int64`, so those loops have 8 lanes.

On three cores of an overloaded machine, 1,536 frames took 0.32, 0.17 and 0.20 s, by turns with 1.36, 0.81 and 0.72 before, and 0.29, 0.24 and 0.21 in scalar C++. **That misses the target of three times its rate.**

**Next.** Three times scalar C++ needs both fusion and frames side by side, so that a lookup moves a whole vector: `vmap` over 16 rows within the map, with that axis last.
