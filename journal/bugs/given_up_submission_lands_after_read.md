# A given-up submission lands after a read

- **Found by** an independent tester (a model). Script: given_up_submission_lands_after_read.py.
- **Shows as** a run that appears after `loomsplit submit` gave up with exit code 5, and a later `loomsplit list` showed none.
- **Cause.** Only a change or `DELETE /v1/lease` voids a lost try, and only the process that gave up sends that.
- **Not changed:** the docs say that such a run may exist, and a key makes a retry safe. It has no test.
