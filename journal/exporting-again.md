# Checking a PyTorch model by exporting it again

**Problem.** Release 0.4.0 compared layers' classes, their `extra_repr()` and the constants that the export had kept. An independent test got the old program's value after `eval()`, a hook, a new buffer, a number, and a tensor in a dict. [The same approach had failed for JAX](tracing-again.md).

| Option | Why not, or why |
| --- | --- |
| Watch more attributes | No list covers globals, files and other libraries' settings. |
| Compare an eager call | Examples give only shapes, the call can cost as much as the job, and it misses untaken branches. |
| Run the new program | A graph never changes, and its file and its keys would mean two things. |
| **Import again, and compare the graphs** | Chosen. It is complete by construction. |

A run that passes all the weights skips it. A graph without weights doesn't, or a changed `Softmax` or global would go unnoticed.

## Costs

Processor seconds, one run each on a busy machine:

| | Import in 0.4.0 | Now | A submission's check in 0.4.0 | Now | With all weights |
| --- | --- | --- | --- | --- | --- |
| A small MLP | 0.26 | 0.20 | 0.001 | 0.39 | 0.001 |
| `nn.LSTM` | 0.61 | 1.7 | 0.001 | 0.45 | 0.0004 |
| The example's Llama | 1.3 | 1.4 | 0.002 | 1.5 | 0.001 |
| Its beam search | 6.7 | 6.2 | 0.002 | 5.0 | 0.001 |

Over 280 submissions of a small loop, the process grew by 0.6 MB each.

## What a second export needs

- **The same modules.** A loop may import `lambda x: model(x)` for several models. If a variable has new modules in the places of its old ones, a copy of the function gets the old value. Setting the variable back for a while would race with other threads. Any other route to another module gives another program, which is refused.
- **The same examples.** A cache may have grown since, so the graph keeps empty copies.
- **No traces of the first.** Fake tensors in lazy caches would fail it, so `state.py` removes them. Its first version called `items()` on a lazy dict of Hugging Face's, which loaded every model's module.
- **One at a time.** An export replaces parts of PyTorch, and reading weights takes the same lock.

## State between calls

Each run is like a first call, and two exports agree on that. Refusing every assignment would refuse `nn.LSTM`, lazy tables and `self.last = y`.
So if a call changes anything, the import exports one call, and then two in a row with different inputs. The last call's results, and the tensors and numbers that it leaves, must be computed alike. Then so are all later calls'. Comparing only results would pass a delay of two steps, and `if self.n > 10`. A log or a counter may differ if [a much later call doesn't read it](bugs/torch_history_list.md).

The search for changes had limits, and [missed state beyond them](bugs/torch_limits_of_the_search.md).
