# A replaced result changed its readers

**Found by** an independent tester (a model). Script: `replaced_result_changes_its_readers`.

**How it showed.** A file of mode 640 passed from its project's group to its owner's primary group.

**Cause.** The mode was copied, but not the group that it speaks of.

**Fix.** The group, the access list and, for root, the owner are copied too. If the group or the list can't be, the group and others get only what both had.

**Test.** `test_a_save_keeps_the_owner_the_group_and_the_access_list`.

**Cost.** None.
