# PyTorch code could tell that it was being exported

- **Found by** an independent tester (a model).
- **Symptom.** `type(x) is torch.Tensor` and `isinstance(x.item(), int)` were false, so the graph took another path.
- **Cause.** The export passes fake tensors and symbols. `isinstance` was replaced only at the first `item()`, after Python had fetched it.
- **Fix,** in part. During the call, the user's own files get an `isinstance` that answers as in an eager call. Dynamo gets the real one.
- **Test.** `test_isinstance_answers_as_in_an_eager_call`, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None that a user sees.

That left the following. [A rehearsal](../rehearsing.md) now refuses tests of `type(x)` and `x.__class__` (`test_torch_rehearsal.py`), and the others give a value of PyTorch's own.

- `type(x)`. A stand-in for `type` was tried and undone: `type(cls) is type` and `{type: 2}[type(cls)]` can't both hold with it, so it gave new wrong values (`disguised_type_is_not_type`, by another independent tester, a model).
- `x.__class__` and `torch.compiler.is_exporting()`. PyTorch and libraries ask these in order to be exportable at all.
- A user's `ExportedProgram` with [`min` for `max`](torch_max_becomes_min.md). PyTorch's own call of it gives the same wrong value. The attempt was to find the slip in the nodes' stack traces. But `y / max(len(y), 1)` is left as a division by 1, with a trace of generated code that says `sym_min`, so nothing tells it from a real `min`. An export with `strict=True` was right.
