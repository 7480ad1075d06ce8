# Exchanges among partners, and terms that their owners make

## The problem

On 64 machines `hub_ranks` took 711 ms an iteration, and `drifting_charges` 6.4 s. Their plans say why. These are counts for one machine and one iteration.

| | Exchanges among all | MB sent | The least MB |
| --- | --- | --- | --- |
| `hub_ranks` | 2 | 26 for rows, 36 for terms | 32: a source's row for each far edge |
| `drifting_charges` | 63 | 33 for terms, 57 for rows, 62 between slabs and tiles, 63 for halos | 59, if each charge were stored with the tile that it lies in |

An exchange of empty parts among 64 takes 13 ms or more, and makes all wait for the slowest. The charges have something for two or three machines.

The benchmark's limit was wrong twice. It counted the bytes that `hub_ranks` sent and not those that it needs. And it took a link's rate from a ring, with one connection a machine, which that program beat by two thirds.
It also added the sums to the links, though they [can overlap](sums-beside-halos.md). Each correction lowers the limit.

## Empty parts

| Option | Verdict |
| --- | --- |
| A kernel leaves a part out, and the receiver's kernel says whom to expect | Only reasoned about. After a failure, blocks are skipped and bundles hold anything, so the two could disagree and hang the run. |
| The counts go through a hub | Only reasoned about. It would thin the one exchange that is left, for a second hop and a table of all pairs. |
| **The runtime notes which parts of the counts weren't empty, at both ends** | Built. Both go by the same length in the same packet, whatever has failed. |

Each worker keeps one partner anyway, mostly itself, so a bundle is still filled by an arrival, and never before its invitation. A scatter to a neighbour by indices that its loop doesn't change, on 32 machines, fell
from 992 packets an iteration to 32. With fresh indices the counts still go among all: 16 of the charges' 63 exchanges, and their changes of layout.

Between machines two large exchanges are now under way at once, so that one is sorted while the other travels. The charges claim 3.1 GiB a machine for that, against 2.7, and their predicted step falls by 4%.

## Messages that depend on both ends

| Option | Verdict |
| --- | --- |
| Sort the edges by target before the loop | Only reasoned about. It needs no new kernel. But it costs about nine iterations' gain, and where popular targets lie together, even cuts of the sorted edges miss their owners, and near edges cross too. |
| Lay an owner's own rows and the others' end to end, and scatter those | Only reasoned about. One member of a team would copy them all, in each round. |
| **The owner makes the others' terms from what they send, and `apply_terms` reads those** | Built (`expand/owners_terms.h`). |

`hub_ranks` sent 36 MB for 62, in one exchange, and claims 1.6 GiB a machine for 2.6. It applies only if nothing else reads the looked-up rows. Springs, whose force acts on both ends, still take two exchanges, and need them.

An owner works through a round's whole room, so I made that a third of a share. A hot owner then took three times the rounds, and a graph whose edges all cross took 40% longer, since only round 0 keeps its places. So it is a whole share again.
An owner that has no indices first fetched its rows within the loop of rounds, and so after it. The simulator found that at seed 12.

## What a loop doesn't change

Each term travelled behind its place. If the loop doesn't change the indices, the places of round 0 now cross once, as a lookup's requests always did, and so do an edge's weights. By count, `hub_ranks` falls from 36 MB to 32,
and a scatter of scalars from 12 bytes an edge to 8. Later rounds still send their places.

## Tiles on three axes

The charges' multigrid has tiles of 1 by 8 by 8, since each axis's halos are priced a hop of their own. They travel together, so I let them share one (`alternatives/axes-share-a-hop.patch`).
The predictions on 64 machines were then worse: 8.4 s for 7.4 with tiles of 4 by 4 by 4, whose bytes didn't fall, and 105 ms for 68 for `navier_stokes`. `levels` gained, 67 ms for 80, at twice the operations. It wasn't kept.

## What is left

The charges' bytes. Particles lie in the order of their array, which is slabs, and multigrid wants tiles. Only the data says that particle *i* starts near cell *i*.
