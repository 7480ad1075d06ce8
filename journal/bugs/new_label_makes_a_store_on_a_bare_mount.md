# A new label makes a store on a bare mount point

**How it showed.** `test_a_store_that_crashes_on_a_bare_mount_point_begins_no_other` failed once on busy cores: the node began a new store where its disk had just been taken away.

**The cause,** by the files' times. A lone coordinator keeps raising the mark in each store's label. The old label was written 2 ms before the bare folder appeared. Writing a label ended by making the store's directories, so if the disk went just then, they were made on the mount point, and passed for a store.

**The fix.** Only an empty disk gets directories. Any other label is just replaced, which fails if the disk has gone.

**The test** above shows it only by luck, as the window is one sync long.
