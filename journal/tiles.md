# Tiles

## The problem

A team's members had equal, fixed shares, so the slowest core set the pace. With half of one core of eight taken away, the large main job kept 69% of its pace, where an even deal would keep 94.
On [64 virtual machines](where-the-time-goes.md) the slowest machine of an iteration computed three times as long as the median one, because its host took its cores away.

## What was built

A large block is cut as if the team had up to 32 times its members (`tape/tiling.h`). Each of those is a tile, with the route and the waits that a member would have, and any member may take its next leg (`tape/tile_pool.h`).
