# A guess could be worse than none

- **Showed as** several times the iterations, or a failure on a singular system.
- **Cause.** Every guess was kept, and a huge one's rounding exceeds the tolerance.
- **Fix.** It is dropped if zero has a smaller residual and less energy.
- **Test.** `test_a_guess_that_is_worse_than_none_is_dropped`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
