# A link led to keys that a group may read

- **Found by** an independent tester (a model). Script: link_leads_to_keys_of_mode_0640.py.
- **Showed as** the S3 keys, in root's file of the cluster's group, read as a Zarr chunk.
- **Cause.** Only files that the cluster's account owned, and no group could read, counted as secret.
- **Fix.** No link may give a chunk's name to a file of another name that is root's or the cluster's, and isn't open to all.
- **Test.** `test_no_link_makes_a_chunk_of_a_groups_secret`.
- **Cost.** A store whose chunks are such links is refused.
