# A cached "no such file" was pinned

- **Found by** a model that read the code against the sources of NFS and BeeGFS. It has no script.
- **Showed as** nothing yet. NFS and FUSE may deny for a minute that a new Zarr chunk exists, which then reads as fill values.
- **Cause.** `Gate::find` looked names up, but opened no folder.
- **Fix.** It opens each folder on the path first, which makes NFS check its entries. On FUSE, a name that is listed but not found counts as storage that is unavailable.
- **Test.** `NpyTest.AFolderIsOpenedBeforeANameInItCountsAsAbsent`. In one trial under `bindfs -o negative_timeout=6`, a submission waited 6 s and got the new chunk. It wasn't run on NFS.
- **Cost.** Each reader opens the folders above its file. On FUSE it lists those in which it misses a name.
