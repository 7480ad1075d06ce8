# A loop that asked for strides was told the contiguous ones

- **Found by** a model, while it wrote the importer.
- **Symptom.** `x.is_contiguous()` in a body was true for a transposed input.
- **Cause.** Dynamo answers such a question, and leaves no node.
- **Fix.** The question is noted, and every input must then have the imported strides.
- **Test.** The case "a question in a loop" in `tests/frameworks/test_torch_memory.py`.
- **Cost.** Such a program takes only contiguous inputs.
