# A site's folder took data that workers could read, with nobody asked

- **Showed as** an upload in the site's folder that a worker with the storage nodes' account could read. The folder was closed to new data only after such a worker had used it.
- **Cause.** One account has one set of rights, so no check can keep that worker out. The default took for granted that none had the mount.
- **Fix.** A folder needs `trusted_workers`: `true`, or `false` for the operator's word that no worker reaches it, which is checked as before. Without it a new machine doesn't start, and a running cluster doesn't take the folder into use. One that has used it reads it as before, puts new data on the storage nodes, and warns in `health`.
- **Rejected.** Refusing every start would stop a cluster of 0.4.1 at its upgrade. Demanding `true` would make a site whose workers lack the mount give up the check.
- **Test.** The two tests of that word in `tests/cluster/test_site_store.py`, and `test_a_wrong_section_is_refused_at_the_start`.
