# The baseline

Commit `9e79682`, tagged `baseline`, is the first that ran the main job from start to finish: 64 worker processes, and a durable
result with `run_local`'s bits. The first release is measured against it in [release-0.1.0.md](release-0.1.0.md), which
also gives the machine and the method.

## Its figures

64 workers on 32 cores, over shared memory unless it says TCP. Medians with ranges, of six runs for the rate and three for the rest.
MPI ran right after each pair. Every answer had `run_local`'s bits, and at full size NumPy's trip counts and checksum.

| Workload | it/s executing | MPI | Ratio | Seconds to result, new | Seen | Overhead in ms, new | Seen | Control messages an iteration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | 2,798 (1,951–3,886) | 11,754 (7,903–12,858) | 0.24 | 2.09 (1.61–2.76) | 1.86 (1.34–2.65) | 259 (258–331) | 19 (18–20) | 0.44 |
| `cg` | 1,116 (923–1,205) | 5,953 (5,264–6,203) | 0.19 | 2.66 (2.60–3.36) | 2.74 (2.71–2.76) | 103 (86–108) | 35 (35–40) | 0.06 |
| `beam` | 1,970 (1,395–2,403) | | | 0.23 (0.22–0.24) | 0.11 (0.11–0.11) | 94 (91–98) | 19 (18–21) | 36.89 |
| `pipeline` | 9,155 (8,576–9,759) | | | 0.56 (0.53–0.56) | 0.58 (0.56–0.59) | 22 (20–26) | 11 (10–12) | 2.40 |
| `barrier` | 28,242 (23,280–29,642) | 29,751 (28,984–32,067) | 0.95 | 0.20 (0.19–0.24) | 0.19 (0.18–0.20) | 21 (19–22) | 9 (9–10) | 0.00 |
| `sparse` | 106 (90–120) | | | 10.56 (9.88–11.28) | 8.88 (8.40–9.24) | 184 (144–200) | 35 (34–36) | 1.39 |
| `powerlaw` | 3,915 (3,492–5,448) | | | 0.61 (0.59–0.63) | 0.39 (0.38–0.49) | 55 (48–58) | 11 (10–13) | 2.08 |
| `unpinned` | 17,704 (10,968–23,614) | | | 0.20 (0.16–0.24) | 0.12 (0.10–0.13) | 58 (56–63) | 13 (12–13) | 0.69 |
| `tidewell`, TCP | 1,186 (479–1,280) | 1,363 (1,345–1,370) | 0.87 | 4.63 (4.39–11.02) | 4.36 (4.03–4.40) | 303 (302–324) | 20 (19–20) | 0.46 |
| `cg`, TCP | 762 (713–830) | 1,211 (1,164–1,261) | 0.63 | 4.29 (3.95–4.31) | 3.74 (3.65–4.07) | 97 (94–105) | 35 (34–36) | 0.05 |
| `barrier`, TCP | 4,414 (3,992–5,136) | 3,122 (2,806–3,149) | 1.41 | 1.16 (1.00–1.27) | 1.15 (1.04–1.16) | 22 (20–24) | 11 (8–12) | 0.00 |
| `refine`, TCP | 3,559 (3,262–3,922) | 5,970 (5,897–6,549) | 0.60 | 1.46 (1.35–1.62) | 1.45 (1.28–1.48) | 80 (76–86) | 9 (9–10) | 0.40 |
| `nested limit=500`, TCP | 14,371 (13,501–16,246) | 9,983 (9,423–10,148) | 1.44 | 1.81 (1.74–1.88) | 1.67 (1.55–1.87) | 36 (31–39) | 10 (9–18) | 1.53 |

Tracing `tidewell` took 0.60 (0.58–0.61) s. Over TCP it ran at 24 times TensorFlow's 49.6 iterations a second; the first goal was 10.
`nested` was cut to 500 of its 5,000 outer trips for time. `tests/cluster/test_workloads_full.py` checks its answer at full size, and
`test_limits.py` its control messages on 40 trips.

The 479 for `tidewell` over TCP came in the first turn, when the machine's processors waited 23 s in all for the host's, against 1 to
3 s in the other turns. It is kept.

Each turn was `python -m bench` with `--peers mpi --repeats 1` in a checkout of one commit; the scripts and these samples are in
`journal/survey/` at commit `c858424`. [samples.txt](samples.txt) has those of the latest comparison, for which the baseline ran again.

## A wrong guess

To time checkpoints I asked for 200 time steps, expecting 5 s. The field reaches its steady state after about 17,800 iterations, and
later steps make none, so the runs took 2 s: 1.72 to 2.43 with checkpoints and 1.76 to 2.16 without, which shows nothing.
With `steps=32 newton_limit=5 newton_tol=0` it makes 59,332 iterations. Four such runs took 6.593, 6.010, 6.542 and 6.126 s with
checkpoints, and 6.017, 6.007, 5.549 and 6.220 without. Telling 3% from 5% would take many more.
