# BiCGStab repeated a breakdown in its first step

- **Showed as** a failed solve of a saddle point whose constraints alone have a right side.
- **Cause.** Each new start took the same residual for its shadow.
- **Fix.** After a cycle that gains nothing, the shadow has noise.
- **Test.** `test_bicgstab_outlives_a_breakdown_in_its_first_step`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
