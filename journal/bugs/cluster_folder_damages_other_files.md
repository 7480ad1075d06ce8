# A local cluster damaged other files in its folder

- **Found by** an independent tester (a model). Script: `cluster_folder_damages_other_files.py`.
- **How it showed.** In a project's folder, it overwrote `secret` and emptied large files in `logs/`. `up --dir` also took a folder that a group or another user could write to.
- **Cause.** It rotated every `.log`, and wrote its files without asking whose the names were.
- **Fix.** Only its own logs are rotated, and the secret is in `workers/`. A new cluster refuses a folder in which one of its names is taken. It also refuses another user's folder, and one that a group other than the user's private one may write to.
- **Test.** `test_other_files_in_its_directory_are_left_alone`, and the two tests after it.
- **Cost.** Such folders are refused. A `secret` that an earlier release left may be deleted.
