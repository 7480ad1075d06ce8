# `torch.vmap` and `jvp` were refused

- **Found by** an independent tester (a model), with `torch_vmap_is_refused`.
- **Symptom.** "PyTorch can't export it", though it can.
- **Cause.** The search for layouts asked functorch's wrappers for their storage.
- **Fix.** It unwraps them.
- **Test.** The cases `vmap` and `jvp` in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None.
