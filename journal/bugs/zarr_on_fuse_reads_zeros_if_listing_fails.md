# A file system's fault passed for an absence

- **Found by** an independent tester (a model). Scripts: zarr_on_fuse_reads_zeros_if_listing_fails.py, mount_outage_is_called_denied.py, failed_listing_fails_a_finished_run.py.
- **Showed as** a store on FUSE that read as zeros when listing it failed, and `Denied` for a listed folder whose server was away.
- **Cause.** Listings dropped their errors, and `Gate::find` passed on only five errors' numbers. Drafts were looked up as carelessly.
- **Fix.** `check_lookup` lets a call fail only for what is at its path, and `names_in` throws. The gate and the drafts use both.
- **Test.** `OutputTest.AFaultOfTheStorageIsNoAbsenceAndNoDenial`.
- **Cost.** On FUSE, a store with absent chunks can't be read unless its folder can be listed.
