# What an export replaces

**Problem.** `torch.export` doesn't call a function as Python would, and an independent test got wrong values from most of the differences.

| Option | Why not, or why |
| --- | --- |
| Put Python's `max` back | It mends loops, but refuses `max` of two tensors, which worked. |
| Compare an eager call | See [exporting-again.md](exporting-again.md). |
| **Undo each replacement in one place, and compare in the suite** | Chosen: `_from_torch/substitutions.py`. It patches private names of PyTorch 2.13, and a version without them fails the import. |

| The export | The import |
| --- | --- |
| `max` and `min` become `maximum` and `clamp` | A selection, in Python's order. Dynamo, which traces bodies in eager mode too, gets the real ones. |
| `math.pow` becomes `**` | `float64`, with a check. The real one would refuse `math.pow(0.9, i)` in a loop. |
| Shared modules get proxies | None |
| Literals of one element are folded | Only outside bodies, and until a write |
| An index with a computed number is spelled out | Scalar masks are refused there |
| `item()` gives a symbol | It passes `isinstance`, and floats don't cancel |

Replacing `isinstance` reaches all of PyTorch's own code, so that starts only with the first `item()`.

Eager PyTorch is a poor oracle for bodies, as it shares Dynamo's slips: a scan from a literal inside a `cond` stays at its start there too. So the random programs are compared with Python's loops.
