# Three things that admission still got wrong

- **Found by** a model, while it mended the neighbouring bugs. There is no script.

| It showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A run that was submitted after an election failed for memory, if it needed a worker that was lost before. | Lost workers were only in the scheduler's memory. | The cluster's record has the workers' total memory. While some is missing, for up to 10 minutes, such a run waits. | `Memory.ANewRunWaitsTenMinutesForAWorkerThatWasLostBeforeTheElection` |
| A small run waited if it was more than four places behind one that was being compiled. | Admission looked only four places past the head. | It also tries the first run of each other graph: the nearest few and the last four. | `Queue.ASmallRunPassesSweepsThatAreBeingCompiledFromAnyPlace` |
| A graph of 40,000 operations on whole arrays got 14 workers, whatever `workers` said. | The cap on a plan's pieces was lifted only to make it fit. | It is lifted for `workers=N` too, as far as the compiler's memory allows. | `Fitting.ALargeGraphIsSplitOverAllTheWorkersThatWereAskedFor` |

**Cost.** `scheduler/cluster` has format 2. On 64 workers that graph takes 10 s and 1.3 GB to compile, and so does a restart on other workers. A small run in the middle of many different graphs that are slow to compile still waits for its turn.
