# A good guess with a huge null vector isn't improved (open)

- **Shows as** a singular system that doesn't converge from `x + 1e12`, though it does from zero. The failure is reported.
- **Cause.** The guess is better than zero, so it is kept, but its last digit is larger than the correction that is needed.
- **A fix** would start again from zero once the restarts stall. That needs a further stage in every solve with a guess.
- **Test.** `test_a_huge_null_vector_in_a_good_guess_keeps_a_singular_system_unsolved`, in `tests/known_issues/test_numpy_and_scipy.py`, is expected to fail.
