# Python's `max` computed `min` in PyTorch's loops

- **Found by** an independent tester (a model), with `torch_max_becomes_min_in_loops`.
- **Symptom.** `y.sum(0) / max(y.shape[0], 1)` gave 619.8 for 0.341. Outside loops, `max` of the tensors 1 and NaN gave NaN.
- **Cause.** The export replaces `max`, and Dynamo then asks whether the real one `is max`.
- **Fix.** Dynamo gets Python's own functions, and the rest ones that choose as Python does: see [exports-substitutions.md](../exports-substitutions.md).
- **Test.** The cases of `max` in `tests/frameworks/test_torch_substitutions.py`, and `test_a_random_program_has_the_eager_value`.
- **Cost.** In a body, `max` of two numbers fails the run on NaN, since their order is lost. A write that could reach an operand through the result is refused.
