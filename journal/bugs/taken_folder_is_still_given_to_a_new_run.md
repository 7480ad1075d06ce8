# A new run got a folder that had been taken away

- **Found by** an independent tester (a model). Script: taken_folder_is_still_given_to_a_new_run.py.
- **Showed as** an output in a folder that its user had lost while the workers hashed the input.
- **Cause.** The job of a submission's first try kept that try's folders, and later tries took its result.
- **Fix.** The job starts again if a folder has gone since. Changing a user's folders voids their leases, and a submission or a resume is judged again under each new lease.
- **Test.** `test_a_submission_is_judged_by_the_folders_at_its_end`.
- **Cost.** Files are hashed again if any folder is taken from their user meanwhile.
