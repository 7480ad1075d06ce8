# A scatter whose indices had a computed shape raised PyTorch's own error

- **Symptom.** `x.scatter_add(0, target[mask], ...)` raised `GuardOnDataDependentSymNode`, not `ls.Invalid`.
- **Cause.** Only results' shapes were checked, and this rule reads an operand's.
- **Fix.** Any rule that meets such a shape counts as unsupported, and is named with the others.
- **Test.** A case among the refusals of `tests/frameworks/test_torch_programs.py`.
