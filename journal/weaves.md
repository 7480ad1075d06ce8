# Weaves

## The problem

With [forecasts](forecast-sums.md), CG makes one pass over memory. But that pass was ten loops, each over a row of some thousand columns. One waited for memory, the next computed, and the next copied results out.
So on four cores it lost to the three plain passes, and [64 such machines](where-the-time-goes.md) never chose it.

## What was built

A worker splices a pipeline's steps into one formula as it links them (`tape/weaves.h`), so that a core reads, computes and writes at once.
