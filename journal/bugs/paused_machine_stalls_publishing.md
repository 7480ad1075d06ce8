# A paused machine stalled other machines' publishing

- **Found by** an independent tester (a model). Script: paused_machine_stalls_publishing.py.
- **Showed as** finished runs that stood still for 10 to 20 s.
- **Cause.** An errand went to the workers in random order, after doubling pauses, so it could try many of one paused machine.
- **Fix.** An errand that stands still for 2 s also goes to a machine that has none standing still.
- **Test.** `ErrandRound.TriesAPausedMachineOnlyOnce`, and on real processes the heavy `test_paused_machine_stalls_publishing`.
- **Cost.** The longest wait in that script is now 3.1 s, for the poll of all machines.
