# Forked processes' saves collided

**Found by** an independent tester (a model). Script: `forked_saves_collide`.

**How it showed.** Jobs of a pool that saved to one path failed, or put a half-written file in place.

**Cause.** The unfinished file's name came from a generator whose state a fork copies.

**Fix.** Each name is drawn from the system. No other generator in a client outlives a call.

**Test.** `File.HasAnotherUnfinishedNameInAForkedProcess`.

**Cost.** One system call for each file.
