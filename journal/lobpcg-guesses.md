# `lobpcg` and its guess

The iteration stays in any invariant subspace that holds its start, and a small residual says nothing about what lies outside. So a guess with a symmetry, or a sweep's last vectors, gave later eigenvalues as converged ([the bug](bugs/lobpcg_misses_what_its_guess_lacks.md)).
Only a search from noise can find what a guess lacks. The question was how to pay least for it.

## Options

Only the last was built. The others fell to these arguments.

| Option | Why not |
| --- | --- |
| Add a little noise to the guess | A share `d` of noise gives the missing vector `d / sqrt(n)`, and a residual of that times the gap. Just past a crossing that is within the tolerance, and in `float32` it mostly is. |
| Spare columns of noise | One that finds a missing vector pushes out a converged one, and then searches no more. So two missing vectors, or a double eigenvalue, need rounds. |
| Check with one more vector of LOBPCG | It has no sound point at which to stop. For the identity with one dip in a million rows, noise already has a tiny residual. |
| Always start from noise | A guess saves nothing. |
| **Check with conjugate gradients** | Chosen. |

By Courant and Fischer, nothing was missed if `A - s B` is definite on the vectors orthogonal to the result, where `s` is the last eigenvalue less its tolerance. Conjugate gradients on noise show that, with the user's preconditioner: see `_definiteness.py`.
If the check meets a negative curvature, or uses half of the iterations that are left, the solve starts again from noise. So a false alarm costs only time. The noise has fixed keys, so the bits don't depend on the workers.

A random guess, the usual kind, would pay for the check and gain nothing. But a guess can look random and have a symmetry. So one whose residual is over half that of noise, and whose eigenvalues are no better than luck allows, is replaced by noise, which needs no check.

## Results

On 100 problems of 256 rows (ten kinds of matrix, both precisions, 1 to 17 pairs, either end, with `B`, `M` or `Y`), with 11 guesses each, 8 of them misleading:

| | Right | Wrong, yet converged | Gave up |
| --- | --- | --- | --- |
| 0.4.1 | 701 | 394 | 5 |
| Now | 1,097 | 0 | 3 |

A plate of 10,000 rows in `float64`, whose stiffness goes 1.5, 1.5, 1.51, 1.7, 4. Each step takes the last one's vectors. These are iterations, with seconds on one core, from one run each:

| Pairs | | From noise | Exact guess | 1.51 | 1.7 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.1 | 624 (0.52) | 0 (0.01) | 59 (0.06) | 100 (0.10) | 135 (0.12) |
| | Now | 440 (0.40) | 283 (0.06) | 342 (0.12) | 390 (0.15) | 456 (0.18) |
| 3 | 0.4.1 | 625 (1.60) | 0 (0.01) | 54 (0.14) | 100 (0.24) | Wrong |
| | Now | 466 (1.30) | 97 (0.07) | 153 (0.21) | 199 (0.30) | 880 (2.36) |
| 3, with `amg` | 0.4.1 | 16 (0.29) | 0 (0.08) | 5 (0.15) | 7 (0.16) | 29 (0.47) |
| | Now | 17 (0.39) | 5 (0.14) | 10 (0.18) | 12 (0.24) | 37 (0.50) |
| 10 | 0.4.1 | 803 (5.65) | 0 (0.02) | 92 (0.79) | 108 (0.66) | 388 (2.75) |
| | Now | 629 (4.19) | 38 (0.11) | 134 (0.71) | 143 (0.79) | 388 (2.56) |
| 32, filtered | 0.4.1 | 7 (0.59) | 0 (0.04) | 4 (0.31) | 7 (0.62) | 8 (0.71) |
| | Now | 7 (0.60) | 11 (0.33) | 15 (0.53) | 20 (0.85) | 22 (0.99) |

The first column differs only by the luck of another start. A crossing costs about two solves. Where the filters apply, only a very good guess is now quicker than noise.

An independent reader tried 1,122 more guesses, over scales, clusters, `B`, `M` and `Y`: 1,090 were right, 32 gave up after 1,500 iterations, and none was wrong. Sweeps in `scan` and `vmap` were right too.

Random guesses converge as often as before. These are the same 320 problems of 256 rows, with at most 1,500 iterations. Most of those never accepted are beams in `float32`.

| | Right | Right, but never accepted | Wrong, yet converged |
| --- | --- | --- | --- |
| 0.4.1 | 302 | 14 | 0 |
| Rough by the residual alone | 305 | 11 | 0 |
| Now | 303 | 13 | 0 |

## A `tol` that noise meets

With one eigenvalue of 0.5 among 200,000 of 1, noise has a residual of 0.0013. These are the least eigenvalues that were reported:

| `tol` | Ours, from either guess | SciPy 1.10, from a random guess | SciPy, from another eigenvector |
| --- | --- | --- | --- |
| 1e-2 | 1 | 1 | 1 |
| 1e-3 | 0.5 | 1 | 1 |
| 1e-4 | 0.5 | 0.5 | 1 |
| Default | 0.5 | 1 | 1 |

The first row is no wrong answer. The manual defines `tol` as a bound on each residual's norm, and that holds: the pair is exact for a matrix within `tol` of `A`. SciPy stops by the same rule and gives the same value, and the guess plays no part.
Promising more would need the check after every start from noise, which costs a tenth to a half of a solve, for callers who asked for a rough answer. `test_a_tol_that_noise_meets_bounds_only_the_residual_as_in_scipy` asks SciPy.

## What remains

- Calls with `maxiter=1` that pass on their vectors stall if one step gains less than luck, as for the least eigenvalues of `diag(1 / i)`. With `maxiter=3` they didn't. Such short calls never report convergence, since the check doesn't fit.

## What failed

- The check first took its factors from line searches and explicit conjugation, to bear preconditioners that vary. Beside a cluster of zeros it stalled, for 1,528 iterations where noise took 25. The textbook's factors took 36.
- A wider margin for zeros, alone, didn't end that stall: one such case still took 1,121.
- Judging a guess by its residual alone [threw good ones away](bugs/lobpcg_discards_a_good_guess.md).
- `test_lobpcg_stays_converged_if_maxiter_cuts_the_extra_cycle_short` first took another seed, but from 12 random starts it gave the same results without the guard. Half of those fail it with no fault, as 2 did in 0.4.1:
  the first cycle's residual isn't monotonic, so it can cross the limit twice. The test now builds a start whose extra cycle does harm, and fails without either half of the guard.
