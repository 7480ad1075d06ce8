# A copy became an alias after a write

- **Found by** an independent tester (a model), with `torch_contiguous_copy_becomes_an_alias`.
- **Symptom.** After `d.masked_fill_(...)` on a transposed tensor, a write to `d.contiguous()` changed `d`.
- **Cause.** Decomposing replaces the written tensor by a result with other strides.
- **Fix.** A write with an operand that isn't contiguous goes to a clone, which `copy_` puts back.
- **Test.** The last test of `tests/frameworks/test_torch_memory.py`.
- **Cost.** Two more nodes in the export for each such write.
