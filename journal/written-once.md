# Storing once what never changes

## The problem

A new scheduler compiled each running plan again before it could adopt the attempt, and no checkpoint settled meanwhile. For CG on 8,192 workers that took 19 to 29 s on busy cores.
Each save of a run's detail also wrote its submission again, and the list of its durable checkpoint's chunks. By estimate each is 10 MB for a TiB. And each start sealed every chunk that it names.

## What was done

| What | Now | It costs |
| --- | --- | --- |
| A submission of over 64 KiB | Later details name the run's first one, which is in the store already. | No write. A reader that wants the submission makes a second read, and a status doesn't. |
| A checkpoint's list of over 64 KiB | It is written before the first detail that has it. | One more write for that durable checkpoint |
| A plan that took 0.5 s to compile | Once an attempt has lasted 1 s, it is stored, and the detail names it. The next scheduler reads it while workers join. | One write for the plan, and one detail for each attempt |

Only the running scheduler keeps a stored plan from collection. That is enough, since nothing is collected during an adoption. If it is missing, or another build's, the plan is compiled as before, and the workers' keys check either.

| Option | Verdict |
| --- | --- |
| The compiler stores every plan | Only reasoned about. Each new graph would wait for a write. |
| Rank 0 keeps the plan's name | Only reasoned about. A worker could then name any chunk as a plan. |
| A codec with tagged fields | Not built. A release that skipped an unknown field could collect chunks that it names, so it must refuse the record anyway. Appending takes four lines. |

## Seals

I meant to keep them between attempts. But most of a seal's time went into setting up its key. These are microseconds for each of 262,144 chunks, in two runs on a busy machine.

| | First attempt | Later ones |
| --- | --- | --- |
| Before | 2.3 | 2.3 |
| A table of seals, with over 48 bytes for each | 2.7 | 0.2 |
| **Each thread keeps its keyed HMAC** | 0.35 | 0.35 |

The last needs no memory or bound, and also serves the checks of seals by the scheduler and the storage nodes.

## Next

- The simulator's plans all count as quick to compile. [alternatives/simulate-stored-plans.patch](alternatives/simulate-stored-plans.patch) stores half of them. Seeds 1 to 300 pass with it, and the others weren't run.
- A quick checkpoint's pieces, one entry for each rank and value, are in each detail. They are new each time.
- A run that began under an earlier release goes on writing its submission.
- A restart after an election uses the stored plan only if that was read before the adoption was given up.
- One thread still makes all orders.
