# The command line can't delete a lost run or upload (open)

- **Found by** an independent tester (a model). Script: lost_run_cannot_be_deleted.py.
- **Showed as** exit code 7 from `loomsplit delete` and `uploads --delete`, after a `recover` that lost data, in five tries of five. `health` asks for just that deletion, and collection stays off. Python's `delete()` works.
- **Cause.** Both commands first read the thing, to catch a mistyped id, and a lost chunk's `not_found` passes for that.
- **No fix was tried.** The check needs a request that reads no chunk.
