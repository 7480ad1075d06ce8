# One checkpoint for a row of loops

## The problem

A restart runs from the top, and a loop's checkpoint skips only that loop. So in a row of loops each had to earn its own. With 4 MiB of state and
loops of 0.15 s none did: a crash in the 19th of 24 redid 18, and one in the 201st of 240 shorter ones redid 200. The work at risk had no bound.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Save every exit | A quarter of the time here, by the budget's price, and more as loops get shorter. A restart would load all 240. |
| Skip finished loops whose results nothing needs | My first plan. A program that returns one number from each loop needs them all, and gains nothing. It also takes new rules for the logs, checks and work between loops, in the runtime and in the proof. |
| Save the frame's live slots | Slots belong to one plan, so another width couldn't resume. |
| One loop over the row, with a branch for each stage | Every live value would be state throughout, and layouts would be shared by all stages. |
| **Wrap runs of loops in loops of one iteration** | Chosen. |

A group's state is what the rest of the program reads of it. Its exit is an ordinary checkpoint, so logs, saves, checks, other widths and stored formats
needed nothing new. Groups are numbered after the user's loops, so older checkpoints still name the right ones.

## Details that mattered

- **Sizes.** The compiler can't know how long a loop takes. So groups hold 4, 8, 16 loops and so on, one ending after every fourth loop, and each is saved
  only if it took long enough. What is unsaved is a few groups that were each too short: under one interval if the loops are alike.
- **Timing.** A leader would decide both `go` and `exit` at once, having seen no time pass. The exit now waits for the group's work, unless the loop around it is
  a pipeline or comes round within an interval. A predicate that waits for the results would need no such rule, but would always empty pipelines.
  A leader that holds only the predicate would also enter too soon, so the predicate reads one element of the group's latest input.
- **Pipelines.** The time model held all of an inner loop's workers until it ended, so it saw no pipeline through a group. A slow pipeline of 12 loops on 6 workers
  then had one iteration in flight instead of six, and took three times as long. A group now holds each core only as long as its loops do.
- **Other programs.** A row of up to 8 loops gets no groups, and a loop known to take under 0.5 s counts as that share of one. So a multigrid cycle keeps its plan.
- **Memory.** With zeros as initial values, the row of 240 held 16 arrays where it had held 2. The array that a group consumes now serves as the initial value.
- **Known indices.** A matrix that loops hand on unchanged, and values that need no loop, stay outside the groups.

## Measured

Once each, with one worker on a loaded machine, 4 MiB of state, default checkpoints, and a sum from each loop logged and returned.

| Case | Loops done again, before | After | Most at risk, before | After |
| --- | --- | --- | --- | --- |
| 24 loops; a crash in the 19th or 20th | 18 | 3 | 2.8 s | 1.3 s |
| 240 loops; a crash in the 201st or 204th | 200 | 3 | All of it | 2.1 s of 42 s |

The plans' memory grew by under 1% there. Rows of 10 or 12 sparse solves on 12 workers kept their traffic and predicted iteration, with up to 10% more memory.
I didn't time what the groups' decisions cost.

## Left

- A group isn't made if its state would be over 16 MiB and four times that of its largest loop or value, since plans keep room for copies of it. A program that
  keeps a large array from every loop was therefore as exposed as before, until [its exits were saved regardless of price](bugs/row_with_large_results_takes_no_checkpoint.md).
- A move doesn't wait for a group's exit, so it may redo the few unsaved loops.
