# PyTorch's value, or a refusal

**Problem.** Release 0.4.1 knew of wrong values from `type(x)`, counted lists and caches, and later testing added state beyond the search's limits and a lost `load_state_dict`. Fixes for single cases had stopped shortening that list.

## Code that can tell an export from a call

The first four were measured on prototypes, against the suite of 0.4.1 and eleven new cases:

| Option | Mends | Breaks |
| --- | --- | --- |
| [Three eager calls](alternatives/torch_eager_check.py), with other inputs and weights | 3 of 6 known cases, and 9 of the 11 | 1 of 475 tests. It needs valid examples, computes the whole job locally, and proves only the calls tried. |
| Refuse any note or log that changes | The counted list | 41 of 243, with documented counters |
| Hold all weights beside any cache | Both stale caches | 39 of 243 |
| A first rehearsal, with write-only logs | 10 of the 11 | 7 of 750 |
| **Today's rehearsal** | All 11 | 3 cases of the old suite, listed in [the bug](bugs/torch_limits_of_the_search.md) |

The export notes each call into PyTorch. The program is called again with ordinary tensors that hold one element, and the notes answer each call. Any other call is refused, so nothing is computed.

What the first rehearsal got wrong:

- It took all under `torch.func` for the tracer's calls, but only if no frame of the export lay between. So `functional_call` and `vmap(module)` were refused.
- All constants were equal, and so were all bodies of loops. Now constants are compared, and a body is known by its code and closure.
- It ran an unknown call before refusing it, which could write to a real weight.
- Its numbers from `item()` were made up, and failed the `assert` in Hugging Face's XLM. For a while the export's own symbols were tried after an exception, which hid a library's test of their type. Now a small search finds plain numbers that meet every `torch._check`, in three sizes. If none passes, the program is refused.
- It ran once, so a first call's set-up, or a message at every second call, was refused. Now any one agreement will do.

A submission rehearses too if the program's code names `type` or `__class__`, or if an argument is a model. Always doing so would call every function twice for each run.

## Other threads

| Option | Why not, or why |
| --- | --- |
| Swap the user's tensors, and hide that in `__getattr__` (0.4.1) | `load_state_dict` and `parameters()` read the dicts themselves. |
| Call a copy of the modules | Hooks, closures and globals still name the originals, and `layer is self.last` changes. Not built. |
| **Export a copy without code, and call the originals** | Chosen. A mode of the exporting thread gives PyTorch the fake for each weight. So `type(self.bias)` is right too, and `nn.LSTM` stores nothing. |

A wrong guess: that this would mend the first script for the lost load. Its hook took the checkpoint in the exporting thread, where `state_dict()` gave fakes. So `detach` of a constant now gives real data.
What a call stores in its module is still a fake until the export ends, so other threads can't call a module that fills a cache.

## The search for state

It has no limit now. Searching all of Hugging Face's code takes 0.18 s where five steps took 0.07 s. With so much code, the guess at caches from names held unused weights in three model tests, so that guess still sees only five steps into a library. A cache that it misses is of the kind below.
The search for weights keeps five steps: a deeper module's tensors are constants, and a submission refuses a change to them. Sixteen rounds of following notes end in a refusal. `_foreign/` has no search with a limit.

An independent tester wrote 63 more programs with state or tests of a type, and [37 gave wrong values](bugs/torch_places_that_the_search_passed.md). The last nine led to the rules below. Widening the search had two wrong turns:

- Entering every `lru_cache` led through `typing`'s to all of SymPy, which an export changes. Importing a small Llama took 18 s, and XLM was refused. The standard library's caches and SymPy are left out.
- The bases of libraries' classes led to a counter in `filelock`. Any iterator costs three more exports, so that import still took 15 s. Only the user's classes lead to their bases.

A container of over 256 entries of plain data is watched as a whole, by copying and comparing its lists and dicts. If a call changes it, later exports search each entry. So that number decides only the speed.

## Values that are PyTorch's own

Each has a test that asks PyTorch, in `tests/frameworks/`.

| Case | Who gives our value | Test |
| --- | --- | --- |
| A cache that was filled before the import, which no hook empties, in a run with other weights | The same model after `load_state_dict`, and `functional_call`. The old test compared with another model, whose cache was empty. | `test_a_cache_that_nothing_empties_stays_as_it_does_in_pytorch` |
| A branch on `is_exporting()` | `torch.export.export(model).module()`. The code asks for that path, and libraries can't be exported without it. An eager call takes the other one. | `test_code_that_asks_whether_it_is_exported_gets_pytorchs_answer` |
| A user's `ExportedProgram` with `min` for `max` | That program's own `module()`. The module that it came from imports with the eager value. | `test_an_exported_program_gives_what_pytorch_computes_with_it` |

An independent reader (a model) agrees with all three. The first and third are what PyTorch computes with the very object that was passed. The second is the weakest, since no eager call gives it, and `is_compiling()` is true as well. But the code has asked, and the manual's way to keep statistics depends on the answer. So it keeps its line among the known issues.

## Reads that a stand-in's error didn't show

The last export gives each count a stand-in, which raises when it is read. [Some reads passed that](bugs/torch_reads_that_passed_the_stand_in.md).

| Read | Chosen | Not chosen |
| --- | --- | --- |
| Under `except` | A trace function notes each error in the program's frames. One that the real calls didn't have is a refusal. | Raising a `BaseException`, or noting uses in the stand-in: Python itself raises for `n >> 6` or `table[n]`, and NumPy and `logging` probe and catch harmlessly. |
| As a text | The source must show that the text goes only to a message, through variables, results and the user's own functions. | A subclass of `str`: an f-string gives a plain one. Refusing every text: that is every message. |
| A progress bar's `n` | For that call, each variable that changed holds a stand-in, and the tool's class gives the real value to the tool's own code. | Replacing the bar: it compares its own numbers. A stand-in from the class alone: [`vars` passed that](bugs/torch_count_among_a_tools_variables.md). |
| `os.environ`, an object's class | Compared around each call. A change in every call is refused, and a set-up is not. | A stand-in: there is no place to put one. |

A text that is kept in an attribute is refused though nothing may read it, since any code could.

## Tests of a stand-in's type

In `type(n) is int and n > 20` the stand-in failed the test and [was never read](bugs/torch_count_behind_a_test_of_its_type.md). So it was with `isinstance`, `hasattr`, `match`, `singledispatch`, and `next(batches) is None`.

| Option | Why not, or why |
| --- | --- |
| Compare the paths of a real call and the stand-in's | `(0, n)[type(n) is int]` has no branch, and `next(batches) is None` takes the same path until the day that it doesn't. |
| A real, large number | It proves only the number tried. |
| Replace `type` among the program's variables | An alias passes that, `isinstance(x, type)` breaks, and `is` can't be replaced. |
| Refuse every test | `if self.log is not None` and `n = 1 if n is None else n + 1` are ordinary. |
| **Answer as the real value would, or count a read** | Chosen. |

A stand-in knows the real value's class, also through arithmetic. It gives that as its `__class__`, which serves `isinstance`, `match` and `singledispatch`, and it lacks the attributes that the class lacks.
An answer stands for all later calls only if the call leaves a value of the same class in that place, and in each place from which that was computed. What comes from an iterator or a log has no known class.

`type(n)` and `is` run no code of the stand-in's, and a tracer can't see the stack. But it sees the counts of references: that of the stand-in's class rises across the instruction that calls `type`, under any name, and the stand-in's own falls across an `is`.
Only `is None` is answered. Dynamo answers tests in a loop's body by itself, so a stand-in that it looks at counts as read. Only Python 3.11 was run; the rule for 3.14's borrowed references follows its documentation.

## Tools, files and late errors

A reader who hadn't written the above (a model) was asked whether state on a disk, in compiled code and behind a tool's method has no fix. [Two parts of it had one](bugs/torch_state_in_tools_files_and_texts.md).

| State | Verdict |
| --- | --- |
| Behind a standard tool's method, as in `Semaphore.acquire`, `csv.DictReader` or a progress bar's `format_dict` | Mended. Such a tool is written in Python, so its attributes show that a call has changed it. The tracer then counts each answer that the program doesn't drop or print as a read. A lock that is released, or a pool that only its own threads change, stays as it was. |
| A file that each call reads and changes | Mended for Python's `open`. A log is only written, a table is only read, and a scratch file is emptied first. |
| An iterator's end, a full queue or a zero divisor, under `except` | Mended. The stand-in never raises, so its use counts as a read wherever the program may catch such an error. |
| A logger's level | Mended, after a second reader found that Python does show it. Loggers count as tools. |
| Any other state on a disk, and state in compiled code or in libraries' other settings | No fix. See below. |

## Still unseen

These show only if the second call differs from the first. A file's `tell`, a SQLite table and a setting of `decimal` each have a test that is expected to fail.

The import sees only that a call went out and what came back. For any number of calls, a counter that acts later gives the same answers as a query that never changes.
So no test of finitely many calls tells them apart, and refusing them all would refuse every program that calls NumPy, a tokenizer or the file system. Audit hooks report an `open`, but not `tell`, `stat` or what compiled code does.
The reader agrees. More entry points could be watched one by one, such as `os.stat`, but no list of them ends.
A second reader (a model) agrees, except for a logger's level. Watching `os.stat` of a file that a call appends to would refuse every log that writes its header `if not path.exists()`. SQLite's `total_changes` would show one connection's writes, but not those of one that a call opens.

A test of a type within a loop's body is Dynamo's to answer, as in an eager call.

## Costs

Seconds, one run each on a busy machine:

| | 0.4.1 | Now |
| --- | --- | --- |
| Importing a small Llama in a loop, at two widths | 6.1, 9.9 | 7.9, 8.2 |
| A submission's check of it | 3.9 | 4.1 |
| Importing a function that closes over 50,000 dicts with a list each | 0.4 | 1.0, or 7.0 if each entry is searched |
| One that closes over 50,000 dataclasses | 0.4 | 1.1, or 6.3 |
| One that closes over a tokenizer | 0.4 | 0.8 |
| One that closes over an array of 512 MiB | 0.2 | 1.1 |

Of 178 kinds of Hugging Face's causal models, 46 couldn't be made small. None of the others gave a wrong value, and the three that are refused were so before.
