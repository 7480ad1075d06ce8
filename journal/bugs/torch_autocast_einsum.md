# `einsum` under autocast had another dtype

- **Found by** an independent tester (a model), with `torch_autocast_einsum_has_another_dtype`.
- **Symptom.** It gave `float32` for `bfloat16`.
- **Cause.** The casts lie within the operation, and decomposing it loses them.
- **Fix.** An operation whose dtype differs without autocast gets its operands cast.
- **Test.** The cases of autocast in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None.
