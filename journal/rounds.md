# Computed indices, in rounds

## The problem

At `e59f1a1` a gather by computed indices brought the whole table to every worker, and a scatter all the terms. `molecular_dynamics`
sent 16 MiB to each machine in each step, of which it needed about 150 KiB, and took 85 s on eight machines against 30 on one.

## Options

Only the last was built. The figures for the others are counts.

| Option | Outcome |
| --- | --- |
| Messages whose used length is known at run time, and nothing else | Bytes fall, but each pair needs room for the worst case, which adds up to the whole table. |
| One copy of the table for each machine | The same bytes cross the network, and they were the cost. |
| Rounds of messages with fixed sizes | Every pair sends a full message, even where indices are near. |
| A new kind of task, with its own flow control | It needs its own proof. A loop in the graph has the executors' proof and simulator already. |
| Rounds in which each sender waits for its turn | Order makes one hot owner take W²/2 rounds. |
| **Parcels, of which only the used part travels, in a loop that the compiler makes** | Taken. [correctness.md](../docs/contributors/correctness.md#exchanges-for-indices) has the argument. |

A gather's requests are bitmaps, so a row is asked for once, a machine joins its workers' with an OR, and all that depends on the indices alone
leaves the loops that reuse them. A scatter follows the design that [indices.md](indices.md) first ended with, with one change: a pair's first terms
go straight to their owner, and only the rest are dealt out. So even and near indices cross once.

## Figures

`python -m bench.exchanges`: 16.8 million float64, on 8 machines of 8 cores whose links carried 190-270 MB/s. Milliseconds an iteration, and
the largest peak. Each is one run. On one machine an earlier pass gave 17, 37, 75, 52, 116 and 127, so those mean little within a factor of two.

| Indices | One worker | 8 workers: `e59f1a1`, now | 64 workers: `e59f1a1`, now | MiB on 64 |
| --- | --- | --- | --- | --- |
| Gather, near | 64 | 283, 32 | 837, 40 | 638, 30 |
| Gather, even | 113 | 198, 91 | 987, 153 | 638, 34 |
| Gather, power law | 95 | 312, 113 | 759, 288 | 638, 34 |
| Scatter, near | 118 | 659, 32 | 566, 76 | 512, 45 |
| Scatter, even | 137 | 876, 190 | 871, 331 | 638, 40 |
| Scatter, power law | 114 | 814, 291 | **1,044, 1,523** | 638, 45 |

The last got slower. One owner gets 60% of the terms, 160 MB with their labels, and those that are dealt cross twice. Its 30 rounds don't overlap.
With no other work, indices that lead anywhere are about as quick on one worker as on many: the gain there is memory.

`molecular_dynamics` at `large`, in seconds on eight machines. One machine took 28.3 and 31.7.

| Version | Seconds | Why |
| --- | --- | --- |
| Every round in the loop (`f1a891c`) | 12.0, 12.1 | A step waited for a `go` and then for its parcels: 20 ms, against 6.5 of work. |
| The first round before the loop, with smaller parcels | 17.1, 24.3 | They fell below the size at which routes relay, so each went to all eight readers. The even gather took 937 ms. |
| The same, with every parcel relayed | 11.2, 9.3 | |

The first row is from other machines, so the first round's own gain isn't well measured.

## What went wrong, and what is left

- With room for as many rows as a worker has indices, parcels held the table again. Now a round is a share of the table, and between machines only neighbours answer whole.
- Priced as one short wait, exchanges drew the whole rebuilding of cells onto all workers, with three more loops of rounds. They now count five hops.
- A scatter holds over 20 shares of its terms, in labelled copies and parcels, so below about 16 workers it saves time and little memory.
- A reader's table has room for a row for each index, or the whole table. So `molecular_dynamics` peaks at 224 MiB on 64 workers and 233 on 8, though few of those pages are used.
- Marks take 2 bits for each row of the whole table on every worker.
- The prediction takes parcels to be a quarter full. By default `molecular_dynamics` began narrow, and moved to 64 workers after 4 of its 20 stretches.
- Its sort is short, so it still gathers: see [changes-and-columns.md](changes-and-columns.md#sorting).
