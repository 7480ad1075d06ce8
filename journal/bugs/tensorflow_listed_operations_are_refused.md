# `from_tensorflow` refuses operations of kinds that its manual lists (open)

- **Found by** an independent tester (a model), with `tensorflow_listed_operations_are_refused`.
- **Symptom.** `ls.Invalid` names the operation, and no value is wrong. The README's known issues list them.
- **Cause.** Most have no rule. The gradient of a slice with a computed start is a `Pad` with computed widths, whose sum the importer doesn't know to be static. That of `einsum("ii")` repeats an output's label.
- **No fix was tried.** Each would be a new rule, with its own special values to match.
- **Test.** `test_tensorflow_operations_of_listed_kinds_are_refused`, expected to fail.
