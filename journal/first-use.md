# A first use

This is a trial by a model that had written none of Loomsplit. It read only the README and the pages that it links, and wrote
three tasks with deliberate beginners' mistakes. Then it read the source and fixed what it had met. No person took part.
Times are from a shared 32-core machine with a load of 30 to 60, and clusters of four workers.

## The tasks

All three were right at the first attempt, apart from a missing `divmod`. They were written together and run in about two
minutes of a model's time, which says nothing of a person's. `make` took 5 s with a warm compiler cache; a cluster started in 0.3 s.

| Task | Checked against | Trace | `run_local` | Cluster |
| --- | --- | --- | --- | --- |
| Conjugate gradient with Jacobi's preconditioner on `lund_a` (Harwell-Boeing, from Debian's `r-cran-matrix`; 147 rows, 98 iterations) | `spsolve`, to 4e-9 | 0.01 s | under 0.01 s | 0.05 s, from Python and the command line alike |
| Beam search with a recurrent model, its output layer split by words (2,000 words, 8 beams) | Lists in NumPy: the same sequences | 0.01 s | 0.01 s | 0.09 s |
| The same through `ls.from_jax` | The same | 0.06 s | 0.01 s | 0.07 s, on one worker |
| Loopy belief propagation, 20 by 20 | NumPy, to 7e-16 | 0.01 s | 0.01 s | 0.04 s |
| The same, 200 by 200 | NumPy, which took 1.55 s | 0.04 s | 0.59 s | 0.45 s |
| 20 Jacobi sweeps, 22 million entries (timing only) | | 0.83 s | 1.3 s | 3.1 s; command line 2.4 s |

No step was slow. Wherever I compared them, the cluster had the bits of `run_local`.

## What got in the way, worst first

| Finding | What I did |
| --- | --- |
| **A wrong answer.** With a CSV of `y,x` in which `y` was 1, 2, 3, `x=obs.csv` and `y=obs.csv` both gave the column `x`: `y` was dropped as an index. | Names in the header, or in `savetxt`'s comment, pick the column. `-i obs.csv` feeds all inputs that it names, and `ls.read_columns` needs no graph. |
| `ls.trace(f, A=A)` silently made a SciPy matrix a dense input, and the run then refused the same matrix. Closing over it worked, but then no `.mtx` could be given on the command line, and it had to fit in the graph file. | It becomes three inputs. See below. |
| `--out x.csv` and `--out x.npy` wrote a zip archive under that name. | Refused before the run. |
| `loomsplit run` couldn't show the residual: that took `submit`, `logs` and `result`, and `--local` had no way. It printed the type of the iteration count, but not the count. | `run --follow`, also with `--local`. Scalars are printed. |
| Belief propagation sent 9.1 MiB an iteration, and nothing said why. | Sorting the edges by their target makes it 58 KiB. `sharding.md` says so. |
| A dict of a model's parameters gave "the dtype object is not supported". | Dicts are inputs, for `ls.trace` and `ls.from_jax`. |
| Missing: `divmod`, `unravel_index`, `tile`, `repeat`, `append`, `column_stack`, `inner`, `tensordot`, `allclose`, `count_nonzero`, `nan_to_num`, `sinh`, `cosh`, `arctanh`, `sigmoid`, `relu`, `one_hot`, `np.copy`, `np.dot(A, x)`, `ls.array`, `ls.inf`, `ls.float64`. | Added. |
| Errors were placed at `<__array_function__ internals>:200` or `linsolve.py:653`. | NumPy's and SciPy's frames are skipped. |
| No advice for `A * x`, `f"{x:.3e}"`, `x.item()`, `ls.log(x, "name")`, `ls.trace(f, x)`, a condition of several arguments, a dataclass as state, `np.add.at`, `client.run(graph)`, or `ls.shard` inside JAX. | Each now says what to write. |

## A sparse matrix as an input

The inputs are plain CSR under the names that a Matrix Market file already feeds, so the command line needed no change.
That rules out METIS: its order would have to be applied by every client, or by a gather of the whole matrix on one worker.
I built neither. Consecutive rows are a slice of each input, which the worker loads itself.

Each device must renumber its columns to index its own part of `x` and the halo. That is a `take` with computed indices,
which can fail, so the partitioner doesn't hoist it, and the first product is nearly always inside a loop.
`GraphBuilder::add_outside` puts such work before the open loops. The same work checks that the run's matrix fits the traced halos.

Jacobi sweeps with a banded matrix, on four devices. The bits were the same in both forms.

| | Constants | Inputs |
| --- | --- | --- |
| 1.5 million entries: graph file | 19.8 MB | 4.4 kB |
| Executing 1 sweep, median of five | 0.018 s | 0.039 s |
| Executing 1,000 sweeps, median of five | 0.38 s | 0.37 s |
| 44 million entries: trace | 1.96 s | 0.19 s |
| Graph file | 528 MB, refused | 4.6 kB |
| 100 sweeps, from submission to result, one run | | 4.9 s |

At that size `explain` counts about 1 GiB a worker for 137 MiB of inputs, most of it in slots. I didn't try to shrink that.
The docs gave the limit on constants as 16 million entries. My first matrix of 22 million fitted, at 209 MiB, and one with
random values takes 12 bytes an entry, so they now say 20 million.

## Not done

- No sparse triangular solve, so no incomplete Cholesky or ILU. `spilu(A).solve(x)` gives SciPy's own `TypeError`.
- A function from JAX can't shard or log, and my beam search ran on one worker.
- No `vmap`, `cumprod`, `hypot`, `linspace` or `random.categorical`. Outputs must be a flat dict.
- `a > 3 & b < 5` fails with "bit_and doesn't take float64", and no word of parentheses. `history[0] = x` on a NumPy array
  gives NumPy's "setting an array element with a sequence".
- The command line saves only `.npz`.

## A second trial, before 0.2.0

Another model that had written none of Loomsplit followed the README and its links, on a local cluster of four workers. The machine was
shared, so nothing was timed. It made about 130 beginners' mistakes, and looked at the runs in Chromium.

| Task | Checked against | Outcome |
| --- | --- | --- |
| `bcsstk13` (definite, 2,003 rows) with four solvers and four preconditioners, to 1e-9 | The true residual; SciPy's CG with Jacobi took 1,392 iterations | Ours took 1,394. Twelve pairs converged, and **all four with `ilu` failed**. |
| `cryg2500`, on which SciPy's GMRES and BiCGStab fail with Jacobi | The true residual | BiCGStab with `ilu` converged. The other seven failed, and said so. |
| Bratu's problem on 64 by 64, by Newton's method with a line search and JAX's GMRES or BiCGStab; a sweep of 60 | `jax.jit` | Within 4e-15, in as many steps |
| Smaller ones by Optimistix (Newton with Lineax's GMRES, its gradient, Levenberg-Marquardt) and Diffrax (`Tsit5`, `Kvaerno5`) | `jax.jit` | Within 5e-14, and 3e-9 for `Tsit5` |
| Sampling with a transformer of three layers: a KV cache, complex rotary positions, top-k, top-p and `jax.random.categorical` | `jax.jit` | With `bfloat16` or `float16` weights, the same 192 tokens. With `bfloat16` activations too, logits differed by 0.02, and 89% of the tokens agreed. |

Each imported graph had `run_local`'s bits on the cluster. No answer was wrong.

| Finding | Now |
| --- | --- |
| `cg(A, b, M=ilu(A))`, the manual's first example, ran to `maxiter` on a stiffness matrix. | See below. |
| That failure said only "didn't converge in maxiter iterations". | It gives the limit, what the method needs, and `throw=False`. |
| A function that returns one array, as most in JAX do, was refused. | It is the output `result`. |
| `jax.named_scope` around JAX's own solver was lost, which left loops named `while` to `while_6`. | Scopes reach through calls. |
| A size, a string or a dtype as an argument gave "the dtype <U2 is not supported", JAX's advice on `static_argnums`, or an `AttributeError`. | Each names `functools.partial`. |
| A dense array for a sparse input gave "the graph has no input 'A'"; a matrix of another size blamed `A_indptr`; a `LinearOperator` was told to call `ls`. | Each names the cause. |
| `loomsplit stauts 1` answered "not expected: 1 stauts". | "There is no command 'stauts'" |
| The web page showed a made-up key and case 0 for every single run, and opened the partition at a loop that sent nothing. | Neither |
| The example reported a residual of 7.4 for a good solve. | It is relative. |

Left: SciPy's solvers and JAX's functions raise their own `TypeError` when `ls.trace` calls them. `info == 0` is false, as for any
tuple. A wrong option of `LocalCluster` raises `Unavailable`. `eigh`, `qr` and `svd` refuse complex numbers. A run has no name of its own
but its `key`.

### Keeping ILU definite

Dropping the fill can give a definite matrix negative pivots. Manteuffel's cure is to enlarge the diagonal. These are CG's iterations
to 1e-9, at most 5,000, where `P` is a grid's Laplacian:

| Matrix | Jacobi | SSOR | Plain ILU | The first of 1/256, 1/64, ... that keeps the signs | **One doubling past the first of 1/256, 1/128, ...** | The best power of two |
| --- | --- | --- | --- | --- | --- | --- |
| `bcsstk13` | 1,378 | 487 | fails | 367 | 485 | 367 |
| `P @ P`, 30 by 30 | 503 | 236 | 2,604 | 111 | 62 | 58 |
| `P @ P`, 100 by 100 | fails | 1,667 | fails | fails | 295 | 295 |
| `P @ P @ P`, 20 by 20 | 1,019 | 300 | fails | 88 | 115 | 88 |

The search is in the kernel, block by block, so a matrix that needs no shift costs one look at its pivots, and the graph gets no loop. The solver asks for
it. Shifting every symmetric matrix would cost GMRES the exact factors of an indefinite band, and a separate `icc` would leave the obvious call failing.
