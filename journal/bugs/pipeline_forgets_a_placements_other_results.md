# A pipeline forgot the other results of a placement's loop

- **Found by** random loop programs on a cluster, with the thresholds for pipelines lowered. No release has pipelines.
- **Showed as** wrong values, or a worker that crashed in every attempt. A large loop ended in `x.at[:-1].set(y)`, or in a `pad` after the end, and a value on the way to `y` was also needed later. Complex arithmetic does that by itself.
- **Cause.** `add_writes` looked for a loop's stores only in its first box. A placement's first box is its border, which stores only the whole array. So the other value got no memory, and was written over the start of the scratch.
- **Fix.** It looks in every box.
- **Test.** `Pipelines.APlacementsLoopStoresItsOtherResults`.
