# A record of another class ran the imported class's methods

- **Found by** an independent tester (a model), with `torch_model_argument_is_not_checked`.
- **Symptom.** A Cauchy kernel gave the Gaussian's value.
- **Cause.** `from_torch` noted no classes.
- **Fix.** It notes them as `trace` does, and imports again with the run's models.
- **Test.** `test_a_model_among_the_arguments_is_imported_again`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** One import for a submission with such an argument.
