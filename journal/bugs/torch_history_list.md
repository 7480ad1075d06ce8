# A history was taken for a log, and a note for state

- **Found by** an independent tester (a model), with `torch_history_list_is_taken_for_a_log` and `torch_sound_programs_are_now_refused`.
- **Symptom.** A multistep method always took its first step. A module that noted its last duration was refused.
- **Cause.** The import judged by where a value was stored, not by whether it was read.
- **Fix.** A further export makes a much later call. Lists that grow have 25,199 unusable entries, and modules' changing numbers can only be added to. It must compute what the first does.
- **Test.** `test_state_that_a_run_would_not_keep_is_refused` and `test_caches_and_notes_are_no_state`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** One more export at the import of such a model.

Refusing every read of the list would refuse a hook's `features[-1]`. A test for one exact length, as `len(past) == 7`, was [mended later](torch_counts_of_calls.md).
