# Links led to the cluster's keys and backups

- **Found by** an independent tester (a model). Scripts: link_leads_to_the_clusters_s3_keys.py, backup_of_a_store_gives_others_uploads.py and stray_file_closes_other_users_folders.py.
- **Showed as** a secret key, or another user's upload, read as a Zarr chunk. And anyone's `running.toml` closed every folder below it.
- **Cause.** The gate knew secrets only by their neighbours' names, whoever had made those.
- **Fix.** `files/secrets.cpp` goes by rights. Below a listed folder, no link leads to or through anything that only the cluster's account may use, and such a file is refused by its own name too, unless its folder is as private. That exception keeps the cluster's own outputs readable. A store is known by its `FORMAT` and `LABEL`. A mark counts only if the cluster's account or the folder's owner made it.
- **Option that lost.** Opening all below a listed folder that is itself private would have left the key of the first script open.
- **Tests.** Five new ones in `tests/cluster/test_file_access.py`. One copies each private file, alone, into a listed folder.
- **Cost.** On a shared cluster that runs under a user's own account, her files of mode 0600 in an open folder need `chmod g+r`.
