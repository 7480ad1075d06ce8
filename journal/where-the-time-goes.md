# Where the time goes

## The question, before the machines were started

The main job with a billion points makes about half of MPI's rate on 64 machines, and one machine can't show why. How far is it from the limit of those machines' memory and links?
Do the teams compute, send or wait, and for what? Is the slowest team always the same one, which a spare could replace, or another in each iteration?
