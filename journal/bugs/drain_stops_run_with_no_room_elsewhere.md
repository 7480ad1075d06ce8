# A run left a drained machine, and had nowhere to go

- **Found by** two independent testers (models). Scripts: drain_stops_run_with_no_room_elsewhere.py, set_aside_strands_run_on_drained_machine.py.
- **Showed as** a healthy run that stood still beside its idle, drained machine. Either the drain had stopped it while the other machines were full, or it had rightly stayed, and was then set aside for another user.
- **Cause.** `Run::leave_drained` judged the other workers' whole memory. Setting aside didn't ask whether the run could come back.
- **Fix.** It judges their free memory, and looks again every 10 s. A run on a drained worker is never set aside.
- **Tests.** `Room.ARunStaysOnADrainedMachineWhileTheOthersAreFull`, `Room.ARunThatNeedsItsDrainedMachineIsNotSetAside`.
- **Cost.** In a cluster whose memory stays full, a drain lasts until the machine's runs end. Other users wait for such a run, as for one with no checkpoints.
