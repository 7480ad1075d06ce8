# A repeated key was refused for its own run's output

- **Found by** an independent tester (a model), with `repeated_key_refused_for_its_own_output`.
- **Symptom.** Of several clients with one key, the later got "it exists already".
- **Cause.** The key was looked up only before the slow check of the path.
- **Fix.** It is looked up again if that check fails, and the scheduler then decides.
- **Test.** `test_the_key_decides_before_an_output_that_was_taken_meanwhile`, in `tests/cluster/test_quota_and_keys.py`.
- **Cost.** None.
