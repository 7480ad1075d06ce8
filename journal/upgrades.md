# Runs that outlast an upgrade

## The problem

Every new build started unfinished runs from their beginning, even one that only mended the transport. With runs of days, that keeps operators from installing fixes.

## What a checkpoint means

It says that the instance of loop *L* at path *P* had state *S* before iteration *j*. Each part of that rests on something that a build can change.

| Rests on | How a build may change it | Compared by |
| --- | --- | --- |
| The values in *S*, and those after it | A kernel rounds differently. | The hash of the arithmetic, which clients use too |
| The numbers of the user's loops and of their values | Reading or pruning the graph | The same hash, which covers `graph/` |
| Groups: their numbers, their places in paths and their state | They follow the compiler's **estimates of cost**, so a new constant there can move a cut. A group can then keep its name and types, and hold other values. | A hash of the whole grouped graph |
| Which values are saved | A pass finds, or no longer finds, that one never changes. | A hash of each loop's carried positions |
| That a piece is a dense box of the user's value | A compiler might save a state permuted or packed. It would have to change `StatePart`, which is in `graph/`, or the code that restores a state or shows it to users. | A hash of that code |
| Where the logs stand, so that no value comes twice | Their places are numbered by the compiled graph's strings, and by each log's turn among those of its name. Dropping a dead arm shifts the turns. | A hash of each stream, turn, type and line |

Layouts, widths, teams, windows, halos and the loops of exchanges don't matter: they already differ between two attempts of one build. Quick checkpoints end with their processes, and an orderly stop stores them first.

No comparison can see that the old build had a bug outside the arithmetic, and saved a wrong state. So the file that computes these hashes is in one of them, and such a fix edits it.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| A version of the checkpoint format, raised by hand | Nobody who tunes a cost would think of it. |
| A hash of the compiler's sources | It is never equal, and is what the build's hash already was. |
| Compute an iteration again, and compare | It shows nothing about the branches that aren't taken, and needs two states. |
| **Compare what both compilers made of this graph** | A change that doesn't touch the run keeps it. |

The last needs a plan, so there are two steps. The sources' hashes are compared when the run is read, and the compiler's when its attempt begins. In between the run still belongs to the old build, and no segment of its log is written: one that was on its way
would land in the log that has started again. The simulator checks that all plans of a graph have one hash.

## What it doesn't give

The hash of the arithmetic covers all of `base`, `graph`, `kernels` and `reference`, comments included. So a release that adds an operation still starts runs again. Releases up to 0.3.0 recorded no hashes.

## Tried with two builds

A row of 12 loops that log and save was stopped halfway on three workers, and went on with the ordinary build on two. Both times its result, its 18,000 logged values and its saved ones were those of an undisturbed run.

| The first build | The second |
| --- | --- |
| Lacked three passes: rerolling, rotation and late shifts | Went on from a group's checkpoint and two loops' |
| Also made groups of three loops instead of four | Started again, and said why |
