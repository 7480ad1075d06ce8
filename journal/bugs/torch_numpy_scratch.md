# A reused NumPy array had its last value at every use

- **Found by** an independent tester (a model), with `torch_numpy_scratch_array_has_last_value`.
- **Symptom.** A mask that grew in a Python loop was full in every step.
- **Cause.** The export's constants shared the array, and were read at the end.
- **Fix.** Each gets the bytes of its first use. A change between two uses, or a write through the tensor, is refused.
- **Test.** The cases of scratch in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** Two copies of such an array during an import, and a comparison at each use.

Copying when the tensor is made would be wrong for an array that is filled after `from_numpy`.
