# A carried sparse pattern was called leaked

- **Found by** an independent tester (a model). Script: carried_sparse_pattern_is_called_leaked.py.
- **Showed as** a refusal of a loop whose condition and body both made a matrix of carried indices.
- **Cause.** The body was given what the condition had worked out from the same params, and can't see that.
- **Fix.** A condition shares such work only with itself.
- **Test.** `test_a_condition_and_its_body_may_both_use_a_carried_pattern`.
- **Cost.** That work is done in both.
