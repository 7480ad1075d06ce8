# A drained run lost its room while it waited for a checkpoint

- **Found by** a model, from a tester's suspicion that a moved run may lose its room.
- **Showed as** a run with long iterations that stood still beside its idle, drained machine. A run with no checkpoints had taken the other machine's memory between the drain and the checkpoint.
- **Cause.** At the checkpoint, the run checked only that as many workers were usable as before.
- **Fix.** It checks that enough of them still have room for its plan, and otherwise goes on. From then on, its room is held as a restart's is.
- **Test.** `Room.ARunStaysOnADrainedMachineIfTheOthersFillUpBeforeItsCheckpoint`.
- **Cost.** In a cluster whose memory is nearly full, a drain may take longer.
