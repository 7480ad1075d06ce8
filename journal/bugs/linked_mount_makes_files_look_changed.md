# A file looked changed to a machine that mounts it elsewhere

- **Found by** an independent tester (a model), in a fix that was never released. Script: linked_mount_makes_files_look_changed.py.
- **Showed as** "it changed while it was being read" for a file that nobody touched.
- **Cause.** A file's version held its whole real path, and one machine checks another's versions.
- **Fix.** It holds only the last name.
- **Test.** `test_a_files_version_is_the_same_by_any_folder`.
- **Cost.** A link to a folder that is turned between two files of one name, size and clock tick goes unnoticed within a read.
