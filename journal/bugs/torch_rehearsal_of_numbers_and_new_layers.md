# A rehearsal passed any computed number, and refused a new layer

- **Found by** an independent tester (a model), before a release had rehearsals.
- **Symptom.** `x * (a if type(x) is torch.Tensor else b)`, with numbers from `item()`, gave the export's value. So did `type(a)` beside an `assert` on `a`. `nn.LayerNorm(3)(x)` within a call was refused, and such a layer could stay behind, full of NaN. A `torch.Generator` raised `AttributeError`.
- **Cause.** A symbol equalled everything, and the second try used the export's symbols. A new `Parameter` is made unseen, but its initialisation numbered it. Blanks were marked on the tensor, which a `Parameter` doesn't copy.
- **Fix.** A symbol's formula is evaluated on the numbers that were made up. No try uses the symbols. What came about unseen stays unknown. The mark is on the memory.
- **Test.** `tests/frameworks/test_torch_rehearsal.py`, and `test_a_layer_that_a_call_makes_is_not_left_without_data`.
