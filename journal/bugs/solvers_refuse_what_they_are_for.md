# Solvers refused or gave up on problems that they are said to take

All were found by an independent tester (a model), and all failed loudly. Their tests are the last four of `tests/python/test_solvers.py`.

| Script | How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- | --- |
| `ilu_refuses_newton_jacobian.py` | `ilu(A + D)` with a computed `D` was refused from 40,000 rows. | Every sum and transpose claimed to know its example's cells. | One does only if its terms do, so the blocks take their other bound. | None |
| `minres_with_ilu_breaks_down.py` | `minres` broke down on a saddle point's matrix. | The definite form kept each pivot's sign, so it was indefinite. | For `minres`, `ilu` factors the positive rows and the negated others apart. The latter gain the Schur complement's diagonal. | One more pass over the entries at set-up. A positive diagonal gives the same factors. |
| `multigrid_refuses_complex_levels.py` | A complex coarsest level of up to 200 rows was refused. | `pinv` is real. | It takes the pseudoinverse of the equivalent real matrix. | None |
| `solvers_give_up_where_others_converge.py` | Pipelined CG gave up on 40 eigenvalues over ten decades. `lobpcg` ran out of iterations on 90,000 rows. | Its recurrences drift faster than it gains. `maxiter` was 1,000. | Classic CG finishes a pipelined solve that stalls or is overdue. `maxiter` is 10,000. | A pipelined solve's graph has a second pair of loops. |

More patience alone didn't mend pipelined CG: its residual rose with each of ten cycles. Handing over only at a stall passed or failed by the matrix's last bits, since one cycle could use up `maxiter`.
