# PyTorch code could tell that it was being exported

- **Found by** an independent tester (a model).
- **Symptom.** `type(x) is torch.Tensor` and `isinstance(x.item(), int)` were false, so the graph took another path.
- **Cause.** The export passes fake tensors and symbols. `isinstance` was replaced only at the first `item()`, after Python had fetched it.
- **Fix.** During the call, the user's own files get a `type` and an `isinstance` that answer as in an eager call. Dynamo gets the real ones.
- **Test.** `test_type_and_isinstance_answer_as_in_an_eager_call`, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None that a user sees.

**Still open,** with tests in `test_torch_known_issues.py`:

- `x.__class__`, `type` in installed packages, and `torch.compiler.is_exporting()`. PyTorch and libraries ask these in order to be exportable at all.
- A user's `ExportedProgram` with [`min` for `max`](torch_max_becomes_min.md). PyTorch's own call of it gives the same wrong value. The attempt was to find the slip in the nodes' stack traces. But `y / max(len(y), 1)` is left as a division by 1, with a trace of generated code that says `sym_min`, so nothing tells it from a real `min`. An export with `strict=True` was right.
