# A sweep's cases had the model of another moment

- **Found by** an independent tester (a model), with `torch_sweep_gives_all_cases_the_last_weights`.
- **Symptom.** A generator that loaded a checkpoint for each case gave all of them the last. With a `shared` JAX model, a changed global went unnoticed.
- **Cause.** The weights were added once, uncopied, and a shared model was traced once.
- **Fix.** Each case of a generator takes its own copy of weights that differ, and checks its models.
- **Test.** `test_each_case_of_a_generator_has_the_model_of_its_time`, in `tests/frameworks/test_torch_changes.py`; `test_a_generator_may_change_what_a_shared_model_does`.
- **Cost.** A trace for each case of a generator. A list still costs one.

A test required one trace for a generator with a shared model, and now requires one for each case. Tracing only before and after the generator would miss a setting that is put back.
