# Hard systems for the Krylov solvers

## The problem

Systems like those of public bug reports against other solvers failed here. None gave a wrong `x` as converged. The kinds, with 0.4.1's results:

| Kind | 0.4.1 | SciPy | Now |
| --- | --- | --- | --- |
| GMRES with Jacobi, rows in different units (10 systems) | All stalled at over 0.96 of `b` | All solved, in 149 to 821 iterations | All solved, in 89 to 120 more than SciPy |
| CG, singular, least residual 0.5 or 0.9 of the tolerance (16) | 6 solved | The same 6 | All solved |
| Singular with no solution (16 for each solver) | Residuals of up to 1e103 times `b` | CG: up to 1e17 | CG and MINRES give the least residual. BiCGStab is mostly within twice that, and at worst 41 times. |
| BiCGStab whose first product is orthogonal to `b` (6) | None solved | None | 5; not a skew matrix |
| GMRES with an inner solver for `M` (16) | 5 solved | Not tried | All, in 15 to 108 iterations |
| A guess 1e12 times too large | 2.2 to 3 times the iterations, and none solved if singular | Not tried | As with no guess |
| `ilu`'s default 2 blocks on 43,200 rows of Stokes's equations | A zero pivot, or no convergence | | 1,786 iterations of GMRES, against 480 with one block |

## Straying: retrace, don't remember

Keeping the best iterate costs two more vectors of traffic in every iteration, and CG's best iterate isn't good enough: near the least residual its own lies several times above.
MINRES as a second stage would do, but doubles every CG graph and needs a positive `M`.

MINRES's iterate is a mean of CG's, with weights of 1 over the squared residuals. So it is the sum of CG's steps, each times the share of the weight that comes after it.
The first pass adds up the weights in one scalar. If the residual has risen 1e4 times above what they promise, and the result is no better than that, the same loop runs again and adds only those shares.
That works since runs repeat bit for bit. In a first pass every share is exactly 1, so no bit changes. BiCGStab uses the same. MINRES's residual never rises, so it marks where `A @ r` vanishes instead.

A first version chose between the old and the new state with `where`, which kept the old residual alive: 625 MiB a worker against 496, for 33 million points on 8. A branch that computed it again held a second product, with its exchanges. Now a cycle of no steps does that.
With `throw=True` the memory is what it was (528 MiB). With `throw=False` it is 592, for the best `x` and the residual that chooses it.

**CG's iteration** has the same operations on arrays, forecasts and bits. In `rehearse` on 16 machines its hops are the same in all three forms, and so are its packets, but for 1% more with `ilu` through hubs.
The forms with one sum first took 74 packets against 60, since the share was multiplied in after the gate. Now that is done beside the sum.
Microseconds an iteration in three turns, on three cores of a machine too busy to show a tenth:

| | Before | After |
| --- | --- | --- |
| 32 x 32 points | 1.38, 1.49, 1.48 | 1.43, 1.44, 2.45 |
| 64 x 64 | 4.2, 4.2, 3.9 | 4.5, 4.1, 5.1 |
| 2,048 x 2,048 | 6,700, 6,550, 5,920 | 5,320, 7,810, 3,500 |
| 490,000 rows, with Jacobi | 1,110, 990, 490 | 1,100, 1,060, 940 |

**CG at `maxiter` keeps its last iterate** unless the residual is 1e4 times the best. With a smooth `b` the residual lies above `b` for many iterations while the error falls, and a truncated Newton method would get steps of zero.
For the same reason a NaN in `A` or `M` still shows in `x`.

## Scaled rows

From the right, `A @ M` is similar to the unscaled operator by the rows' scales, and so far from normal that restarts stall. From the left the scales cancel, but those of columns don't.

- **Always from the left** changes every result, and the residual that it lowers isn't the one that the tolerance bounds.
- **A weighted norm** costs a vector in each iteration, and needs the entries.
- **Chosen: a second stage,** after three cycles that each gain under 1%. It costs those 90 iterations, and a longer graph.

Flexible GMRES is a stage in the same way, traced only if `M` is a user's function. It takes over after one cycle whose true residual isn't the promised one.

## The others

- **Chebyshev.** Ten Lanczos steps missed a lone eigenvalue of 40,000. The count now follows Kuczynski and Wozniakowski's bound. Gershgorin's bound caps the estimate, which scaled rows had inflated: those systems now take 29 to 229 iterations.
- **A guess** is dropped only if its energy is worse too. By the residual alone, an interpolated coarse solution would be dropped.
- **Constraints in another block** get an estimate of the Schur complement's diagonal. One block would converge four times as fast, but on one worker, and tracing can't tell a saddle point whose corner is stored.

## Next

- A good guess plus a huge null vector (1e12 times) still fails on a singular system, since rounding hides the residual. Starting again from zero would mend it.
- A singular system with no solution still uses all of `maxiter` in CG and BiCGStab.
- Blocks that follow the graph, and not the rows' order, would keep constraints with their unknowns.
