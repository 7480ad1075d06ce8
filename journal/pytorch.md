# Importing from PyTorch

**Problem.** Beam search's models live in PyTorch, and could only be rewritten by hand.

## From `torch.export` to the common form

A wrapper module turns any call into one from tensors to tensors, so nests, Hugging Face's caches and its result classes need no registration with PyTorch.
`run_decompositions` then removes writes and views. It is given PyTorch's own table, less whatever has a rule here. So `linear`, `matmul` and attention stay whole:
spelled out, they flatten the batch axis that the layout search needs, and attention copies each shared head of the cache.

A rule is told its result's dtype and shape by PyTorch, and converts its operands to that. So promotion isn't written a second time, and a rule that disagrees is refused.

| Question | Options | Choice |
| --- | --- | --- |
| Weights | Constants, as a JAX closure's are; or inputs | Inputs that the `Graph` fills in. As constants, 4 GB would be copied into the file and into every compiler, and new weights would need a new plan. |
| Tied and unused weights | An input for each name | One input, and a note of the other names. A `state_dict` can be passed as it is, and one whose tied weights differ is refused. |
| Python numbers | Tensors without axes; `item()` of one; constants | Constants, which a run checks. A `float64` scalar promotes otherwise than a Python float. A symbolic integer fails `isinstance(n, int)`, by which Hugging Face's `logits_to_keep` silently means something else. |
| Changed buffers | Return them; refuse | Refuse. The first run would be right, and the second would differ from PyTorch's second call. |
| Random numbers | Draw with Threefry; refuse | Refuse, as they wouldn't be PyTorch's. |
| Examples | The user's tensors; new ones | New, empty ones. Two examples that are one tensor would be exported as one. |

## What PyTorch's samples showed

Up to 12 `float32` samples of each of 671 `OpInfo`s, on the first version: 467 agreed, 186 were refused by name, PyTorch couldn't export 18, and none was wrong.
The refused ones are mostly linear algebra, special functions, random numbers and shapes that depend on the data.

Of 18 models, 17 imported at the first try: GPT-2, Llama, Mistral, Qwen3, Gemma 2, BLOOM, BERT, T5, ViT, Swin, ResNet, ConvNeXt, LSTM, GRU and others. Mixtral lacked `histc` and a grouped product, which now costs one product for each expert.

## Wrong guesses

- That export takes what PyTorch runs. A `torch.tensor` inside a `cond` breaks `run_decompositions` until it is moved out of the inner graph's buffers, and a loop that carries an integer needs `no_grad`. `torch.func.grad` doesn't export, though the graph that `make_fx` makes of it does.
- That a `Parameter` in a closure keeps its identity. It comes back as a plain constant, so weights are matched by their storage.
- That holding the tensors gives a module's current values. `load_state_dict(assign=True)` replaces them, so each run looks them up by name, and refuses if a constant or a layer has changed.
- That an export computes what PyTorch runs. It drops `y.data = ...`, gets a write through `unfold` wrong, and scales by a factor that some kernels ignore. An independent search found these, and they are refused.
- That `avg_pool2d_backward` is decomposed because PyTorch's table lists it. A test now walks the core set.

## Convolutions

JAX's were written in JAX, which no other importer could use. They are now `ls.nn`'s. With one channel in a group they stay a sum of slices, so that stencils fuse. Otherwise the taps are joined along a last axis of channels for one product, which goes in strips.

## Layouts in memory

An export is made for contiguous tensors that share nothing. With other strides, `as_strided` sees other elements, and `reshape()` or `contiguous()` may copy where they gave a view, which a later write shows.

| Option | Why not, or why |
| --- | --- |
| Refuse every tensor that isn't contiguous | It would refuse `image.permute(2, 0, 1)` and `tokens[:, :n]`, where nothing differs. |
| Export again with the run's strides, and compare | It costs seconds in a submission, and a graph from a file has no function. |
| **Find the inputs whose layout can reach such an operation** | Chosen. `_from_torch/memory.py` reads the graph that still has views and writes. The file notes the strides, so a run can refuse others. An input that is written must share no memory. |

A `contiguous()` that copies nothing leaves no node, nor does `stride()`, so a function mode adds them. That mode doesn't reach into loops and branches. There any write counts, and a question about strides counts for all the inputs.

Three searches over PyTorch's samples then zeroed each result and read the operand, read each result's memory, and spoiled each integer operand. They found that an export:

- copies in a `dropout` that isn't training, where PyTorch returns the operand itself (mended);
- gets a write through `expand` or `unsafe_chunk` wrong, and `multilabel_margin_loss` with labels after a -1 (refused);
- lays some results out otherwise than their kernels do if an operand isn't contiguous, as in `baddbmm` (refused where it could show);
- lets `index_add`, `index_copy` and `max_unpool` take indices that their kernels refuse (checked).

Random programs of views and writes then ran on inputs of four layouts. Of 3,400 runs that weren't refused, three showed a slip of the new mode: its `contiguous()` gives a second tensor, which a later `unsqueeze_` doesn't change. That is now refused. One lost a NaN's payload in a write through `view(torch.int32)`, as the arithmetic says.

## Modules that no name reaches

Weights are named by a search from the function, five references deep. Beyond it they become constants.
Release 0.4.0 watched those through the collector's list of all objects. Now a run [exports again](exporting-again.md).
