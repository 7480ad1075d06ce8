# A folder that moved stranded its runs

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: moved_folder_strands_its_runs.py.
- **Showed as** runs that failed after every resume, once their folder was on a new volume.
- **Cause.** Landmarks were fixed for good at the submission.
- **Fix.** A run that is resumed after that very error goes without them. All machines must still see its draft, and `fstab` still counts.
- **Test.** `test_a_run_whose_folder_has_moved_goes_there_once_it_is_resumed`.
- **Cost.** Such a run is no longer guarded if only machines without the mount answer. A path of over 230 bytes pushes the cause out of the recorded error, and stays stranded.
