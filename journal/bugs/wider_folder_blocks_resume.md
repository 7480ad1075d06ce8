# A wider folder denied a resume

- **Found by** an independent tester (a model). Script: wider_folder_blocks_resume.py.
- **Showed as** "a folder has been taken", after the admin had listed the folder around it.
- **Cause.** `Access::includes` compared names.
- **Fix.** It asks `lies_in_any`, as all other access does.
- **Test.** `test_resuming_needs_the_folders_still`.
- **Cost.** None.
