# A user couldn't read her output

- **Found by** an independent tester (a model), with user_cannot_read_her_output.
- **Showed as** "Permission denied" in her own folder of mode 0770, with no setgid bit.
- **Cause.** An output got its folder's mode but not its group, so the group's rights went to the cluster's group.
- **Fix.** `files/permissions.h` gives it the group too. That isn't enough if the owner is outside that group, or the cluster has its access by an ACL. So the output also gets an ACL with the folder's owner, its group and its ACL's entries.
- **Test.** `tests/unit/files/permissions_test.cpp`, and `test_an_output_has_its_folders_group`.
- **Cost.** A few calls for each file. Without POSIX ACLs, only the group is given.
- **A regression,** found by another tester (a model) with output_overrides_private_default_acl: the folder's own ACL overrode its default one, and a sticky folder's group could overwrite outputs. A default ACL now decides, and a sticky folder passes on no right to write.
  That left a sticky folder's user out where there are no ACLs (sticky_folder_without_acls_hides_output), so there the group is given after all.
