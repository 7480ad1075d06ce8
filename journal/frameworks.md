# Importing from JAX and TensorFlow

All times are from a 32-core machine with a load average of 40 to 100. Import times are processor time.

## One program form between the frameworks and the tracer

The direct way is to walk the framework's graph and call `ls` functions. I didn't build it, for two reasons. It stops at
the first unsupported operation, since nothing after it has a shape. And it can't tell what is dead: a `While` carries
a counter and a trip limit that often nothing reads, and a function may compute results that its caller ignores.

So both importers first make `_foreign/program.py`'s blocks, which have no shapes. One marking pass finds what is
needed, with each loop variable on its own. A fixed point per loop would do the same, but in a stencil over 2,048 rows
the need spreads one row per round. The marking is linear.

JAX's `scan` is lowered into that form too, rather than calling `ls.scan`: unused stacks are then pruned by the same
pass, and the body is traced once, since the jaxpr already has the stacks' types.

## Folding constants with the real kernels

TensorFlow computes shapes with ordinary operations, so those need evaluating while importing. A NumPy version of each
would be a second set of semantics. Instead an operation whose operands are small constants is traced alone, and run
with `run_local`. 2,000 rounds of `Shape`, `StridedSlice`, `Mul`, `Pack` and `Reshape` import in 0.8 s. Results over 64
elements aren't folded, so that `zeros((1000, 1000))` stays an operation.

## Switch and Merge

Each tensor gets a scope in one forward pass. The hard part is which Merges make one branch. I rejected grouping by
predicate on paper: two conds on one predicate can depend on each other, and with two predicates even groups of
independent Merges can form a cycle. Holding Merges back until nothing else can run, and then releasing those of the
earliest name scope, can't form one. If it splits a cond, shared work is repeated and the answer is the same; a test
shuffles the nodes. Branches on one predicate share a list of steps, which each then filters. That is quadratic, and
1,000 conds on one predicate take 1.1 s.

I had assumed that a Merge has two inputs. Freezing a function with `tf.switch_case` showed otherwise: the optimiser
makes `_SwitchN` and one wide Merge. Merges now join opposite arms until one is left.

## Dropped scatters

XLA drops a write that is out of range. For add, multiply, min and max it becomes a neutral update. `set` has none.

| 8,000 iterations, each setting 2 rows of 8,000 x 100 | Cluster, one worker | `run_local` |
| --- | --- | --- |
| Append a spare row, write there, slice it off (commit ee5e22a) | 7.8 s | 30.5 s |
| A dropped write repeats the last kept one | 0.10 s | 4.5 s |

The spare row copied the array twice per iteration. `run_local` still grows with the array's size, as it does for
`ls.scan` (4.1 s on the same shapes, against 0.07 s on a cluster).

## float64 with x64 off

JAX would narrow such an input to float32. Refusing is safe, but makes the first call with NumPy's defaults fail, so
x64 is turned on for the trace. An int64 input doesn't turn it on: `np.arange` beside float32 data would make every
`jnp.zeros` float64, and change the program. It is narrowed in the graph instead, behind a check.

## Import time

`tidewell` (153,510 nodes) took 8.6 s. The profile was flat, with time in odd places such as `np.prod`, which pointed
at the garbage collector. With it paused, and one walk of the stack less for each operation, it takes 5.7 s; the
40,269 operations from JAX went from 1.6 s to 1.1 s. The frameworks take 51 s and 7 s to build those graphs, so I
stopped there. `ls.trace` makes the same `tidewell` in 0.6 s.

On 64 workers the imported `tidewell` first ran in 5.8 s against 1.8 s for the traced one, and I suspected the dropped
`Identity` nodes. But `loomsplit explain` differs only in one column of memory, both send 1,866,817 data messages, and
the bits are equal. Three more pairs (imported, traced) took 14.7 and 33.4 s, 3.9 and 3.9 s, 13.4 and 8.5 s: that
was load. Node names as source lines make the file 3.4 MB instead of 1.4 MB, which buys errors that name the node.

## JAX as people write it

Any program with random numbers was refused, and so were all 50 trial programs in Lineax 0.1.0, Optimistix 0.1.0 and
Diffrax 0.7.2. Now those agree with `jax.jit` to 1e-9 or better, and have `run_local`'s bits on three workers. Three are meant to fail, and
do so with the library's message. conda-forge's builds of the three are older releases, so the tests use Equinox, which they are made of.

To find the other gaps I replaced `_CompileAndCheck` in JAX 0.9.0's own tests by a comparison with `from_jax`: 17 files of `lax`,
`numpy` and `scipy` tests, with x64 and six generated cases each.

| Of 4,393 calls | Before | After |
| --- | --- | --- |
| Refused: small integers | 950 | 1 |
| Refused: complex numbers | 593 | 70 |
| Refused: halves | 555 | 3 |
| Refused: other | 339 | 59 |
| Outside the tolerance | 7 | 15 |

Of the 15, seven are the sign of an eigenvector or singular vector, six are `float32` rounding, and two read the bits of a NaN. What is
still refused is mostly `eig`, `schur`, `x.at[...].apply` and the ordering of complex numbers. A second sample, with x64 off, nine cases and ten more
files, had 194 refusals in 6,556 calls, and nine differences, all of signs, phases or a NaN's bits.

**Primitives without a rule.** I could have written rules for Equinox's eight or so primitives, and again for each new library. But they, and
many of JAX's own (`random_gamma`, `igamma`, most of `sparse`), are lowered by tracing a JAX function, so the importer traces that function
too. The public `primitive.impl` won't do: for JAX's own it only binds the primitive again. The price is reading a private registry, in one module.
Only `error_if` is known by name, since a Python callback can't be run elsewhere.

**Keys** are single int64 values, so `random_bits` is one pass of the existing Threefry kernel over an `iota`, and splits like any
elementwise operation. Holding two `uint32` words, as JAX does, would have given every key array one more axis in every rule. `erf_inv` is two
polynomials that fuse. I expected it to need a kernel, and it doesn't. Nanoseconds for each element, under a load average of 60 to 90:

| 400 draws of 262,144 | One worker, submit to result | `jax.jit`, processor time |
| --- | --- | --- |
| `uniform`, `float32` | 1.7 | 9.0 |
| `normal`, `float32` | 4.0 | 14.8 |
| `normal`, `float64` | 5.8 | 19.9 |
| `randint`, `int32` | 6.1 | 23.1 |

**Arms that never run.** TensorFlow's constants come from shapes, which only tracing knows, so a pass before tracing can't find them. An
unsupported step now marks its outputs as blocked, and tracing goes on. If a result is blocked, the marking is repeated without the arms
that were ruled out, and the import is refused only when that changes nothing. My first version cut the arms out of the program. That was wrong:
to see whether a loop is entered, its condition is traced on the first state, and an arm that is ruled out there may run later.

**Windows.** Doubling takes a logarithmic number of passes, but treats the padding as the initial value, where XLA skips it. With an initial value
that isn't neutral, five calls of the sample were silently wrong. Windows now go tap by tap, as convolutions do. A convolution
first kept its axes of size 1, and the reshape between its pad and its slices stopped fusion: a 3 x 3 stencil took 0.49 s, and takes 0.13 s without.

Seconds, best of three, under a load average of 15 to 70, so only large ratios mean anything. `jax.jit` had eight cores, and its compilation is left out.

| Program | One worker | Four | `jax.jit` | Against JAX |
| --- | --- | --- | --- | --- |
| Bratu on 256 x 256: Optimistix's Newton, Lineax's CG | 0.10 | 0.04 | 0.73 | 9e-12 |
| The same by hand, with `jax.scipy`'s GMRES | 1.75 | 0.67 | 2.74 | 2e-12 |
| 128 tokens by top-k sampling; 4 layers of 512, `bfloat16` weights | 0.56 | 0.24 | 3.45 | The same tokens |
| The same for a batch of 8 | 0.78 | 0.46 | 1.09 | The same tokens |
| One sequence, with `bfloat16` activations too | 0.57 | 0.39 | 0.53 | Other tokens; logits as near to `float32`'s as JAX's (0.033) |
| 4,096 paths of an SDE in Diffrax | 0.17 | 0.09 | 1.77 | 0 |
| One ODE of two variables in Diffrax, 76,076 steps | 0.57 | 1.10 | 0.12 | 6e-12 |

The last row is the runtime's cost for 530,000 tiny iterations of nested loops, which XLA makes into machine code. A `BCOO` product on one worker
is also slow (0.50 s for a CG that takes 0.13 s with `BCSR`), since the compiler packs an `edge_product` only when it divides it.
