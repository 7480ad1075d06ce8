# A path that wasn't UTF-8 became another

- **Found by** an independent tester (a model). Script: command_line_changes_paths_that_are_not_utf8.py.
- **Showed as** an input or output at a name with U+FFFD.
- **Cause.** Requests were written by `to_text`, which replaces bad bytes for the sake of messages.
- **Fix.** The client writes every request's body with `to_exact_text`, which refuses them. That covers keys, names and users' folders too.
- **Test.** `test_a_path_that_is_not_utf8_is_refused`.
- **Cost.** A run's name that isn't UTF-8 is refused as well.
