# Thirteen solvers on eight machines

What [indices.md](indices.md), [cliffs.md](cliffs.md), [one-model.md](one-model.md) and [short-axes.md](short-axes.md) come to together, at
`9c07ce7`. [changes-and-columns.md](changes-and-columns.md) has later figures. Four clusters of 8 machines of 8 cores ran side by side,
perhaps on shared hosts, and every figure is one run. All runs of a solver that ended had the same bits, and passed its check.

## The seven that the work was aimed at

Seconds. The figures for `266ea1f` are from other machines on another day.

| Solver | `266ea1f`: one machine, eight | Now: one | Eight, first run | Second run | Gain from eight | Default's compile | Largest peak on 8 and 64 workers, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kmeans` | 14.7, 40.1 | 5.2 | 4.9 | 0.7 | 7.4 | 1.2 | 206, 26 |
| `fem_newton` | Refused | 7.9 | 2.1 | 1.6 | 4.9 | 4.5 | 566, 73 |
| `lattice_boltzmann` | 17.4, 5.6 | 5.6 | 1.6 | 1.5 | 3.7 | 0.2 | 263, 34 |
| `particle_in_cell` | Refused | 8.7 | 8.8 | 3.5 | 2.5 | 0.1 | 301, 38 |
| `navier_stokes` | 25.5, 11.0 | 19.8 | 12.1 | 8.4 | 2.4 | 6.7 | 505, 119 |
| `shortest_paths` | 20.1, 31.7 | 10.2 | 15.2 | 11.9 | 0.9 | 12.0, was 106 | 326, 57 |
| `amg_cg` | 15.6, 40.5 | 15.0 | 21.6 | 17.6 | 0.9 | 15.2, was 74 | 510, 72 |

The gain compares a second run on eight machines with a run on one that may have had to load its inputs, so it flatters. For `kmeans` and
`particle_in_cell`, loading takes as long as all the rest. Only two make the 4 that was aimed at. Compiling passes 5 s for three: the
compiler still fetches and reads every index, on 2 cores. `shortest_paths` compiled again for its second run, for a reason that wasn't found.

On 64 machines with one worker each, the first three took 4.6, 4.7 and 1.9 s, and then 1.0, 2.5 and 1.5.

## The six that nobody tuned to

Their author had read only the user docs. A run was given up after 70 to 90 s. Seconds of executing:

| Solver | One machine: `266ea1f` | Now | Eight: `266ea1f` | Now |
| --- | --- | --- | --- | --- |
| `euler_volumes` | Over 70 | 26.0 | 30.3, 22.3 | 7.5, 8.1 |
| `logistic_lbfgs` | 17.7 | 18.6 | 12.7, 7.0 | 11.9, 8.5, 7.4 |
| `molecular_dynamics` | 63.4 | 30.3 | Over 70 | Over 90, 85.1 |
| `pagerank` | Over 80 | 54.1 | Over 80 | 43.4, 41.1 |
| `seismic` | Over 70 | Over 90 | 55.5 | 75.2, 52.0 |
| `als` | Refused: 5.9 GiB | Refused: 4.9 GiB | Over 70 | Over 90 |

Three gained and three didn't, and none makes 4 times one machine. So the table of operations in `test_no_cliffs.py` doesn't yet
hold for whole programs. `molecular_dynamics` computes its neighbours' indices in the run, which is the case that still gathers.
Their plans have since been opened and mended ([grids-between-machines.md](grids-between-machines.md)), and six new ones are held out.

## The heavy main job

A timeline on 8 machines of 8, before the changes to tapes were all in, had a median iteration of 13.3 ms: 6.7 of arithmetic on the critical path, and
two sums of 3.6 and 3.7. The sum that follows the 128 KiB halos was hardly slower than the other, so sending sums first would gain under a tenth, and wasn't
built. In the final runs heavy sent 53 control messages an iteration, against the bound of 2. Its decisions don't ride, and the cause wasn't traced.
