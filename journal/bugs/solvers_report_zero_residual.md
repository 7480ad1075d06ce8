# The linear solvers reported a residual of zero

- **Found by** an independent tester (a model). Script: `solvers_report_zero_residual.py`.
- **How it showed.** In `float32`, with boundary values held by a penalty of 1e30, all four solvers said `converged` with a residual of 0 where it was up to 2e7.
- **Cause.** The residual was divided by `b`'s greatest element before it was squared, so the squares underflowed. The methods also squared `A`'s products, so a `float32` matrix with entries near 1e20 or 1e-22 broke them.
- **Fix.** Each residual is scaled by its own power of two, and sizes and tolerances are kept in `float64`. Each cycle scales `A` and `M` by powers of two that keep its vectors near length 1.
  A cycle ends once its recurrence has fallen by `eps`, and the solve gives up only after three cycles with no new least residual. `chebyshev` scales its lengths too.
  A search of 300 singular 3-by-3 systems then found up to four that a variant called solved, since the residual of a huge `x` had rounded to zero. So the last residual is measured again, from `x`'s leading and trailing digits apart, and must agree.
- **Test.** `tests/python/test_solver_scales.py`: every variant, in both precisions, over units and penalties, judged in a wider type.
- **Cost.** A solve has three more products with `A` and one with `M`, and each cycle up to two more maxima over all workers. Each product is multiplied by a scalar. Powers of two round nothing, so a solve that needs no new rule takes the same steps.
  A solve with a tolerance under `eps`, such as `rtol=0`, now stops sooner.
- **Tried first.** Dropping the division by `b`'s greatest element changed the last bits, and with them CG's iterations on two stiff matrices by 2%. So its digits are still divided by.
  Without the floor of `eps`, GMRES went on into its own rounding and gave NaN with penalties.
- **Limit.** A tolerance below the last bit of a penalty's row of `b` can be met only by luck, and the run then fails.
- **Further finds,** by an independent tester (a model). In `penalty_hides_a_singular_solve`, the second measurement was excused up to `eps` of all of `b`, which a penalty makes huge. Each row now excuses only its own rounding (`test_a_penalty_hides_no_singular_part`).
  `penalty_recipe_fails_by_luck` shows the limit above. It is no regression: for five penalties from 1e10 to 1e30, release 0.2.0 fails on the same two, with the same residuals.
  Nor can it be mended: with 1e16, the products of neighbouring numbers lie 36 apart and `b`'s 32, so a tenth of the held rows have no `x` that meets them. Saying `converged` would bring this bug back.
  The error now names the cause and the cure, where it blamed `A`. The test that asked for `converged` gave way to `test_a_tolerance_that_no_x_can_meet_fails_and_names_the_penalty`, which shows both.
