# A hung disk kept four sound coordinators of five waiting

**Found by** an independent tester (a model): `hung_disk_keeps_sound_majority_waiting`.

**How it showed.** One disk hung, and two other coordinators restarted. Nothing served until the hung machine was silenced.

**Cause.** Its keeper stood in a write, while its witness went on answering that it ran. So the restarted ones counted it among the majority that goes first.

**Fix.** A witness whose keeper has been in one step for 15 s says so. The others hear its marks, name it in `health`, and otherwise take it for silent, a case that the voters' model already covers.

**Wrong guesses.** Calling it `failing` would leave it a witness while its log is passed over, which is less safe than its absence. Failing the call would look like a machine with no keeper, for which a peer may vouch.

**Tests.** `StuckKeeper.*` in `tests/unit/launch/witness_test.cpp`.

**Cost.** Such a restart waits until the disk has hung for 15 s. Of three coordinators with no fourth voter, two that have crashed still wait for the third, as when it is away.
