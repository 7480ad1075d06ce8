# Unknown fields inside an input were ignored

- **Found by** an independent tester (a model). Script: unknown_input_field_is_ignored.py.
- **Showed as** a run that succeeded on other numbers than meant, given `"order": "F"`.
- **Cause.** Only the top of a body was checked.
- **Fix.** Each form of an input, each chunk and a cancel's body allow only their own fields.
- **Tests.** `test_a_wrong_submission_is_refused_with_its_cause`.
- **Cost.** A caller who passed a whole description as an input must drop its other fields, such as `name`.
