# A kept view of a weight didn't follow a run's weights

- **Found by** an independent tester (a model), with `torch_view_of_weight_stays_old`.
- **Symptom.** A passed checkpoint was mixed with the old `weight.detach().T`.
- **Cause.** The view became a constant. Two exports agree on that.
- **Fix.** A constant that overlaps a weight is refused.
- **Test.** The last case of `test_state_that_a_run_would_not_keep_is_refused`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** Such a model must take its view in `forward`.
