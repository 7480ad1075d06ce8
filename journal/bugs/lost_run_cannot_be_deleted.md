# The command line can't delete a lost run or upload

- **Found by** an independent tester (a model). Script: lost_run_cannot_be_deleted.py.
- **Showed as** exit code 7 from `loomsplit delete` and `uploads --delete`, after a `recover` that lost data, in five tries of five. `health` asks for just that deletion, and collection stays off. Python's `delete()` works.
- **Cause.** Both commands first read the thing, to catch a mistyped id, and a lost chunk's `not_found` passes for that.
- **Fix.** They look in the list of runs or uploads, which reads no chunk, and read the thing only if it isn't there.
- **Another user's upload** is hidden from admins too, as promised. The manual now says how an admin takes over the name of an owner who has left.
- **Tests.** `test_the_command_line_deletes_what_is_lost_and_tells_of_a_mistyped_id`, `test_an_admin_deletes_a_removed_users_lost_upload_by_taking_over_the_name`.
- **Left.** `status` of a run whose detail is lost exits 7, and names the chunk.
