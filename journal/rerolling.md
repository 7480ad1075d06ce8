# Re-rolling: many alike arrays as one

## The problem

`tidewell` holds each of its 2,048 rows as an array of its own. A worker with 64 rows had a slot, a buffer, a step and a
table of pointers for every row of every value. With nothing else to wait for, one such worker took 18 to 25 µs an iteration,
where a hand-written loop takes 8 to 11. On heavy `tidewell`, each row was also stored as an output of its own.

## Where the pass goes

| Option | For | Against |
| --- | --- | --- |
| Before `lay_out`, or just after `place` | Later passes see a small graph | Every pass that touches loop state must know of stacks. Rows that wait for a halo can't yet be told from those that don't. |
| **After the passes for traffic, within each block** | No message or wait changes. A block's order proves that batches form no cycle. | The earlier passes still walk every node. |

The first was only reasoned about. So the plan and an iteration no longer grow with the rows, but compile time does.
For `tidewell` on 32 workers it is 195 to 245 ms without the pass, and 178 to 213 with it. Its profile is flat.

## Finding batches

Nodes of one block are alike if they do the same to operands that are alike in turn. That joins too much: `a * p[i]` and
`a * q[i]` look the same. A batch that then read half of another would store what it used to fuse. So batches are cut,
forwards by their operands and backwards by their readers, until they match.

Exact matching, as in value numbering, would cut a stencil into single rows: the second row reads the first, which is
special, and so on. So an operand from another block may lie in up to five pieces, which a fused loop reads through.
Large stacks are cut alike all the same, stencils aside, since only arrays that match can share a pass.

A batch that needs rows copied in or out in every iteration is given up, since a copy costs what the step did. That
spreads to its neighbours, so irregular graphs such as `powerlaw` stay as they were.

## Wrong guesses

- I first let an odd row join whichever batch came before it. On an edge worker that put the first row of `p` with the rows of `x`,
  and the whole loop was then given up. A test that compares plans of 16 and 256 rows found it; `tidewell` didn't show it.
- Two mutants were meant to break the order of failures and the rule against cycles. Random programs almost never reach the
  first, so it has a unit test. The second made the compiler run out of memory, which suits no test suite, so it has no mutant.

## Gain

Microseconds an iteration on 32 workers, as in [passes.md](passes.md). This pass alone:

| | Without | With |
| --- | --- | --- |
| `tidewell` | 79 (69–125) | 55 (53–62) |
| Heavy `tidewell` | 48,200 (47,600–48,200) | 35,600 (35,200–37,600) |
| The same, seconds outside executing, graph seen before | 0.41 (0.41–0.89) | 0.31 (0.31–0.34) |
| One worker with 64 rows, on a busy machine | 22 (18–25) | 14 (11–20) |

I don't know why heavy gained so much, since its rows are long. The likely cause is that rows no longer lie scattered.

## Not done

A branch's results aren't stacked, nor are operations that can fail, nor rows over 256 KiB. Values that another worker reads
as loop state stay single.
