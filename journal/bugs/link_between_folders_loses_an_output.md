# A link between folders could fail, or lose an output

- **Found by** a model that read the code against the sources of NFS and BeeGFS. It has no script.
- **Showed as** nothing yet. BeeGFS before 7.4 refuses such a link. With one option it makes a symbolic one, whose target was then removed.
- **Cause.** `publish` believed `linkat`.
- **Fix.** A symbolic link, whether it came by itself or was made after the refusal, only holds the name, and the array is renamed over it. A folder that can't be synced at all (`EINVAL`) is accepted.
- **Test.** `OutputTest.ItNeedsNoHardLinks` and `NpyTest.ASymbolicLinkToTheDraftIsNotTheOutput`. They weren't run on BeeGFS.
- **Cost.** None.
