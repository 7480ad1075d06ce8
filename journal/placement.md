# Giving a run its quickest placement

A run used to get one worker for each device. On 8 machines of 8 cores the main job then took 16 s, against 0.35 s on one of
them. The rule for [light runs](light-runs.md) only helped on a busy cluster, and knew nothing of caches or bandwidth.

## What predicts

| Option | Verdict |
| --- | --- |
| A formula over the source graph | Only reasoned about. It needs no compile, but must guess what every pass will do: layouts, mirrors, exchanges, fusion, lanes. Each new pass would make it wrong. |
| Timing a few iterations on each candidate | Only reasoned about. It takes workers from others, and loads the inputs several times. |
| Playing the finished plan's tasks and packets against a model of the hardware | Chosen. It sees whatever the passes made, and the same function serves speeds that a running attempt has measured. |

Its price is a compile for each candidate, 0.2 s for the main job. So only some are compiled: one whole machine, all machines,
whichever then looks best by scaling, and that one's narrower neighbour. Compiling the first two side by side took 0.41 to 0.52 s,
and 3.4 s for 410,000 operations. Now a large plan for one machine is also played as if it lay on two, which counts its hops, and
mostly rules the others out. A machine of one core has no hops to count, so there both are still compiled.

## What was wrong at first

The constants were fitted to single operations and to `bench/placement/fitted.py`.

- Every time was 2 to 5 times too short. Reading 2 MiB shows 130 to 170 GB/s for a machine, and long loops got about 55.
- The bandwidth between machines was taken as 1 GB/s, and was about 0.1: a run with large halos took 27 ms an iteration against
  a predicted 2.4. The scheduler now times a large message to three machines, one at a time. Letting every machine probe was
  rejected unbuilt, since that floods the coordinator after each election.
- The measured round trip is the least of several. A step waited 1.4 to 2.2 times as long on 8 machines.
- The first benchmark timed the widths one after another. Equal placements differed by 1.55 times, so they now take turns.

Five changes were made after looking at the held-out programs, which are therefore no longer quite held out. Only `attention`
and `life` were written after the first three.

1. The layout left `smoother-24` whole, at twice the best time, though the prediction for the divided plan was right. Work that
   nearly pays is now divided, and the prediction decides.
2. Packets cost time at a machine's port, whatever their size. `particles-8000` had got 64 workers, at twice the best time.
3. Control costs a worker some time. The first guess, 0.3 packets a link and iteration, was ten times too much between machines,
   and gave `ensemble-heavy` 4 machines where 16 were twice as quick.
4. The best candidate's narrower neighbour is compiled too (`particles-200`, 1.35 to 1.44 times the best).
5. On a machine of one core the network's own work holds up the worker. That constant may suit only machines like these.

## The last measurements

Virtual machines with AMD EPYC cores, on hosts with other tenants. Their links are tunnels that use their cores, with a round trip of
about 2 ms. Each cell is the predicted and then the measured microseconds of an iteration, the median of three turns. A run
of three iterations at each width had `run_local`'s bits. The default is timed apart from the widths, so where it has the best width, its ratio
shows the noise, which reaches 1.6.

The default was within 25% of the best in 53 of 59 cases. Two of the six misses had the best width. The median prediction was
1.4 times off, and about 85% were within a factor of 2. `sparse` wasn't timed on 64 machines.

### One machine of 8 cores

| Program | Default | Limit | Best | Default / best | Default | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| smoother-24 | 8 on 1 | messages | 4 | 1.03 | 6.09 / 8.65 | 10.4 / 15.4 | 8.36 / 10.8 | 7.18 / 8.41 | 6.09 / 9.56 |
| smoother-192 | 8 on 1 | memory | 8 | 0.87 | 2,810 / 4,270 | 21,600 / 17,200 | 10,900 / 12,300 | 5,640 / 7,350 | 2,810 / 4,910 |
| burgers-small | 4 on 1 | messages | 4 | 1.05 | 8.61 / 8.16 | 11 / 12.4 | 13.1 / 13.5 | 8.61 / 7.76 | 10.9 / 10.8 |
| burgers-large | 8 on 1 | memory | 8 | 0.94 | 4,200 / 6,410 | 38,100 / 23,500 | 25,800 / 15,400 | 8,700 / 9,330 | 4,200 / 6,840 |
| logistic | 8 on 1 | memory | 8 | 1.20 | 2,400 / 3,690 | 20,600 / 13,600 | 10,200 / 9,340 | 5,000 / 5,300 | 2,400 / 3,080 |
| kmeans | 8 on 1 | memory | 8 | 0.72 | 17,200 / 27,100 | 129,000 / 162,000 | 64,900 / 101,000 | 34,000 / 62,100 | 17,200 / 37,600 |
| particles-200 | 4 on 1 | arithmetic | 4 | 0.96 | 12.1 / 9.93 | 30.4 / 22.8 | 17.7 / 13.9 | 12.1 / 10.4 | 12.8 / 12.4 |
| particles-8000 | 8 on 1 | arithmetic | 8 | 0.94 | 7,200 / 4,870 | 47,700 / 35,600 | 25,000 / 18,400 | 13,100 / 9,520 | 7,200 / 5,170 |
| sinkhorn | 8 on 1 | memory | 8 | 0.90 | 116 / 188 | 602 / 1,470 | 704 / 1,300 | 305 / 475 | 116 / 208 |
| attention-64 | 4 on 1 | messages | 4 | 0.96 | 31.7 / 33.2 | 52.2 / 51.3 | 36.8 / 42.8 | 31.7 / 34.7 | 35.4 / 43.7 |
| attention-2048 | 8 on 1 | arithmetic | 8 | 1.03 | 5,080 / 10,500 | 30,500 / 43,900 | 16,100 / 37,800 | 8,760 / 24,300 | 5,080 / 10,200 |
| life-96 | 1 on 1 | arithmetic | 4 | 1.76 | 2.96 / 11.2 | 2.96 / 11.1 | 3.73 / 7.76 | 3.72 / 6.38 | 19.6 / 27.4 |
| life-3000 | 8 on 1 | memory | 8 | 0.91 | 1,700 / 3,670 | 15,500 / 23,000 | 7,600 / 10,900 | 3,660 / 6,970 | 1,700 / 4,030 |
| unpinned | 8 on 1 | messages | 8 | 0.96 | 35.7 / 46.9 | 121 / 155 | 67.2 / 95.2 | 43.3 / 66.9 | 35.7 / 48.7 |
| ensemble-light | 4 on 1 | arithmetic | 8 | 1.05 | 2.21 / 1.84 | 5.17 / 5.13 | 3.09 / 3.01 | 2.21 / 1.77 | 2.21 / 1.76 |
| ensemble-heavy | 8 on 1 | arithmetic | 8 | 1.02 | 364 / 357 | 2,470 / 2,980 | 1,270 / 1,710 | 664 / 779 | 364 / 349 |
| consensus-light | 4 on 1 | messages | 4 | 1.13 | 7.88 / 9.16 | 7.93 / 12.1 | 8.46 / 9.57 | 7.88 / 8.1 | 10.2 / 12.5 |
| consensus-heavy | 8 on 1 | memory | 8 | 0.87 | 3,300 / 5,690 | 27,900 / 24,300 | 13,800 / 14,000 | 6,810 / 7,880 | 3,300 / 6,530 |
| sparse | 4 on 1 | messages | 4 | 0.96 | 595 / 1,640 | 1,000 / 1,810 | 735 / 1,840 | 595 / 1,710 | 922 / 1,910 |
| powerlaw | 8 on 1 | messages | 8 | 0.93 | 69.9 / 114 | 134 / 200 | 127 / 220 | 89.3 / 139 | 69.9 / 122 |

### Eight machines of 8 cores

| Program | Default | Limit | Best | Default / best | Default | 1 | 4 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| smoother-24 | 8 on 1 | messages | 8 | 0.90 | 6.05 / 6.52 | 10.2 / 11.2 | 7.12 / 7.52 | 6.05 / 7.24 | 1,440 / 846 | 1,590 / 916 |
| smoother-192 | 8 on 1 | memory | 8 | 0.89 | 3,180 / 3,040 | 9,610 / 18,000 | 3,490 / 4,170 | 3,180 / 3,430 | 3,780 / 4,700 | 6,460 / 5,130 |
| burgers-small | 4 on 1 | messages | 4 | 0.97 | 8.54 / 6.39 | 10.8 / 8.24 | 8.54 / 6.57 | 10.9 / 7.74 | 2,810 / 1,220 | 3,510 / 1,700 |
| burgers-large | 32 on 4 | latency | 64 | 0.99 | 3,540 / 3,460 | 15,600 / 19,700 | 5,170 / 5,630 | 4,790 / 5,110 | 5,280 / 5,960 | 4,000 / 3,500 |
| logistic | 8 on 1 | memory | 8 | 0.86 | 2,730 / 1,540 | 8,780 / 13,000 | 3,010 / 5,060 | 2,730 / 1,800 | 4,090 / 4,770 | 4,020 / 3,670 |
| kmeans | 64 on 8 | latency | 64 | 0.96 | 5,690 / 6,790 | 74,500 / 101,000 | 23,500 / 41,200 | 19,000 / 24,000 | 15,000 / 16,300 | 5,690 / 7,090 |
| particles-200 | 4 on 1 | arithmetic | 4 | 1.01 | 11.9 / 7.96 | 29.8 / 18.3 | 11.9 / 7.85 | 12.7 / 10.1 | 1,550 / 898 | 3,040 / 11,100 |
| particles-8000 | 32 on 4 | latency | 8 | 1.75 | 4,330 / 6,980 | 46,800 / 27,400 | 12,900 / 7,540 | 7,060 / 4,000 | 5,370 / 4,250 | 4,460 / 10,400 |
| sinkhorn | 8 on 1 | memory | 8 | 1.07 | 119 / 121 | 590 / 910 | 230 / 239 | 119 / 113 | 3,200 / 2,170 | 6,200 / 23,800 |
| attention-64 | 4 on 1 | messages | 4 | 1.08 | 31.4 / 25.4 | 51.2 / 31.9 | 31.4 / 23.4 | 35.3 / 25.9 | 2,050 / 1,060 | 4,780 / 5,480 |
| attention-2048 | 8 on 1 | arithmetic | 8 | 1.07 | 5,110 / 6,560 | 28,900 / 20,600 | 8,270 / 11,500 | 5,110 / 6,100 | 16,500 / 14,600 | 25,800 / 36,500 |
| life-96 | 1 on 1 | arithmetic | 4 | 1.09 | 2.9 / 4.84 | 2.9 / 4.67 | 3.69 / 4.44 | 19.5 / 19.1 | 5,330 / 3,740 | 22,100 / 27,100 |
| life-3000 | 8 on 1 | memory | 64 | 1.80 | 1,920 / 2,880 | 6,830 / 9,080 | 2,250 / 5,730 | 1,920 / 3,500 | 2,720 / 2,380 | 3,130 / 1,600 |
| unpinned | 8 on 1 | messages | 8 | 0.93 | 35.4 / 31.9 | 119 / 92.3 | 42.7 / 41.6 | 35.4 / 34.2 | 4,560 / 2,030 | 14,900 / 6,680 |
| ensemble-light | 4 on 1 | arithmetic | 8 | 1.15 | 2.17 / 1.24 | 5.07 / 2.67 | 2.17 / 1.13 | 2.18 / 1.07 | 135 / 46.7 | 306 / 114 |
| ensemble-heavy | 32 on 4 | arithmetic | 16 | 0.92 | 161 / 182 | 2,420 / 1,290 | 652 / 397 | 357 / 247 | 180 / 199 | 278 / 238 |
| consensus-light | 1 on 1 | arithmetic | 4 | 1.06 | 7.78 / 6.02 | 7.78 / 6.26 | 7.83 / 5.67 | 10.2 / 7.2 | 4,400 / 1,160 | 6,060 / 3,910 |
| consensus-heavy | 8 on 1 | memory | 4 | 0.81 | 3,770 / 3,370 | 11,600 / 11,600 | 4,040 / 4,150 | 3,770 / 4,460 | 6,400 / 4,590 | 6,190 / 4,560 |
| sparse | 4 on 1 | messages | 8 | 1.00 | 589 / 777 | 982 / 1,360 | 589 / 825 | 917 / 775 | 18,200 / 11,200 | 66,300 / 30,500 |
| powerlaw | 8 on 1 | messages | 8 | 1.00 | 69.4 / 66 | 131 / 86.8 | 88.5 / 88.8 | 69.4 / 66 | 7,150 / 4,830 | 9,210 / 17,300 |

### 64 machines of one core

| Program | Default | Limit | Best | Default / best | Default | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ensemble-light | 1 on 1 | arithmetic | 1 | 0.99 | 4.86 / 2.83 | 4.86 / 2.87 | 149 / 108 | 194 / 125 | 475 / 286 |
| ensemble-heavy | 16 on 16 | arithmetic | 16 | 1.60 | 259 / 412 | 2,320 / 1,400 | 603 / 718 | 259 / 258 | 512 / 424 |
| smoother-24 | 1 on 1 | arithmetic | 1 | 1.01 | 9.82 / 11.3 | 9.82 / 11.2 | 2,780 / 1,250 | 3,510 / 2,420 | 3,710 / 2,610 |
| burgers-small | 1 on 1 | arithmetic | 1 | 1.20 | 10.4 / 13 | 10.4 / 10.9 | 5,500 / 3,030 | 8,390 / 6,410 | 12,200 / 9,250 |
| attention-64 | 1 on 1 | arithmetic | 1 | 1.10 | 49.1 / 71.1 | 49.1 / 64.4 | 2,060 / 3,330 | 5,710 / 10,400 | 18,900 / 33,100 |
| consensus-light | 1 on 1 | arithmetic | 1 | 1.00 | 7.45 / 13 | 7.45 / 13 | 5,160 / 2,330 | 7,860 / 5,170 | 14,700 / 13,200 |
| particles-200 | 1 on 1 | arithmetic | 1 | 1.03 | 28.5 / 24.7 | 28.5 / 23.9 | 2,750 / 1,610 | 4,810 / 7,740 | 14,700 / 32,700 |
| particles-8000 | 8 on 8 | arithmetic | 16 | 1.03 | 9,250 / 14,200 | 44,800 / 37,200 | 14,200 / 14,500 | 7,710 / 13,900 | 15,400 / 37,700 |
| life-96 | 1 on 1 | arithmetic | 1 | 1.55 | 2.78 / 12.9 | 2.78 / 8.28 | 5,530 / 4,470 | 9,630 / 21,400 | 29,000 / 62,000 |
| life-3000 | 16 on 16 | latency | 64 | 1.05 | 3,640 / 4,440 | 13,200 / 22,500 | 5,490 / 8,540 | 3,640 / 4,360 | 4,090 / 4,230 |
| unpinned | 1 on 1 | memory | 1 | 1.04 | 165 / 152 | 165 / 146 | 5,500 / 4,790 | 9,520 / 8,700 | 22,200 / 12,800 |
| consensus-heavy | 8 on 8 | latency | 16 | 0.97 | 8,390 / 6,500 | 20,400 / 12,200 | 9,870 / 8,080 | 8,670 / 6,710 | 14,800 / 14,800 |
| burgers-large | 8 on 8 | memory | 4 | 0.93 | 9,070 / 8,940 | 26,500 / 22,300 | 11,300 / 9,610 | 8,960 / 11,400 | 15,000 / 13,300 |
| smoother-192 | 32 on 32 | latency | 16 | 1.06 | 4,670 / 10,400 | 15,500 / 14,400 | 9,340 / 16,200 | 5,130 / 9,750 | 4,610 / 10,100 |
| kmeans | 16 on 16 | memory | 16 | 1.22 | 13,400 / 22,400 | 95,600 / 119,000 | 28,600 / 40,400 | 13,400 / 18,400 | 23,200 / 40,600 |
| logistic | 8 on 8 | latency | 16 | 0.88 | 7,840 / 6,130 | 15,800 / 12,300 | 8,750 / 7,140 | 8,430 / 6,940 | 14,800 / 13,200 |
| sinkhorn | 1 on 1 | memory | 1 | 1.05 | 2,080 / 1,110 | 2,080 / 1,060 | 5,910 / 6,690 | 9,670 / 21,200 | 29,000 / 64,600 |
| attention-2048 | 4 on 4 | arithmetic | 1 | 1.56 | 19,900 / 49,500 | 30,100 / 31,700 | 19,900 / 53,100 | 17,700 / 59,800 | 72,500 / 132,000 |
| powerlaw | 1 on 1 | arithmetic | 1 | 0.94 | 126 / 168 | 126 / 179 | 5,380 / 6,070 | 9,270 / 9,130 | 20,900 / 26,800 |

### The main job, by default

Seconds, over three new graphs, each run twice. Set-up is all but executing, as the client sees it.

| Cluster | Workers | To result, seen | Set-up, new | Set-up, seen | Compiling 410,000 operations, once |
| --- | --- | --- | --- | --- | --- |
| One machine | 8 | 0.50–0.52 | 0.32–0.37 | 0.03 | 1.2 |
| Eight machines | 8 | 0.36–0.40 | 0.39–0.68 | 0.02–0.03 | 1.7 |
| 64 machines | 1 | 1.2–1.4 | 0.57–0.89 | 0.02–0.03 | 2.7 |

In earlier turns on the 64 machines it took 2.8 to 15 s, also on one worker. The slowest turns took the first machine by name, where
the scheduler now takes the one that measured quickest.

On one quiet machine of 32 cores with 64 workers, `a8f4a36` (release 0.1.0) and `e7058e1` took three turns each. Seconds, as medians with
ranges. One of the release's turns was disturbed.

| | 0.1.0, on 64 workers | Now, on the 32 that it picks |
| --- | --- | --- |
| To result, new | 0.96 (0.90–7.07) | 0.67 (0.60–0.78) |
| To result, seen | 0.72 (0.57–2.46) | 0.30 (0.27–0.34) |
| Set-up, new | 0.22 | 0.31 (0.30–0.42) |
| Set-up of 410,000 operations, new | 0.98 (0.87–1.04) | 1.70 (1.63–1.71) |

So set-up got slower.

## What is left

- `life` is 2 to 4 times slower than predicted on one worker, and so gets too few. The likely cause is that its boolean formulas
  are interpreted, and the model takes all to be machine code.
- `attention-2048` on 64 machines gets 4 workers, at 1.6 times its time on one.
- Among the fitted programs on one machine, `pipeline` gets 8 workers, at 1.4 times its time on 4.
- Gathers over many machines vary most from turn to turn: `particles-8000` was 0.98, 1.03 and 1.75 times the best on 32 workers.
- Machines are measured once, when they start. A slower machine gets an equal share.
- The cost to others on a busy cluster is reasoned and unit-tested, and wasn't measured under load.

## The rules of 0.2.0

The candidates are 1, 2, 4 and more workers of the largest machine, and then 2, 4 and more machines, up to all. The
scheduler compiles the few that could win, and plays each plan's iterations against a model of the cluster: the cores,
caches and memory that each machine measures when it starts, and the round trip and bandwidth between machines. The time
includes storing outputs, and loading inputs unless the workers hold them from an earlier run of the graph. The more often those inputs
have been used, the less loading counts. A loop is taken to be long unless a counter bounds it, however that is written.

- Of the candidates that have the memory, the run gets the narrowest that is within 7% of the quickest.
- A candidate also costs the time that it would take from other runs, and that recent faults would take from it. So runs get narrower.
- A restart takes a width that leaves no memory for its quick checkpoints only if there is no other.
- The least busy workers are chosen first, and among equals those that hold the inputs, or else those on the fewest machines. A run whose iteration is shorter
  than 50 round trips stays on one machine if it can, even a busier one.
