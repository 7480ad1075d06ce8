# On 64 separate machines

One machine can't tell what links cost when each packet takes processor time at both ends. Each question here was written before its machines were started.

## First question: where does a wide iteration's time go?

Before teams are lent and chosen: on 64 machines of 8 cores, is the heavy main job bound by arithmetic, halos or sums? Is one team a machine quicker than eight workers,
and what does MPI make with one rank a core, and with one a machine? Which route is best for a sum?

The machines were virtual EPYCs, with tunnels for links. Each figure is one run of `c16f6772`.

| Iterations a second | |
| --- | --- |
| Heavy `tidewell`, MPI with 8 ranks on each of 64 machines | 20.2 |
| With 4 ranks on each | 25.8 |
| Loomsplit, 256 workers on 32 machines | 45.6, computing for 15% of the time |
| `implicit_heat`, 512 workers | 12, computing for 9%, after 2.1 s of compiling |
| `implicit_heat`, 64 teams of 8 | 24, computing for 42%, after 0.16 s |

| A bare sum among 64, asleep between packets | ms |
| --- | --- |
| Trees of radix 2, 4, 8 and 16 | 11.2, 10.7, 8.4, 9.7 |
| Butterflies of radix 2, 4, 8 and 64 | 9.4, 8.1, 8.8, 12.7 |

So two sums are three quarters of the heavy job's iteration, and its route hardly matters: six hops take as long as two. Teams halve a 3D solver's time, since a machine then sends
an eighth of the messages. Loading 1 GiB took 3.3 s, and storing it 2.2 to 4.6.

I lost the heavy job's figure with teams and the timelines, by fetching too much at once, and didn't run MPI with one rank a machine.

## Second question: do teams and buckets hold up there?

With cores lent and teams chosen, how far are the wide programs from their limits, and are slow machines other models or busy ones? Does polling less help on tunnels,
where one machine's signs are mixed? And what do 64 machines get from an S3 server on 32 of them, beside a plain client?

These links were worse: a sum took 15 ms, and each link carried 43 MB/s while all sent. Each figure is one run of `fbaeed48`.

| | |
| --- | --- |
| Heavy `tidewell` on 64 teams, iterations a second, in six runs | 15 to 19 |
| MPI with 4 ranks a machine, and with one | 18.5, 22.2 |
| `implicit_heat` | 88 ms an iteration, 1.42 times its limit |
| `hub_ranks` | Seven attempts lost with no fault, and no iteration in 20 s |
| `drifting_charges`, on the 42 machines that this left | About 5 s a step, with whole grids gathered |
| 8 GiB of Zarr on S3: stored, and loaded | 807 and 1,069 MB/s; a plain client 2,679 and 1,852 |

I blamed the heavy job's halos, and then TCP's pacing. The timeline refuted both: halos arrived 20 ms before they were needed. Six of the 64 teams computed for 17 to 27 ms an iteration, and the median one for 3.6.
All processors were of one model, and the slow machines changed within minutes, so uneven cuts can't help there. Four settings of the workers' polling differed by less than the drift.

## Third question: why do some teams stall?

A team's threads sleep between blocks, and MPI's never do. Does a crowded host give halted cores back late? And do the runs in which all talk to all now keep their attempts?

The guess was wrong: polling makes it worse. These are iterations a second of the heavy job on `fea0a2c0`, by turns. MPI made 25.0 with one rank a machine, and the best bare sum took 9.6 ms.

| Members poll between blocks, and within one | |
| --- | --- |
| 0.4 ms each, the default | 22.7, 23.0 |
| 100 ms each | 17.2, 15.8 |
| 100 and 0.4 ms | 17.1, 19.5 |

The timeline accounts for an iteration's 44 ms. Two sums are about 20. The median team takes 0.6 to 1.0 ms for each of four blocks, but the slowest of the 64 takes about 5, and everyone waits for it.
One machine was the slowest in a quarter of the blocks, and the rest were spread widely. That looks like hosts that take a virtual core away for a time slice. A team of eight is hit eight times as often
as MPI's one rank, which would also be why MPI is at its best with one. Not tried: smaller teams where a block is short beside a sum, and letting a member's unfinished rows be done twice.

`hub_ranks` kept its attempt. But the search took 512 separate workers, predicted at 0.36 s an iteration, and they took 5.3 s, with 460,000 messages. Forced into 64 teams it took 1.65 s.
`drifting_charges` took 4 s a step, in which one team computed for 92% of the time and the median one for 13%.

## Fourth question: which targets are met?

With teams kept whole where all talk to all: how do the main job and the wide programs stand against MPI and their limits? What do 64 GiB take on S3 and in a site's store, and what do 16 storage nodes give?

[performance.md](../docs/performance.md#separate-machines) has most figures, from `48626e8d`. No wide program's first run lost an attempt, and each had the same bits on 32 machines as on 64.

- The heavy job is level with MPI, whose 512 ranks made 19.8 iterations a second. Nothing has yet been done about the slowest team of each block.
- The spread main job made 1.4 times MPI's rate, and sent 1.2 control packets an iteration.
- `hub_ranks` went from 5.3 s to 0.71 s an iteration, though the benchmark's version of it is not quite the earlier program. It beats its computed limit, so that estimate of its links' time is too high.
- `drifting_charges` takes 5.3 times its limit, and `implicit_heat` with ten times the points 2.3 times. Neither has been profiled. On these links the second's limit itself allows only 54% of one machine's rate.
- At the rate of loading Zarr, 1 TiB would take ten minutes. A plain client would take eight, so the server and the links set that.
- 16 storage nodes store 2.4 times as fast as 3, and load 2.1 times. Loading then makes 3.3 GB/s, which is about all that 64 links of 55 MB/s carry. Thirteen of the nodes also had workers.
- From a site's store on that MinIO, 64 GiB loaded at 2,316 MB/s. But each storage node then held 11 GiB, so about a sixth of the writes had fallen back to them, and `health` showed nothing afterwards.
  I cut the rate of storing off the output.

## Fifth question: what does a lost machine cost?

On one machine, a loss now keeps the plan. But 0.3.0's second and third restarts showed only among 64 machines with slow links. Is a cut of power there one restart, with a spare and without,
and how long until the run is back at its iteration? Does a run in which all talk to all keep its attempt, now that a cut is noticed in 3 s again?

On `2dcaa2d7`, with no spare, three cuts of power each cost one restart, and the digest was an undisturbed run's. The run was back 8.9, 1.6 and 1.9 s later than the work at risk allowed.
After the first, a machine with two ranks was also taken for slow, and left. Checkpoints cost 7.6% of the undisturbed run. `hub_ranks` kept its attempt on 62 machines.

## Sixth question: do fewer hops and steadier teams show?

Halos now travel behind the sums, and a team's members stay bound while its head trades cores with them. Rehearsals on one machine can't say what that gains on crowded hosts and tunnels.
How do the heavy job and the wide programs now stand against MPI and their limits? Does a run outlive a rack of 16 machines with its quick checkpoint?

On `a9fe2f20`, a sum took 15.7 ms, and a link carried 39 MB/s to one machine and 97 to all.

- The heavy job made 25.1, 29.8, 24.8 and 28.8 iterations a second, and MPI 22.0 in one run. The two changes weren't timed apart.
- `hub_ranks` took 453 ms an iteration, 1.4 times its limit. `implicit_heat` took 87 ms in a run of 2 s, but 53 in one of 25 s, against a limit of 37.
- A rack's loss cost one restart, from the last quick checkpoint. The run iterated 3.0 s after the loss was noticed, at 64% of its pace. Checkpoints had cost 6.4%.

## The fifth question again, with a spare

On `6617f8cb`, a run on 64 of 65 machines lost five, 24 s apart, and each came back after 8 s. Every loss cost one restart, and the digest was that of a run with no loss.

| Seconds | First | Second | Third | Fourth | Fifth |
| --- | --- | --- | --- | --- | --- |
| Work at risk | 22.0 | 2.0 | 5.1 | 3.1 | 3.7 |
| From notice until it iterates | 2.8 | 1.5 | 1.4 | 1.1 | 1.2 |
| Until it is back at its iteration | 17.5 | 3.9 | 5.0 | 4.7 | 5.1 |

The hosts' pace doubled during that run, which flatters the last row, and makes the benchmark's useful share meaningless (114%). Checkpoints cost 5.5% of the other run.
With about 9 s for a loss every ten minutes, that reckons to 93%, short of 95. Each run also left one machine as slow, with no fault given to it.
The losses were noticed within a second, as closed connections, so the 3 s for a silent one would add half a percent.

## Seventh question: does the store scale where its nodes are the limit?

16 nodes gave 2.1 to 2.4 times the rate of 3, but then all tunnels together were full. In namespaces they gave 3.8 times, on three shared cores. Which is right for separate machines whose own links bind?

On `d949c002`, 24 machines of 4 workers ran `bench.transfers chain`, with each storage node's link capped at 50 MB/s. These are MB/s of whole runs, three each. The two clusters ran one after the other.

| | Storing | Loading |
| --- | --- | --- |
| 3 nodes, 768 MiB | 55, 57, 58 | 76, 71, 72 |
| 16 nodes, 4 GiB | 303, 288, 320 | 397, 386, 458 |

That is 5.3 and 5.5 times, for 5.3 times the nodes. So the store scales, and the earlier ratio was the tunnels'. Storing is at the links' limit for two of three copies, within a quarter. Loading, which follows at once, shares them with the third copies.

In two of the six, the status gave the store's 14 s to `execute`. That phase lasts until the last worker has computed, so I suspect one whose order waited on a coordinator's full link.

## Eighth question: what makes checkpoints dear, and is a healthy machine still left?

A checkpoint costs about its bytes over one link, and its partner is also a neighbour in halos and sums. Does a far partner cost less? One machine has no such links to try it on.
Do healthy wide runs now keep all their machines? How do the wide programs stand with the newest plans, and what do the multigrid and spectral solvers make there?

On `84e96a90`, a sum took 15.0 ms, and a link carried 53 MB/s. No run of the six lost an attempt or left a machine, in 250 s of running.

- The trial of far partners said nothing. Every rank counted as every other's peer, so none was far. Checkpoints, one every 5 s, cost 3.7%, but single ones from -1.4 to 0.8 s, so that is mostly noise.
- `hub_ranks` took 627 ms an iteration, 1.08 times its limit. `implicit_heat` took 91 ms in a run of 7 s, 2.4 times; with ten times the points 226 ms, 1.9 times, and 40% of one machine's rate.
- `drifting_charges` took 4.7 s a step, 4.3 times its limit.
- `spectral_flow` at 512³ compiled in 0.6 s, and executed for 35 s. Its 180 transforms each move a half spectrum of 1.1 GB, or 17 MB a machine. At the measured rate that would take 56 s, so the links bind, and that rate is too low.

## Ninth question: does the release hold through real cuts of power?

Killing processes drops no unsynced write. With a fourth voter, do three of four serve after real cuts, with nothing acknowledged lost? That needs seven small machines.
Then, on 64: are five losses still one restart each, what do the main job and the heavy one take, and what do beam search and multigrid gain from separate machines?

On `c9c8aa23`, with three coordinators and a voter, power was cut twice at one of them and three times at all four, and their receipts were removed as a reboot would. Of 1,455 acknowledged runs, none was lost or wrong.
Clients waited 2.5 to 6.2 s. A first try says less: its 3,503 runs succeeded, but my script ran out of time while it read them back.

The rest is of `55524fb3`, on 64 machines and a spare.

- The main job took 2.33, 0.94 and 0.88 s as a new graph, the first on a cold cluster, and 0.46, 0.53 and 0.49 s as a seen one.
- **The heavy job made 11.3, 11.2, 9.3 and 9.8 iterations a second, and MPI 15.6 and 13.9.** That is 0.7 of its rate, after 1.2 in the sixth question. On another cluster it made 14.9, but I lost MPI's figure there.
- Five cuts of power cost one restart each, with an undisturbed run's digest. With 5.7, 4.0, 2.5, 2.4 and 0.8 s at risk, the run was back 2.4, 2.3, 1.5, 2.2 and 2.0 s later than that. Checkpoints cost 4.7%, so a loss every ten minutes leaves 94.6%.
- The status once gave 134 s as at risk, which I took for a fault of the benchmark. By the code it is right: after a loss some pieces have one holder until the next checkpoint, and the run had no durable one yet.
- `aquifer_newton` at `large` compiled in 9.5 s, and had made three Newton steps when I stopped it after 100 s.

## Tenth question: did the heavy job get slower, or the hosts?

Its rate fell by more than MPI's. Only two builds by turns on one cluster can tell why, and one machine has no such links. Sixteen machines should show a change of plan, and also what beam search gains from eight.
If the builds are level there, 64 must settle it.

Two clusters, of `d949c002` and `0bab8028`, shared the machines and ran by turns. Figures are iterations a second.

| 16 machines, a quarter of the job | Earlier | Later |
| --- | --- | --- |
| With checkpoints | 39.5, 56.4, 38.8 | 30.2, 27.0, 39.5 |
| Without | 36.8, 59.5, 64.8 | 39.2, 29.8, 45.3 |

MPI made 45.8, once. I took that for a regression. But `explain` gives both builds the same messages for the same links. One cluster had sent 90 packets an iteration, as a star does, and the other 126, as hubs do.
Each times its own links, so this compared routes as well as builds. It suggests that a star shouldn't [give way to hubs](sums-beside-halos.md) among as few as 16, which I haven't tried by itself.

On 64 machines I forced the route and the links' costs, by `alternatives/routes-by-output-name.patch`. All runs gave one sum, to the digits that I printed.

| 64 machines, 100 iterations | Earlier | Later |
| --- | --- | --- |
| By default | 9.6, 10.6, 4.9 | 4.9, 10.1, 4.3 |
| Four hubs | 10.5, 6.9, 4.8 | 10.9, 12.3, 5.3 |
| Four hubs, with rims sent first | | 9.7, 11.9, 7.1 |
| A star | | 12.1, 10.0, 6.6 |

MPI made 14.8 before the third turn, and 13.3 after it. So **the builds are level, and on crowded hosts both lose to MPI,** by a quarter to two thirds. The lead in the sixth question came with better hosts.
Sending rims last gains nothing that shows. MPI hardly slowed while the teams' rate halved, which fits the third question's guess: it needs one core of a machine at a time, and a team all eight. Smaller teams remain the thing to try.

Two things are unexplained. The later build's first run took three attempts with no fault given to it, and I didn't keep their causes. And with hubs, it sends 30 to 50 control packets an iteration, as the earlier one did only by default.
The turns ran out of time before the spread main job, and MPI's run of that too.

Beam search over GPT-2 at batch 64 took 15.1, 13.4 and 16.0 s on one machine, and 4.8, 5.6 and 4.2 s on eight, with the same bits. That is 3.1 times, where `explain` predicts 5.8. The warm-up turn executed in 17.4 and 3.5 s.
