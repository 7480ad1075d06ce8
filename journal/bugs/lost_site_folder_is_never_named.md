# An object that was lost with its folder was never named

- **Found by** an independent tester (a model). Script: lost_site_folder_is_never_named.py.
- **Showed as** an `await-repair` that never returned, and a resumed run that kept its lost checkpoint.
- **Cause.** A missing parent was taken for a missing mount.
- **Fix.** Only the lack of the cluster's own folder means that.
- **Tests.** `SiteStore.APassNamesAnObjectThatIsCutShortOrGoneWithItsFolder`.
- **Cost.** None.
