# Tiles

## The problem

A team's members had equal, fixed shares, so the slowest core set the pace. With half of one core of eight taken away, the large main job kept 69% of its pace, where an even deal would keep 94.
On [64 virtual machines](where-the-time-goes.md) the slowest machine of an iteration computed three times as long as the median one, because its host took its cores away.

## The options

| Option | Verdict |
| --- | --- |
| More members than threads, dealt out by the roster | Only sketched. Each member does every small statement, and a thread that stops while it polls one holds up the block. |
| Stealing turns within a member's leg | Only sketched. A sweep's turns depend on one another, so it needs a second way to find seams. |
| One counter for all tiles | The prototype's. A core's next tile is then never beside its last, so a stencil's rims come from memory again. |
| **Tiles as members without threads, in a pool** | Built. The cut, the sweeps, the waits and their proof are those of members. |

## What was built

- **The cut** (`tape/tiling.h`). If a member's share of a block's largest loop is 2 MiB an array or more, the block is cut as if the team had 4 to 32 times its members. Fused loops, strips without tables and sparse products get that many pieces,
  and other statements as many as before. A small statement is done once. Resident loops, and blocks with a map or with mostly small statements, keep fixed shares.
- **The pool** (`tape/tile_pool.h`). A leg's waits become a latch, and an open latch sets a bit in its member's word. A member takes its own tiles in order, and then the last of whoever has most left. On even cores little changes hands.
- **A thread that holds no tile isn't needed,** whether it is asleep, being woken, or stopped in the middle of a look. The words belong to the team, and only clearing a bit lets a thread touch the block.
  So threads may sleep within a block, and need no shifts.
- **The caller's thread has no tile of its own,** but it has to be there at the end. If it loses its core to a program, a waiting thread lends it one, and it keeps that.
- **The choice.** Work in tiles isn't doubted for changing cores, and counts 15% less, for the unevenness that separate workers would wait for. That figure is a judgement: on the even cores below it lay between -13 and 12.
- **Long waits** (`cores/patience.h`). A machine's first worker polled for 10 ms after each packet. While its waits for the network take over 2 ms, it now polls for 0.2. It wasn't measured by itself.

## What it gains

Milliseconds an iteration on 32 idle EPYC cores with checkpoints off, by turns, as the median (range) of three. All bits were equal. Neither build has huge pages or streaming stores.

| | Before | It ran as | In tiles, as one team |
| --- | --- | --- | --- |
| The heavy main job | 29.4 (29.2-30.8) | A team | 28.1 (27.9-29.7) |
| The same on whole arrays | 27.7 (25.2-28.1) | Workers | 26.5 (26.3-27.4) |
| With a quarter of the points | 4.94 (4.81-5.61) | Workers | **5.58** (5.25-5.73) |
| 3D CG, 256³ | 22.8 (22.1-23.0) | Workers | 20.0 (19.5-20.3) |
| 2D Jacobi | 9.10 (8.79-9.58) | Workers | 9.53 (9.35-9.54) |
| 3D waves | 11.8 (11.8-12.0) | Workers | 12.0 (11.9-12.3) |
| The small main job, which has no tiles | 0.041 (0.037-0.041) | A team | 0.040 (0.038-0.048) |

Beside a thief that takes half of one core of eight, the large job kept 101% (95-110) of its pace, and 104% (96-108) if the thief moved. That machine was busy, so its pace alone was low.

On 64 virtual machines, together with huge pages and streaming stores, a billion points made 5.1 to 5.7 iterations a second, against 4.4 before and MPI's 8.5. The median team computed for 33 ms, from 49, and each iteration's slowest for 114, from 149.
The slow machines lost 40 to 59% of all their cores' time to their hosts, which no deal within a machine can mend.

## What went wrong

- **I expected the heavy job to gain by a third on one machine,** as the prototype had on 8 contended cores. On 32 even ones it moves 105 GB/s either way, which is all that the memory gives.
- **A thread that had lent its core waited on while tiles lay free,** which a test showed by hanging. And the caller's thread counted as at work while it lent its own core, so a third thread moved it.
- **Linking took 0.5 s** for the whole-array job on 32 cores, since each turn went through every tile's reads of a scalar. Now only a statement's first and last turns do, and that job loads in 0.10 s.
- **Turning about after each pass** was my guess for the arrays that nearly fit the shared cache. With it a quarter of the points took 6.46, 5.90 and 5.91, and without it 6.40, 6.66 and 5.78. So it is left as [a patch](alternatives/tiles-turn-about.patch).

## Next

- **Machines that lose all their cores** need smaller pieces, or a spare.
- **A block of very many large loops** is still slow to link, unless they become [pipelines](pipelines.md).
- **A host that stops a core within a tile** still holds up the next sum until that core is back, and so does one that stops the caller's at a block's end. The loss is at most the rest of one slice for each pass, where it was every slice.
  Doing the tile again needs results in second buffers, and a way to keep the first thread from writing once it is back. The slow ones of 64 machines were still idle for 16 to 40% of the time.
- A block of over 50 ms runs on a thread of its own, and the compute thread then waits on its own core, to which nobody lends.
- Dense products, scatters and maps have one piece for each member. A graph with sparse products is still doubted as one team, since that plan reads no indices.
- Late loops can use tiles as they are, since a tile steps as a member does. `order_tiles` knows only one round, and each tile would do the statements that are for everyone.

