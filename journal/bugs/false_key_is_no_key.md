# A key of 0 or an empty key was no key

- **Found by** an independent tester (a model). Script: false_key_is_no_key.py.
- **Showed as** new runs at each retry of `sweep(key=0)` and of `loomsplit submit --key ""`.
- **Cause.** Both took any false value for none.
- **Fix.** Only `None` is no key, and the command line refuses an empty one, as Python does.
- **Tests.** `test_a_key_of_0_is_a_key_and_an_empty_one_is_refused`.
- **Cost.** None.
