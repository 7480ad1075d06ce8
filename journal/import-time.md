# The time of a PyTorch import

**Problem.** Decoding 128 prompts in four lengths with a Llama of 30 layers took 880 s, of which 807 were imports. Converting and rehearsing take about 1 s of an import, so that is the floor. The rest is PyTorch's export.

## Exporting once

- [tqdm's thread passed for the model's state](bugs/torch_tqdms_thread_taken_for_state.md), which cost four more exports, with seven calls in them. A tool's own thread isn't searched now.
- `graph.weights` exported again, to refuse a model that had changed. Dropping that check would let `eval()` pass unnoticed before an upload. So the import keeps a snapshot of all that the model's variables reach, and `graph.weights` exports only if that differs.
  A change in a file or in a library's settings doesn't show there. A run that passes all the weights gets the imported program in any case. A run that leaves one out, and a pickle, are still checked by an export.

## A quicker export

Processor seconds for a beam search over 6 layers, at its second shape. Each is one run on a busy machine, and two runs with all changes differ by 1 s.

| Change | Without only this | Verdict |
| --- | --- | --- |
| All five | 5.9, 6.9 | With none, 12.1 |
| Static sizes in a loop's body. An export has Dynamo give each size a symbol. | 10.1 | Kept |
| Decomposing each distinct operation once | 7.6 | Kept. At 30 layers that step takes 3 s in place of 25. |
| No Python source for graphs that are only read | 6.4 | Kept. It is within the noise here, but was 14% of a profile. |
| A loop's result types from its graph, in place of running the body on fakes | 6.5 | Dropped: within the noise, and it replaced one of PyTorch's rules. |
| No garbage collection | 5.2 | Dropped: no gain. |

`_from_torch/repeats.py` has PyTorch decompose one sample of each operation, by its operands' shapes, dtypes and strides, and copies the result to every place.
A write is allowed only to memory that nothing else shows afterwards. Any other program, or one with computed sizes, goes through `run_decompositions` as before.
It was first used only where operations repeat three times. But then one call and two calls of a program could take different paths, whose graphs may differ in their views, and the test for state compares those.

At 30 layers, side by side and once each, a first import takes 36 s where it took 76, and its graph has the same bytes. A second shape takes 33 s.

**The target is missed.** Four shapes still take over two minutes, which is longer than PyTorch's whole decoding. The whole evaluation wasn't timed again.

**Next.** Of those 33 s, 19 are Dynamo's tracing of the loop's body and the export's retracing of it, and 7 the rest of the export. Tracing a body without Dynamo would save most of the 19, but its refusals of writes and aliases, and a rehearsal of bodies, would have to be written here. One export for all lengths needs symbolic sizes in the rules.
