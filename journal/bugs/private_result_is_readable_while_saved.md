# Others could read a private result while it was saved

**Found by** an independent tester (a model). Script: `private_result_is_readable_while_saved`.

**How it showed.** The new contents of a file of mode 600 lay beside it with mode 644 until they were whole.

**Cause.** libzip creates its file by the umask, and the mode was set afterwards.

**Fix.** `save_file` gives every writer a folder of mode 700 to write in, whatever modes that writer uses.

**Test.** `File.IsOutOfOthersReachUntilItIsSaved`.

**Cost.** A save that is killed leaves a folder, not a file.

**The fix broke saving** under a umask of 177, which made that folder useless to its owner (`private_umask_stops_saving`, by a second tester). Its mode is now put right: `File.IsSavedUnderAUmaskThatIsMeantForFiles`.
