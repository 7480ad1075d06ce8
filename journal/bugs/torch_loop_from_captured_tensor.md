# A loop that started from a tensor that it also read was refused

- **Found by** an independent tester (a model), with `torch_loop_from_captured_tensor_is_refused`.
- **Symptom.** Conjugate gradient with `r = p = b` gave "cond_fn might be aliasing".
- **Cause.** `run_decompositions` rejects a loop whose operands share memory.
- **Fix.** Such a start is cloned first.
- **Test.** The cases "a loop from" in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None.
