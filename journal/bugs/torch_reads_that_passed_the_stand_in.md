# A count was read as a text, under `except`, or where nothing watched

- **Found by** an independent tester (a model).
- **Symptom.** Each run repeated the first call if a count was read as a text or under `except Exception`, or lay under a key that starts with `__`, in an object's class, in `os.environ`, in a `multiprocessing.Value` or in a progress bar's `n`. A library's `type()` of an `item()` was the export's, if the program also asserted on such numbers.
- **Cause.** A stand-in showed a read only by an error, and gave its text to anyone. The search skipped all keys like Dynamo's, and all tools. A rehearsal that raised was repeated with the export's symbols.
- **Fix.** [Caught errors are noted, texts are followed, and those places are watched](../rehearsing.md#reads-that-a-stand-ins-error-didnt-show). A rehearsal has only plain numbers, which meet the program's checks.
- **Tests.** In `tests/frameworks/`: `test_a_count_that_may_change_a_value_is_refused`, `test_state_is_refused_whatever_and_wherever_it_is`, `test_a_count_in_the_environment_is_refused_but_a_setting_is_not` and `test_a_test_of_a_tensors_type_is_refused`.
- **Cost.** A count's text needs the source, and can't be kept in an attribute. A call can't change `os.environ` each time.
