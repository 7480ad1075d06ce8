# Release 0.4.0 on one machine, against its targets

## Science and decoding

Build `cad111d9`, on 8 cores. **Only these summaries survive, without their ranges** or the single runs. Nor do the exact options: the manual's commands are those that the targets call for.

| Our time over the peer's | Measured | Target | |
| --- | --- | --- | --- |
| `aquifer_newton` | 3.2: 23 s against 7.3 | 0.67 | **Missed** |
| `gaussian_process` | 0.9 | 1.5 | Met |
| Tall QR | 0.45 | 1.5 | Met |
| 96 eigenpairs by `lobpcg` | 0.74 | 1 | Met |
| `spectral_flow` | 1.05 | 1.3 | Met |
| `eigh` of 512 | 3.7 | 3 | **Missed** |
| `ignition` | 5.6 | 2 | **Missed** |
| The job from file to file | 1.3 | 1.3 | Just met |

`aquifer_newton` has since come down to [5.2 s](multigrid.md). `amg` took 9 iterations at 64³ and 11 at 128³. The target runs to 256³, which was refused for memory.

| PyTorch's time over ours, `float32` | GPT-2 | Llama | Target |
| --- | --- | --- | --- |
| Batch 1 | 2.5 | 3.0 | 2 |
| Batch 16 | 1.3 | **0.84** | 1.3 |

Memory was up to **2.4 times** PyTorch's, against a target of 1.3. A request spent **33 to 39 ms** outside executing, on a loaded machine, against 30.

## Against 0.3.0

The target is that no benchmark is over 10% slower than on 0.3.0. It is **missed**, most clearly by `als`, and by an iteration of CG on `p7:100`.

`55a46de0` and `1b7d6ee9` took three turns on 32 quiet, virtual EPYC cores, by [figures-0.4.0.py](figures-0.4.0.py). Each case ran on 0.3.0, and then at once on 0.4.0, always in that order.
Every answer passed its check. Ratios are taken within a turn, and given as medians with ranges. One build's times vary by 30% or more between turns, so a ratio whose range includes 1 shows little.

```sh
python journal/figures-0.4.0.py OLD:whole,NEW:whole    # 8 workers on 8 cores
python journal/figures-0.4.0.py OLD:main,NEW:main      # 64 workers on 32 cores, all asked for
python journal/figures-0.4.0.py OLD:sparse,NEW:petsc p7:100,cg p27:80,cg block:40,cg mesh:80,cg shuffled:80,cg p7:100,cg+multigrid
```

| Submit to result | 0.3.0's second run, s | 0.4.0's, s | 0.4.0 over 0.3.0 | The same for first runs |
| --- | --- | --- | --- | --- |
| `navier_stokes` | 0.37 (0.29–0.41) | 0.42 (0.30–0.44) | 1.04 (1.03–1.21) | **1.13** (1.02–1.29) |
| `lattice_boltzmann` | 0.60 (0.48–0.75) | 0.53 (0.49–0.63) | 1.03 (0.71–1.06) | 0.97 (0.86–1.00) |
| `seismic` | 1.32 (1.07–1.40) | 1.14 (0.82–1.56) | 0.82 (0.77–1.18) | 1.04 (0.92–1.21) |
| `fem_newton` | 0.45 (0.30–0.52) | 0.43 (0.31–0.52) | 1.01 (0.95–1.05) | **1.11** (0.98–1.11) |
| `amg_cg` | 0.54 (0.48–0.70) | 0.65 (0.51–0.66) | 1.07 (0.94–1.20) | 1.09 (0.88–1.20) |
| `euler_volumes` | 2.22 (1.87–2.24) | 2.35 (1.99–2.97) | 1.07 (1.05–1.34) | 0.97 (0.90–1.25) |
| `shortest_paths` | 0.70 (0.50–1.06) | 0.51 (0.50–0.80) | 0.75 (0.73–0.99) | 1.05 (0.92–1.07) |
| `pagerank` | 1.22 (1.21–1.77) | 1.45 (1.19–2.67) | **1.19** (0.98–1.51) | 0.97 (0.91–1.15) |
| `particle_in_cell` | 0.40 (0.35–0.42) | 0.41 (0.40–0.47) | **1.11** (1.03–1.13) | 1.02 (0.98–1.05) |
| `molecular_dynamics` | 2.66 (2.53–3.22) | 2.56 (2.53–3.03) | 0.95 (0.94–1.01) | 0.84 (0.81–1.19) |
| `kmeans` | 0.29 (0.25–0.35) | 0.30 (0.29–0.32) | 1.04 (0.93–1.15) | 0.82 (0.81–0.92) |
| `als` | 1.13 (1.10–1.17) | 1.31 (1.23–1.54) | **1.16** (1.12–1.32) | **1.39** (1.09–1.39) |
| `logistic_lbfgs` | 1.79 (1.63–1.83) | 1.45 (1.34–1.47) | 0.82 (0.79–0.82) | 0.74 (0.69–0.77) |
| `tidewell` | 0.56 (0.54–0.69) | 0.54 (0.48–0.56) | 0.89 (0.81–0.96) | 0.95 (0.85–1.00) |
| `cg` | 0.64 (0.62–0.71) | 0.62 (0.57–0.66) | 0.91 (0.88–1.03) | 0.98 (0.88–1.01) |
| `nested` | 2.77 (2.54–3.69) | 2.62 (2.49–2.80) | 0.90 (0.76–1.03) | 1.01 (0.80–1.02) |
| `refine` | 0.13 (0.12–0.14) | 0.15 (0.14–0.15) | **1.16** (1.00–1.23) | 1.02 (0.93–1.18) |
| `pipeline` | 0.25 (0.24–0.25) | 0.24 (0.22–0.26) | 0.97 (0.91–1.04) | 0.99 (0.98–1.03) |
| `beam` | 0.08 (0.08–0.10) | 0.09 (0.08–0.09) | 0.94 (0.91–1.11) | 0.86 (0.78–0.92) |
| `barrier` | 0.14 (0.13–0.14) | 0.13 (0.13–0.15) | 0.93 (0.92–1.17) | 0.96 (0.94–1.22) |

| Jacobi CG, unless named | 0.4.0, ms an iteration | Over 0.3.0's | Matrix to solution, over 0.3.0's | PETSc's iteration over ours | PETSc's matrix to solution over ours |
| --- | --- | --- | --- | --- | --- |
| `p7:100` | 1.78 (1.34–2.32) | **1.31** (1.15–1.36) | 0.97 (0.77–1.13) | 1.21 (1.00–1.22) | 1.33 (1.21–1.62) |
| `p27:80` | 1.90 (1.49–2.38) | 0.97 (0.79–1.14) | 0.83 (0.80–0.84) | 0.94 (0.69–0.94) | 1.20 (1.15–1.35) |
| `block:40` | 1.79 (1.78–1.81) | 1.03 (0.99–1.18) | 0.84 (0.80–0.90) | 0.65 (0.54–0.67) | 1.17 (1.13–1.24) |
| `mesh:80` | 0.76 (0.74–0.89) | 1.09 (1.04–1.17) | 1.09 (0.96–1.15) | 1.37 (1.34–1.69) | 1.80 (1.73–1.96) |
| `shuffled:80` | 2.12 (1.77–3.59) | **1.18** (0.89–1.94) | **1.18** (0.86–1.23) | 1.21 (0.71–1.45) | 0.90 (0.89–1.24) |
| `p7:100`, `cg+multigrid` | 12.74 (12.11–21.13) | 1.00 (0.67–1.22) | 0.94 (0.90–1.02) | 0.97 (0.82–1.36) | 1.09 (1.04–1.22) |

No cause was established. Two untested guesses:

- `als` solves a batch of small systems, and `30e39bb7` changed the dense factors.
- An iteration's time is the difference of two runs' `execute`, which includes loading and storing only in 0.3.0. So `p7:100`'s 1.31 may be partly the method's. From matrix to solution it is 0.97.

## Against PETSc

The target is 1.2 on every large row. It is **missed**: three of the six rows above reach it, two of them barely, and `block:40` has 0.65.

All twenty rows ran only in the first try, below, twice, on `0e6721a5`. [The manual](../docs/performance.md#petsc) has the other fourteen, of which one passed 1.2 both times.
That host seems to have hurt us more than PETSc. Jacobi CG there gave 1.06 and 1.73 on `p7:100`, 0.32 and 0.82 on `p27:80`, 0.52 and 0.34 on `block:40`,
0.96 and 0.80 on `mesh:80`, and 0.79 and 1.02 on `shuffled:80`. Multigrid gave 0.85 and 0.33.

## A first try, on a crowded host

Its virtual cores waited for the host's for 45 to 85% as long as they ran. Whole suites alternated, minutes apart, and 0.3.0's own iteration on `mesh:80` ranged from 1.1 to 8.9 ms.
So the second try alternated each case. 0.4.0's third turn was skipped for time.

0.4.0 looked worse there than on the quiet host. These are the largest gaps, as seconds of each turn's second run. Whether it suffers more from crowding, or met worse minutes, is open.

| Solver | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `amg_cg` | 0.66, 1.24, 0.96 | 1.35, 2.89 |
| `fem_newton` | 0.49, 1.52, 0.65 | 1.54, 1.46 |
| `pagerank` | 1.62, 1.46, 3.47 | 4.40, 3.09 |
| `particle_in_cell` | 0.51, 0.71, 0.58 | 1.64, 0.94 |

`python -m bench` didn't get past `barrier`'s first repeat in 130 s, on either build. It was probably computing `run_local`'s bits, so the second try checked the main workloads only by their trips and NumPy's checksum.

## Not measured on 0.4.0

JAX's table, decoding in `bfloat16`, `bcsstk13`, and the groups `everyday` and `held-out` against 0.3.0. BiCGStab, GMRES, Chebyshev, SSOR and ILU had no quiet host.
