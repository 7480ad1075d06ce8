# Getting snapshots and a loop's state out of a run

Two programs showed the gap. A heat equation that wanted 100 snapshots of 61 MiB could only stack them with `ls.scan`,
which holds all 6 GiB in workers' memory until the end. A run that failed a check listed a checkpoint that nobody could read.

## Saved values

All options but the chosen one were only reasoned about.

| Option | Verdict |
| --- | --- |
| `ls.log` with a larger limit | Gathers the value on one worker, and sends it through the scheduler's thread. |
| Keep chosen checkpoints | A checkpoint may be skipped, and holds only carried values. A save must come each time. |
| A new operation, with its own messages and order | Every pass would have to learn that it keeps its place, and restarts would need a second argument. |
| **An `emit` whose bytes go to the store, and whose name goes through a second log** | Chosen. Order, once-only and failures follow from the log's argument. |

The log recognises a repeat by its path and turn, which must be the same in every plan. Pieces aren't, since the next
attempt may have another width. So `SaveOrder` puts a value together first, and only whole values enter the log.

The one new rule is that a frontier or a checkpoint must not overtake a piece that is on its way to the store.
`SaveQueue` holds those messages behind the pieces, in the worker and in the simulator alike. The mutant
`checkpoint_overtakes_save` breaks it.

Values stay in tiles. Making rows of them, as outputs do, would send nearly every byte of a column layout to another
worker. The API puts the rows together instead, 4 MiB at a time: what a tile has of a range of the whole is one range of
the tile. The price is that a client can't check these parts against hashes, as it does outputs.

The list of values is sealed into segments as the log is. With 64 pieces a value it grows by about 8 KiB for each, and the
run's detail is written twice a second. So collection has to read those segments to find their chunks.

An adopting scheduler gets the pieces again as it does logged values. A receipt for a truncated log lets a worker forget
all it has logged, which would have lost saved pieces too; those are now exempt.

One run, on a machine with a load of about 70 on 32 cores: 8 workers saved 16 snapshots of 61 MiB in 1.8 s from submit to
result. No worker held more than 73 MiB, and one snapshot came back in 0.14 s.

## State

A checkpoint numbers the values of the pruned loop, less those that never change, and knows nothing of the user's nest.
The API loads the submitted graph and maps them back. An unchanging input or constant comes from the submission.
Saving everything instead would make every checkpoint pay for a matrix in the state.

A flat tuple would have put `fori_loop`'s hidden counter first, so the graph file now holds each loop's nest as a text.

A run that failed for good used to give up its checkpoints, inputs and graph. It now keeps them if it has a checkpoint,
since that is when state is wanted most. They count against the quota until the run is deleted.

Checkpoints are released as soon as they are replaced, so a slow reader always lost. Listing a state now pins its chunks, and each request for data renews that. The checkpoint's name
leads to a note in the store that lists the tiles, so any coordinator can go on. The note starts with the receipts' secret, or a user could forge one that names others' chunks.

## Upgrades

A run starts afresh under another build, and its saved values went too. Keeping them and letting the new build go on after them would mix two builds' bits. So each build has its own lists. The default
list shows the earlier build's until the new one has caught up, so that it never shrinks under a user who polls it. A checkpoint of another build still can't be read as a state.
