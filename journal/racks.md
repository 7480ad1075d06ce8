# Partners in other racks

## The problem

A machine's partners were its neighbours in rank order. Machines are ranked by name, so neighbours are the likeliest to share a rack. When two neighbours of eight were lost, a run restarted from 0 and lost 50 s.

## Options

Only the chosen one was built. The others were reasoned about.

| Option | Verdict |
| --- | --- |
| Send to the next machine that is in another rack | With racks of 16, one machine would take 16 shares, and lack the room. |
| Deal the ranks to the racks in turn | Every halo would then cross between racks, in every iteration. |
| Three copies, or parity over racks | Half as much again to send, or a restart that reads a whole group. |
| **Put the machines in a ring, rack after rack, and send as many places on as the largest rack has** | Each machine gets as much as it sends. Without racks the step is 1, which is the old rule, so there is one rule. |

If a rack has over half of a run's machines, idle machines of other racks join the ring, as one did before for a run on a single machine. If there are too few, those outside the large rack take turns.
If they lack the room, racks are ignored: a quick checkpoint that survives one machine is worth more than none.

## What it costs

- All second copies cross the racks' uplinks.
- A partner is no longer the machine whose share grows into the lost one, so a narrower plan fetches more.
- After a rack of a quarter is lost, half the pieces or more have one holder until the next checkpoint.

Storage nodes don't place chunks by rack. With three of them each has every chunk, so they only need to stand in different racks.

## How it is checked

The simulator's seeds from 1,999,000,000 lose one of up to four racks, with a store that takes no checkpoint, and allow the rework of a single crash. The mutant `partner_in_the_same_rack` fails that.
`test_racks.py` stops two of eight real machines at once.
