# A sweep of over 100 cases began before it had checked them all

- **Found by** an independent tester (a model), with `sweep_with_files_submits_before_checking` and `long_sweep_submits_before_checking_outputs`.
- **Symptom.** 100 runs started though case 120 had a taken output or a missing file.
- **Cause.** Only the cluster looks at files, and it saw 100 cases at a time.
- **Fix.** The client first sends the later cases to `POST /v1/sweeps/check`.
- **Test.** `test_a_long_sweep_submits_nothing_if_a_late_case_is_wrong`, in `tests/cluster/test_quota_and_keys.py`.
- **Cost.** Those files' headers and paths are looked at twice. The check reads no values, so damage or a change inside a late case's file still gives `SweepRefused`.
