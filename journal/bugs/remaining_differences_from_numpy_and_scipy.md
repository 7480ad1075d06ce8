# An infinity times a zero that SciPy stores (open)

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Shows as** the product of `A.tocsr()`, where SciPy's own has NaN: an infinity or NaN meets a DIA matrix's zeros, or COO repeats of two signs that the traced matrix lacked.
- **Cause.** Every matrix becomes compressed rows on its way in, without those entries.
- **Considered, and not built.** Failing on every such `x` would stop loops that meet a NaN and then retry with a shorter step, on the ordinary stencils that `diags` makes. They are right today.
  Giving SciPy's NaN needs a second pattern as an input, whose size isn't known while tracing for COO, and a second product. Keeping the zeros in the one pattern would make `A.tocsr() @ x` and `ilu` differ instead.
- **Tests,** expected to fail: `tests/known_issues/test_numpy_and_scipy.py`.
