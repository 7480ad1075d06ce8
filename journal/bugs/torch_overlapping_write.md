# A write that read its own target differed

- **Found by** an independent tester (a model), with `torch_overlapping_write_is_not_refused`.
- **Symptom.** `y /= y[:, :1]` had NumPy's value, not PyTorch's.
- **Cause.** An export reads only old values, where a kernel meets its own results.
- **Fix.** It is refused, unless the two views are apart, or coincide in an operation that goes element by element.
- **Test.** The cases "also reads" and "writes apart" in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** With computed indices, views that aren't taken alike need a clone even if they never meet.
