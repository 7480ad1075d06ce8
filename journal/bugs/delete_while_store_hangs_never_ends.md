# A run that was deleted while the store hung could never be deleted

- **Found by** an independent tester (a model). Script: delete_while_store_hangs_never_ends.py.
- **Showed as** "is still being put away" for good, and no later run expired.
- **Cause.** A checkpoint waited for the write after the one under way. Once `DetailKeeper` had given up, no write came to answer it.
- **Fix.** It then answers all that wait.
- **Tests.** `Levels.ARunThatIsDeletedWhileTheStoreHangsComesToRest`.
- **Cost.** None.
