# Tiles of columns took seconds to link

**How it showed.** Twenty stencil steps on an array of 5 long rows took 2.6 s to load on a team of 4, where 0.4.1 took 0.02 s. A team of 32 took 9 s of processor time. A restart pays that again.

**Cause.** Such an array is cut by columns, so each piece's footprint spans nearly all of it and meets every other piece's. With 128 or 256 tiles, planning the waits took the square of that for each loop.

**Fix.** A loop that is cut along an inner axis keeps one share for each member (`tape/team_loops.cpp`). So a slow core still sets its pace; tiles for it need footprints that know their strides.

**Test.** `Lowered.OnlyAnOutermostAxisIsCutIntoTiles`.
