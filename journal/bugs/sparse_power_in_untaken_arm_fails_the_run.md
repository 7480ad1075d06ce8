# A sparse power failed in an untaken arm

- **Found by** an independent tester (a model). Script: sparse_power_in_untaken_arm_fails_the_run.py.
- **Showed as** a failed run, for the negative exponent that its `cond` guarded against.
- **Cause.** Work on a matrix's entries is traced before the open branches, and an integer power can fail by itself.
- **Fix.** The exponent is clamped there, and checked where the user wrote it.
- **Test.** `test_a_negative_power_of_integers_fails_only_where_it_is_taken`.
- **Cost.** One check.
